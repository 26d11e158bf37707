package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// handoffsPerNode sizes a batch of handoffs.
	handoffsPerNode = 2
	// The pause after a batch is as long as the batch took, and at least minHandoffPause.
	minHandoffPause = 500 * time.Millisecond
	// handoffBatchTimeout ends a batch in which a partition is still advancing.
	handoffBatchTimeout = 5 * time.Second
)

// handoffState paces the handoffs to preferred primaries. Each stalls its partition until the leader has stored
// two records, and after a mass recovery most partitions need one (journal/mass-recovery.md).
type handoffState struct {
	queue, batch           []model.PartitionID
	startedAt, pausedUntil time.Duration
}

// getReportedServer is getActiveServer for operators. During a planned handoff, for which requests only wait, it
// returns the former primary.
func (l *Leader) getReportedServer(partition model.PartitionID) *model.Copy {
	server, state := l.getActiveServer(partition), &l.partitions[partition]
	if server == nil && state.Phase.IsAdvancing() && l.now < state.Handoff.TimeoutAt {
		if former := l.getRecord(partition).FindCopy(state.Handoff.From); former != nil && l.holdsRole(former) {
			return former
		}
	}
	return server
}

// tickHandoffs ends the current batch once its partitions are open again, and starts the next after the pause.
func (l *Leader) tickHandoffs() {
	handoffs := &l.handoffs
	if len(handoffs.batch) > 0 {
		elapsed := l.now - handoffs.startedAt
		if elapsed < handoffBatchTimeout && slices.ContainsFunc(handoffs.batch, l.isAdvancing) {
			return
		}
		for _, partition := range handoffs.batch {
			l.partitions[partition].HandoffPhase = planner.HandoffNone
		}
		handoffs.batch, handoffs.pausedUntil = nil, l.now+max(elapsed, minHandoffPause)
	}
	if l.now < handoffs.pausedUntil || l.isRecoveringMany() {
		return
	}
	count := min(len(handoffs.queue), handoffsPerNode*len(l.sessions))
	handoffs.batch, handoffs.queue, handoffs.startedAt = handoffs.queue[:count], handoffs.queue[count:], l.now
	for _, partition := range handoffs.batch {
		l.partitions[partition].HandoffPhase = planner.HandoffAdmitted
		l.markDirty(partition)
	}
}
