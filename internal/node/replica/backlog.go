package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A write keeps its decree after its client's timeout. If clients repeat such writes faster than the partition commits them,
// every later write times out behind them. So a primary whose writes time out accepts only as many as it commits in time.
// The limit lowers the throughput of a disk with a high latency, so it starts only once the commits serve no client.

const (
	// maxCommitWait is the shortest default timeout of a client.
	maxCommitWait = 4 * time.Second
	// maxAbandonedDuration is how long the oldest writes must be abandoned ones, without interruption, to enable the limit.
	maxAbandonedDuration = 4 * time.Second
	// backlogLimitEnabledDuration is how long after that a wait of maxCommitWait starts the limit.
	backlogLimitEnabledDuration = 30 * time.Second
	// maxTrackedWriterCount bounds backlogLimit.awaitedSequences.
	maxTrackedWriterCount = 4096
	// targetCommitWait is the wait of a write at the limit, and the time constant of backlogLimit.commitCount.
	targetCommitWait = 1500 * time.Millisecond
	// backlogLimitDuration is how long the limit outlasts its cause. A refusal does not extend it: the limit lowers the
	// throughput of a disk whose latency alone exceeds targetCommitWait, and would then never end.
	backlogLimitDuration = 10 * time.Second
	// minBacklogCount is the number of pending writes that neither start the limit nor count towards it.
	minBacklogCount = 32
)

// backlogLimit bounds the length of writeQueue.pending.
type backlogLimit struct {
	// enabledUntil is the time from which a wait starts no limit.
	enabledUntil time.Duration
	// activeUntil is 0 while there is no limit.
	activeUntil time.Duration
	// commitCount counts the committed writes, with an exponential decay through decayedAt.
	commitCount float64
	decayedAt   time.Duration
	// awaitedSequences has each writer's lowest sequence that it still awaits. It has abandoned its pending writes below
	// that. The map is nil unless writes have waited for targetCommitWait.
	awaitedSequences map[uint64]uint64
	// awaitedAt is the last tick at which the oldest writes were not known to be abandoned.
	awaitedAt time.Duration
}

func (q *writeQueue) tickBacklogLimit(now time.Duration) {
	limit := &q.backlog
	limit.commitCount *= max(0, 1-float64(now-limit.decayedAt)/float64(targetCommitWait))
	limit.decayedAt = now
	oldest := pendingWrite{startedAt: now}
	if len(q.pending) > minBacklogCount {
		oldest = q.pending[minBacklogCount]
	}
	if now-oldest.startedAt <= targetCommitWait {
		limit.awaitedSequences = nil
	} else if limit.awaitedSequences == nil || len(limit.awaitedSequences) >= maxTrackedWriterCount {
		limit.awaitedSequences = make(map[uint64]uint64)
	}
	if oldest.id.Sequence >= limit.awaitedSequences[oldest.id.Writer] {
		limit.awaitedAt = now
	}
	if now-limit.awaitedAt > maxAbandonedDuration {
		limit.enabledUntil = now + backlogLimitEnabledDuration
	}
	if now < limit.enabledUntil && now-oldest.startedAt > maxCommitWait {
		limit.activeUntil = now + backlogLimitDuration
	} else if now >= limit.activeUntil {
		limit.activeUntil = 0
	}
}

// recordAwaitedSequence takes the Write and Lag of a request.
func (q *writeQueue) recordAwaitedSequence(id model.WriteID, lag uint64) {
	if sequences := q.backlog.awaitedSequences; sequences != nil && lag <= id.Sequence {
		sequences[id.Writer] = max(sequences[id.Writer], id.Sequence-lag)
	}
}

func (q *writeQueue) isAtBacklogLimit() bool {
	return q.backlog.activeUntil != 0 && len(q.pending) >= minBacklogCount+int(q.backlog.commitCount)
}
