// Package planner plans the next step of one partition. Plan takes the partition's View, advances its Progress, and returns
// Actions with a deadline. The leader executes them: the planner sends no message, proposes nothing and arms no timer.
//
// The files are numbered in the order of the steps:
//
//  1. Fence: ask each live copy for its evidence, under a ballot that ends the old write set.
//  2. Decide: find where the history ends (package recovery), and wait for witnesses that may know more.
//  3. Seal: store that position in the record.
//  4. Assemble: have the copies fetch what they lack of it.
//  5. Open: record a new write set, once the leases of earlier servers have ended.
//
// The files named serving plan an open partition: they drop members, hand off the primary, and start its recovery.
package planner

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Cluster is the part of the view that all partitions of one leadership share. None of its functions changes the leader.
type Cluster struct {
	// Clock stamps seals and StageTimes. No step depends on it.
	Clock interface {
		Now() time.Duration
		GetWallTime() int64
	}
	// GetCorrectedWallTime is Clock.GetWallTime, or the median wall clock if that differs.
	GetCorrectedWallTime func() int64

	State     *metastate.State
	StartedAt time.Duration
	// GetBallotBase returns a ballot above those of every earlier leadership, and below those of this one.
	GetBallotBase func() model.Ballot

	IsLive, IsImpaired, IsCutOff, IsFarEnd, HasLocalError, CanStoreEntries, MayBePrimary, IsDraining func(model.NodeID) bool

	HasExpiredCertificate, HasLastingCertificate func(model.NodeID) bool

	IsRecoveringMany, MayRecordDeletion func() bool
	// MustKeepReserve reports whether a node must leave the write sets that can continue without it.
	MustKeepReserve func(model.NodeID) bool

	MayRecover         func(model.PartitionID) bool
	HoldsRole          func(model.Copy) bool
	LacksCopy          func(model.NodeID, model.PartitionID) bool
	IsNewCopy          func(model.PartitionID, model.NodeID) bool
	GetRecentDelay     func(model.NodeID) time.Duration
	GetLease           func(model.NodeID) Lease
	FindRunFailure     func(model.Copy) (cause string, since time.Duration)
	DescribeImpairment func(model.NodeID) string
	ListUnheardHolders func(*model.MarkedRun) []model.MarkHolder
	MayMissMark        func(*model.MarkedRun) bool
	IsMarkReached      func(model.GrantID) bool
	FindMarkFenceTime  func(*model.MarkedRun) (fencedAt time.Duration, isFenced bool)
	MayBeBackup        func(model.NodeID) bool
	// AwaitsAdmission reports whether the copy on a node gets no role in next, because it would fetch the whole partition.
	AwaitsAdmission func(next *model.Record, node model.NodeID) bool
}

// Lease is what the leader knows of the leases of one node's runs.
type Lease struct {
	// RegisteredAt is when this leader stored the registration of the current run, or 0.
	RegisteredAt time.Duration
	// RenewedAt is at or after the start of that run's lease, and FormerRenewedAt of every earlier run's.
	RenewedAt, FormerRenewedAt time.Duration
	// Applied is the revision index that the run has reported. IsStopped is set once it has given up its lease.
	Applied   uint64
	IsStopped bool
	// HeardAt is the time of the run's last message.
	HeardAt     time.Duration
	IsConnected bool
	// DroppedAt is when the run last left a write set while it counted as alive.
	DroppedAt time.Duration
	// StoppedRun is the last earlier run that is known to have stopped cleanly, or 0.
	StoppedRun model.RunID
}

// View is one partition at the time Now.
type View struct {
	*Progress
	Record *model.Record
	Now    time.Duration
	// ServerRun is the run that serves the partition, or 0.
	ServerRun model.RunID
	// NodeReturnedAt is the last time at which a node that was down became live.
	NodeReturnedAt time.Duration
	// Definition has the longest periods that a renewal may still grant.
	Definition *model.Definition
	Verdicts   recovery.MarkVerdicts
}

// CallerStep is a step of a plan that changes the state of the rebuild. The caller takes it, and then calls Resume.
type CallerStep uint8

const (
	// StepNone marks a complete plan.
	StepNone CallerStep = iota
	// StepLearners appoints, promotes or retires the copies outside the write set. Its result tells whether it has proposed a record.
	StepLearners
	// StepNewCopy requests a new copy, or adds the admitted one to Actions.Draft. Its result tells whether it has changed that.
	StepNewCopy
)

