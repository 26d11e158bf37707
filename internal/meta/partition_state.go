package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// partitionState is the leader's volatile knowledge of one partition.
type partitionState struct {
	planner.Progress
	dirty bool
	// proposed is set while a change is in flight. There is at most one, or else limitCount changes of the decree limit.
	proposed   bool
	limitCount int32
	// awaited is set while a recover request follows the partition.
	awaited bool
	counted wire.PartitionState
	// wakeAt is the earliest timer, or 0.
	wakeAt time.Duration

	// removedNodes lists the nodes whose copies the change in flight removes.
	removedNodes []model.NodeID
	verification verification
	approval     *approval
	rebuild      partitionRebuild
}

func (s *partitionState) awaitsApproval() bool { return s.approval != nil && !s.approval.stored }

// countAdvancing returns the partition's share of Leader.advancingCount.
func (s *partitionState) countAdvancing() int {
	if s.Phase.IsAdvancing() {
		return 1
	}
	return 0
}
