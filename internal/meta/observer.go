package meta

import (
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The methods of this file implement liveness.Observer.

func (l *Leader) HandleNodeAdded() { l.scheduler.AddNode() }

func (l *Leader) HandleRunConnected(session *liveness.Session, wasDown bool) {
	l.scheduler.ScheduleBalancing()
	if l.partitions.MarkNodeDirty(session); wasDown {
		l.partitions.NoteNodeReturn()
		l.scheduler.NoteNodeReturn(session.GetNode())
	}
	l.outbox.ScheduleAssignment(session.GetNode())
}

func (l *Leader) HandleRunLost(session *liveness.Session, wasDown bool) {
	l.partitions.SaveReportedCommits(session)
	l.marks.HandleHolderChange(l.Now(), session.GetNode(), l.IsSettled())
	if wasDown && l.partitions.IsRecoveringMany() {
		return // No plan or count includes the node. Only a wait for its lease could end early, and that has a timer.
	}
	l.partitions.MarkNodeDirty(session)
	for _, partition := range session.ListPartitions() {
		l.partitions.CountState(partition)
	}
}

func (l *Leader) HandleRenewalGranted(node model.NodeID, sequence uint64) {
	l.outbox.ScheduleRenewal(node, sequence)
}

func (l *Leader) PlanPartitions(listed []model.PartitionID) {
	for _, partition := range listed {
		l.partitions.MarkDirty(partition)
	}
}
