package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/detector"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// settleTimeout is how long a new leader waits to hear from every node before it decides anything, so
	// that a reachable node can reveal a rollback first.
	settleTimeout = 300 * time.Millisecond
	// maxProposalCount bounds the Raft entries in flight. Work that arrives meanwhile shares the next one.
	maxProposalCount = 2
	// maxAwaitedEntryCount is the number of further entries that may await their holders.
	maxAwaitedEntryCount = 2
	// maxBacklogProposalCount replaces both while there is work for a full entry, which gains nothing by waiting.
	maxBacklogProposalCount = 16
	// maxPlanCount bounds the partitions that one flush plans, so that heartbeats never wait long.
	maxPlanCount = 4096
	// maxChangeCount is the size of a full entry.
	maxChangeCount = 2048
)

// Leader is the volatile state of one leadership. Everything in it can be lost: nodes repeat their requests,
// and a decision takes effect only once it is in the record.
type Leader struct {
	*Service
	report.Reporter
	term, stamp uint64
	// now is the time of the current event.
	now, startedAt, tickedAt time.Duration
	// settled is set once the leader may decide. halted is set when it has evidence of a rollback.
	settled, halted bool
	bootstrapped    bool

	sessions   []*session
	partitions []partitionState
	// dirty lists the partitions to plan at the next flush, and timers those to plan later.
	dirty  []model.PartitionID
	timers timerQueue
	// advancingCount counts the partitions in an advancing phase.
	advancingCount int
	archiveReads   archiveReadState
	massRecovery   massRecoveryState
	// stateCounts counts the partitions by their counted state. Only the states other than dead are exact.
	stateCounts [wire.StateHealthy + 1]int
	// anyLostBlocksUntil bounds every partition's LostBlocksUntil, which spares the status a scan.
	anyLostBlocksUntil time.Duration
	// stopped holds the partitions whose records have an unapproved contradiction.
	stopped map[model.PartitionID]struct{}
	// command is the next Raft entry, and proposals holds those in flight.
	command   metastate.Command
	proposals []*metastate.Command
	// appliedCount counts the proposals that have been applied.
	appliedCount int
	planner      planner.Planner
	// outgoing lists the sessions that have something to send.
	outgoing []*session

	// connections holds each node's newest connection, whether or not its run is registered.
	connections map[string]uint64
	// diskChecks holds, by name, the last comparison with a disk that has revisions outside the lineage.
	diskChecks map[string]*diskCheck
	// messageTimes holds the time of each node's last message, by name, whether or not its run is registered.
	messageTimes map[string]time.Duration
	// metadataRebuild is nil unless `salvor meta rebuild` is running.
	metadataRebuild *metadataRebuild

	commits    commitState
	definition definitionState
	renewals   renewalState
	time       timeState
	operations operationState
	rebuild    rebuildState
	handoffs   handoffState
	marks      markEvidence
	detector   detector.Detector
	failures   FailureCounts
	// progress holds the committed points to save at nextProgressAt.
	progress       []wire.Progress
	nextProgressAt time.Duration
	// nextTableVerificationAt is when the leader repeats its wire.VerifyTables.
	nextTableVerificationAt time.Duration
	// retiredBytesCopied is the bytes copied by runs that have ended.
	retiredBytesCopied int64
}

func newLeader(service *Service, term, stamp uint64) *Leader {
	now := service.driver.Now()
	l := &Leader{Service: service, Reporter: report.NewReporter(service), term: term, stamp: stamp, now: now, startedAt: now, tickedAt: now}
	l.halted, l.bootstrapped = service.state.Rollback != "", len(service.state.Partitions) > 0
	l.connections, l.planner = make(map[string]uint64), l.newPlanner()
	l.messageTimes = make(map[string]time.Duration)
	l.diskChecks = make(map[string]*diskCheck)
	l.proposeFirstEntry()
	l.startCommits()
	l.startDefinition()
	l.startClusterTime()
	for node := range max(len(service.cluster.NodeNames), len(service.state.Nodes)) {
		l.getSession(model.NodeID(node))
	}
	for _, partition := range service.state.Partitions {
		l.handleRecordChanged(partition.Record)
	}
	return l
}

func (l *Leader) getRecord(partition model.PartitionID) *model.Record {
	return l.state.Partitions[partition].Record
}

func (l *Leader) markDirty(partition model.PartitionID) {
	if state := &l.partitions[partition]; !state.dirty {
		state.dirty, l.dirty = true, append(l.dirty, partition)
	}
}

// schedulePlan has partition planned again by deadline, unless that has passed.
func (l *Leader) schedulePlan(partition model.PartitionID, deadline time.Duration) {
	if state := &l.partitions[partition]; deadline > l.now && (state.wakeAt == 0 || deadline < state.wakeAt) {
		state.wakeAt = deadline
		l.timers.addTimer(deadline, partition)
	}
}

