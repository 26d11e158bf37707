package checkpoint

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// The sizes of the runs show how much overwrites can have replaced. What deletes and shorter values have replaced is
// estimated from a sample of the tables.

const (
	garbageCheckInterval = time.Second
	// After a flush of many deletes, estimates are one second apart for each estimatedSizePerSecond of tables. Otherwise
	// they are idleEstimateFactor times as far apart.
	estimatedSizePerSecond = 32 << 20
	idleEstimateFactor     = 60
	// Where space is low, an estimate is repeated once the weighted change of the size is 1/estimatedChangeDivisor of the tables.
	estimatedChangeDivisor = 12
	// minEstimatedSize is the size of tables below which none is made.
	minEstimatedSize = 256 << 10
	// Deletes of more than 1/unflushedDeleteDivisor of the records are flushed.
	unflushedDeleteDivisor = 32
	deleteSampleCount      = 32
)

// garbageState holds a primary's estimate of the bytes that a full merge would free.
type garbageState struct {
	// manifest is the subject of the last estimate, or nil. size is its ReplacedSize plus the freedSize at its start.
	manifest *model.Manifest
	estimate table.GarbageEstimate
	size     int64
	// freedSize is what the compactions of this role have freed.
	freedSize int64
	// hasManyDeletes is set if a flush since the last estimate had a quarter of deletes.
	hasManyDeletes, isEstimating bool
	checkAt, estimatedAt         time.Duration
	removals                     removalState
}

// GetGarbageSize estimates the bytes that a full merge would free. A record may be both replaced and expired.
func (s *Scheduler) GetGarbageSize() int64 {
	return max(s.getReplacedSize(), s.getExpiredSize(s.env.CommittedTime))
}

// GetSampledLiveSize returns the live size of the tables that were last sampled, or false if a full merge has replaced those.
func (s *Scheduler) GetSampledLiveSize() (size int64, isSampled bool) {
	if !s.hasEstimate() {
		return 0, false
	}
	state := &s.merges.garbage
	return min(state.manifest.GetSize()-state.estimate.ReplacedSize, s.replica.GetManifest().GetSize()-s.GetGarbageSize()), true
}

// hasEstimate reports whether an estimate has been made since the last full merge.
func (s *Scheduler) hasEstimate() bool {
	state, files := &s.merges.garbage, s.replica.GetManifest().Files
	return state.manifest != nil && len(files) > 0 && files[len(files)-1] == state.manifest.Files[len(state.manifest.Files)-1]
}

// getExpiredSize estimates the bytes of the tables that have expired at now.
func (s *Scheduler) getExpiredSize(now model.ClusterTime) int64 {
	manifest := s.replica.GetManifest()
	size := table.GetExpiredSize(manifest, now)
	if s.hasEstimate() {
		size = max(size, min(s.merges.garbage.estimate.GetExpiredSize(now), manifest.GetSize()))
	}
	return size
}

// getReplacedSize returns the last estimate less what has been freed since, or 0 after a full merge.
func (s *Scheduler) getReplacedSize() int64 {
	if !s.hasEstimate() {
		return 0
	}
	state := &s.merges.garbage
	return min(max(state.size-state.freedSize, 0), s.replica.GetManifest().GetSize())
}

// estimateDeleteCount samples the entries through the decree through. It returns 0 if fewer than a quarter are deletes
// or expired sets.
func (s *Scheduler) estimateDeleteCount(through model.Decree) (count int64) {
	now := s.env.GetLikelyTime()
	entries := s.replica.GetEntriesThrough(through)
	stride := len(entries)/deleteSampleCount | 1
	for index := 0; index < len(entries); index += stride {
		for _, operation := range entries[index].Operations() {
			if operation.Type == model.TypeNone || now.HasPassed(operation.ExpiresAt) {
				count += int64(stride)
			}
		}
	}
	if 4*count < int64(len(entries)) {
		return 0
	}
	return count
}

// noteFlushedDeletes follows the install entry of a flush through the decree through.
func (s *Scheduler) noteFlushedDeletes(through model.Decree) {
	if state := &s.merges.garbage; s.estimateDeleteCount(through) > 0 || state.removals.awaitsFlush {
		state.hasManyDeletes = true
		state.removals.awaitsFlush = state.removals.awaitsFlush && through < state.removals.scannedThrough
	}
}

