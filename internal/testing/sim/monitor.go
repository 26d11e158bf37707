package sim

import (
	"fmt"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// monitor checks the protocol's invariants at each message, sync and metadata entry, so that a violation is found even if no
// further fault turns it into a wrong answer. It also reports the transitions that it sees.
type monitor struct {
	*Cluster
	onTransition func(transition, *Node)
	onApproval   func(previous *model.Record, approval *metastate.Event)
	// runs and runsByID keep ended runs too.
	runs       map[*process]*observedRun
	runsByID   map[model.RunID]*observedRun
	partitions []observedPartition
	// registrations is indexed by model.NodeID.
	registrations []registration
	// answeredMarks has the highest mark of each grant that a holder has sent to a leader.
	answeredMarks map[model.GrantID]uint64
}

// registration is the registered run of a node, and the node's highest generation so far.
type registration struct {
	run                           model.RunID
	generation, highestGeneration model.Generation
}

// observedRun is what the monitor has seen of one run of a node.
type observedRun struct {
	*nodeRun
	observedLease
	// replicas is indexed by model.PartitionID.
	replicas []observedReplica
	// replacedRuns holds each run that a registration of this one has named.
	replacedRuns map[model.RunID]bool
	markHolders  string
	// syncedAt is the time of the last group commit, and slowSyncAt of the last one that failed or followed a long interval.
	syncedAt, slowSyncAt time.Duration
	isHandlingFence      bool
	// hasRestarted is set once the next run has registered in the same generation.
	hasRestarted bool
}

// observedReplica is what the monitor has seen of one replica during one run.
type observedReplica struct {
	// synced is the highest decree that the log had at the start of the run or of a group commit.
	synced model.Decree
	// promised is the highest ballot in the replica's evidence.
	promised model.Ballot
	manifest *model.Manifest
	// assembled is the last decree of the log when it was last checked during an assembly.
	assembled model.Decree
	// isChainChecked is set once the replayed entries have been checked.
	isChainChecked bool
}

// startMonitor must precede the first registration.
func (c *Cluster) startMonitor(onTransition func(transition, *Node), onApproval func(*model.Record, *metastate.Event)) {
	c.monitor = &monitor{
		Cluster: c, onTransition: onTransition, onApproval: onApproval, registrations: make([]registration, len(c.Nodes)),
		runs: make(map[*process]*observedRun), runsByID: make(map[model.RunID]*observedRun),
	}
	for range c.Config.Partitions {
		c.monitor.partitions = append(c.monitor.partitions, newObservedPartition())
	}
	for _, node := range c.Nodes {
		c.monitor.addRun(node.run)
		c.monitor.runs[node.run.process].replacedRuns[0] = true // Its first request may be in flight.
	}
}

func (m *monitor) addRun(run *nodeRun) {
	added := &observedRun{nodeRun: run, replicas: make([]observedReplica, m.Config.Partitions), replacedRuns: make(map[model.RunID]bool)}
	m.runs[run.process], m.runsByID[run.id] = added, added
	m.observeSync(run, nil)
}

func (m *monitor) observeSync(synced *nodeRun, err error) {
	run := m.runs[synced.process]
	if err != nil || m.now-run.syncedAt > slowSyncInterval {
		run.slowSyncAt = m.now
	}
	run.syncedAt = m.now
	for index := range run.replicas {
		if r := run.node.GetReplica(model.PartitionID(index)); r != nil {
			run.replicas[index].synced = max(run.replicas[index].synced, r.GetLastDecree())
		}
	}
}

// observeMessage checks a message as it is sent. The result replaces receive, and observes the delivery.
func (m *monitor) observeMessage(l *link, message wire.Message, receive func(wire.Message)) func(wire.Message) {
	sender, receiver := m.runs[l.from], m.runs[l.to]
	switch message := message.(type) {
	case *wire.Register:
		m.checkRegister(sender, message)
	case *wire.Heartbeat:
		m.checkHeartbeat(sender, l.to, message)
		m.recordMarkAnswers(message.Marks.Answers)
		m.checkChangeRequests(sender, message.Changes)
		m.checkProgress(sender, message.Progress)
	case *wire.CommitReport:
		m.checkProgress(sender, message.Progress)
	case *wire.FenceReply:
		m.checkEvidence(sender, message)
	case *wire.Assignment:
		m.checkRenewal(receiver, message)
		if holders := fmt.Sprint(message.Marks.Holders); holders != receiver.markHolders {
			receiver.markHolders = holders
			m.onTransition(transitionHolderChange, receiver.machine)
		}
		return func(wire.Message) {
			receiver.extendLease(message)
			receive(message)
		}
	case *wire.Fence:
		m.checkFence(l.from, receiver, message)
		return func(wire.Message) {
			receiver.isHandlingFence = true
			receive(message)
			receiver.isHandlingFence = false
		}
	case *wire.Replication:
		m.observeInstalls(message)
		if len(message.Acks) > 0 {
			m.onTransition(transitionPromise, sender.machine)
			return func(wire.Message) {
				m.observeAcks(sender, message.Acks)
				receive(message)
			}
		}
	}
	return receive
}

// checkProgress checks the committed points that sender reports. A process that resumes can commit, report that, and lose
// its role in one step.
func (m *monitor) checkProgress(sender *observedRun, reported []wire.Progress) {
	for _, progress := range reported {
		m.checkCommittedPoint(sender.machine, sender.node.GetReplica(progress.Partition))
	}
}

// observeCommit checks the metadata entry that has just been committed.
func (m *monitor) observeCommit() {
	m.checkRegistrations()
	for index, stored := range m.GetState().Partitions {
		partition, record := &m.partitions[index], stored.Record
		previous := partition.record
		partition.record = record
		if previous != nil && previous.Epoch != record.Epoch {
			m.checkLeaseHolders(previous, record)
			m.checkGrants(previous, record)
			m.checkDecisions(previous, &stored)
		}
		if highest := max(record.LastSeal().Position.Decree, partition.committed[record.Ballot]); stored.Committed > highest {
			m.failf("partition %d has the saved committed point %d, and its history is committed through %d", index, stored.Committed, highest)
		}
	}
}
