package replay

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// lostCheckpoint is an item whose checkpoint has writes of loss.
type lostCheckpoint struct {
	admin.QuarantineItem
	loss *admin.Loss
}

// listCheckpoints returns the newest checkpoint of each loss, newest first.
func (r *lossReplay) listCheckpoints() (checkpoints []lostCheckpoint) {
	for _, item := range slices.SortedStableFunc(slices.Values(r.Items), func(a, b admin.QuarantineItem) int {
		return cmp.Compare(b.CheckpointDecree, a.CheckpointDecree)
	}) {
		loss := r.findLoss(func(loss *admin.Loss) bool {
			hasDamagedEntry := len(loss.DamagedDecrees) > 0 && loss.FirstDecree <= item.CheckpointDecree && item.CheckpointDecree <= loss.LastDecree
			return hasDamagedEntry || loss.HasReceipt(item.LastBallot, item.CheckpointDecree)
		})
		if loss != nil && !slices.ContainsFunc(checkpoints, func(newer lostCheckpoint) bool { return newer.loss == loss }) {
			checkpoints = append(checkpoints, lostCheckpoint{item, loss})
		}
	}
	return checkpoints
}

// isAfter reports whether entry was written before the checkpoint ended. Only a contradiction's decrees are used again.
func (c lostCheckpoint) isAfter(entry candidate) bool {
	return entry.Decree <= c.CheckpointDecree && (c.loss.LastBallot == 0 || entry.Ballot <= c.loss.LastBallot)
}

// supersedeEntries marks those of the older entries that c is known to include: no earlier approval has lost them.
func (r *lossReplay) supersedeEntries(c lostCheckpoint, older []candidate) {
	for index := range older {
		earlier := r.findLoss(func(loss *admin.Loss) bool { return loss == c.loss || loss == older[index].loss })
		if earlier == c.loss && c.loss.HasReceipt(c.LastBallot, c.CheckpointDecree) {
			older[index].outcome = OutcomeSuperseded
		}
	}
}

// replayCheckpoint sends the lost sets in the checkpoint of item. Tables do not keep deletes, so it infers them: a key
// of the partition that the checkpoint lacks, and that has not changed since, was deleted by a lost write.
func (r *lossReplay) replayCheckpoint(ctx context.Context, item lostCheckpoint) error {
	queueWrite := func(write admin.QuarantinedWrite, isInferred bool) error {
		if r.hasEntry[string(write.Key)] {
			return nil
		}
		return r.queueWrite(ctx, candidate{QuarantinedWrite: write, loss: item.loss, since: item.CheckpointDecree, isCommitted: true, isInferred: isInferred})
	}
	var omitted []admin.KeyRange
	queueDelete := func(key []byte) error {
		if admin.ContainsKey(omitted, key) {
			return nil
		}
		return queueWrite(admin.QuarantinedWrite{Operation: admin.OperationDelete, Key: key}, true)
	}
	live := keyScanner{store: r.Store, cursor: router.Cursor{Partition: r.Partition}}
	err := r.visitPages(ctx, item.QuarantineItem, wire.CursorTables, func(page *admin.QuarantinePage) error {
		omitted = mergeRanges(omitted, page.Omitted)
		for _, write := range page.Writes {
			if err := live.visitKeysBefore(ctx, write.Key, queueDelete); err != nil {
				return err
			}
			if write.Decree = write.TableDecree; write.Decree == 0 || r.findLossOfWrite(item.LastBallot, write.Decree) != nil {
				if err := queueWrite(write, write.Decree == 0); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err == nil {
		err = r.reportBlocks(omitted)
	}
	if err == nil {
		err = live.visitKeysBefore(ctx, bytes.Repeat([]byte{0xff}, model.MaxKeySize+1), queueDelete)
	}
	if err == nil {
		err = r.sendPending(ctx)
	}
	return err
}

// mergeRanges appends those of added that known lacks. A block that one page omits may be repaired before the next.
func mergeRanges(known, added []admin.KeyRange) []admin.KeyRange {
	for _, keys := range added {
		if !slices.ContainsFunc(known, func(other admin.KeyRange) bool {
			return bytes.Equal(other.Start, keys.Start) && bytes.Equal(other.End, keys.End)
		}) {
			known = append(known, keys)
		}
	}
	return known
}

// keyScanner reads the present keys of one partition, in order.
type keyScanner struct {
	store  Store
	cursor router.Cursor
	// keys is the rest of the last page.
	keys       [][]byte
	isLastPage bool
}

// visitKeysBefore calls visit with the remaining keys below end, and skips end itself.
func (s *keyScanner) visitKeysBefore(ctx context.Context, end []byte, visit func(key []byte) error) error {
	for len(s.keys) > 0 || !s.isLastPage {
		if len(s.keys) == 0 {
			page, err := s.store.ScanPartition(ctx, s.cursor, wire.MaxScanLimit)
			if err != nil {
				return err
			}
			s.keys, s.cursor.Key, s.isLastPage = page.Keys, page.Value, !page.Found
			continue
		}
		order := bytes.Compare(s.keys[0], end)
		if order > 0 {
			break
		} else if order < 0 {
			if err := visit(s.keys[0]); err != nil {
				return err
			}
		}
		s.keys = s.keys[1:]
	}
	return nil
}
