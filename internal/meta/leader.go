package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/archiveread"
	"github.com/pinecrest-freight/salvor/internal/meta/assignment"
	"github.com/pinecrest-freight/salvor/internal/meta/bootstrap"
	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
	"github.com/pinecrest-freight/salvor/internal/meta/commit"
	"github.com/pinecrest-freight/salvor/internal/meta/definition"
	"github.com/pinecrest-freight/salvor/internal/meta/diagnosis"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/lossapproval"
	"github.com/pinecrest-freight/salvor/internal/meta/maintenance"
	"github.com/pinecrest-freight/salvor/internal/meta/markholders"
	"github.com/pinecrest-freight/salvor/internal/meta/markproof"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/planning"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/meta/reconfiguration"
	"github.com/pinecrest-freight/salvor/internal/meta/registration"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	"github.com/pinecrest-freight/salvor/internal/meta/restore"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/meta/status"
	"github.com/pinecrest-freight/salvor/internal/meta/tasks"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Leader dispatches the events of one leadership to its components, which own the volatile state. All of that can be lost: nodes
// repeat their requests, and a decision takes effect only once it is in the record.
type Leader struct {
	*Service
	*leadership.View

	// These components answer operators.
	*bootstrap.Bootstrapper
	*status.Collector
	*diagnosis.Surveyor
	*lossapproval.Approver
	*tasks.Poller
	*maintenance.Handler
	*restore.ArchiveRestorer
	*restore.MetadataRestorer

	proposals     *proposal.Queue
	nodes         *liveness.Tracker
	outbox        *assignment.Outbox
	partitions    *partitions.Table
	operations    *operation.Runner
	clock         *clustertime.Keeper
	members       *members.Monitor
	definitions   *definition.Editor
	commits       *commit.Pipeline
	marks         *markholders.Tracker
	scheduler     *rereplication.Scheduler
	planner       *planner.Planner
	archiveReader *archiveread.Coordinator
	executor      *reconfiguration.Executor
	registrar     *registration.Registrar
	prover        *markproof.Prover
	planning      *planning.Loop
}

func newLeader(service *Service, term, stamp uint64) *Leader {
	view := leadership.NewView(service.member, term, stamp)
	l := &Leader{Service: service, View: view}
	l.proposals = proposal.NewQueue(view)
	l.nodes = liveness.NewTracker(view, l.proposals, l)
	l.outbox = assignment.NewOutbox(view, l.Publisher, l.nodes)
	l.partitions = partitions.NewTable(view, l.proposals, l.nodes, &service.MassRecoveryCount)
	l.operations = operation.NewRunner(view, l.proposals, l.nodes)
	l.clock = clustertime.NewKeeper(view, l.proposals, l.nodes, l.outbox)
	l.members = members.NewMonitor(view, l.Registry)
	l.definitions = definition.NewEditor(view, l.proposals, l.nodes, l.outbox, l.partitions)
	l.commits = commit.NewPipeline(view, l.proposals, l.nodes, l.outbox, l.partitions, l.definitions, service, &service.tail)
	l.marks = l.newMarkTracker()
	l.scheduler = rereplication.NewScheduler(view, l.nodes, l.partitions, l.outbox, func(next *model.Record) { l.executor.ProposeRecord(next, nil) })
	l.planner = l.newPlanner()
	l.archiveReader = archiveread.NewCoordinator(view, l.nodes, l.partitions, l.operations, l.clock, l.scheduler)
	l.executor = reconfiguration.NewExecutor(
		view, l.proposals, l.nodes, l.outbox, l.partitions, l.clock, l.marks, l.scheduler, l.planner, l.archiveReader,
	)
	l.Bootstrapper = bootstrap.NewBootstrapper(view, l.Registry, l.proposals, l.nodes, l.partitions, l.operations, l.definitions, l.executor)
	l.registrar = registration.NewRegistrar(
		view, l.proposals, l.nodes, l.outbox, l.partitions, l.operations, l.definitions, l.commits, l.marks, l.scheduler, l.Bootstrapper,
	)
	l.Collector = status.NewCollector(
		view, l.Registry, l.Publisher, l.nodes, l.partitions, l.clock, l.members, l.commits, l.marks, l.scheduler, l.executor,
		l.Bootstrapper, l.registrar, l.archiveReader,
	)
	l.Surveyor = diagnosis.NewSurveyor(
		view, l.samples, l.nodes, l.partitions, l.operations, l.clock, l.members, l.commits, l.marks, l.archiveReader, l.Collector, l.scheduler,
	)
	l.Approver = lossapproval.NewApprover(
		view, l.proposals, l.nodes, l.partitions, l.operations, l.commits, l.planner, l.archiveReader, l.executor, l.Collector, l.Surveyor,
	)
	l.prover = markproof.NewProver(view, l.nodes, l.partitions, l.commits, l.planner, l.executor, l.Surveyor)
	l.planning = planning.NewLoop(view, l.Publisher, l.partitions, l.scheduler, l.planner, l.executor, l.Approver, l.prover)
	l.Poller = tasks.NewPoller(view, l.nodes, l.partitions, l.operations, l.Surveyor, l.archiveReader)
	l.Handler = maintenance.NewHandler(
		view, l.Registry, l.proposals, l.nodes, l.partitions, l.operations, l.members, l.definitions, l.commits, l.scheduler, l.planner,
		l.Collector, l.marks,
	)
	l.ArchiveRestorer = restore.NewArchiveRestorer(view, l.proposals, l.nodes, l.partitions, l.operations, l.clock, l.definitions)
	l.MetadataRestorer = restore.NewMetadataRestorer(view, l.Registry, l.proposals, l.nodes, l.partitions, l.operations, l.definitions, l.commits)

	l.proposeFirstEntry()
	l.commits.StartCommits()
	l.definitions.StartDefinition()
	l.clock.HandleTimeCommitted()
	l.clock.AddWitness("", service.ContinueTrustedTime())
	for node := range max(len(l.GetDefinition().NodeNames), len(l.State.Nodes)) {
		l.nodes.GetSession(model.NodeID(node))
	}
	for _, partition := range l.State.Partitions {
		l.handleRecordChanged(partition.Record)
	}
	return l
}

