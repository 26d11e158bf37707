package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// groupByKeys divides transactions into groups that share no key. Each keeps their order.
func groupByKeys(transactions []*lostTransaction) (groups [][]*lostTransaction) {
	parents := map[string]string{}
	findRoot := func(key api.Text) string {
		root := string(key)
		for parent, hasParent := parents[root]; hasParent; parent, hasParent = parents[root] {
			root = parent
		}
		if root != string(key) {
			parents[string(key)] = root
		}
		return root
	}
	for _, t := range transactions {
		for _, key := range t.keys[1:] {
			if first, other := findRoot(t.keys[0]), findRoot(key); first != other {
				parents[other] = first
			}
		}
	}
	indexes := map[string]int{}
	for _, t := range transactions {
		root := findRoot(t.keys[0])
		if _, isKnown := indexes[root]; !isKnown {
			indexes[root], groups = len(groups), append(groups, nil)
		}
		groups[indexes[root]] = append(groups[indexes[root]], t)
	}
	return groups
}

// runGroups calls run for the groups of groupByKeys, in parallel.
func runGroups(ctx context.Context, transactions []*lostTransaction, run func(context.Context, []*lostTransaction) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(MaxPendingCount)
	for _, group := range groupByKeys(transactions) {
		tasks.Go(func() error { return run(ctx, group) })
	}
	return tasks.Wait()
}

// prepareCopies makes the copies of a group all or nothing. A checkpoint keeps only the last value of each record, so an earlier
// transaction is whole only together with the later ones, and they share one request. Only the copies of a lone list are each
// whole, and there may be more than a request holds. Those are tried first, and then sent one by one.
func (r *lossReplay) prepareCopies(ctx context.Context, group []*lostTransaction) error {
	isAtomic := !slices.ContainsFunc(group, func(t *lostTransaction) bool { return t.hasList }) ||
		slices.ContainsFunc(group, func(t *lostTransaction) bool { return len(t.keys) > 1 })
	for _, t := range group {
		result := Result{Outcome: t.withheld, Reason: t.reason}
		if !isAtomic && t.request.Replay.Mode != model.ReplayLookup {
			results, err := r.sendTransaction(ctx, t, true)
			if err != nil {
				return err
			}
			result = results[0]
		} else if t.request.Replay.Mode != model.ReplayLookup {
			continue
		}
		if result.Outcome.NeedsReview() {
			for _, other := range group {
				other.withholdTransaction(model.ReplayLookup, result.Outcome, result.Reason)
			}
			return nil
		}
	}
	for _, t := range group[1:] {
		if t.isFollowing = isAtomic; isAtomic {
			group[0].following = append(group[0].following, t)
		}
	}
	return nil
}

// replayTransactions sends the transactions of each key in order.
func (r *lossReplay) replayTransactions(ctx context.Context, transactions []*lostTransaction) error {
	var reportMutex sync.Mutex
	return runGroups(ctx, transactions, func(ctx context.Context, group []*lostTransaction) error {
		gaps := map[string]bool{}
		for index, t := range group {
			if t.isFollowing {
				continue
			}
			if r.DryRun && index > 0 { // Its input may be an effect of the earlier ones, which a dry run does not apply.
				t.request.Replay.ResultHash = 0
			}
			t.request.Replay.HasGap = slices.ContainsFunc(t.keys, func(key api.Text) bool { return gaps[string(key)] })
			results, err := r.sendTransaction(ctx, t, r.DryRun)
			reportMutex.Lock()
			for _, result := range results {
				for _, key := range result.ListKeys() {
					gaps[string(key)] = gaps[string(key)] || result.Outcome.NeedsReview() || result.Outcome == OutcomeExcluded
				}
				err = cmp.Or(err, r.Report(result))
			}
			if reportMutex.Unlock(); err != nil {
				return err
			}
		}
		return nil
	})
}

var outcomesByResult = map[model.ReplayResult]Outcome{
	model.ReplayApplied: OutcomeApplied, model.ReplayMerged: OutcomeMerged, model.ReplayOverwritten: OutcomeChanged,
	model.ReplayRepeated: OutcomePresent, model.ReplayResent: OutcomePresent,
}

func (t *lostTransaction) listParts() []*lostTransaction {
	return append([]*lostTransaction{t}, t.following...)
}

// encodeRequest returns the value of the request for t and t.following.
func (t *lostTransaction) encodeRequest(needsEvidence bool) []byte {
	replay := t.request.Replay
	replay.NeedsEvidence, replay.Following = needsEvidence, nil
	for _, part := range t.listParts() {
		part.request.Replay.HasKeptState = part.request.Replay.HasKeptState || part.precedesLoss(part.ValueBelow) || part.precedesLoss(part.ExpiryBelow)
	}
	for _, part := range t.following {
		replay.Following = append(replay.Following, model.ReplayPart{Key: part.keys[0], Transaction: model.Append(nil, &part.request)})
	}
	return model.Append(nil, &t.request)
}

// isRefusal reports whether err becomes an outcome in sendTransaction.
func isRefusal(err error) bool {
	return errors.Is(err, router.ErrDamaged) || errors.Is(err, router.ErrInvalid)
}

// sendTransaction returns the results of t and of t.following.
func (r *lossReplay) sendTransaction(ctx context.Context, t *lostTransaction, isDryRun bool) (results []Result, err error) {
	parts := t.listParts()
	for _, part := range parts {
		results = append(results, Result{
			Key: part.keys[0], OtherKeys: part.keys[1:], Operation: part.Operation, Decree: part.order.Decree, Committed: part.isCommitted, Outcome: part.outcome,
			MaskedFile: part.maskedFile,
		})
	}
	if t.outcome != "" {
		return results, nil
	} else if err := r.withholdAfterResend(ctx, t); err != nil {
		return nil, err
	}
	request := router.Request{Operation: wire.OperationTransaction, Key: t.keys[0], Value: t.encodeRequest(false)}
	if isDryRun {
		request.Operation = wire.OperationQuery
	}
	response, err := r.Store.Execute(ctx, request)
	if err == nil && len(response.Value) != len(parts) {
		err = fmt.Errorf("the reply has %d results, expected %d", len(response.Value), len(parts))
	}
	for index, part := range parts {
		switch result := &results[index]; {
		case errors.Is(err, router.ErrDamaged):
			result.Outcome, result.Reason = OutcomeDamaged, err.Error()
		case errors.Is(err, router.ErrInvalid):
			result.Outcome, result.Reason = OutcomeUndecidable, err.Error()
		case err != nil:
			return nil, fmt.Errorf(`replay decree %d of key "%s": %w`, result.Decree, result.Key, err)
		case model.ReplayResult(response.Value[index]) == model.ReplayWithheld:
			result.Outcome, result.Reason = cmp.Or(part.withheld, OutcomeUndecidable), cmp.Or(part.reason, model.ReplayWithheld.String())
		default:
			decision := model.ReplayResult(response.Value[index])
			result.Outcome, result.Reason = cmp.Or(outcomesByResult[decision], OutcomeUndecidable), decision.String()
		}
	}
	// A resend repeats one transaction, and a withheld copy may have the effects of others.
	if !slices.ContainsFunc(results, func(result Result) bool { return result.Outcome.NeedsReview() }) {
		for index, part := range parts {
			if part.request.Replay.IsCopy && part.withheld.NeedsReview() && part.request.Replay.Mode == model.ReplayLookup &&
				model.ReplayResult(response.Value[index]) == model.ReplayResent {
				results[index].Outcome, results[index].Reason = part.withheld, part.reason
			}
		}
	}
	return results, nil
}
