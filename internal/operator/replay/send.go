package replay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// MaxPendingCount is the number of requests that a replay has in flight.
const MaxPendingCount = 256

// candidate is a lost write.
type candidate struct {
	api.QuarantinedWrite
	loss *api.Loss
	// checkpoint is nil for a log entry.
	checkpoint *lostCheckpoint
	// order is the receipt of an entry. From a checkpoint, its ballot is an upper bound, and with isInferred its decree too.
	order api.Point
	// versions holds the lost writes of the key, this one included.
	versions []*candidate
	// nodes names those that have this copy of the write.
	nodes []string
	// isDuplicate is set if another copy of the write gets its outcome.
	isDuplicate bool
	// since is the decree after which the key must not have changed.
	since       model.Decree
	isCommitted bool
	// isInferred is set when a checkpoint does not tell whether the write was lost. It is then reported only if it
	// would change an unchanged key.
	isInferred bool
	// isUncertain is set unless the write is known to be its key's newest. It is then only evaluated, as in a dry run.
	isUncertain bool
	// hasForeignVersion is set if a lost write of the key is of another branch, so that the newest one is unknown.
	hasForeignVersion bool
	// outcome is empty until it is known.
	outcome Outcome
	// reviewReason explains an outcome that needs a review.
	reviewReason string
}

// isForeign reports whether any approval shows write to be of another branch. write.loss may precede the forced rebuild.
func (r *lossReplay) isForeign(write *candidate) bool {
	return r.findLoss(func(loss *api.Loss) bool { return loss.IsForeign(write.order.Ballot, write.order.Decree) }) != nil
}

// linkVersions gives each of the lost writes of one key, which are sorted newest first, the list of them all.
func (r *lossReplay) linkVersions(writes []*candidate) {
	hasForeign := slices.ContainsFunc(writes, r.isForeign)
	for _, write := range writes {
		write.versions, write.hasForeignVersion = writes, hasForeign
	}
}

// limitSince lowers write.since to the decree after which an approval of write has continued the history. The decrees of an item
// set no such bound: a discarded branch may have used the same ones.
func (r *lossReplay) limitSince(write *candidate) {
	for _, approval := range r.Approvals { // write.loss may precede a contradiction or a rebuild.
		switch loss := approval.Loss; {
		case loss == nil || loss != write.loss && !loss.HasReceipt(write.order.Ballot, write.order.Decree):
		case loss.LastBallot != 0: // The history has used the decrees of a contradiction again.
			write.since = min(write.since, loss.FirstDecree-1)
		default:
			write.since = min(write.since, max(loss.LastDecree, loss.BestCopy.Decree))
		}
	}
	if c := write.checkpoint; c != nil && c.loss.LastBallot != 0 {
		write.since = min(write.since, c.loss.FirstDecree-1)
	}
}

// boundWrite sets isUncertain and hasForeignVersion from the approvals.
func (r *lossReplay) boundWrite(write *candidate) {
	// Ballots never fall within one history. So this write is of another than the best copy, whose writes below since may be newer.
	// After a fork, that can also hold within the decrees of the best copy.
	if best := write.loss.BestCopy; write.order.Ballot < best.Ballot && (write.since > best.Decree || write.loss.IsOpen()) {
		write.isUncertain = true
	}
	write.hasForeignVersion = write.hasForeignVersion || r.isForeign(write)
}

func (r *lossReplay) queueWrite(ctx context.Context, write candidate) error {
	if write.isDuplicate {
		return nil
	}
	r.boundWrite(&write)
	if write.hasForeignVersion && write.Operation != api.OperationDamaged {
		write.outcome = ""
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
			result := Result{Key: write.Key, Operation: write.Operation, Decree: write.Decree, Committed: write.isCommitted, Outcome: write.outcome}
			if write.outcome.NeedsReview() {
				result.Reason = write.reviewReason
			}
			err = cmp.Or(err, r.Report(result))
		}
	}
	r.pending = r.pending[:0]
	return err
}

