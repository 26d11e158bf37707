package meta

import (
	"container/heap"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// settleTimeout is how long a new leader waits to hear from every node before it decides anything, so
	// that a reachable node can reveal a rollback first.
	settleTimeout = 300 * time.Millisecond
	// maxProposalCount bounds the Raft entries in flight. Work that arrives meanwhile shares the next one.
	maxProposalCount = 2
	// maxBacklogProposalCount replaces it while there is work for a full entry, which gains nothing by waiting.
	maxBacklogProposalCount = 16
	// maxPlanCount bounds the partitions that one flush plans, so that heartbeats never wait long.
	maxPlanCount = 4096
	// While massRecoveryCount partitions are on their way to being writable, the third copies of writable
	// ones wait, for at most baseDeferral plus deferralPerPartition for each partition of the cluster.
	massRecoveryCount    = 256
	baseDeferral         = 3 * time.Second
	deferralPerPartition = 100 * time.Microsecond
)

// Leader is the volatile state of one leadership. Everything in it can be lost: nodes repeat their requests,
// and a decision takes effect only once it is in the record.
type Leader struct {
	*Service
	term, stamp uint64
	// now is the time of the current event.
	now, startedAt, tickedAt time.Duration
	// settled is set once the leader may decide. halted is set when it has evidence of a rollback.
	settled, halted bool
	bootstrapped    bool

	sessions   []*session
	partitions []partitionState
	// dirty lists the partitions to plan at the next flush, and timers those to plan later.
	dirty  []proto.PartitionID
	timers timerHeap
	// advancingCount counts the partitions with advancing set. deferred lists those that wait for it to fall.
	advancingCount int
	deferred       []proto.PartitionID
	// stateCounts counts the partitions by their counted state. Only the states other than dead are exact.
	stateCounts [proto.StateHealthy + 1]int
	// calmAt is when advancingCount was last below massRecoveryCount.
	calmAt time.Duration
	// command is the next Raft entry, and proposals holds those in flight.
	command   Command
	proposals []*Command
	// outgoing lists the sessions that have something to send.
	outgoing []*session

	// connections holds each node's newest connection, whether or not its run is registered.
	connections map[string]uint64
	// dumps is not nil while a rebuild collects the nodes' records, by name.
	dumps map[string]*proto.RecordDump

	definition definitionState
	renewals   renewalState
	operations operationState
	copying    copyingState
	handoffs   handoffState
	// progress holds the committed points to save at nextProgressAt.
	progress       []proto.Progress
	nextProgressAt time.Duration
	// retiredBytesCopied is the bytes copied by runs that have ended.
	retiredBytesCopied int64
}

func newLeader(service *Service, term, stamp uint64) *Leader {
	now := service.driver.Now()
	l := &Leader{Service: service, term: term, stamp: stamp, now: now, startedAt: now, tickedAt: now, calmAt: now}
	l.halted, l.bootstrapped = service.state.Rollback != "", len(service.state.Partitions) > 0
	l.connections = make(map[string]uint64)
	l.startDefinition()
	for node := range max(len(service.cluster.NodeNames), len(service.state.Nodes)) {
		l.getSession(proto.NodeID(node))
	}
	for _, partition := range service.state.Partitions {
		l.handleRecordChanged(partition.Record)
	}
	return l
}

func (l *Leader) getRecord(partition proto.PartitionID) *proto.Record {
	return l.state.Partitions[partition].Record
}

func (l *Leader) markDirty(partition proto.PartitionID) {
	if state := &l.partitions[partition]; !state.dirty {
		state.dirty, l.dirty = true, append(l.dirty, partition)
	}
}

// hasPassed reports whether deadline has passed. If not, it has partition planned again then.
func (l *Leader) hasPassed(partition proto.PartitionID, deadline time.Duration) bool {
	if l.now >= deadline {
		return true
	}
	l.schedulePlan(partition, deadline)
	return false
}

// schedulePlan has partition planned again by deadline.
func (l *Leader) schedulePlan(partition proto.PartitionID, deadline time.Duration) {
	if state := &l.partitions[partition]; state.wakeAt == 0 || deadline < state.wakeAt {
		state.wakeAt = deadline
		heap.Push(&l.timers, timer{deadline, partition})
	}
}

