package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Only a new write supersedes a lost one. The application's resend of an earlier lost transaction does not, whichever keys it has:
// a checkpoint does not show the keys that later lost writes have overwritten. So a replay first finds all resends of the partition,
// and then compares them with the decrees for which the primary would omit a write. A resend that follows that search has the
// same effect as one that follows the replay.

// resend is a lost transaction that the application has sent again under its idempotency ID.
type resend struct{ decree, lostDecree model.Decree }

// listLookups returns a transaction without commands for each lost idempotency ID.
func (r *lossReplay) listLookups(entries []*candidate, checkpoints []*lostCheckpoint) (lookups []*lostTransaction) {
	type identity struct {
		key, id string
		decree  model.Decree
	}
	isListed := map[identity]bool{}
	addLookup := func(write *candidate, outcome *api.QuarantinedWrite) {
		id := identity{string(outcome.Key), string(outcome.Name), write.order.Decree}
		if outcome.Operation == api.OperationOutcome && model.IsUserKey(outcome.Name) && !isListed[id] {
			t := r.newTransaction(*write)
			r.setOutcome(t, outcome)
			t.request.Replay.Mode, isListed[id], lookups = model.ReplayLookup, true, append(lookups, t)
		}
	}
	for _, entry := range entries {
		if entry.Transaction != nil && entry.Transaction.Replay == nil {
			for _, result := range entry.Transaction.Results {
				addLookup(entry, &result)
			}
		}
	}
	for _, c := range checkpoints {
		for _, stored := range c.stored {
			for _, outcome := range stored.outcomes {
				addLookup(r.newTableCandidate(c, api.QuarantinedWrite{}, cmp.Or(outcome.TableDecree, c.CheckpointDecree)), &outcome)
			}
		}
	}
	return lookups
}

// findResends fills r.resends.
func (r *lossReplay) findResends(ctx context.Context, lookups []*lostTransaction) error {
	var mutex sync.Mutex
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(MaxPendingCount)
	for _, t := range lookups {
		tasks.Go(func() error {
			evidence, err := r.queryEvidence(ctx, t)
			if evidence.ResendDecree != 0 {
				mutex.Lock()
				defer mutex.Unlock()
				r.resends = append(r.resends, resend{evidence.ResendDecree, t.order.Decree})
			}
			return err
		})
	}
	err := tasks.Wait()
	slices.SortFunc(r.resends, func(a, b resend) int { return cmp.Compare(a.decree, b.decree) })
	return err
}

// queryEvidence asks on which decrees the primary would base its decision of t. A refused query has none.
func (r *lossReplay) queryEvidence(ctx context.Context, t *lostTransaction) (evidence model.ReplayEvidence, err error) {
	response, err := r.Store.Execute(ctx, router.Request{Operation: wire.OperationQuery, Key: t.keys[0], Value: t.encodeRequest(true)})
	if isRefusal(err) {
		return evidence, nil
	} else if err == nil {
		err = model.Decode(response.Value, &evidence)
	}
	if err != nil {
		err = fmt.Errorf(`look up decree %d of key "%s": %w`, t.order.Decree, t.keys[0], err)
	}
	return evidence, err
}

// withholdAfterResend withholds t, and the copies that follow it, if the primary would take a resend for a later write.
func (r *lossReplay) withholdAfterResend(ctx context.Context, t *lostTransaction) error {
	if len(r.resends) == 0 || t.request.Replay.Mode == model.ReplayLookup {
		return nil
	}
	evidence, err := r.queryEvidence(ctx, t)
	if slices.ContainsFunc(evidence.LaterWrites, r.includesResend) {
		for _, part := range t.listParts() {
			part.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "the resend of an earlier lost transaction may have written one of its keys since")
		}
	}
	return err
}

func (r *lossReplay) includesResend(writes model.LaterWrites) bool {
	index, _ := slices.BinarySearchFunc(r.resends, writes.First, func(known resend, decree model.Decree) int { return cmp.Compare(known.decree, decree) })
	for ; index < len(r.resends) && r.resends[index].decree <= writes.Last; index++ {
		if r.resends[index].lostDecree < writes.LostDecree {
			return true
		}
	}
	return false
}

// withholdUndoneIncrements withholds each of transactions, which are in order, that adds to a value which a later one assigns, if the
// application has resent that one. The increment would follow the assignment that had undone it.
func (r *lossReplay) withholdUndoneIncrements(transactions []*lostTransaction) {
	type target struct{ key, elementName string }
	isResent, isAssigned := map[model.Decree]bool{}, map[target]bool{}
	for _, known := range r.resends {
		isResent[known.lostDecree] = true
	}
	for _, t := range slices.Backward(transactions) {
		var assigned []target
		for _, words := range t.request.Commands {
			for _, change := range command.SplitChanges(words) {
				changed := target{string(change.Words[1]), string(change.ElementName)}
				isCumulative := change.Effect == command.EffectIncrement || change.Effect == command.EffectAppend
				if isCumulative && (isAssigned[changed] || isAssigned[target{key: changed.key}]) {
					t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "the application has resent a later lost write, which replaces a value that it adds to")
				} else if change.Effect == command.EffectAssignment && isResent[t.order.Decree] {
					assigned = append(assigned, changed)
				}
			}
		}
		for _, changed := range assigned {
			isAssigned[changed] = true
		}
	}
}
