package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// handoffDelay is how long a healthy partition keeps a primary that is not its preferred one.
	handoffDelay = 30 * time.Second
	// handoffsPerNode sizes a batch of handoffs.
	handoffsPerNode = 2
	// The pause after a batch is as long as the batch took, and at least minHandoffPause.
	minHandoffPause = 500 * time.Millisecond
	// handoffBatchTimeout ends a batch in which a partition is still advancing.
	handoffBatchTimeout = 5 * time.Second
)

// handoffPhase is a partition's progress towards a handoff to its preferred primary.
type handoffPhase uint8

const (
	handoffNone handoffPhase = iota
	handoffQueued
	handoffAdmitted
)

// handoffState paces the handoffs to preferred primaries. Each stalls its partition until the leader has stored
// two records, and after a mass recovery most partitions need one (journal/mass-recovery.md).
type handoffState struct {
	queue, batch           []proto.PartitionID
	startedAt, pausedUntil time.Duration
}

// needsHandoff reports whether a healthy partition's primary should give way to a preferred backup now.
func (l *Leader) needsHandoff(record *proto.Record, primary *proto.Copy) bool {
	preferred := slices.IndexFunc(record.Copies, func(holder proto.Copy) bool {
		return holder.Role.IsMember() && !l.isLeaving(&holder) && !l.isDraining(holder.Node)
	})
	if preferred < 0 || record.Copies[preferred].Node == primary.Node || len(record.WriteSet) < proto.ReplicaCount {
		return false
	}
	if l.state.GetNode(primary.Node).Decommissioned {
		return len(record.WriteSet) > proto.ReplicaCount
	}
	state := &l.partitions[record.Partition]
	if !l.hasPassed(record.Partition, state.changedAt+handoffDelay) {
		return false
	}
	if state.handoff == handoffNone {
		state.handoff, l.handoffs.queue = handoffQueued, append(l.handoffs.queue, record.Partition)
	}
	return state.handoff == handoffAdmitted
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
			l.partitions[partition].handoff = handoffNone
		}
		handoffs.batch, handoffs.pausedUntil = nil, l.now+max(elapsed, minHandoffPause)
	}
	if l.now < handoffs.pausedUntil || l.isRecoveringMany() {
		return
	}
	count := min(len(handoffs.queue), handoffsPerNode*len(l.sessions))
	handoffs.batch, handoffs.queue, handoffs.startedAt = handoffs.queue[:count], handoffs.queue[count:], l.now
	for _, partition := range handoffs.batch {
		l.partitions[partition].handoff = handoffAdmitted
		l.markDirty(partition)
	}
}
