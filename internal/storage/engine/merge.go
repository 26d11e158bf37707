package engine

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// gapPolicy tells whether a merge may turn lost blocks into gaps. A gap is permanent: the block's file is deleted, so a
// holder that returns can no longer repair it, and its filter no longer shows that a key is absent. Only the
// deletion or the salvage of a block of the same file justifies that.
type gapPolicy uint8

const (
	allowNoGaps gapPolicy = iota
	allowAllGaps
)

type mergeJob struct {
	merge     *table.Merge
	pool      *transfer.WorkerPool
	gapPolicy gapPolicy
	// unrepairable is as in SalvageRequest.
	unrepairable []model.LostBlock
	// hasOptionalInputs is set if done can do without the input files, and so awaits no slow repair. It needs allowNoGaps.
	hasOptionalInputs bool
	// pace, if set, runs after each step that has written size bytes. next continues the merge, or aborts it with an error.
	pace func(size int64, next func(error))
	// done receives table.ErrDamaged if gapPolicy forbids a gap that the merge needs.
	done func(table.Compaction, error)
}

func (e *Engine) runMerge(job *mergeJob) {
	var finished bool
	run := e.RunWithRepair
	if job.hasOptionalInputs {
		run = e.RunWithBriefRepair
	}
	run(job.pool, func() (err error) {
		finished, err = job.merge.Advance()
		return err
	}, func(err error) {
		writtenBytes := job.merge.TakeWrittenBytes()
		if err != nil || job.pace == nil {
			e.continueMerge(job, finished, err)
			return
		}
		job.pace(writtenBytes, func(err error) { e.continueMerge(job, finished && err == nil, err) })
	})
}

func (e *Engine) continueMerge(job *mergeJob, isFinished bool, err error) {
	switch {
	case isFinished:
		job.done(job.merge.GetResult(), nil)
	case err == nil:
		e.runMerge(job)
	case errors.Is(err, table.ErrDamaged) && job.gapPolicy != allowNoGaps:
		e.skipLostBlocks(job, err)
	default:
		e.abortMerge(job, err)
	}
}

// skipLostBlocks tries a last repair of the lost blocks in the file that cause names, and then turns those
// that remain into gaps. It asks no holder if all of them are in job.unrepairable.
func (e *Engine) skipLostBlocks(job *mergeJob, cause error) {
	corruption := table.AsCorruption(cause)
	partition, file := corruption.Partition, &corruption.File
	verifyBlocks, repairBlocks := e.VerifySpans, e.VerifyAndRepair
	if job.pool == &e.buildPool {
		repairBlocks = e.VerifyAndRepairForFlush
	}
	if slices.ContainsFunc(e.GetLostBlocks(partition, &model.Manifest{Files: []model.TableFile{*file}}), func(block model.LostBlock) bool {
		return !block.IsIn(job.unrepairable)
	}) {
		verifyBlocks = repairBlocks
	}
	verifyBlocks(job.pool, partition, *file, e.FindLostFile(partition, file).GetSpans(), func(_ transfer.Verification, err error) {
		lost := e.FindLostFile(partition, file)
		if err != nil {
			e.abortMerge(job, err)
			return
		}
		mayAdvance := !lost.HasBlock(corruption.Block)
		for _, block := range lost.GetLocatedBlocks() {
			mayAdvance = job.merge.AddGap(block, table.GapDamaged) || mayAdvance
		}
		if !mayAdvance {
			e.abortMerge(job, corruption)
			return
		}
		e.runMerge(job)
	})
}

func (e *Engine) abortMerge(job *mergeJob, cause error) {
	job.pool.Submit(job.merge.Abort, func(err error) {
		if err != nil {
			slog.Warn("cannot delete the output of a failed merge", "error", err)
		}
		job.done(table.Compaction{}, cause)
	})
}
