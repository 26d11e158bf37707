package partitions

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// A mass recovery begins when DefaultMassRecoveryCount partitions are on their way to being writable. It ends firstWriteDelay
	// after the last of them, or stragglerTimeout after their count has fallen below DefaultMassRecoveryCount.
	DefaultMassRecoveryCount = 256
	firstWriteDelay          = 100 * time.Millisecond
	stragglerTimeout         = time.Second
	// Meanwhile the first plan of an opened partition waits for openedPlanDelay, behind the records of the others.
	openedPlanDelay = 150 * time.Millisecond
	// It lasts at most baseDeferral plus deferralPerPartition for each partition of the cluster.
	baseDeferral         = 3 * time.Second
	deferralPerPartition = 100 * time.Microsecond
)

// massRecoveryState defers third copies, which would take the leader and the disks from partitions that refuse writes.
type massRecoveryState struct {
	// The recovery runs from StartedAt until endsAt. busyAt is the last time at which DefaultMassRecoveryCount partitions advanced.
	startedAt, busyAt, endsAt time.Duration
	// nodeReturnedAt is the last time at which a node that was down became live.
	nodeReturnedAt time.Duration
	// deferred lists the partitions to plan at the end.
	deferred []model.PartitionID
}

func (t *Table) IsRecoveringMany() bool {
	state := &t.massRecovery
	return t.Now() < state.endsAt && t.Now()-state.startedAt < baseDeferral+time.Duration(t.GetCount())*deferralPerPartition
}

// UpdateMassRecovery follows advancingCount, and plans the deferred partitions at the end.
func (t *Table) UpdateMassRecovery() {
	state := &t.massRecovery
	switch isRunning := t.Now() < state.endsAt; {
	case t.advancingCount >= *t.massRecoveryThreshold && !isRunning:
		state.startedAt, state.busyAt, state.endsAt = t.Now(), t.Now(), t.Now()+stragglerTimeout
	case t.advancingCount >= *t.massRecoveryThreshold:
		state.busyAt, state.endsAt = t.Now(), t.Now()+stragglerTimeout
	case t.advancingCount > 0 && isRunning:
		state.endsAt = state.busyAt + stragglerTimeout
	default:
		state.endsAt = min(state.endsAt, t.Now()+firstWriteDelay)
	}
	if !t.IsRecoveringMany() {
		for _, partition := range state.deferred {
			t.MarkDirty(partition)
		}
		state.deferred = state.deferred[:0]
	}
}

// DeferPlan has partition planned at the end of the mass recovery.
func (t *Table) DeferPlan(partition model.PartitionID) {
	t.massRecovery.deferred = append(t.massRecovery.deferred, partition)
}

// NoteNodeReturn records that a node that was down has become live. GetNodeReturnTime returns when that last happened.
func (t *Table) NoteNodeReturn()                  { t.massRecovery.nodeReturnedAt = t.Now() }
func (t *Table) GetNodeReturnTime() time.Duration { return t.massRecovery.nodeReturnedAt }

// WasBusyWithin reports whether enough partitions for a mass recovery have advanced within period.
func (t *Table) WasBusyWithin(period time.Duration) bool {
	return t.massRecovery.busyAt != 0 && t.Now() < t.massRecovery.busyAt+period
}
