// Package reconfiguration takes the replicas' requests and evidence, and executes the planner's actions. It also appoints learners,
// retires former copies and paces handoffs.
package reconfiguration

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/archiveread"
	"github.com/pinecrest-freight/salvor/internal/meta/assignment"
	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/markholders"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Executor proposes every change of a single record.
type Executor struct {
	*leadership.View
	proposals     *proposal.Queue
	nodes         *liveness.Tracker
	outbox        *assignment.Outbox
	partitions    *partitions.Table
	clock         *clustertime.Keeper
	marks         *markholders.Tracker
	scheduler     *rereplication.Scheduler
	planner       *planner.Planner
	archiveReader *archiveread.Coordinator

	// evidenceAlarmUntil is renewed while a partition waits too long for a node's evidence.
	evidenceAlarmUntil map[model.NodeID]time.Duration
	verifications      map[model.PartitionID]verification
	// removedNodes lists the nodes whose copies a partition's change in flight removes.
	removedNodes   map[model.PartitionID][]model.NodeID
	handoffs       handoffState
	deferredLimits limitBatch
}

func NewExecutor(
	view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker, outbox *assignment.Outbox, partitions *partitions.Table,
	clock *clustertime.Keeper, marks *markholders.Tracker, scheduler *rereplication.Scheduler, planner *planner.Planner,
	archiveReader *archiveread.Coordinator,
) *Executor {
	return &Executor{
		View: view, proposals: proposals, nodes: nodes, outbox: outbox, partitions: partitions, clock: clock, marks: marks,
		scheduler: scheduler, planner: planner, archiveReader: archiveReader, evidenceAlarmUntil: map[model.NodeID]time.Duration{},
		verifications: map[model.PartitionID]verification{}, removedNodes: map[model.PartitionID][]model.NodeID{},
	}
}

func (e *Executor) GetPlannerView(record *model.Record) planner.View {
	return planner.View{
		Record: record, Progress: &e.partitions.GetEntry(record.Partition).Progress, Now: e.Now(), NodeReturnedAt: e.partitions.GetNodeReturnTime(),
		Definition: e.GetDefinition(), Verdicts: e.marks.GetVerdicts(),
		ServerRun: e.partitions.GetServerRun(record.Partition),
	}
}

// ExecuteActions does what the planner has decided for record.
func (e *Executor) ExecuteActions(record *model.Record, actions *planner.Actions) {
	e.CompleteChange(&actions.Change)
	e.QueueActions(record.Partition, actions)
}

// QueueActions is ExecuteActions after CompleteChange.
func (e *Executor) QueueActions(partition model.PartitionID, actions *planner.Actions) {
	record := e.GetRecord(partition)
	for _, node := range actions.FencedNodes {
		e.outbox.ScheduleFence(node, actions.Fence)
	}
	for _, node := range actions.OverdueNodes {
		e.evidenceAlarmUntil[node] = e.Now() + 2*planner.FenceRetryInterval
	}
	for _, node := range actions.AwaitedNodes {
		session := e.nodes.GetSession(node)
		if e.nodes.AwaitHeartbeat(session, partition); actions.ProbesNodes {
			e.outbox.ScheduleProbe(node)
		}
	}
	for _, node := range actions.DroppedNodes {
		e.nodes.MarkDropped(node)
	}
	if actions.QueuesHandoff {
		e.partitions.GetEntry(partition).HandoffPhase, e.handoffs.queue = planner.HandoffQueued, append(e.handoffs.queue, partition)
	}
	if actions.ChangesLimit {
		e.proposeLimit(partition)
	}
	if actions.ReadsArchive {
		e.archiveReader.RequestEvidence(partition)
	}
	if actions.StopsRenewals {
		e.nodes.SuspendRenewals(record.FindServer().Node)
	}
	if actions.Change.Record != nil {
		e.partitions.GetEntry(partition).SetProposed(true)
		e.proposals.Next.Changes = append(e.proposals.Next.Changes, actions.Change)
	}
	e.partitions.SchedulePlan(partition, actions.Deadline)
}

// IsEvidenceOverdue reports whether a partition has waited for the evidence of session's run for evidenceAlarmDelay.
func (e *Executor) IsEvidenceOverdue(session *liveness.Session) bool {
	return session.IsLive() && e.Now() < e.evidenceAlarmUntil[session.GetNode()] && slices.ContainsFunc(session.ListPartitions(), func(id model.PartitionID) bool {
		round := e.partitions.GetEntry(id).Round
		return round != nil && !round.HasAnswered(e.GetRun(session.GetNode()))
	})
}

// ProposeRecord stores next, the successor of the current record.
func (e *Executor) ProposeRecord(next *model.Record, event *metastate.Event) {
	e.ExecuteActions(e.GetRecord(next.Partition), &planner.Actions{Change: metastate.Change{Record: next, Event: event}})
}

// CompleteChange adds what every change with a record stores. It changes nothing else.
func (e *Executor) CompleteChange(change *metastate.Change) {
	if next := change.Record; next != nil {
		record := e.GetRecord(next.Partition)
		e.partitions.GetEntry(next.Partition).AddLeaseHolder(record, next)
		if change.Event != nil {
			change.Event.Complete(record, next, e.clock.GetCorrectedWallTime())
			e.NoteReportedBlocks(next, change.Event)
		}
		e.scheduler.StampCopying(next)
		next.DiskProofs = e.marks.CompleteProofs(next)
		e.planner.PruneDiskProofs(next)
	}
}
