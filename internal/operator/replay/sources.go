package replay

import (
	"context"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Each lost transaction is sent from one source: a log entry, or the newest checkpoint that includes it. The source supersedes
// the other items' copies, but only for the keys that it can read.

// mergeEqualCheckpoints returns one checkpoint for each position. It takes the keys of its lost blocks from the equal ones.
func (r *lossReplay) mergeEqualCheckpoints(checkpoints []*lostCheckpoint) (merged []*lostCheckpoint) {
	for _, c := range checkpoints {
		index := slices.IndexFunc(merged, func(first *lostCheckpoint) bool {
			return first.loss == c.loss && first.CheckpointDecree == c.CheckpointDecree && r.isSameBranch(first.getEnd(), c.getEnd())
		})
		if index < 0 {
			merged = append(merged, c)
			continue
		}
		first := merged[index]
		if !first.hasLostRecord {
			first, c, merged[index] = c, first, c
		}
		if !r.includesCheckpoint(c, first) {
			continue
		}
		isSupplied := func(key string) bool {
			return api.ContainsKey(first.omitted, []byte(key)) && !api.ContainsKey(c.omitted, []byte(key))
		}
		maps.DeleteFunc(first.stored, func(key string, _ *storedKey) bool { return isSupplied(key) })
		for key, stored := range c.stored {
			if isSupplied(key) || first.stored[key] == nil && api.ContainsKey(first.omitted, []byte(key)) {
				first.stored[key] = stored
			}
		}
		if len(first.omitted) > 0 {
			first.ErasedBelow = max(first.GetLastErasedDecree(), c.GetLastErasedDecree()) + 1
		}
		first.omitted = intersectKeyRanges(first.omitted, c.omitted)
	}
	return merged
}

// hasBetterSource reports whether logs, alone or with an intact older checkpoint, have the lost writes of c.
func (r *lossReplay) hasBetterSource(checkpoints []*lostCheckpoint, c *lostCheckpoint) bool {
	hasLog := slices.ContainsFunc(r.Items, func(item api.QuarantineItem) bool {
		return item.LastBallot == c.LastBallot && item.CheckpointDecree <= min(c.loss.BestCopy.Decree, c.loss.FirstDecree-1) && len(c.loss.DamagedDecrees) == 0 &&
			item.FirstDecree <= c.loss.FirstDecree && c.CheckpointDecree <= min(item.LastDecree, item.Committed) &&
			r.findLoss(func(loss *api.Loss) bool { return loss.CountDecrees(c.loss.FirstDecree-1) > 0 }) == nil
	})
	return hasLog || len(c.omitted) > 0 && (r.isFullyLogged(c) || slices.ContainsFunc(checkpoints, func(older *lostCheckpoint) bool {
		return older.CheckpointDecree < c.CheckpointDecree && len(older.omitted) == 0 && r.canReplaceBlocks(older, c)
	}))
}

// listCopies returns the transactions of checkpoints, and the checkpoints from which they are sent. The others are superseded or withheld.
func (r *lossReplay) listCopies(ctx context.Context, checkpoints []*lostCheckpoint) (copies []*lostTransaction, sources []*lostCheckpoint, err error) {
	checkpoints = r.mergeEqualCheckpoints(checkpoints)
	for _, c := range checkpoints {
		if r.hasBetterSource(checkpoints, c) {
			continue
		}
		added, err := r.buildCopies(ctx, c)
		if err != nil {
			return nil, nil, err
		}
		if index := slices.IndexFunc(sources, func(source *lostCheckpoint) bool { return r.includesCheckpoint(source, c) }); index >= 0 {
			added = slices.DeleteFunc(added, func(t *lostTransaction) bool { return !sources[index].supersedeTransaction(t) })
		} else {
			sources = append(sources, c)
		}
		copies = append(copies, added...)
	}
	return copies, sources, nil
}

// supersedeTransaction settles t, which the source c includes. It returns false if another copy of t gets the outcome.
func (c *lostCheckpoint) supersedeTransaction(t *lostTransaction) bool {
	counted := c.copies[t.order.Decree]
	if counted == nil || counted.checkpoint == nil && counted.order != t.order {
		counted, c.copies[t.order.Decree] = t, t
		t.outcome = OutcomeSuperseded
	}
	for _, key := range t.keys {
		if api.ContainsKey(c.omitted, key) {
			counted.outcome = ""
			counted.addKey(key)
			counted.withholdTransaction(model.ReplayLookup, OutcomeDamaged, "one of its keys is in a lost block of a newer checkpoint")
		}
	}
	return counted == t
}

// prepareSources calls prepareCopies for the copies of each of sources.
func (r *lossReplay) prepareSources(ctx context.Context, sources []*lostCheckpoint, transactions []*lostTransaction) error {
	for _, c := range sources {
		copies := slices.DeleteFunc(slices.Clone(transactions), func(t *lostTransaction) bool { return t.checkpoint != c })
		if err := runGroups(ctx, copies, r.prepareCopies); err != nil {
			return err
		}
	}
	return nil
}