// Actions is the result of one plan. It is valid until the Planner's next call.
type Actions struct {
	// The other actions are incomplete unless Step is StepNone. Draft is the next record of StepNewCopy.
	Step  CallerStep
	Draft *model.Record
	// Fence is to be sent to FencedNodes. The evidence of OverdueNodes is late enough for an alarm.
	Fence                     wire.FenceItem
	FencedNodes, OverdueNodes []model.NodeID
	// ReadsArchive asks for a new ArchiveAnswer.
	ReadsArchive bool
	// Change is to be proposed, if it has a Record.
	Change metastate.Change
	// StopsRenewals denies the present primary a renewal until Change is applied.
	StopsRenewals bool
	// The partition is to be planned again at Deadline, unless that is 0, and when one of AwaitedNodes is heard from.
	Deadline     time.Duration
	AwaitedNodes []model.NodeID
	// ProbesNodes asks AwaitedNodes for a heartbeat now.
	ProbesNodes bool
	// DroppedNodes leave the write set with Change, although they count as alive.
	DroppedNodes []model.NodeID
	// ChangesLimit proposes the result of FindLimitChange. QueuesHandoff enters HandoffQueued.
	ChangesLimit, QueuesHandoff bool
}

// Detach returns a copy that the Planner's next call leaves valid.
func (a *Actions) Detach() (detached Actions) {
	detached, *a = *a, Actions{}
	return detached
}

// Planner reuses its buffers from one plan to the next. Its View is that of the current plan.
type Planner struct {
	Cluster
	View
	actions        Actions
	shortage       shortage
	evidenceBuffer [2 * model.ReplicaCount]model.Evidence
}

// Plan returns the next step of a partition.
func (p *Planner) Plan(view View) *Actions {
	if p.reset(view); view.Definition.AwaitsRestore {
		return &p.actions
	}
	if view.Record.Sealed {
		p.planSealed(view.Record)
	} else {
		p.planServing(view.Record)
	}
	if p.actions.Step == StepNone {
		p.planApprovalEnd(view.Record)
	}
	return &p.actions
}

// Resume completes the last plan with the result of its CallerStep.
func (p *Planner) Resume(hasChanged bool) *Actions {
	switch step := p.actions.Step; {
	case step == StepNone:
		panic("Resume needs a plan with a CallerStep")
	case step == StepNewCopy:
		p.planShortage(p.Record, p.actions.Draft, p.grantRole(p.actions.Draft, model.RoleAssembler) || hasChanged)
	case !hasChanged:
		p.planLimitOrHandoff(p.Record)
	}
	p.actions.Step, p.actions.Draft = StepNone, nil
	p.planApprovalEnd(p.Record)
	return &p.actions
}

// Decide takes the first two steps only. incomplete is set while a live copy has not answered.
func (p *Planner) Decide(view View, reason string) (decision recovery.Decision, incomplete bool, actions *Actions) {
	p.reset(view)
	decision, _, incomplete = p.collectEvidence(view.Record, reason)
	if !incomplete && decision.Problem != recovery.ProblemNone && !decision.UsesArchive() {
		evidence, _, _ := p.requestEvidence(view.Record, reason)
		incomplete = !p.decideWithArchive(view.Record, &decision, evidence)
	}
	if !incomplete && decision.Problem != recovery.ProblemNone {
		incomplete = p.requestCurrentArchiveAnswer(view.Record)
	}
	return decision, incomplete, &p.actions
}

// SealBestCopy seals a result of Decide that has a Problem. Either event is an approval, or decision.IsProvenByMarks is set.
func (p *Planner) SealBestCopy(view View, decision *recovery.Decision, event *metastate.Event) *Actions {
	if p.reset(view); view.Record.Sealed {
		p.proposeSeal(view.Record, decision, p.issueBallot(view.Record), event)
	} else {
		p.proposeSeal(p.GetArchiveAnswer(view.Record).CompleteRecord(view.Record), decision, p.Round.Ballot, event)
	}
	return &p.actions
}

func (p *Planner) reset(view View) {
	last := &p.actions
	p.View = view
	p.trackServer(view.ServerRun)
	p.actions = Actions{FencedNodes: last.FencedNodes[:0], OverdueNodes: last.OverdueNodes[:0], AwaitedNodes: last.AwaitedNodes[:0]}
	p.setDeadline(p.LostBlocksUntil)
	p.setDeadline(p.Handoff.TimeoutAt)
}

// setDeadline has the partition planned again by deadline, unless that has passed.
func (p *Planner) setDeadline(deadline time.Duration) {
	if deadline > p.Now && (p.actions.Deadline == 0 || deadline < p.actions.Deadline) {
		p.actions.Deadline = deadline
	}
}

func (p *Planner) proposeRecord(next *model.Record, event *metastate.Event) {
	p.actions.Change = metastate.Change{Record: next, Event: event}
}

func (p *Planner) getRun(node model.NodeID) model.RunID { return p.State.GetNode(node).Address.Run }
