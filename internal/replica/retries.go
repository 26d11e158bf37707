package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// retrySet maps each write that a primary has seen retried to the request ID of its newest attempt. An earlier
// attempt that arrives later gets no decree.
type retrySet struct {
	// An element moves from current to previous, and then goes, so it outlasts the deadlines of the earlier attempts.
	current, previous map[proto.WriteID]uint64
	rotatedAt         time.Duration
}

func (s *retrySet) addAttempt(id proto.WriteID, requestID uint64) {
	if s.current == nil {
		s.current = make(map[proto.WriteID]uint64)
	}
	s.current[id] = max(s.current[id], requestID)
}

func (s *retrySet) isSuperseded(id proto.WriteID, requestID uint64) bool {
	return s.current[id] > requestID || s.previous[id] > requestID
}

func (s *retrySet) expireAttempts(now time.Duration) {
	if now-s.rotatedAt > proto.MaxAttemptDuration {
		s.current, s.previous, s.rotatedAt = nil, s.current, now
	}
}

// resolveRetry answers the retry of a write that has a decree. For any other retry, it returns what the replica
// knows about the earlier attempts.
func (r *Replica) resolveRetry(caller Caller, request *proto.Request) (finding proto.Finding, isAnswered bool) {
	// An attempt gets a decree only under its own ballot. A server holds the final history of every lower ballot, and a
	// primary also every entry of its own. That needs no lease, because no later seal revives a void entry.
	retry := request.Retry
	if retry == nil || !r.isServing() || retry.LastBallot > r.grantBallot || retry.LastBallot == r.grantBallot && r.primary == nil {
		return proto.FindingNone, false
	}
	if retry.LastBallot == r.grantBallot {
		r.primary.writes.retries.addAttempt(request.Write, request.ID)
	}
	index := r.updateReceiptIndex()
	if receipt, found := index.receipts[request.Write]; found {
		r.awaitCommit(pendingWrite{caller, receipt.Ballot, receipt.Decree, receipt.Existed})
		return proto.FindingNone, true
	}
	// A write that an approval has lost may have been read, so it is neither absent nor safe to apply again.
	horizon := index.horizon
	if r.record.LostThrough > r.log.getLast().Decree {
		horizon = raiseHorizon(horizon, proto.Deadline{Ballot: r.grantBallot})
	}
	if retry.First.Compare(horizon) <= 0 || request.Write.Sequence <= index.omittedThrough[request.Write.Writer] {
		return proto.FindingUndecidable, false
	}
	return proto.FindingAbsent, false
}