// Tick flushes deletes that may free much space, and starts an estimate when one is due.
func (s *Scheduler) Tick(now time.Duration) {
	merges, manifest := &s.merges, s.replica.GetManifest()
	state := &merges.garbage
	merges.mayBeDue, merges.isPostponed = merges.mayBeDue || merges.isPostponed, false
	s.maybeYieldMerge(now)
	if now < state.checkAt {
		return
	}
	if state.checkAt == 0 {
		state.estimatedAt = now
	}
	s.tickExpiry()
	s.tickFullDisk(now)
	s.reportBacklog()
	if state.checkAt = now + garbageCheckInterval; manifest.GetSize() < minEstimatedSize {
		return
	}
	var recordCount int64
	for index := range manifest.Files {
		recordCount += manifest.Files[index].RecordCount
	}
	// A delete takes little memory, whatever the size of its value. The last ones that answer a refusal may follow its end.
	deleteCount := s.estimateDeleteCount(s.replica.GetCommittedDecree())
	if recordCount > 0 && deleteCount > recordCount/unflushedDeleteDivisor || deleteCount > 0 && now < merges.nearlyFullUntil {
		s.RequestFlush()
	}
	// The estimate of a single run counts the elements of a header that only the log has. Each merge would keep them.
	if s.getReplacedSize() > 0 && table.CountRuns(manifest) < 2 && s.hasUnflushedWrites() {
		s.RequestFlush()
	}
	s.tickRemovals()
	if !s.isEstimateDue(now) {
		return
	}
	freedSize := state.freedSize
	state.isEstimating, state.hasManyDeletes, state.estimatedAt = true, false, now
	s.env.Tables.EstimateGarbage(s.partition, manifest, func(estimate table.GarbageEstimate) {
		state.manifest, state.estimate, state.size = manifest, estimate, estimate.ReplacedSize+freedSize
		state.isEstimating, merges.mayBeDue = false, true
		state.removals = removalState{scannedThrough: manifest.Position.Decree, endsAt: map[string]model.ClusterTime{}}
		if !s.isStopped && s.getSpace() != mergequeue.SpaceSufficient {
			s.replica.AnnounceOffers() // The followers get the estimate with the offers.
		}
	})
}

func (s *Scheduler) isEstimateDue(now time.Duration) bool {
	merges, manifest := &s.merges, s.replica.GetManifest()
	state, size := &merges.garbage, manifest.GetSize()
	space, interval := s.getSpace(), time.Duration(1+size/estimatedSizePerSecond)*time.Second
	switch {
	case state.isEstimating || state.manifest == manifest || s.installer.HasPending():
		return false
	case table.CountRuns(manifest) < 2 && !manifest.HasElements: // A merge in steps can remove an expired header and leave its elements.
		return false
	case len(merges.pins) > 0 && table.NeedsFullMerge(manifest, 0) && (state.manifest == nil || 16*size > 17*state.manifest.GetSize()):
		return true // The bounds of the pins depend on it.
	case state.hasManyDeletes || s.FindFullMember() != "":
		return now >= state.estimatedAt+interval
	case space != mergequeue.SpaceSufficient && (state.manifest == nil ||
		space.GetGarbageWeight()*max(size-state.manifest.GetSize(), state.manifest.GetSize()-size) > size/estimatedChangeDivisor):
		return true // Garbage makes the merge due long before the sizes of the runs do.
	case s.env.Tables.Scheduler.GetWorkDelay(ioscheduler.EstimateWork) > 0:
		return false // The remaining estimates fall due on all partitions at once.
	case state.manifest == nil: // The previous primary may have flushed many deletes.
		return now >= state.estimatedAt+max(interval, time.Minute)
	default:
		return now >= state.estimatedAt+idleEstimateFactor*interval
	}
}

// tickExpiry makes a merge reclaim the records that have expired. It has the time committed if that is all a merge lacks.
func (s *Scheduler) tickExpiry() {
	size := s.getExpiredSize(s.env.CommittedTime)
	if size > 0 {
		s.merges.mayBeDue = true
	}
	// A follower may lack the space for an output that is no longer worth installing.
	if job := s.compaction; job.isOffered() {
		if output := job.offer.Manifest; 2*table.GetExpiredSize(output, s.env.CommittedTime) > output.GetSize() {
			s.WithdrawOffers([]uint64{job.offer.ID})
		}
	}
	if s.getExpiredSize(s.env.GetLikelyTime()) > size {
		s.env.Clock.AwaitClusterTime(s.env.CommittedTime+1, func(bool) {})
	}
}
