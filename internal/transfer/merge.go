package transfer

import (
	"errors"
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// gapPolicy tells which lost blocks a merge may turn into gaps. A gap is permanent: the block's file is
// deleted, so a holder that returns can no longer repair it.
type gapPolicy uint8

const (
	allowNoGaps gapPolicy = iota
	// allowConfirmedGaps requires that each lost block is accepted, or that every holder has answered.
	allowConfirmedGaps
	allowAllGaps
)

type mergeJob struct {
	merge     *table.Merge
	pool      *workerPool
	accepted  []proto.LostBlock
	gapPolicy gapPolicy
	// done receives ErrDamaged if gapPolicy forbids a gap that the merge needs.
	done func(table.Compaction, error)
}

func (m *Manager) runMerge(job *mergeJob) {
	var finished bool
	m.runWithRepair(job.pool, func() (err error) {
		finished, err = job.merge.Advance()
		return err
	}, func(err error) {
		// A merge never waits for the budget, since writes depend on it. The rebuild yields instead, down to its floor.
		readBytes, writtenBytes := job.merge.TakeByteCounts()
		m.ChargeOutbound(readBytes)
		m.ChargeInbound(writtenBytes)
		switch {
		case finished:
			job.done(job.merge.GetResult(), nil)
		case err == nil:
			m.runMerge(job)
		case errors.Is(err, ErrDamaged) && job.gapPolicy != allowNoGaps:
			m.skipLostBlocks(job, err)
		default:
			m.abortMerge(job, err)
		}
	})
}

// skipLostBlocks tries a last repair of the lost blocks in the file that cause names, and then turns those
// that remain into gaps.
func (m *Manager) skipLostBlocks(job *mergeJob, cause error) {
	corruption := table.AsCorruption(cause)
	key := table.GetKey(corruption.Partition, &corruption.File)
	m.verifyAndRepair(job.pool, key.Partition, corruption.File, groupBlocks(m.lostFiles[key].getBlocks()), func(_ verification, err error) {
		lost := m.lostFiles[key]
		if err == nil && job.gapPolicy == allowConfirmedGaps && lost.mayReturn(job.accepted) {
			err = cause
		}
		if err != nil {
			m.abortMerge(job, err)
			return
		}
		mayAdvance := !m.isLost(blockKey{key, corruption.Block})
		for _, block := range lost.getLocatedBlocks() {
			mayAdvance = job.merge.AddGap(block, false) || mayAdvance
		}
		if !mayAdvance {
			m.abortMerge(job, corruption)
			return
		}
		m.runMerge(job)
	})
}

func (m *Manager) abortMerge(job *mergeJob, cause error) {
	job.pool.submit(job.merge.Abort, func(err error) {
		if err != nil {
			slog.Warn("cannot delete the output of a failed merge", "error", err)
		}
		job.done(table.Compaction{}, cause)
	})
}
