package meta

import (
	"github.com/pinecrest-freight/salvor/internal/meta/markholders"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func (l *Leader) newMarkTracker() *markholders.Tracker {
	return markholders.NewTracker(markholders.Cluster{
		State: l.State, Logger: l.Logger, IsRecoveringMany: l.partitions.IsRecoveringMany, HoldsRole: l.nodes.HoldsRole,
		MayBeBackup: l.nodes.MayBeBackup, MayBeTarget: l.nodes.MayBeTarget, GetNodeName: l.GetNodeName, DescribeMissedMark: l.DescribeMissedMark,
		GetHolderLimit: func() int { return int(l.GetDefinition().Settings.MarkHolders) },
		GetPartitions:  func(node model.NodeID) []model.PartitionID { return l.nodes.GetSession(node).ListPartitions() },
		IsLive:         func(node model.NodeID) bool { return l.nodes.GetSession(node).IsLive() },
		NewGrantID:     func() model.GrantID { return model.GrantID(l.operations.NewReplyID()) },
		ProposeChange: func(change metastate.HolderChange) {
			l.proposals.Next.Holders = append(l.proposals.Next.Holders, change)
		},
		ScheduleAssignment: l.outbox.ScheduleAssignment,
		RequestHeartbeat:   l.outbox.ScheduleProbe,
		IsLagging:          l.nodes.IsLagging,
		PlanRecoveries:     l.planUnprovenPartitions,
	})
}

// planUnprovenPartitions has the partitions planned that have a copy on node, and whose recovery lacks evidence.
func (l *Leader) planUnprovenPartitions(node model.NodeID) {
	for _, partition := range l.nodes.GetSession(node).ListPartitions() {
		if l.partitions.GetEntry(partition).Round != nil && !l.partitions.IsAdvancing(partition) {
			l.partitions.MarkDirty(partition)
		}
	}
}
