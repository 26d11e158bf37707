package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxRetryCount bounds the writes that a node sees retried within model.MaxAttemptDuration, under their own ballots.
const maxRetryCount = 1 << 18

type retryKey struct {
	partition model.PartitionID
	write     model.WriteID
}

// retrySet maps each write that a node's primaries have seen retried to the request ID of its newest attempt. An
// earlier attempt that arrives later gets no decree.
type retrySet struct {
	// An element moves from current to previous, and then goes, so it outlasts the deadlines of the earlier attempts.
	current, previous map[retryKey]uint64
	rotatedAt         time.Duration
}

// addAttempt returns false if the set is full.
func (s *retrySet) addAttempt(key retryKey, requestID uint64) bool {
	if len(s.current) >= maxRetryCount {
		return false
	}
	if s.current == nil {
		s.current = make(map[retryKey]uint64)
	}
	s.current[key] = max(s.current[key], requestID)
	return true
}

func (s *retrySet) isSuperseded(key retryKey, requestID uint64) bool {
	return s.current[key] > requestID || s.previous[key] > requestID
}

func (s *retrySet) expireAttempts(now time.Duration) {
	if now-s.rotatedAt > model.MaxAttemptDuration {
		s.current, s.previous, s.rotatedAt = nil, s.current, now
	}
}

// resolveRetry answers the retry of a write that has a decree. For any other retry, it returns what the replica
// knows about the earlier attempts.
func (r *Replica) resolveRetry(caller Caller, request *wire.Request) (finding model.Finding, isAnswered bool) {
	// An attempt gets a decree only under its own ballot. A server holds the final history of every lower ballot, and a
	// primary also every entry of its own. That needs no lease, because no later seal revives a void entry.
	retry := request.Retry
	if retry == nil || !r.isServing() || retry.LastBallot > r.grantBallot || retry.LastBallot == r.grantBallot && r.primary == nil {
		return model.FindingNone, false
	}
	if r.primary != nil && r.env.IsUnconfirmed {
		return model.FindingNone, false // A lone reader knows only the outcomes that confirmed records have determined.
	}
	if retry.LastBallot == r.grantBallot && !r.env.retries.addAttempt(retryKey{r.partition, request.Write}, request.ID) {
		return model.FindingNone, false
	}
	receipt, finding := r.receipts.FindReceipt(owner{r}, request.Write, retry)
	if finding != model.FindingNone {
		return finding, false
	}
	if r.primary == nil && receipt.Decree > r.getReplicatedPosition().Decree {
		return model.FindingNone, false // The receipt waits until the partition opens with a second copy.
	}
	r.awaitCommit(pendingWrite{caller, receipt.Ballot, receipt.Decree, receipt.Existed, receipt.Previous})
	return model.FindingNone, true
}

// extendReceiptIndex reports whether resolveRetry can take request without indexing a long log. Otherwise the caller continues with
// AwaitIndexBudget.
func (r *Replica) extendReceiptIndex(request *wire.Request) bool {
	return request.Retry == nil || !r.isServing() ||
		r.env.ExtendIndex(&r.receiptProgress, func(limit int) (int, bool) { return r.receipts.Extend(owner{r}, limit) })
}