// handleApplied follows a command that the state has just executed.
func (l *Leader) handleApplied(command *metastate.Command) {
	l.ReadClock()
	if command.Definition != nil {
		l.definitions.HandleDefinitionChanged()
	}
	for index := range command.Registrations {
		l.registrar.FinishRegistration(&command.Registrations[index])
	}
	for _, node := range slices.Concat(command.Decommissions, command.Recommissions) {
		l.scheduler.ScheduleBalancing()
		l.partitions.MarkNodeDirty(l.nodes.GetSession(node))
	}
	for _, address := range command.Drains {
		l.partitions.MarkNodeDirty(l.nodes.GetSession(address.Node))
		l.marks.HandleHolderChange(l.Now(), address.Node, l.IsSettled())
	}
	l.marks.HandleApplied(command.Holders)
	if command.Time != 0 {
		l.clock.HandleTimeCommitted()
	}
	if command.Policy != nil {
		l.scheduler.HandlePolicyChanged()
	}
	for _, change := range command.Changes {
		l.handleRecordChanged(l.GetRecord(change.Record.Partition))
	}
	for _, change := range command.Limits {
		l.executor.HandleLimitChanged(change.Partition)
	}
}

func (l *Leader) handleRecordChanged(record *model.Record) {
	if int(record.Partition) == l.partitions.GetCount() {
		l.scheduler.AddPartition()
	}
	l.executor.FinishCopyRemovals(record)
	l.partitions.StartEpoch(record)
	l.scheduler.ScheduleBalancing()
	for _, holder := range record.Copies {
		session := l.nodes.GetSession(holder.Node)
		session.AddPartition(record.Partition)
		l.outbox.ScheduleRecord(session, record.Partition)
	}
}

func (l *Leader) tick() {
	l.ReadClock()
	l.AcceptTrustedTime(l.clock.GetTrustedTime(), l.Now())
	l.nodes.ExpireSessions()
	l.nodes.UpdateImpairments(l.partitions.IsRecoveringMany(), l.scheduler.GetThroughput)
	for _, node := range l.members.UpdateNodeCertificates(len(l.nodes.ListSessions())) {
		l.PlanPartitions(l.nodes.GetSession(node).ListPartitions())
	}
	l.scheduler.UpdateDemand()
	l.definitions.ExpireFormerPeriods()
	l.commits.MaintainRoster()
	l.commits.RecordConfirmedApproval()
	l.definitions.TickRetainedState()
	l.partitions.ExpireTimers()
	l.executor.TickHandoffs()
	l.executor.TickLimits()
	l.TickTableVerification()
	l.prover.TickSurveys()
	l.archiveReader.TickSealedEnds()
	l.archiveReader.TickMountCheck()
	l.marks.StopRefutedPartitions(l.executor.StopRefutedPartitions)
	l.executor.ResumeProvenPartitions()
	if l.partitions.MaybeSaveProgress() {
		l.nodes.TickSilences(l.clock.ToWallTime, l.clock.IsAgreed())
	}
}