func (r *lossReplay) sendWrite(ctx context.Context, write *candidate) (Outcome, error) {
	if write.isInferred || write.hasForeignVersion {
		if isPresent, err := r.isPresent(ctx, write); err != nil || isPresent {
			return OutcomePresent, err
		}
	}
	if write.hasForeignVersion {
		return OutcomeUndecidable, nil
	}
	if slices.ContainsFunc(write.versions, write.predatesWrite) {
		write.isUncertain, write.reviewReason = true, outdatedResultReason
		// A later write of the key may have kept the outdated expiry too, so it does not settle the older writes.
		if !write.isInferred && slices.ContainsFunc(write.versions, func(older *candidate) bool { return write.skipsWrite(write.ExpiryBelow, older) }) {
			return OutcomeUndecidable, nil
		}
		if isPresent, err := r.isPresent(ctx, write); err != nil || isPresent && !write.isInferred { // A replay with fewer items has applied it.
			return OutcomeUndecidable, err
		}
	}
	if skipped := r.findSkippedWrite(write); skipped != nil {
		write.isUncertain = true
		write.reviewReason = fmt.Sprintf("it may be the replay of an older write than that of decree %d, which only other nodes have", skipped.order.Decree)
		if isPresent, err := r.isPresent(ctx, write); err != nil || isPresent {
			return OutcomeUndecidable, err
		}
	}
	// An unchanged key does not suffice after a contradiction, nor an equal one after the replay of another approval.
	if !write.isInferred && !write.isUncertain && (write.loss.LastBallot != 0 || r.mayLackLaterWrites(write)) {
		result, err := r.sendAsTransaction(ctx, write)
		if err != nil || result.Outcome == OutcomeApplied ||
			result.Reason == model.ReplayUnrecordedWrite.String() || result.Reason == model.ReplayOtherLoss.String() {
			write.reviewReason = result.Reason
			return result.Outcome, err
		}
	}
	response, err := r.Store.Execute(ctx, r.newRequest(write))
	switch {
	case err != nil:
		return "", err
	case response.Verdict == wire.VerdictHolds && write.isUncertain:
		return OutcomeUndecidable, nil
	case response.Verdict == wire.VerdictHolds:
		return OutcomeApplied, nil
	case response.Verdict == wire.VerdictFails && write.isInferred && write.loss.LastBallot != 0:
		return r.decideInheritedKey(ctx, write) // The writes before the approval of a contradiction have no inheritance.
	case response.Verdict == wire.VerdictFails && write.isInferred:
		return OutcomeChanged, nil
	case response.Verdict == wire.VerdictInherited:
		if outcome, err := r.decideInheritedKey(ctx, write); err != nil || outcome != OutcomeChanged || write.isInferred {
			return outcome, err
		}
	}
	if isPresent, err := r.isPresent(ctx, write); err != nil || isPresent {
		return OutcomePresent, err
	}
	if response.Verdict == wire.VerdictUndecidable {
		return OutcomeUndecidable, nil
	}
	return r.decideChangedKey(ctx, write)
}

// mayLackLaterWrites reports whether the loss of write, or another one, lacks the items of two members of its last write set, one of which may
// have lost synced writes. A disk with a further write of the key may then still return, and its replay must be able to tell this one
// from a client's write.
func (r *lossReplay) mayLackLaterWrites(write *candidate) bool {
	return slices.ContainsFunc(r.Approvals, func(approval api.Event) bool {
		loss, members := approval.Loss, map[string]bool{}
		if loss == nil || loss.LastDecree == 0 {
			return false
		}
		for _, item := range r.Items {
			if slices.Contains(approval.WriteSet, item.Node) && (loss == write.loss || loss.FirstDecree <= item.LastDecree && item.LastDecree <= loss.LastDecree) {
				members[item.Node] = true
			}
		}
		return len(members) < min(2, max(1, len(approval.WriteSet)))
	})
}

