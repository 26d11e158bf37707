package partitions

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Entry is the leader's volatile knowledge of one partition.
type Entry struct {
	planner.Progress
	dirty bool
	// proposed is set while a change is in flight. There is at most one, or else limitCount changes of the decree limit.
	proposed   bool
	limitCount int32
	counted    wire.PartitionState
	// wakeAt is the earliest timer, or 0.
	wakeAt time.Duration
}

func (e *Entry) GetCountedState() wire.PartitionState { return e.counted }
func (e *Entry) GetLimitCount() int32                 { return e.limitCount }
func (e *Entry) IsProposed() bool                     { return e.proposed }

// CountAdvancing returns the partition's share of the advancing count. Second copies have none: they last as long as their bytes
// need, and a mass recovery would defer the work of the nodes that they wait for.
func (e *Entry) CountAdvancing() int {
	if e.Phase.IsAdvancing() && !e.IsCopying {
		return 1
	}
	return 0
}

func (e *Entry) MarkPlanned() { e.dirty = false }

// SetProposed suspends or resumes the planning of the partition. The next stored record resumes it too.
func (e *Entry) SetProposed(isProposed bool) { e.proposed = isProposed }

// AddLimitCount follows the proposal (delta 1) or the application (delta -1) of a decree limit.
func (e *Entry) AddLimitCount(delta int32) {
	if e.limitCount += delta; e.limitCount < 0 {
		panic("a decree limit was applied, but none was in flight")
	}
	e.proposed = e.limitCount > 0
}
