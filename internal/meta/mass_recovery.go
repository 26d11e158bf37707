package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// A mass recovery begins when massRecoveryCount partitions are on their way to being writable. It ends firstWriteDelay
	// after the last of them, or stragglerTimeout after their count has fallen below massRecoveryCount.
	massRecoveryCount = 256
	firstWriteDelay   = 100 * time.Millisecond
	stragglerTimeout  = time.Second
	// Meanwhile the first plan of an opened partition waits for openedPlanDelay, behind the records of the others.
	openedPlanDelay = 150 * time.Millisecond
	// It lasts at most baseDeferral plus deferralPerPartition for each partition of the cluster.
	baseDeferral         = 3 * time.Second
	deferralPerPartition = 100 * time.Microsecond
)

// massRecoveryState defers third copies, which would take the leader and the disks from partitions that refuse writes.
type massRecoveryState struct {
	// The recovery runs from startedAt until endsAt. busyAt is the last time at which massRecoveryCount partitions advanced.
	startedAt, busyAt, endsAt time.Duration
	// nodeReturnedAt is the last time at which a node that was down became live.
	nodeReturnedAt time.Duration
	// deferred lists the partitions to plan at the end.
	deferred []model.PartitionID
	// plans is the buffer of planInParallel.
	plans []parallelPlan
}

func (l *Leader) isRecoveringMany() bool {
	state := &l.massRecovery
	return l.now < state.endsAt && l.now-state.startedAt < baseDeferral+time.Duration(len(l.partitions))*deferralPerPartition
}

// updateMassRecovery follows advancingCount, and plans the deferred partitions at the end.
func (l *Leader) updateMassRecovery() {
	state := &l.massRecovery
	switch isRunning := l.now < state.endsAt; {
	case l.advancingCount >= l.MassRecoveryCount && !isRunning:
		state.startedAt, state.busyAt, state.endsAt = l.now, l.now, l.now+stragglerTimeout
	case l.advancingCount >= l.MassRecoveryCount:
		state.busyAt, state.endsAt = l.now, l.now+stragglerTimeout
	case l.advancingCount > 0 && isRunning:
		state.endsAt = state.busyAt + stragglerTimeout
	default:
		state.endsAt = min(state.endsAt, l.now+firstWriteDelay)
	}
	if !l.isRecoveringMany() {
		for _, partition := range state.deferred {
			l.markDirty(partition)
		}
		state.deferred = state.deferred[:0]
	}
}
