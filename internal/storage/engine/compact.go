package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

const (
	compactionWorkerCount = 2
	// compactionStepSize is the number of bytes between two waits for the rate.
	compactionStepSize = 256 << 10
	// Merges yield to a rebuild and to the write latency, down to 1/mergeFloorDivisor of their rate. Their backlog then raises that.
	mergeFloorDivisor = 4
	// An estimate of the garbage reads about 1/estimateSizeDivisor of the tables at random, and at most maxEstimateSize.
	estimateSizeDivisor, maxEstimateSize, minEstimateRate, maxEstimateRate = 4, 8 << 20, 256 << 10, 1 << 20
	// postponeDelay keeps a caller that retries a postponed compaction at once from spinning.
	postponeDelay = time.Second
)

// ErrNoMergeSpace means that the disk has no room for the output of a merge that is due.
var ErrNoMergeSpace = errors.New("the disk has no room for a merge")

// newExclusion returns a function that reports whether a build merges a file, or it has lost records.
func (e *Engine) newExclusion(partition model.PartitionID) func(*model.TableFile) bool {
	p := e.getPartition(partition)
	return func(file *model.TableFile) bool {
		return slices.Contains(p.flushInputs, *file) || e.FindLostFile(p.id, file).HasLostRecords()
	}
}

// AdmitCompaction is request.Admit for the node's queue.
func (e *Engine) AdmitCompaction(partition model.PartitionID, request *CompactionRequest, resume func()) bool {
	return request.Admit(&e.Merges, partition, e.newExclusion(partition), resume)
}

// Compact merges the files that are due, or one step of them. Builds leave those files alone until the partition's
// next Compact. A file that has lost records stays as it is. If nothing
// can be merged now, the result is the zero Compaction, after a delay.
func (e *Engine) Compact(partition model.PartitionID, request CompactionRequest, done func(table.Compaction, error)) {
	p := e.getPartition(partition)
	postpone := func(err error) { e.Host.RunAfter(postponeDelay, func() { done(table.Compaction{}, err) }) }
	merge, inputs := request.SelectMerge(e.newExclusion(partition))
	reserved := slices.Concat(inputs, request.Unfinished.ListFiles())
	if p.compactionInputs = request.Unfinished.ListFiles(); len(inputs) == 0 {
		postpone(nil)
		return
	}
	job, outputSize := e.planCompaction(p, request, merge.Kind, inputs)
	if !e.HasSpaceForMerge(outputSize) {
		postpone(ErrNoMergeSpace)
		return
	}
	p.compactionInputs = reserved
	e.space.mergeSize += outputSize
	e.Merges.AcquireSlot(merge.Kind)
	unpin, releaseIDs := e.PinManifest(partition, request.Manifest), e.ReserveIDs(partition, request.ID)
	job.pace = func(size int64, next func(error)) {
		if request.IsCancelled != nil && request.IsCancelled() {
			next(context.Canceled)
		} else {
			e.paceMerge(merge.Kind, size, func() { next(nil) })
		}
	}
	job.done = func(result table.Compaction, err error) {
		defer e.Merges.ReleaseSlot(merge.Kind)
		e.space.mergeSize -= outputSize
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
	e.runMerge(job)
}

// paceMerge calls next once the rate of kind and the node's budget permit a step after one of size bytes.
func (e *Engine) paceMerge(kind mergequeue.Kind, size int64, next func()) {
	e.Merges.AddProgress(kind, size, e.Host.Now())
	rate := e.Merges.GetRate(kind, e.Host.Now())
	workKind := [...]ioscheduler.WorkKind{mergequeue.Tier: ioscheduler.TierMergeWork, mergequeue.Full: ioscheduler.FullMergeWork}[kind]
	e.Scheduler.PaceWork(ioscheduler.WorkStep{Kind: workKind, Size: size, Rate: rate, Floor: rate / mergeFloorDivisor}, next)
}

// planCompaction returns a job without its done. It estimates the size of the job's output.
func (e *Engine) planCompaction(p *partitionState, request CompactionRequest, kind mergequeue.Kind, inputs []model.TableFile) (job *mergeJob, outputSize int64) {
	manifest := request.Manifest
	var full *table.FullMerge
	if kind == mergequeue.Full && request.Unfinished.AppliesTo(manifest) {
		full = request.Unfinished.AdaptStepSize(manifest)
	} else if kind == mergequeue.Full {
		full = e.Store.StartMergeWithin(manifest, request.GarbageSize, request.getFreeSize()-GetGrowthSpace(0, manifest.GetSize()))
	}
	job = &mergeJob{pool: &e.compactionPool, gapPolicy: allowNoGaps}
	if full != nil {
		job.merge, outputSize = e.Store.NewStep(p.id, manifest, full, request.ID), full.EstimateStepSize()
		outputSize -= int64(float64(outputSize) * float64(request.GarbageSize) / float64(manifest.GetSize()))
	} else {
		job.merge = e.Store.NewMerge(p.id, manifest, inputs, request.ID)
		outputSize = (&model.Manifest{Files: inputs}).GetSize()
	}
	job.merge.Time, job.merge.StepSize = request.ClusterTime, compactionStepSize
	job.merge.DropOrphans(manifest, request.LaterEntries)
	return job, outputSize
}

// EstimateGarbage samples manifest's files for the bytes that a full merge would free. It starts at once, so
// a caller that can wait checks the delay of ioscheduler.EstimateWork first.
func (e *Engine) EstimateGarbage(partition model.PartitionID, manifest *model.Manifest, done func(table.GarbageEstimate)) {
	e.Scheduler.ChargeWork(ioscheduler.WorkStep{
		Kind: ioscheduler.EstimateWork, Size: min(manifest.GetSize()/estimateSizeDivisor, maxEstimateSize), Rate: maxEstimateRate, Floor: minEstimateRate,
	})
	var estimate table.GarbageEstimate
	unpin := e.PinManifest(partition, manifest)
	e.compactionPool.Submit(func() error {
		estimate = e.Store.EstimateGarbage(partition, manifest)
		return nil
	}, func(error) {
		unpin()
		done(estimate)
	})
}
