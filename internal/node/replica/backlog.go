package replica

import "time"

// A write keeps its decree after its client's timeout. If clients repeat such writes faster than the partition commits them,
// every later write times out behind them. So a primary whose writes time out accepts only as many as it commits in time.

const (
	// maxCommitWait is the shortest default timeout of a client.
	maxCommitWait = 4 * time.Second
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
	// activeUntil is 0 while there is no limit.
	activeUntil time.Duration
	// commitCount counts the committed writes, with an exponential decay through decayedAt.
	commitCount float64
	decayedAt   time.Duration
}

func (q *writeQueue) tickBacklogLimit(now time.Duration) {
	limit := &q.backlog
	limit.commitCount *= max(0, 1-float64(now-limit.decayedAt)/float64(targetCommitWait))
	limit.decayedAt = now
	if len(q.pending) > minBacklogCount && now-q.pending[minBacklogCount].startedAt > maxCommitWait {
		limit.activeUntil = now + backlogLimitDuration
	} else if now >= limit.activeUntil {
		limit.activeUntil = 0
	}
}

func (q *writeQueue) isAtBacklogLimit() bool {
	return q.backlog.activeUntil != 0 && len(q.pending) >= minBacklogCount+int(q.backlog.commitCount)
}