// sendAsTransaction has the primary decide a plain write from its records of earlier replays, and record this one. The result has no
// outcome if the credential may send only plain requests.
func (r *lossReplay) sendAsTransaction(ctx context.Context, write *candidate) (Result, error) {
	t := r.convertEntry(write)
	t.request.Replay.Mode = model.ReplayMerge // An uncertain write is only queried.
	addExpiries([]*lostTransaction{t})
	results, err := r.sendTransaction(ctx, t, r.DryRun || write.isUncertain)
	if errors.Is(err, router.ErrForbidden) {
		return Result{}, nil
	} else if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

// decideInheritedKey decides write if the later writes of its key may build on the state from before the loss. An equal value then
// proves nothing, since it may be a sum of other terms.
func (r *lossReplay) decideInheritedKey(ctx context.Context, write *candidate) (Outcome, error) {
	write.isUncertain = write.isUncertain || write.isInferred
	switch result, err := r.sendAsTransaction(ctx, write); {
	case err != nil:
		return "", err
	case result.Outcome == "":
		write.reviewReason = "later writes may build on the value from before the loss; only a client credential without limits can decide that"
		return OutcomeUndecidable, nil
	case result.Outcome == OutcomeApplied && write.isUncertain:
		return OutcomeUndecidable, nil
	default:
		write.reviewReason = result.Reason
		return result.Outcome, nil
	}
}

// decideChangedKey finds whether a later write has superseded write. The change may be the replay or the resend of an earlier lost write,
// or that of one element, which leaves the others that write would have removed.
func (r *lossReplay) decideChangedKey(ctx context.Context, write *candidate) (Outcome, error) {
	if !write.isInferred {
		switch result, err := r.sendAsTransaction(ctx, write); {
		case err != nil:
			return "", err
		case result.Outcome == OutcomeApplied && write.isUncertain:
			return OutcomeUndecidable, nil
		case result.Outcome == OutcomeApplied || result.Outcome.NeedsReview():
			write.reviewReason = result.Reason
			return result.Outcome, nil
		}
	}
	if hasLostValue, err := r.hasLostValue(ctx, write); err != nil || hasLostValue {
		write.reviewReason = "the key has the value of an older lost write, which an earlier replay may have applied"
		return OutcomeUndecidable, err
	}
	return OutcomeChanged, nil
}

func (r *lossReplay) newRequest(write *candidate) router.Request {
	request := router.Request{Key: write.Key, Options: write.newOptions(wire.ConditionUnchanged)}
	switch {
	case r.DryRun || write.isUncertain:
		request.Operation = wire.OperationExists
	case write.Operation == api.OperationDelete:
		request.Operation = wire.OperationDelete
	default:
		request.Operation, request.Value = wire.OperationSet, write.Value
	}
	return request
}

func (c *candidate) newOptions(condition wire.Condition) *wire.Options {
	options := &wire.Options{Condition: condition, Decree: c.since}
	if condition == wire.ConditionEqual {
		options.Expected = c.Value
	}
	if c.ExpiresAt != 0 && c.Operation == api.OperationSet {
		options.ExpiryKind, options.Expiry = wire.ExpiryAbsolute, int64(c.ExpiresAt)
	}
	return options
}

// isPresent reports whether the key is as write would leave it, expiry included.
func (r *lossReplay) isPresent(ctx context.Context, write *candidate) (bool, error) {
	type comparison struct {
		condition wire.Condition
		expected  wire.Verdict
	}
	comparisons := []comparison{{wire.ConditionEqual, wire.VerdictHolds}, {wire.ConditionPersistent, wire.VerdictHolds}}
	if write.Operation == api.OperationDelete {
		comparisons = []comparison{{wire.ConditionAbsent, wire.VerdictHolds}}
	} else if write.ExpiresAt != 0 {
		comparisons = append(comparisons[:1], comparison{wire.ConditionExtends, wire.VerdictFails}, comparison{wire.ConditionShortens, wire.VerdictFails})
	}
	for _, compared := range comparisons {
		request := router.Request{Operation: wire.OperationExists, Key: write.Key, Options: write.newOptions(compared.condition)}
		if response, err := r.Store.Execute(ctx, request); errors.Is(err, router.ErrWrongType) {
			return false, nil
		} else if err != nil || response.Verdict != compared.expected {
			return false, err
		}
	}
	return true, nil
}

// hasLostValue reports whether the key has the value of another lost write, which an earlier replay, with fewer items,
// may have written.
func (r *lossReplay) hasLostValue(ctx context.Context, write *candidate) (bool, error) {
	if len(write.versions) < 2 {
		return false, nil
	}
	current, err := r.Store.Execute(ctx, router.Request{Operation: wire.OperationGet, Key: write.Key})
	if errors.Is(err, router.ErrWrongType) {
		return false, nil
	}
	return err == nil && current.Found && slices.ContainsFunc(write.versions, func(other *candidate) bool {
		return other.Operation == api.OperationSet && !other.hasSameEffect(write) && bytes.Equal(other.Value, current.Value)
	}), err
}
