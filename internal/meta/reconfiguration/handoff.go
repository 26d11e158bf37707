package reconfiguration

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

// TickHandoffs ends the current batch once its partitions are open again, and starts the next after the pause.
func (e *Executor) TickHandoffs() {
	handoffs := &e.handoffs
	if len(handoffs.batch) > 0 {
		elapsed := e.Now() - handoffs.startedAt
		if elapsed < handoffBatchTimeout && slices.ContainsFunc(handoffs.batch, e.partitions.IsAdvancing) {
			return
		}
		for _, partition := range handoffs.batch {
			e.partitions.GetEntry(partition).HandoffPhase = planner.HandoffNone
		}
		handoffs.batch, handoffs.pausedUntil = nil, e.Now()+max(elapsed, minHandoffPause)
	}
	if e.Now() < handoffs.pausedUntil || e.partitions.IsRecoveringMany() {
		return
	}
	count := min(len(handoffs.queue), handoffsPerNode*len(e.nodes.ListSessions()))
	handoffs.batch, handoffs.queue, handoffs.startedAt = handoffs.queue[:count], handoffs.queue[count:], e.Now()
	for _, partition := range handoffs.batch {
		e.partitions.GetEntry(partition).HandoffPhase = planner.HandoffAdmitted
		e.partitions.MarkDirty(partition)
	}
}