// handleApplied follows a command that the state has just executed.
func (l *Leader) handleApplied(command *Command) {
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
	if command.Policy != nil {
		l.handlePolicyChanged()
	}
	for _, change := range command.Changes {
		l.handleRecordChanged(l.getRecord(change.Record.Partition))
	}
	for _, change := range command.Limits {
		record := l.getRecord(change.Partition)
		l.partitions[change.Partition].proposed = false
		l.markDirty(change.Partition)
		if server := record.FindServer(); server != nil {
			l.scheduleRecord(l.getSession(server.Node), change.Partition)
		}
	}
}

// handleRecordChanged starts a new epoch: evidence of the old one is void.
func (l *Leader) handleRecordChanged(record *proto.Record) {
	if int(record.Partition) == len(l.partitions) {
		l.partitions = append(l.partitions, partitionState{})
	}
	state := &l.partitions[record.Partition]
	state.proposed, state.round, state.changedAt = false, nil, l.now
	l.removeForgottenCopies(record)
	state.stages.noteRecord(record, l.now)
	l.countState(record.Partition)
	l.scheduleBalancing()
	l.markDirty(record.Partition)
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
	l.updateDemand()
	l.expireFormerPeriods()
	for len(l.timers) > 0 && l.timers[0].deadline <= l.now {
		expired := heap.Pop(&l.timers).(timer)
		if state := &l.partitions[expired.partition]; state.wakeAt == expired.deadline {
			state.wakeAt = 0
			l.markDirty(expired.partition)
		}
	}
	l.tickHandoffs()
	if l.now >= l.nextProgressAt && !l.halted {
		l.command.Progress, l.progress = append(l.command.Progress, l.progress...), nil
		l.nextProgressAt = l.now + l.cluster.Settings.ProgressInterval/5
	}
}

func (l *Leader) flush() {
	l.now = l.driver.Now()
	if !l.settled && l.state.Definition != nil {
		l.settled = l.now-l.definition.changedAt >= bootstrapTimeout ||
			l.bootstrapped && l.now-l.startedAt >= settleTimeout && l.registerRestartedNodes() ||
			!slices.ContainsFunc(l.sessions, func(s *session) bool { return !s.live })
	}
	if len(l.proposals) < maxProposalCount || len(l.dirty) >= maxPlanCount && len(l.proposals) < maxBacklogProposalCount {
		if l.settled && !l.halted {
			l.planDirty()
			l.planBalance()
		}
		l.proposeCommand()
	}
	l.advanceOperations()
	l.startRenewals()
	for _, session := range l.outgoing {
		l.flushSession(session)
	}
	l.outgoing = l.outgoing[:0]
}

func (l *Leader) planDirty() {
	if !l.bootstrapped {
		l.createPartitions()
	}
	if l.advancingCount < massRecoveryCount {
		l.calmAt = l.now
	}
	if !l.isRecoveringMany() {
		for _, partition := range l.deferred {
			l.markDirty(partition)
		}
		l.deferred = l.deferred[:0]
	}
	count := min(len(l.dirty), maxPlanCount)
	for _, partition := range l.dirty[:count] {
		state := &l.partitions[partition]
		wasAdvancing := state.advancing
		state.dirty = false
		l.planPartition(partition)
		if state.advancing && !wasAdvancing {
			l.advancingCount++
		} else if wasAdvancing && !state.advancing {
			l.advancingCount--
		}
		l.routes.markChanged(partition)
		l.countState(partition)
	}
	l.dirty = l.dirty[count:]
}

func (l *Leader) isRecoveringMany() bool {
	return l.advancingCount >= massRecoveryCount && l.now-l.calmAt < baseDeferral+time.Duration(len(l.partitions))*deferralPerPartition
}

func (l *Leader) proposeCommand() {
	if l.command.isEmpty() {
		return
	}
	command := l.command
	command.Stamp, l.command, l.proposals = l.stamp, Command{}, append(l.proposals, &command)
	l.driver.Propose(l.term, encodeVersioned(&command))
}

type timer struct {
	deadline  time.Duration
	partition proto.PartitionID
}

// timerHeap implements heap.Interface.
type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(a, b int) bool { return h[a].deadline < h[b].deadline }
func (h timerHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *timerHeap) Push(element any)  { *h = append(*h, element.(timer)) }

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
