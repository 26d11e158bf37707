package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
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
	// minEstimatedSize is the size of tables below which none is made.
	minEstimatedSize = 256 << 10
	// Deletes of more than 1/unflushedDeleteDivisor of the records are flushed.
	unflushedDeleteDivisor = 32
	deleteSampleCount      = 32
)

// garbageState holds a primary's estimate of the bytes that a full merge would free.
type garbageState struct {
	// manifest is the subject of the last estimate, or nil. Its result was size, less the freedSize at its start.
	manifest *model.Manifest
	size     int64
	// freedSize is what the compactions of this role have freed.
	freedSize int64
	// hasManyDeletes is set if a flush since the last estimate had a quarter of deletes.
	hasManyDeletes, isEstimating bool
	checkAt, estimatedAt         time.Duration
}

// getGarbageSize estimates the bytes that a full merge would free. A record may be both replaced and expired.
func (r *Replica) getGarbageSize() int64 {
	return max(r.getReplacedSize(), table.GetExpiredSize(r.log.manifest, r.env.CommittedTime))
}

// getReplacedSize returns the last estimate less what has been freed since, or 0 after a full merge.
func (r *Replica) getReplacedSize() int64 {
	state, files := &r.primary.checkpoints.merges.garbage, r.log.manifest.Files
	if state.manifest == nil || len(files) == 0 || files[len(files)-1] != state.manifest.Files[len(state.manifest.Files)-1] {
		return 0
	}
	return min(max(state.size-state.freedSize, 0), r.log.manifest.GetSize())
}

// estimateDeleteCount samples the entries through the decree through. It returns 0 if fewer than a quarter are deletes
// or expired sets.
func (r *Replica) estimateDeleteCount(through model.Decree) (count int64) {
	now := r.env.GetLikelyTime()
	entries := r.log.entries[:r.log.countThrough(through)]
	stride := len(entries)/deleteSampleCount | 1
	for index := 0; index < len(entries); index += stride {
		if entries[index].Kind == model.EntryDelete || now.HasPassed(entries[index].ExpiresAt) {
			count += int64(stride)
		}
	}
	if 4*count < int64(len(entries)) {
		return 0
	}
	return count
}

// noteFlushedDeletes follows the install entry of a flush through the decree through.
func (r *Replica) noteFlushedDeletes(through model.Decree) {
	if r.estimateDeleteCount(through) > 0 {
		r.primary.checkpoints.merges.garbage.hasManyDeletes = true
	}
}

// tickGarbage flushes deletes that may free much space, and starts an estimate when one is due.
func (r *Replica) tickGarbage(now time.Duration) {
	merges, manifest := &r.primary.checkpoints.merges, r.log.manifest
	state := &merges.garbage
	merges.mayBeDue, merges.isPostponed = merges.mayBeDue || merges.isPostponed, false
	if now < state.checkAt {
		return
	}
	if state.checkAt == 0 {
		state.estimatedAt = now
	}
	r.tickExpiry()
	r.tickFullDisk(now)
	if state.checkAt = now + garbageCheckInterval; manifest.GetSize() < minEstimatedSize {
		return
	}
	var recordCount int64
	for index := range manifest.Files {
		recordCount += manifest.Files[index].RecordCount
	}
	// A delete takes little memory, whatever the size of its value.
	if recordCount > 0 && r.estimateDeleteCount(r.committed) > recordCount/unflushedDeleteDivisor {
		r.RequestCheckpoint()
	}
	if !r.isEstimateDue(now) {
		return
	}
	freedSize := state.freedSize
	state.isEstimating, state.hasManyDeletes, state.estimatedAt = true, false, now
	r.env.Tables.EstimateGarbageSize(r.partition, manifest, func(size int64) {
		state.manifest, state.size, state.isEstimating, merges.mayBeDue = manifest, size+freedSize, false, true
	})
}

func (r *Replica) isEstimateDue(now time.Duration) bool {
	merges, manifest := &r.primary.checkpoints.merges, r.log.manifest
	state, size := &merges.garbage, manifest.GetSize()
	interval := time.Duration(1+size/estimatedSizePerSecond) * time.Second
	switch {
	case state.isEstimating || state.manifest == manifest || len(r.tables.installs) > 0 || table.CountRuns(manifest) < 2:
		return false
	case len(merges.protections) > 0 && table.NeedsFullMerge(manifest, 0) && (state.manifest == nil || 16*size > 17*state.manifest.GetSize()):
		return true // The bounds of the protections depend on it.
	case state.hasManyDeletes || r.FindFullMember() != "":
		return now >= state.estimatedAt+interval
	case state.manifest == nil: // The previous primary may have flushed many deletes.
		return now >= state.estimatedAt+max(interval, time.Minute)
	default:
		return now >= state.estimatedAt+idleEstimateFactor*interval
	}
}
