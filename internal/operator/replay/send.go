package replay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// MaxPendingCount is the number of requests that a replay has in flight.
const MaxPendingCount = 256

// candidate is a lost write.
type candidate struct {
	admin.QuarantinedWrite
	loss *admin.Loss
	// since is the decree after which the key must not have changed.
	since       model.Decree
	isCommitted bool
	// isInferred is set when a checkpoint does not tell whether the write was lost. It is then reported only if it
	// would change an unchanged key.
	isInferred bool
	// outcome is empty until it is known.
	outcome Outcome
}

func (r *lossReplay) queueWrite(ctx context.Context, write candidate) error {
	if write.loss.LastBallot != 0 {
		write.since = write.loss.FirstDecree - 1 // The history has used the decrees of a contradiction again.
	}
	if r.pending = append(r.pending, write); len(r.pending) < MaxPendingCount {
		return nil
	}
	return r.sendPending(ctx)
}

// sendPending sends the queued writes at once, and reports each that has an outcome, even after an error.
func (r *lossReplay) sendPending(ctx context.Context) error {
	var group errgroup.Group
	for index := range r.pending {
		if write := &r.pending[index]; write.outcome == "" {
			group.Go(func() (err error) {
				if write.outcome, err = r.sendWrite(ctx, write); errors.Is(err, router.ErrDamaged) {
					write.outcome, err = OutcomeDamaged, nil
				} else if err != nil {
					write.outcome, err = "", fmt.Errorf(`replay the write of key "%s": %w`, write.Key, err)
				}
				return err
			})
		}
	}
	err := group.Wait()
	for _, write := range r.pending {
		if write.outcome != "" && (!write.isInferred || write.outcome != OutcomePresent && write.outcome != OutcomeChanged) {
			err = cmp.Or(err, r.Report(Result{write.Key, write.Operation, write.Decree, write.isCommitted, write.outcome}))
		}
	}
	r.pending = r.pending[:0]
	return err
}

func (r *lossReplay) sendWrite(ctx context.Context, write *candidate) (Outcome, error) {
	if write.isInferred && write.Operation == admin.OperationSet {
		if current, err := r.readKey(ctx, write); err != nil || write.isPresent(current) {
			return OutcomePresent, err
		}
	}
	response, err := r.Store.Execute(ctx, r.newRequest(write))
	switch {
	case err != nil || response.Verdict == wire.VerdictHolds:
		return OutcomeApplied, err
	case response.Verdict == wire.VerdictFails && write.isInferred:
		return OutcomeChanged, nil
	}
	switch current, err := r.readKey(ctx, write); {
	case err != nil || write.isPresent(current):
		return OutcomePresent, err
	case response.Verdict == wire.VerdictUndecidable || r.hasLostValue(write.Key, current):
		return OutcomeUndecidable, nil
	default:
		return OutcomeChanged, nil
	}
}

func (r *lossReplay) newRequest(write *candidate) router.Request {
	request := router.Request{Key: write.Key, Options: &wire.Options{Condition: wire.ConditionUnchanged, Decree: write.since}}
	switch {
	case r.DryRun:
		request.Operation = wire.OperationExists
	case write.Operation == admin.OperationDelete:
		request.Operation = wire.OperationDelete
	default:
		request.Operation, request.Value = wire.OperationSet, write.Value
		if write.ExpiresAt != 0 {
			request.Options.ExpiryKind, request.Options.Expiry = wire.ExpiryAbsolute, int64(write.ExpiresAt)
		}
	}
	return request
}

func (r *lossReplay) readKey(ctx context.Context, write *candidate) (*wire.Response, error) {
	return r.Store.Execute(ctx, router.Request{Operation: wire.OperationGet, Key: write.Key})
}

// isPresent reports whether the read current shows the key as the write would leave it.
func (c *candidate) isPresent(current *wire.Response) bool {
	return current.Found == (c.Operation == admin.OperationSet) && bytes.Equal(current.Value, c.Value)
}

// hasLostValue reports whether the read current shows a value that an earlier replay, with fewer items, may have written.
func (r *lossReplay) hasLostValue(key []byte, current *wire.Response) bool {
	return current.Found && slices.ContainsFunc(r.lostValues[string(key)], func(value []byte) bool { return bytes.Equal(value, current.Value) })
}
