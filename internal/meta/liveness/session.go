package liveness

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Session is the leader's view of one node's registered run.
type Session struct {
	node model.NodeID
	// partitions lists, in order, the partitions that have a copy on the node.
	partitions []model.PartitionID

	health nodeHealth
	// heardAt is the time of the last message. Without another, the run is down from expiresAt.
	heardAt, expiresAt time.Duration
	// peerHeardAt is a time after which another node has heard from the node.
	peerHeardAt time.Duration
	// unavailableSince is when the node last died or filled its disk.
	unavailableSince time.Duration
	absence          inheritedAbsence
	// droppedAt is when the run last left a write set while it counted as alive.
	droppedAt time.Duration
	// renewedAt is at or after the start of the run's lease, and formerRenewedAt of every earlier run's.
	renewedAt, formerRenewedAt time.Duration
	stats                      wire.NodeStats
	// mustKeepReserve and isFullForTwo, the result of IsFullForWriteSetOfTwo, are as of the last heartbeat.
	mustKeepReserve, isFullForTwo bool
	// exit is the last report of a failed run.
	exit wire.ExitReport

	// applied is the revision index that the run has reported.
	applied uint64
	// changesRevision is the revision that the run had applied when it last listed the change requests of all its replicas.
	changesRevision model.Revision
	// waiters lists the partitions to plan when the run is next heard from.
	waiters []model.PartitionID
	// connection is the run's newest connection, and registering that of the registration in flight, or 0.
	connection, registering uint64
	// stoppedRun is the last run that a registration has shown to have stopped cleanly, or 0.
	stoppedRun model.RunID
	// drainingRun is the run whose drain this leader has proposed.
	drainingRun model.RunID
	// renewalBarrier is the count of applied proposals before which the run gets no renewal, because a proposal relies on the end of its lease.
	renewalBarrier int
	// requestedRenewal is the newest heartbeat that awaits a leadership confirmation.
	requestedRenewal uint64
	// renewalReceived is the newest renewal that the run has reported, and unreceivedCount the renewals sent since.
	renewalReceived uint64
	unreceivedCount int

	startup wire.Startup
	// registeredAt is when this leader stored the run's registration, or 0.
	registeredAt time.Duration
	silence      silenceState
}

func (s *Session) GetAppliedIndex() uint64             { return s.applied }
func (s *Session) GetChangesRevision() model.Revision  { return s.changesRevision }
func (s *Session) GetConnection() uint64               { return s.connection }
func (s *Session) GetExitReport() wire.ExitReport      { return s.exit }
func (s *Session) GetHeardAt() time.Duration           { return s.heardAt }
func (s *Session) GetNode() model.NodeID               { return s.node }
func (s *Session) ListPartitions() []model.PartitionID { return s.partitions }
func (s *Session) GetRegisteredAt() time.Duration      { return s.registeredAt }
func (s *Session) GetRegisteringConnection() uint64    { return s.registering }
func (s *Session) GetStartup() wire.Startup            { return s.startup }
func (s *Session) GetStoppedRun() model.RunID          { return s.stoppedRun }
func (s *Session) GetUnavailableSince() time.Duration  { return s.unavailableSince }

func (s *Session) AddPartition(partition model.PartitionID) {
	if index, found := slices.BinarySearch(s.partitions, partition); !found {
		s.partitions = slices.Insert(s.partitions, index, partition)
	}
}

func (s *Session) RemovePartition(partition model.PartitionID) {
	if index, found := slices.BinarySearch(s.partitions, partition); found {
		s.partitions = slices.Delete(s.partitions, index, index+1)
	}
}

// GetStats returns the run's last report, which the caller must not change.
func (s *Session) GetStats() *wire.NodeStats { return &s.stats }

func (s *Session) SetExit(report wire.ExitReport) { s.exit = report }

// SetRegistering takes the connection of the registration in flight, or 0 at its end.
func (s *Session) SetRegistering(connection uint64) {
	if connection != 0 && s.registering != 0 {
		panic(fmt.Sprintf("node %d has two registrations in flight, on connections %d and %d", s.node, s.registering, connection))
	}
	s.registering = connection
}

// GetInheritedAbsence returns how long the node had been absent when this leadership began.
func (s *Session) GetInheritedAbsence() time.Duration { return s.absence.duration }

// IsLive reports whether this leader has heard from the run within its lease.
func (s *Session) IsLive() bool { return s.health.isLive() }

// MayBeAlive reports whether the run is not known to be dead.
func (s *Session) MayBeAlive() bool { return s.IsLive() || s.health == healthPresumed }

func (s *Session) IsConnected() bool { return s.health.isConnected() }
func (s *Session) IsPresumed() bool  { return s.health == healthPresumed }
func (s *Session) IsStopped() bool   { return s.health == healthStopped }

func (s *Session) CountSentRenewal() { s.unreceivedCount++ }
