// Package salvage replaces a primary's lost table blocks. It assembles a donor's older copy of the history through a block's
// last write, copies the block's keys from it into a new table, and installs that with a flush.
package salvage

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/checkpoint"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/deletion"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// donorTimeout is how long a salvage waits for a node that does not answer, and ArchiveTimeout for the archive or a slow node.
	donorTimeout, ArchiveTimeout = 2 * time.Second, 30 * time.Second
	// The pause after a round of all donors doubles from minSalvageInterval to maxSalvageInterval.
	minSalvageInterval, maxSalvageInterval = time.Second, 5 * time.Minute
	// maxFailureInterval bounds that pause while a running node has failed in the last round.
	maxFailureInterval = 10 * time.Second
	// fetchStallTimeout is how long a donor that has a table may send no block of it.
	fetchStallTimeout = 30 * time.Second
)

// salvagePhase is the progress of the first attempt. The phases follow in order, and endAttempt ends each.
type salvagePhase uint8

const (
	phaseIdle salvagePhase = iota
	// phaseAsking awaits the donor's checkpoint or entries.
	phaseAsking
	// phaseFetching copies the donor's tables that have keys of lost blocks.
	phaseFetching
	// phaseRepairing asks the holders once more for the lost blocks. Flushes continue meanwhile.
	phaseRepairing
	// phaseReady awaits the end of the running flush.
	phaseReady
	phaseWriting
)

// Primary is the owner of a Salvager.
type Primary interface {
	component.View
	// ListDonors returns the other copies, in the order in which to ask them.
	ListDonors() []model.NodeID
	// RequestSalvageEntries sends request, which lacks its Partition and Epoch, to donor. AcceptDonation takes the reply.
	RequestSalvageEntries(donor model.NodeID, request wire.EntryRequest)
	// NewArchiveDonor returns nil if the partition has no archive.
	NewArchiveDonor() *archive.Donor
}

// Approvals is the deletion of approved blocks, which a last round of attempts precedes.
type Approvals interface {
	// IsDeleting reports whether a deletion is being prepared or requested.
	IsDeleting() bool
	// AwaitsLastRound reports whether a deletion awaits the end of the running round.
	AwaitsLastRound() bool
	// NoteArchiveFailure reports that the archive has not answered an attempt.
	NoteArchiveFailure()
	// NoteSuppliedKeys reports that a donor has keys of lost blocks.
	NoteSuppliedKeys()
}

// Salvager runs rounds of attempts. It lasts for one primary role.
type Salvager struct {
	env         *component.Shared
	partition   model.PartitionID
	replica     Primary
	checkpoints *checkpoint.Scheduler
	deletions   *deletion.Set
	approvals   Approvals

	phase    salvagePhase
	attempts []salvageAttempt
	// source is the donor's copy up to end, and inputs has the tables that are fetched from it.
	source      engine.SalvageRequest
	end         model.Position
	archive     *archive.Donor
	inputs      *model.Manifest
	cancelFetch func()
	// unfetchedSize is what that fetch has lacked since fetchedAt.
	unfetchedSize int64
	fetchedAt     time.Duration
	// requestID is that of the last request to a node.
	requestID uint64
	// hasFailed is set if the primary or a running node has failed in an attempt of the last round, which has ended at roundEnd.
	hasFailed bool
	roundEnd  time.Duration
	// slowDonors lists the nodes that have answered after a timeout. hasLateReply is set if one has since the start of the round.
	slowDonors   []model.NodeID
	hasLateReply bool
	// deadline ends the wait for the donor or, in phaseIdle, the pause of length interval.
	deadline, interval time.Duration
	// probe, which may be nil, tests the store of the running attempt. It is due at probeAt.
	probe   func()
	probeAt time.Duration
	// epoch and blockCount are those at the start of the round. A change ends the pause.
	epoch      model.Epoch
	blockCount int
}

// NewSalvager returns the salvager of a new primary.
func NewSalvager(env *component.Shared, replica Primary, checkpoints *checkpoint.Scheduler, deletions *deletion.Set, approvals Approvals) Salvager {
	return Salvager{env: env, partition: replica.GetPartition(), replica: replica, checkpoints: checkpoints, deletions: deletions, approvals: approvals}
}

// IsIdle reports whether no round runs.
func (s *Salvager) IsIdle() bool { return s.phase == phaseIdle }

