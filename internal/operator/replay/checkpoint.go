package replay

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// lostCheckpoint is an item whose checkpoint has writes of loss.
type lostCheckpoint struct {
	api.QuarantineItem
	loss *api.Loss
	keys *keyCursor
	// omitted holds the keys of the lost blocks that keys has met.
	omitted []api.KeyRange
	// isKeyOmitted is set if the key of the last takeCandidate is in a lost block.
	isKeyOmitted bool
	// lastUnlogged is the result of findLastUnloggedDecree.
	lastUnlogged model.Decree
	// hasLostRecord is set once a record has shown that the checkpoint precedes the approval of loss.
	hasLostRecord bool
	// stored holds the records of lossReplay.orderedKeys.
	stored map[string]*storedKey
	// copies has the transaction of each decree that gets an outcome.
	copies map[model.Decree]*lostTransaction
}

func (c *lostCheckpoint) getEnd() api.Point {
	return api.Point{Ballot: c.LastBallot, Decree: c.CheckpointDecree}
}

// listCheckpoints returns each checkpoint that has lost writes, newest first. Equal ones may have different lost blocks.
func (r *lossReplay) listCheckpoints() (checkpoints []*lostCheckpoint) {
	for _, item := range slices.SortedStableFunc(slices.Values(r.Items), func(a, b api.QuarantineItem) int {
		return cmp.Compare(b.CheckpointDecree, a.CheckpointDecree)
	}) {
		if loss := item.FindCheckpointLoss(r.Approvals); loss != nil {
			checkpoint := &lostCheckpoint{QuarantineItem: item, loss: loss, stored: map[string]*storedKey{}}
			checkpoint.lastUnlogged = r.findLastUnloggedDecree(checkpoint)
			checkpoint.keys, checkpoints = r.newCheckpointCursor(checkpoint), append(checkpoints, checkpoint)
		}
	}
	return checkpoints
}

// includesWrite reports whether c is known to have the effect of write, or of a later write of its key: write precedes
// the end of c, and no earlier approval has removed it from c's history. Only a contradiction's decrees are used again.
func (r *lossReplay) includesWrite(c *lostCheckpoint, write *candidate) bool {
	return write.order.Decree <= c.CheckpointDecree && (c.loss.LastBallot == 0 || write.order.Ballot <= c.loss.LastBallot) &&
		c.loss.HasReceipt(c.LastBallot, c.CheckpointDecree) && r.isSameBranch(write.order, c.getEnd()) &&
		r.findLoss(func(loss *api.Loss) bool { return loss == c.loss || loss == write.loss }) == c.loss
}

// newTableCandidate returns a write of c at decree.
func (r *lossReplay) newTableCandidate(c *lostCheckpoint, write api.QuarantinedWrite, decree model.Decree) *candidate {
	write.Decree = write.TableDecree
	result := &candidate{
		QuarantinedWrite: write, checkpoint: c, order: api.Point{Ballot: c.LastBallot, Decree: decree},
		loss: cmp.Or(r.findLossOfWrite(c.LastBallot, decree), c.loss), since: c.CheckpointDecree, isCommitted: true, isInferred: write.Decree == 0,
		nodes: []string{c.Node},
	}
	r.limitSince(result)
	return result
}

// takeCandidate returns the state of key in c, or nil if no lost write can have caused that state.
//
// Only a record of a delete is ever applied. That c lacks a key proves no delete: its history may never have had the
// key, as after an approval of which the metadata service no longer knows.
func (r *lossReplay) takeCandidate(c *lostCheckpoint, key []byte) *candidate {
	write, hasRecord := c.keys.takeKey(key)
	decree := cmp.Or(write.TableDecree, c.CheckpointDecree)
	c.isKeyOmitted = !hasRecord && api.ContainsKey(c.omitted, key)
	r.noteRecord(c, &write)
	switch {
	case hasRecord && r.orderedKeys[string(key)]:
		c.getStoredKey(key).record = write
		return nil
	case c.isKeyOmitted || write.TableDecree != 0 && r.findLossOfWrite(c.LastBallot, decree) == nil:
		return nil
	case hasRecord:
	case r.mayLackDeletes(c):
		write, decree = api.QuarantinedWrite{Operation: api.OperationDelete, Key: key}, c.GetLastErasedDecree()
	default:
		return nil
	}
	result := r.newTableCandidate(c, write, decree)
	result.isUncertain = !hasRecord
	return result
}

// noteRecord sets c.hasLostRecord if c.loss covers record.
func (r *lossReplay) noteRecord(c *lostCheckpoint, record *api.QuarantinedWrite) {
	c.hasLostRecord = c.hasLostRecord || record.TableDecree != 0 && c.loss.HasReceipt(c.LastBallot, record.TableDecree)
}

// mayLackDeletes reports whether a merge may have erased a lost delete from c.
func (r *lossReplay) mayLackDeletes(c *lostCheckpoint) bool {
	return r.findLoss(func(loss *api.Loss) bool { return loss.CountDecrees(c.GetLastErasedDecree()) > 0 }) != nil
}

// replayCheckpoints reads all checkpoints at once, in key order. It sends each key's newest lost write if that is in a
// checkpoint, reports the other records as superseded, and marks the entries that are.
func (r *lossReplay) replayCheckpoints(ctx context.Context, checkpoints []*lostCheckpoint) error {
	if len(checkpoints) == 0 {
		return nil
	}
	logged, live := newKeyCursor(slices.Sorted(maps.Keys(r.entriesByKey))), &keyCursor{}
	if slices.ContainsFunc(checkpoints, r.mayLackDeletes) {
		live = r.newPartitionCursor()
	}
	cursors := []*keyCursor{logged, live}
	for _, checkpoint := range checkpoints {
		cursors = append(cursors, checkpoint.keys)
	}
	for {
		key, isFound, err := findNextKey(ctx, cursors)
		if err != nil {
			return err
		} else if !isFound {
			return r.reportOmittedBlocks(checkpoints)
		}
		logged.takeKey(key)
		live.takeKey(key)
		var versions []*candidate
		for _, checkpoint := range checkpoints {
			if version := r.takeCandidate(checkpoint, key); version != nil {
				versions = append(versions, version)
			}
		}
		for _, write := range r.orderVersions(checkpoints, versions, r.entriesByKey[string(key)]) {
			if err := r.queueWrite(ctx, *write); err != nil {
				return err
			}
		}
	}
}
