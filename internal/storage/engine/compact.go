package engine

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

const (
	maxCompactionCount = 2
	// postponeDelay keeps a caller that retries a postponed compaction at once from spinning.
	postponeDelay = time.Second
)

// ErrNoMergeSpace means that the disk has no room for the output of a merge that is due.
var ErrNoMergeSpace = errors.New("the disk has no room for a merge")

// CompactionRequest describes the state from which a partition's next merge follows.
type CompactionRequest struct {
	Manifest *model.Manifest
	// ID starts transfer.ReservedSequenceCount sequences that no other request uses.
	ID model.FileID
	// Pinned holds the files that may not be merged.
	Pinned map[model.FileID]bool
	// GarbageSize estimates the bytes that a full merge would free.
	GarbageSize int64
	// Unfinished is the full merge that an applied compaction has left, or nil.
	Unfinished *table.FullMerge
	// ClusterTime is as in BuildRequest.
	ClusterTime model.ClusterTime
	// IsDiskFull makes a full merge due at 1/fullGarbageWeight of the usual garbage.
	IsDiskFull bool
}

const fullGarbageWeight = 8

func (r CompactionRequest) weighGarbage() int64 {
	if r.IsDiskFull {
		return fullGarbageWeight * r.GarbageSize
	}
	return r.GarbageSize
}

// IsDue reports whether some files are due for a merge.
func (r CompactionRequest) IsDue() bool {
	inputs, _ := r.pickInputs(func(*model.TableFile) bool { return false })
	return len(inputs) > 0
}

// pickInputs also reports whether the inputs are those of the next step of Unfinished.
func (r CompactionRequest) pickInputs(isUnavailable func(*model.TableFile) bool) (inputs []model.TableFile, isStep bool) {
	isExcluded := func(file *model.TableFile) bool { return r.Pinned[file.ID] || isUnavailable(file) }
	if !r.Unfinished.AppliesTo(r.Manifest) {
		return table.PickCompaction(r.Manifest, r.weighGarbage(), isExcluded), false
	}
	files := r.Unfinished.ListFiles()
	inputs = table.PickCompaction(r.Manifest, 0, func(file *model.TableFile) bool { return isExcluded(file) || slices.Contains(files, *file) })
	isSuspended := slices.ContainsFunc(files, func(file model.TableFile) bool { return isExcluded(&file) })
	if isSuspended || len(inputs) > 0 && table.CountRuns(r.Manifest) > table.MaxRunCount {
		return inputs, false
	}
	return files, true
}

// Compact merges the files that are due, or one step of them. Builds leave those files alone until the partition's
// next Compact. A file that has lost records stays as it is. If nothing
// can be merged now, the result is the zero Compaction, after a delay.
func (e *Engine) Compact(partition model.PartitionID, request CompactionRequest, done func(table.Compaction, error)) {
	p := e.getPartition(partition)
	postpone := func(err error) { e.Host.RunAfter(postponeDelay, func() { done(table.Compaction{}, err) }) }
	job, inputs, outputSize := e.planCompaction(p, request)
	reserved := slices.Concat(inputs, request.Unfinished.ListFiles())
	if p.compactionInputs = reserved; job == nil {
		postpone(nil)
		return
	}
	unpin, releaseIDs := e.PinFiles(partition, inputs...), e.ReserveIDs(partition, request.ID)
	job.done = func(result table.Compaction, err error) {
		e.space.mergeSize -= outputSize
		e.compactionSlots.Release()
		releaseIDs(nil)
		unpin()
		if err != nil && slices.Equal(p.compactionInputs, reserved) {
			p.compactionInputs = request.Unfinished.ListFiles()
		}
		switch {
		case errors.Is(err, table.ErrDamaged):
			postpone(nil)
		case errors.Is(err, ErrNoMergeSpace):
			postpone(err)
		default:
			done(result, err)
		}
	}
	e.compactionSlots.Acquire(func() {
		hasSpace := e.HasSpaceForMerge(outputSize)
		if e.space.mergeSize += outputSize; hasSpace {
			e.runMerge(job)
		} else {
			job.done(table.Compaction{}, ErrNoMergeSpace)
		}
	})
}

// planCompaction returns a job without its done, or nil. It estimates the size of the job's output.
func (e *Engine) planCompaction(p *partitionState, request CompactionRequest) (job *mergeJob, inputs []model.TableFile, outputSize int64) {
	manifest := request.Manifest
	inputs, isStep := request.pickInputs(func(file *model.TableFile) bool {
		return slices.Contains(p.flushInputs, *file) || e.FindLostFile(p.id, file).HasLostRecords()
	})
	if len(inputs) == 0 {
		return nil, nil, 0
	}
	var full *table.FullMerge
	if isStep {
		full = request.Unfinished.AdaptStepSize(manifest)
	} else if len(inputs) == len(manifest.Files) {
		full = e.Store.StartFullMerge(manifest)
	}
	job = &mergeJob{pool: &e.compactionPool, gapPolicy: allowNoGaps}
	if full != nil {
		job.merge, outputSize = e.Store.NewStep(p.id, manifest, full, request.ID), full.EstimateStepSize()
		outputSize -= int64(float64(outputSize) * float64(request.GarbageSize) / float64(manifest.GetSize()))
	} else {
		job.merge = e.Store.NewMerge(p.id, manifest, inputs, request.ID)
		outputSize = (&model.Manifest{Files: inputs}).GetSize()
	}
	job.merge.Time = request.ClusterTime
	return job, inputs, outputSize
}

// EstimateGarbageSize samples manifest's files for the bytes that a full merge would free.
func (e *Engine) EstimateGarbageSize(partition model.PartitionID, manifest *model.Manifest, done func(size int64)) {
	var size int64
	unpin := e.PinManifest(partition, manifest)
	e.compactionPool.Submit(func() error {
		size = e.Store.EstimateGarbageSize(partition, manifest)
		return nil
	}, func(error) {
		unpin()
		done(size)
	})
}