// HasAttempt reports whether an attempt runs or is about to start.
func (s *Salvager) HasAttempt() bool { return len(s.attempts) > 0 }

// HasDonation reports whether the running attempt has received data.
func (s *Salvager) HasDonation() bool { return s.end.Decree > 0 }

// IsReadyToWrite reports whether the running attempt awaits WriteTables.
func (s *Salvager) IsReadyToWrite() bool { return s.phase == phaseReady }

// IsRoundDue reports whether no round has started since the checkpoint has had lostBlockCount lost blocks.
func (s *Salvager) IsRoundDue(lostBlockCount int) bool {
	return s.interval == 0 || lostBlockCount != s.blockCount
}

// HasRepeatedRound reports whether a second round has begun since a block was lost.
func (s *Salvager) HasRepeatedRound() bool { return s.interval > minSalvageInterval }

// GetDonatedManifest returns the donor's checkpoint, whose tables must stay, or nil.
func (s *Salvager) GetDonatedManifest() *model.Manifest { return s.source.Base }

// CancelFetch ends the fetch of a donor's tables, if it runs.
func (s *Salvager) CancelFetch() {
	if s.cancelFetch != nil {
		s.cancelFetch()
		s.inputs, s.cancelFetch = nil, nil
	}
}

// maySalvage reports whether no deletion is under way. A salvage would restore its keys.
func (s *Salvager) maySalvage() bool {
	return !s.deletions.HasPending() && !s.approvals.IsDeleting()
}

// Tick starts a round when one is due, and ends the wait for a silent donor.
func (s *Salvager) Tick(now time.Duration) {
	switch {
	case s.phase == phaseIdle:
		if count := s.env.Tables.CountLostBlocks(s.partition, s.replica.GetManifest()); count > 0 && (now >= s.deadline || count != s.blockCount || s.replica.GetRecord().Epoch != s.epoch || s.isRetryDue(now)) {
			s.StartRound()
		} else if count == 0 {
			s.deadline, s.interval, s.slowDonors = 0, 0, nil
		}
	case s.phase == phaseFetching && s.env.Tables.HasSource(s.partition, s.inputs) && !s.isFetchStalled(now):
		s.deadline = now + s.getTimeout()
	case s.phase <= phaseFetching && now >= s.deadline:
		if s.phase == phaseFetching && s.omitAbsentFiles() {
			return
		}
		silent := s.attempts[0]
		for _, attempt := range s.attempts {
			if attempt.donor == silent.donor {
				s.noteFailure(attempt)
			}
		}
		s.attempts = slices.DeleteFunc(s.attempts, func(other salvageAttempt) bool { return other.donor == silent.donor && other != silent })
		s.endAttempt()
	case s.probe != nil && now >= s.probeAt:
		s.probe()
	}
}

// StartRound queues an attempt with each donor for each last write of a lost block.
func (s *Salvager) StartRound() {
	s.epoch, s.blockCount = s.replica.GetRecord().Epoch, s.env.Tables.CountLostBlocks(s.partition, s.replica.GetManifest())
	s.interval = min(max(2*s.interval, minSalvageInterval), maxSalvageInterval)
	s.hasFailed, s.hasLateReply = false, false
	gaps := s.env.Tables.ListLostRanges(s.partition, s.replica.GetManifest())
	addAttempts := func(donor model.NodeID, usesSource bool) {
		for _, gap := range gaps {
			attempt := salvageAttempt{donor: donor, through: gap.Through.Decree, usesSource: usesSource}
			if attempt.through != 0 && !slices.Contains(s.attempts, attempt) {
				s.attempts = append(s.attempts, attempt)
			}
		}
	}
	for _, donor := range slices.Concat([]model.NodeID{s.env.Node}, s.replica.ListDonors(), []model.NodeID{model.ArchiveNode}) {
		addAttempts(donor, false)
	}
	if source := s.env.Identity.Definition.GetRestoreSource(); source != nil {
		gaps = slices.DeleteFunc(gaps, func(gap model.Gap) bool { return gap.Through.Ballot >= source.Fence })
		addAttempts(model.ArchiveNode, true)
	}
	if s.phase == phaseIdle {
		s.startAttempt()
	} else if s.phase == phaseAsking && s.isDonorSkipped() {
		s.endAttempt()
	}
}
