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

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/proto"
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
	// Propose has command applied in order, or else ends the leadership of term.
	Propose(term uint64, command []byte)
	// ConfirmLeadership later calls done with whether a quorum acknowledged term after this call.
	ConfirmLeadership(term uint64, done func(confirmed bool))
	SendNode(node proto.NodeID, message proto.Message)
	// PublishRoutes sends changes to every routing subscriber.
	PublishRoutes(reply *proto.RoutingReply)
}

// Service is one member's state machine.
type Service struct {
	driver  Driver
	cluster *config.Cluster
	logger  *slog.Logger
	state   *State
	// leader is nil on a follower.
	leader *Leader
	routes routeTable
}

// NewService returns a member with an empty state.
func NewService(driver Driver, cluster *config.Cluster, logger *slog.Logger) *Service {
	return &Service{driver: driver, cluster: cluster, logger: logger, state: &State{}}
}

// GetState returns the replicated state, which the caller must not change.
func (s *Service) GetState() *State { return s.state }

// GetLeader returns the leader's state machine, or nil on a follower.
func (s *Service) GetLeader() *Leader { return s.leader }

// GetNodeName returns the name that owns node, or "" for an unused ID.
func (s *Service) GetNodeName(node proto.NodeID) string {
	if int(node) < len(s.cluster.Nodes) {
		return s.cluster.Nodes[node].Name
	}
	return s.state.GetNode(node).Address.Name
}

// Apply executes a committed command.
func (s *Service) Apply(revision proto.Revision, data []byte) error {
	command := &Command{}
	if s.leader != nil {
		// A leader applies exactly its own proposals, in order, so it need not decode them.
		command, s.leader.proposals = s.leader.proposals[0], s.leader.proposals[1:]
	} else if err := decodeVersioned(data, command); err != nil {
		return fmt.Errorf("raft entry %d: %w", revision.Index, err)
	}
	s.state.apply(revision, command)
	for _, change := range command.Changes {
		s.routes.markChanged(change.Record.Partition)
	}
	if leader := s.leader; command.Rebuild != nil && leader != nil {
		s.BecomeFollower()
		s.BecomeLeader(leader.term, leader.stamp)
		s.leader.proposals = leader.proposals
	} else if command.Rebuild != nil {
		s.markAllRoutes()
	} else if s.leader != nil {
		s.leader.handleApplied(command)
	}
	return s.checkPartitionCount()
}

func (s *Service) checkPartitionCount() error {
	if count := len(s.state.Partitions); count != 0 && count != s.cluster.Partitions {
		return fmt.Errorf("the cluster file has %d partitions, and the stored cluster has %d", s.cluster.Partitions, count)
	}
	return nil
}

// Snapshot captures the state. The result encodes it, and may run concurrently with later calls.
func (s *Service) Snapshot() func() []byte {
	state := s.state.clone()
	return func() []byte { return encodeVersioned(state) }
}

// Restore replaces the state of a follower with a snapshot.
func (s *Service) Restore(data []byte) error {
	state := &State{}
	if err := decodeVersioned(data, state); err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	s.state = state
	s.markAllRoutes()
	return s.checkPartitionCount()
}

// BecomeLeader starts a leadership, once every earlier entry has been applied. stamp is random.
func (s *Service) BecomeLeader(term, stamp uint64) {
	s.leader = newLeader(s, term, stamp)
	s.markAllRoutes()
}

// BecomeFollower ends the leadership.
func (s *Service) BecomeFollower() {
	s.leader.abortOperations()
	s.leader = nil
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
