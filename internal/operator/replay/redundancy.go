package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ErrUnreportedLoss is the result of CheckRedundancy for an item that may have the last copy of a write.
var ErrUnreportedLoss = errors.New("the partition lacks a committed write that no replay covers")

// ErrMaskedKeys is its result for items that may have keys of an approved block, whatever a replay has decided about those.
var ErrMaskedKeys = errors.New("an item may have the only copy of keys of an approved lost block: replay or export them, and then purge with --force")

// CheckRedundancy compares the committed writes that Run skips with the partition, so that a purge does not depend on the
// loss reports alone. It writes nothing.
func CheckRedundancy(ctx context.Context, options *Options) error {
	r := &lossReplay{Options: options}
	if len(r.listApprovedBlocks()) > 0 {
		return ErrMaskedKeys
	}
	for _, item := range r.Items {
		cursor := []byte{wire.CursorEntries}
		if item.CheckpointDecree != 0 {
			cursor = []byte{wire.CursorTables} // The pages of the entries follow.
		}
		for len(cursor) > 0 {
			page, err := r.readPage(ctx, item, cursor)
			if err != nil {
				return err
			}
			if err := r.checkSkippedWrites(ctx, item, page.Writes); err != nil {
				return err
			}
			cursor = page.Cursor
		}
	}
	return nil
}

func (r *lossReplay) checkSkippedWrites(ctx context.Context, item api.QuarantineItem, writes []api.QuarantinedWrite) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxPendingCount)
	isCheckpointReplayed := item.FindCheckpointLoss(r.Approvals) != nil
	for _, write := range writes {
		decree, isEntry := cmp.Or(write.Decree, write.TableDecree), write.Decree != 0
		isReplayed := (isEntry || isCheckpointReplayed) && r.findLossOfWrite(cmp.Or(write.Ballot, item.LastBallot), decree) != nil
		if isReplayed || decree == 0 || write.Decree > item.Committed || write.Operation == api.OperationDamaged {
			continue
		}
		results := []api.QuarantinedWrite{write}
		if write.Transaction != nil {
			results = write.Transaction.Results
		}
		for _, result := range results {
			if result.IsOwnedRecord() { // The record of its key has at least its decree.
				continue
			}
			group.Go(func() error {
				if err := r.checkWrite(ctx, result, decree); err != nil {
					return fmt.Errorf(`key "%s" at decree %d in %s on %s: %w`, result.Key, decree, item.Name, item.Node, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// checkWrite returns ErrUnreportedLoss if the key is in a lost block, or was last changed before decree and lacks the effect of write.
func (r *lossReplay) checkWrite(ctx context.Context, write api.QuarantinedWrite, decree model.Decree) error {
	checked := &candidate{QuarantinedWrite: write, since: decree - 1, isUncertain: true}
	response, err := r.Store.Execute(ctx, r.newRequest(checked))
	if errors.Is(err, router.ErrDamaged) {
		return ErrUnreportedLoss
	} else if err != nil || response.Verdict != wire.VerdictHolds {
		return err
	}
	if write.Operation == api.OperationCollection {
		return ErrUnreportedLoss
	}
	if isPresent, err := r.isPresent(ctx, checked); err != nil || isPresent {
		return err
	}
	return ErrUnreportedLoss
}