// handleApplied follows a command that the state has just executed.
func (l *Leader) handleApplied(command *metastate.Command) {
	l.appliedCount++
	l.now = l.driver.Now()
	if command.Definition != nil {
		l.handleDefinitionChanged()
	}
	for index := range command.Registrations {
		l.finishRegistration(&command.Registrations[index])
	}
	for _, node := range slices.Concat(command.Decommissions, command.Recommissions) {
		l.scheduleBalancing()
		l.markNodeDirty(l.getSession(node))
	}
	for _, address := range command.Drains {
		l.markNodeDirty(l.getSession(address.Node))
	}
	l.handleHoldersChanged(command.Holders)
	if command.Time != 0 {
		l.handleTimeCommitted()
	}
	if command.Policy != nil {
		l.handlePolicyChanged()
	}
	for _, change := range command.Changes {
		l.handleRecordChanged(l.getRecord(change.Record.Partition))
	}
	for _, change := range command.Limits {
		l.handleLimitChanged(change.Partition)
	}
}

// handleRecordChanged starts a new epoch: evidence of the old one is void.
func (l *Leader) handleRecordChanged(record *model.Record) {
	if int(record.Partition) == len(l.partitions) {
		l.partitions = append(l.partitions, partitionState{})
	}
	state := &l.partitions[record.Partition]
	state.proposed, state.Round, state.ChangedAt = false, nil, l.now
	state.wakeAt = 0 // The planning of the new epoch sets its own timers.
	l.finishCopyRemovals(record)
	if !record.Sealed {
		state.Handoff = planner.Handoff{}
	}
	state.Stages.NoteRecord(record, l.now)
	l.trackStopped(record)
	l.countState(record.Partition)
	l.scheduleBalancing()
	if !record.Sealed && state.Phase.IsAdvancing() && l.isRecoveringMany() {
		l.schedulePlan(record.Partition, l.now+openedPlanDelay)
	} else {
		l.markDirty(record.Partition)
	}
	for _, holder := range record.Copies {
		session := l.getSession(holder.Node)
		session.addPartition(record.Partition)
		l.scheduleRecord(session, record.Partition)
	}
}

func (l *Leader) tick() {
	l.now = l.driver.Now()
	l.expireSessions()
	l.tickedAt = l.now
	l.updateImpairments()
	l.updateDemand()
	l.expireFormerPeriods()
	l.maintainRoster()
	l.tickRetainedState()
	for deadline, partition := range l.timers.takeExpired(l.now) {
		if state := &l.partitions[partition]; state.wakeAt == deadline {
			state.wakeAt = 0
			l.markDirty(partition)
		}
	}
	l.tickHandoffs()
	l.tickTableVerification()
	l.tickSealedEnds()
	l.stopRefutedPartitions()
	if l.now >= l.nextProgressAt && !l.halted {
		l.command.Progress, l.progress = append(l.command.Progress, l.progress...), nil
		l.nextProgressAt = l.now + l.cluster.Settings.ProgressInterval/5
		l.tickSilences()
	}
}

func (l *Leader) flush() {
	l.now = l.driver.Now()
	l.advanceCommits()
	if !l.settled && l.hasSupportedDefinition() && l.hasBallotBase() {
		l.settled = l.bootstrapped && l.now-l.startedAt >= settleTimeout && l.registerRestartedNodes() ||
			!slices.ContainsFunc(l.sessions, func(s *session) bool { return !s.isLive() })
		l.advanceCommits()
	}
	// Planning does not wait for the entries in flight, so fences and their answers overlap them.
	if l.settled && !l.halted && len(l.command.Changes) < maxChangeCount {
		l.planDirty()
		l.planBalance()
		if l.admitCopies() {
			l.planDirty()
		}
	}
	l.advanceClusterTime()
	hasCapacity := len(l.proposals) < maxProposalCount+min(len(l.commits.pending), maxAwaitedEntryCount)
	if hasCapacity || len(l.command.Changes) >= maxChangeCount && len(l.proposals) < maxBacklogProposalCount {
		l.proposeCommand()
	}
	l.advanceOperations()
	l.startRenewals()
	withheld := l.outgoing[:0]
	for _, session := range l.outgoing {
		if l.mayAssign(session) {
			l.flushSession(session)
		} else {
			withheld = append(withheld, session)
		}
	}
	l.outgoing = withheld
}

func (l *Leader) planDirty() {
	if !l.bootstrapped {
		l.createPartitions()
	}
	l.updateMassRecovery()
	count := min(len(l.dirty), maxPlanCount)
	batch := l.dirty[:count]
	if count > 0 && l.isRecoveringMany() {
		batch = l.planInParallel(batch)
		l.updateMassRecovery()
	}
	for _, partition := range batch {
		l.partitions[partition].dirty = false
		l.planPartition(partition)
		l.updateMassRecovery()
		if l.hasNewRoute(partition) {
			l.routes.markChanged(partition)
		}
		l.countState(partition)
	}
	l.dirty = l.dirty[count:]
}

func (l *Leader) proposeCommand() {
	if l.command.IsEmpty() {
		return
	}
	l.addConfirmationFields()
	command := l.command
	command.Stamp, l.command, l.proposals = l.stamp, metastate.Command{}, append(l.proposals, &command)
	l.driver.Propose(l.term, command.Encode)
}

// listPendingCommands returns the entries in flight and the next one, in order.
func (l *Leader) listPendingCommands() []*metastate.Command {
	return append(slices.Clip(l.proposals), &l.command)
}
