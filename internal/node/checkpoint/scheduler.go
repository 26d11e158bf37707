// Package checkpoint schedules a primary's flushes and merges. The output of each job is offered to the followers, and becomes
// an install entry once every awaited one has fetched it.
package checkpoint

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/deletion"
	"github.com/pinecrest-freight/salvor/internal/node/install"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
)

// jobRetryInterval is the pause after a failed flush or compaction.
const jobRetryInterval = time.Second

// Primary is the owner of a Scheduler.
type Primary interface {
	component.View
	GetNextDecree() model.Decree
	// NewBuildRequest describes the checkpoint of the committed entries. base has the content of the present one.
	NewBuildRequest(base *model.Manifest, first model.FileID) engine.BuildRequest
	// AnnounceOffers sends the result of ListOffers to the followers.
	AnnounceOffers()
	// IsFetchedByAll reports whether every awaited follower has the tables of an offer.
	IsFetchedByAll(offerID uint64) bool
	// GetLowestFreeBytes returns the free space of the two fullest disks among the primary and its awaited followers. An unknown
	// one is math.MaxInt64.
	GetLowestFreeBytes() (lowest, secondLowest int64)
	// ListDecliners returns the awaited followers that have no space for an offer.
	ListDecliners(offerID uint64) []model.NodeID
	// AppendInstall returns the decree of a new install entry, or 0 if the decree limit is reached.
	AppendInstall(manifest *model.Manifest) (model.Decree, error)
	// AdvanceRepair takes the next step of a salvage or an approval. It reports whether other jobs must wait for that.
	AdvanceRepair() bool
	// MaybeReleaseTables deletes the tables that the replica no longer needs.
	MaybeReleaseTables()
}

// Scheduler runs at most one flush and one compaction. It lasts for one primary role.
type Scheduler struct {
	env       *component.Shared
	partition model.PartitionID
	replica   Primary
	installer *install.Installer
	deletions *deletion.Set
	turn      *MergeTurn

	flush, compaction *tableJob
	// requested is set when a flush should start.
	requested bool
	merges    mergeState
	// installDecree is the decree of the last install entry. No job starts before it is committed.
	installDecree model.Decree
	lastSequence  uint64
	retryAt       time.Duration
	isStopped     bool
}

// NewScheduler returns the scheduler of a new primary. All schedulers of a node share turn.
func NewScheduler(env *component.Shared, replica Primary, installer *install.Installer, deletions *deletion.Set, turn *MergeTurn) Scheduler {
	return Scheduler{env: env, partition: replica.GetPartition(), replica: replica, installer: installer, deletions: deletions, turn: turn}
}

// Stop ends the primary role. The results of running jobs are then ignored.
func (s *Scheduler) Stop() {
	s.env.Tables.Merges.RemovePartition(s.partition)
	if s.isStopped = true; s.turn.scheduler == s {
		*s.turn = MergeTurn{}
	}
}

// IsStopped reports whether the primary role has ended.
func (s *Scheduler) IsStopped() bool { return s.isStopped }

// StartBackoff delays the next job after a failure.
func (s *Scheduler) StartBackoff() { s.retryAt = s.env.Now() + jobRetryInterval }

// IsInBackoff reports whether that delay lasts.
func (s *Scheduler) IsInBackoff() bool { return s.env.Now() < s.retryAt }

// AdvanceJobs installs the output that every awaited follower holds, or else starts a job.
func (s *Scheduler) AdvanceJobs() {
	if s.installDecree > s.replica.GetCommittedDecree() {
		return
	}
	switch {
	case s.isFetchedByAll(s.flush):
		if manifest := s.flush.offer.Manifest; s.installManifest(manifest) {
			s.flush = nil
			s.noteFlushedDeletes(manifest.Position.Decree)
		}
	case s.flush != nil || s.replica.AdvanceRepair():
	case s.isFetchedByAll(s.compaction):
		s.installCompaction()
	case s.installer.IsApplying(s.installDecree):
		// A flush would write the same entries again, and its output would stay until the switch.
	case (s.requested || s.merges.mayBeDue) && s.env.Now() >= s.retryAt:
		if s.merges.mayBeDue && s.compaction == nil {
			s.maybeStartCompaction()
		}
		s.StartRequestedFlush()
		s.merges.mayBeDue = false
	}
}
