package partitions

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxPlanCount bounds the partitions that one flush plans, so that heartbeats never wait long.
const maxPlanCount = 4096

func (t *Table) HasDirtyPartitions() bool { return len(t.dirty) > 0 }

// TakeDirty returns the next partitions to plan. Each stays dirty until its MarkPlanned.
func (t *Table) TakeDirty() []model.PartitionID {
	batch := t.dirty[:min(len(t.dirty), maxPlanCount)]
	t.dirty = t.dirty[len(batch):]
	return batch
}

func (t *Table) ExpireTimers() {
	for deadline, partition := range t.timers.takeExpired(t.Now()) {
		if state := t.GetEntry(partition); state.wakeAt == deadline {
			state.wakeAt = 0
			t.MarkDirty(partition)
		}
	}
}

func (t *Table) MarkDirty(partition model.PartitionID) {
	if state := t.GetEntry(partition); !state.dirty {
		state.dirty, t.dirty = true, append(t.dirty, partition)
	}
}

// SchedulePlan has partition planned again by deadline, unless that has passed.
func (t *Table) SchedulePlan(partition model.PartitionID, deadline time.Duration) {
	if state := t.GetEntry(partition); deadline > t.Now() && (state.wakeAt == 0 || deadline < state.wakeAt) {
		state.wakeAt = deadline
		t.timers.addTimer(deadline, partition)
	}
}

func (t *Table) MarkNodeDirty(session *liveness.Session) {
	for _, partition := range session.ListPartitions() {
		t.MarkDirty(partition)
	}
}
