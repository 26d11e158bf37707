// Package meta is the state machine of the metadata service: the replicated records and their history on
// every member, and on the leader the leases, reconfiguration and recovery of all partitions.
//
// It has no goroutine, clock or I/O of its own. A driver (a Raft member, or the simulation) calls its methods
// one at a time, and calls Flush after each batch of events.
package meta

import (
	"fmt"
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
	"github.com/pinecrest-freight/salvor/internal/meta/confirmation"
	"github.com/pinecrest-freight/salvor/internal/meta/diagnosis"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/routing"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// Service is one member's state machine.
type Service struct {
	*members.Registry
	*routing.Publisher
	*clustertime.MemberWitness

	member  *leadership.Member
	samples *diagnosis.Sampler

	// MassRecoveryCount is the number of advancing partitions that begins a mass recovery. The simulation lowers it.
	MassRecoveryCount int
	// tail ends at the last committed entry, which a leader may not have applied yet.
	tail confirmation.Tail
	// leader is nil on a follower.
	leader *Leader
}

// NewService returns a member with an empty state.
func NewService(driver leadership.Driver, file *config.Cluster, logger *slog.Logger) *Service {
	member := leadership.NewMember(driver, file, logger)
	return &Service{
		Registry: members.NewRegistry(), Publisher: routing.NewPublisher(member), member: member, samples: diagnosis.NewSampler(member),
		MassRecoveryCount: partitions.DefaultMassRecoveryCount, MemberWitness: clustertime.NewMemberWitness(driver),
	}
}

// GetState returns the replicated state, which the caller must not change.
func (s *Service) GetState() *metastate.State { return s.member.State }

// GetNodeName returns the name that owns node, or "" for an unused ID.
func (s *Service) GetNodeName(node model.NodeID) string { return s.member.GetNodeName(node) }

// SetMembers replaces the members of the cluster file with those of the Raft configuration.
func (s *Service) SetMembers(metas []config.Meta) { s.member.File = s.member.File.WithMetas(metas) }

// SetMinVersion lets a simulation run the metadata of an earlier cluster version, which a later leader then migrates.
func (s *Service) SetMinVersion(version model.ClusterVersion) { s.member.MinVersion = version }

// GetLeader returns the leader's state machine, or nil on a follower.
func (s *Service) GetLeader() *Leader { return s.leader }

// Apply takes the committed command at position, its term and index in the Raft log.
func (s *Service) Apply(position model.Revision, data []byte) error {
	if s.leader != nil {
		return s.leader.commits.HandleCommitted(position, data)
	}
	command := &metastate.Command{}
	if err := command.Decode(data); err != nil {
		return fmt.Errorf("raft entry %d: %w", position.Index, err)
	}
	return s.ApplyAtCommit(position, command, data)
}

// ApplyAtCommit executes a command without waiting for its holders.
func (s *Service) ApplyAtCommit(position model.Revision, command *metastate.Command, data []byte) error {
	previous := s.member.State.Applied
	if command.Rebuild != nil {
		s.tail = confirmation.Tail{}
	}
	err := s.ApplyCommand(position, command)
	s.tail.AppendEntry(model.HeldEntry{Previous: previous, Revision: s.member.State.Applied, Command: data})
	s.tail.MarkConfirmed(s.member.State.Confirmed)
	return err
}

func (s *Service) ApplyCommand(revision model.Revision, command *metastate.Command) error {
	s.samples.SampleProgress(command.Progress)
	if s.leader != nil && s.leader.partitions.IsRecoveringMany() {
		s.member.State.ApplyInParallel(revision, command, s.member.Driver.RunParallel)
	} else {
		s.member.State.Apply(revision, command)
	}
	if command.Definition != nil || command.Rebuild != nil {
		if err := s.member.LoadDefinition(); err != nil {
			return err
		}
	}
	for _, change := range command.Changes {
		s.MarkRouteChanged(change.Record.Partition)
	}
	if leader := s.leader; command.Rebuild != nil && leader != nil {
		s.BecomeFollower()
		s.BecomeLeader(leader.Term, leader.Stamp)
		s.leader.proposals.InheritProposals(leader.proposals.ListInFlight())
		leader.ResumeOn(s.leader.MetadataRestorer)
	} else if command.Start.ChangesEpoch() && leader != nil {
		s.BecomeFollower()
		s.BecomeLeader(leader.Term, leader.Stamp)
	} else if command.Rebuild != nil {
		s.MarkAllRoutes()
	} else if s.leader != nil {
		s.leader.handleApplied(command)
	}
	return nil
}

// Snapshot captures the committed state. The result encodes it, and may run concurrently with later calls.
func (s *Service) Snapshot() func() []byte {
	if s.leader == nil {
		state := s.member.State.Clone()
		return func() []byte { return metastate.EncodeVersioned(state) }
	}
	getState := s.leader.commits.CaptureState(s.tail.GetCommitted())
	return func() []byte { return metastate.EncodeVersioned(getState()) }
}

// Restore replaces the state of a follower with a snapshot.
func (s *Service) Restore(data []byte) error {
	state := &metastate.State{}
	if err := metastate.DecodeVersioned(data, state); err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	state.Compact()
	s.member.State, s.tail = state, confirmation.NewTail(state.Confirmed, state.Applied)
	s.MarkAllRoutes()
	return s.member.LoadDefinition()
}

// BecomeLeader starts a leadership, once every earlier entry has been applied. stamp is random.
func (s *Service) BecomeLeader(term, stamp uint64) {
	_ = s.member.LoadDefinition() // Apply has checked the version. Entries of format version 1 change the definition implicitly.
	s.leader = newLeader(s, term, stamp)
	s.SetLeader(s.leader.partitions)
}

// BecomeFollower ends the leadership.
func (s *Service) BecomeFollower() {
	leader := s.leader
	leader.operations.AbortOperations()
	s.leader = nil
	leader.commits.ApplyAllPendingEntries()
	s.SetLeader(nil)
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
	s.PublishRoutes()
}

// GetConfirmed returns the newest revision of the current epoch that the member knows to be confirmed.
func (s *Service) GetConfirmed() model.Revision { return s.tail.GetConfirmed() }