func (l *Leader) flush() {
	l.ReadClock()
	if l.partitions.IsRecoveringMany() {
		l.sendRenewals() // The application and the planning below may take tens of milliseconds.
	}
	l.commits.AdvanceCommits()
	if !l.IsSettled() && l.HasSupportedDefinition() && l.HasBallotBase() {
		if l.IsBootstrapped() && l.Now()-l.StartedAt >= leadership.SettleTimeout && l.registrar.RegisterRestartedNodes() ||
			!slices.ContainsFunc(l.nodes.ListSessions(), func(s *liveness.Session) bool { return !s.IsLive() }) {
			l.MarkSettled()
		}
		l.commits.AdvanceCommits()
	}
	// Planning does not wait for the entries in flight, so fences and their answers overlap them.
	if l.IsSettled() && !l.IsHalted() && l.GetDisputeAlarm() == "" && !l.commits.IsWithholdingApproval() &&
		len(l.proposals.Next.Changes) < proposal.MaxChangeCount {
		if !l.IsBootstrapped() {
			l.CreatePartitions()
		}
		l.planning.PlanDirty()
		l.scheduler.PlanBalance()
		if l.scheduler.AdmitCopies() {
			l.planning.PlanDirty()
		}
	}
	l.clock.AdvanceClusterTime()
	l.registrar.AdvanceEpoch()
	l.commits.MaybeProposeCommand()
	l.operations.AdvanceOperations()
	l.nodes.StartRenewals()
	l.outbox.Flush(l.commits.MayAssign, l.completeAssignment)
}

// sendRenewals sends the granted renewals with the state that is applied now, and starts the confirmation of the next ones.
func (l *Leader) sendRenewals() {
	l.clock.AdvanceClusterTime()
	l.nodes.StartRenewals()
	l.outbox.Flush(l.commits.MayAssign, l.completeAssignment)
}

func (l *Leader) completeAssignment(node model.NodeID, assignment *wire.Assignment) {
	assignment.Nonce, assignment.Budget = l.registrar.GetNonce(node), l.scheduler.GetBudget(node)
	assignment.Health = l.nodes.GetHealthCheck(node)
	assignment.Marks, assignment.Time = l.marks.TakeAssignment(node), l.clock.GetTimeAssignment(node)
	assignment.IsMassRecovery = l.partitions.IsRecoveringMany()
	l.clock.NoteSentRenewal(node, assignment.Renewal)
	l.commits.MarkUnconfirmed(assignment)
}

// proposeFirstEntry has the ballot base of a new leader stored.
func (l *Leader) proposeFirstEntry() {
	if !l.HasBallotBase() && !l.IsHalted() {
		l.proposals.Next.Start = &model.LeadershipStart{Kind: model.LeadershipElection}
	}
}

// mayRecover reports whether a dead partition may be recovered now.
func (l *Leader) mayRecover(partition model.PartitionID) bool {
	return l.GetDefinition().Recovery != config.RecoveryManual || l.operations.PermitsRecovery(partition)
}

// newPlanner returns the planner that reads l.
func (l *Leader) newPlanner() *planner.Planner {
	return &planner.Planner{Cluster: planner.Cluster{
		Clock: l.Driver, GetCorrectedWallTime: l.clock.GetCorrectedWallTime, State: l.State, StartedAt: l.StartedAt, GetBallotBase: l.GetBallotBase,
		IsImpaired: l.nodes.IsImpaired, IsCutOff: l.nodes.IsCutOff, IsFarEnd: l.nodes.IsFarEnd,
		HasExpiredCertificate: l.members.HasExpiredCertificate, HasLastingCertificate: l.members.HasLastingCertificate,
		CanStoreEntries: l.nodes.CanStoreEntries, MayBePrimary: l.nodes.MayBePrimary,
		LacksCopy: l.scheduler.LacksCopy, IsNewCopy: l.scheduler.IsNewCopy, ListUnheardHolders: l.marks.ListUnheardHolders,
		MayMissMark: l.marks.MayMissMark, IsMarkReached: l.marks.IsReached, FindMarkFenceTime: l.marks.FindFenceTime,
		MayRecordDeletion: l.commits.MayRecordDeletion,
		MayRecover:        l.mayRecover, IsRecoveringMany: l.partitions.IsRecoveringMany,
		MayBeBackup: l.nodes.MayBeBackup, AwaitsAdmission: l.scheduler.AwaitsAdmission, IsDraining: l.nodes.IsDraining, FindRunFailure: l.nodes.FindRunFailure,
		DescribeImpairment: l.nodes.DescribeVerdict,
		MustKeepReserve:    l.nodes.MustKeepReserve,
		IsLive:             func(node model.NodeID) bool { return l.nodes.GetSession(node).IsLive() },
		HasLocalError:      func(node model.NodeID) bool { return l.nodes.GetSession(node).GetStats().LocalError != "" },
		HoldsRole:          func(grant model.Copy) bool { return l.nodes.HoldsRole(&grant) },
		GetRecentDelay:     l.nodes.GetRecentDelay,
		GetLease:           l.nodes.GetLease,
	}}
}
