// Package meta is the state machine of the metadata service: the replicated records and their history on
// every member, and on the leader the leases, reconfiguration and recovery of all partitions.
//
// It has no goroutine, clock or I/O of its own. A driver (a Raft member, or the simulation) calls its methods
// one at a time, and calls Flush after each batch of events.
package meta

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/confirmation"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// TickInterval is the period at which a driver calls Tick.
const TickInterval = 10 * time.Millisecond

// Driver is the service's access to time, consensus and the network. No method blocks or calls back into
// the service. It may lose a message, and may encode it later, so a message that was sent never changes.
type Driver interface {
	// Now returns monotonic time.
	Now() time.Duration
	// GetWallTime returns Unix nanoseconds.
	GetWallTime() int64
	// RunParallel calls work for each index below count, in any order or concurrently. It alone blocks, until all have returned.
	RunParallel(count int, work func(index int))
	// Go runs work on another goroutine, and then done as an event.
	Go(work, done func())
	// Propose has the result of encode applied in order, or else ends the leadership of term.
	Propose(term uint64, encode func() []byte)
	// ConfirmLeadership later calls done with whether a quorum acknowledged term after this call.
	ConfirmLeadership(term uint64, done func(confirmed bool))
	// SendNode sends on the Connection with that ID, if it is open.
	SendNode(connection uint64, message wire.Message)
	// PublishRoutes sends changes to every routing subscriber.
	PublishRoutes(reply *wire.RoutingReply)
}

// Connection is a connection from a process of the node Name. A later connection has a higher, nonzero ID.
type Connection struct {
	ID   uint64
	Name string
}

// Service is one member's state machine.
type Service struct {
	// MassRecoveryCount is the number of advancing partitions that begins a mass recovery. The simulation lowers it.
	MassRecoveryCount int

	driver Driver
	// file is this member's cluster file. It supplies the members, and a definition that was never stored.
	file *config.Cluster
	// cluster is the definition, with the longest periods that a renewal may still grant. nodeIDs indexes its names.
	cluster *model.Definition
	nodeIDs map[string]model.NodeID
	// memberSoftware holds the program of each member that this one has connected to.
	memberSoftware map[string]model.Software
	memberContacts map[string]MemberContact
	// certificateExpiries holds, by name, that of each process that has connected to this member.
	fullNodes                           fullNodeList
	certificateExpiries, clientExpiries map[string]time.Time
	logger                              *slog.Logger
	state                               *metastate.State
	// tail ends at the last committed entry, which a leader may not have applied yet.
	tail confirmation.Tail
	// leader is nil on a follower.
	leader    *Leader
	routes    routeTable
	addresses addressState
	// progressSamples is indexed by partition, and may be shorter than the partition count.
	progressSamples []progressSample
}

// NewService returns a member with an empty state.
func NewService(driver Driver, file *config.Cluster, logger *slog.Logger) *Service {
	s := &Service{driver: driver, file: file, logger: logger, state: &metastate.State{}, memberSoftware: make(map[string]model.Software)}
	s.memberContacts, s.certificateExpiries = make(map[string]MemberContact), make(map[string]time.Time)
	s.MassRecoveryCount = massRecoveryCount
	_ = s.loadDefinition() // An empty state has no version.
	return s
}

// GetState returns the replicated state, which the caller must not change.
func (s *Service) GetState() *metastate.State { return s.state }

// GetLeader returns the leader's state machine, or nil on a follower.
func (s *Service) GetLeader() *Leader { return s.leader }

// GetNodeName returns the name that owns node, or "" for an unused ID.
func (s *Service) GetNodeName(node model.NodeID) string {
	return s.cluster.GetCopyName(node)
}

// Apply takes the committed command at position, its term and index in the Raft log.
func (s *Service) Apply(position model.Revision, data []byte) error {
	if s.leader != nil {
		return s.leader.handleCommitted(position, data)
	}
	command := &metastate.Command{}
	if err := command.Decode(data); err != nil {
		return fmt.Errorf("raft entry %d: %w", position.Index, err)
	}
	return s.applyAtCommit(position, command, data)
}

// applyAtCommit executes a command without waiting for its holders.
func (s *Service) applyAtCommit(position model.Revision, command *metastate.Command, data []byte) error {
	previous := s.state.Applied
	if command.Rebuild != nil {
		s.tail = confirmation.Tail{}
	}
	err := s.applyCommand(position, command)
	s.tail.AppendEntry(model.HeldEntry{Previous: previous, Revision: s.state.Applied, Command: data})
	s.tail.MarkConfirmed(s.state.Confirmed)
	return err
}

func (s *Service) applyCommand(revision model.Revision, command *metastate.Command) error {
	s.sampleProgress(command.Progress)
	if s.leader != nil && s.leader.isRecoveringMany() {
		s.state.ApplyInParallel(revision, command, s.driver.RunParallel)
	} else {
		s.state.Apply(revision, command)
	}
	if command.Definition != nil || command.Rebuild != nil {
		if err := s.loadDefinition(); err != nil {
			return err
		}
	}
	for _, change := range command.Changes {
		s.routes.markChanged(change.Record.Partition)
	}
	if leader := s.leader; command.Rebuild != nil && leader != nil {
		s.BecomeFollower()
		s.BecomeLeader(leader.term, leader.stamp)
		s.leader.proposals = leader.proposals
		leader.metadataRebuild.resume(s.leader)
	} else if command.Rebuild != nil {
		s.markAllRoutes()
	} else if s.leader != nil {
		s.leader.handleApplied(command)
	}
	return nil
}

// Snapshot captures the committed state. The result encodes it, and may run concurrently with later calls.
func (s *Service) Snapshot() func() []byte {
	getState := s.captureState(s.tail.GetCommitted())
	return func() []byte { return metastate.EncodeVersioned(getState()) }
}

// Restore replaces the state of a follower with a snapshot.
func (s *Service) Restore(data []byte) error {
	state := &metastate.State{}
	if err := metastate.DecodeVersioned(data, state); err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	state.Compact()
	s.state, s.tail = state, confirmation.NewTail(state.Confirmed, state.Applied)
	s.markAllRoutes()
	return s.loadDefinition()
}

// BecomeLeader starts a leadership, once every earlier entry has been applied. stamp is random.
func (s *Service) BecomeLeader(term, stamp uint64) {
	_ = s.loadDefinition() // Apply has checked the version. Entries of format version 1 change the definition implicitly.
	s.leader = newLeader(s, term, stamp)
	s.markAllRoutes()
}

// BecomeFollower ends the leadership.
func (s *Service) BecomeFollower() {
	leader := s.leader
	leader.abortOperations()
	s.leader = nil
	leader.applyAllPendingEntries()
	s.markAllRoutes()
}

// Tick drives every timeout.
func (s *Service) Tick() {
	if s.leader != nil {
		s.leader.tick()
	}
}

// Flush acts on the last batch of events: at most one Raft entry, and one message of each kind for each node.
func (s *Service) Flush() {
	if s.leader != nil {
		s.leader.flush()
	}
	s.publishRoutes()
}
