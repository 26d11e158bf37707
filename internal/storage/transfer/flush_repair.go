package transfer

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// VerifyAndRepairForFlush is VerifyAndRepair for lost blocks, but treats a slow archive like a silent one. The repair that found
// them lost has already waited for it.
func (m *Manager) VerifyAndRepairForFlush(
	pool *WorkerPool, partition model.PartitionID, file model.TableFile, spans []table.Span, done func(Verification, error),
) {
	key := table.GetKey(partition, &file)
	m.flushRepairCounts[key]++
	m.VerifyAndRepair(pool, partition, file, spans, func(result Verification, err error) {
		if m.flushRepairCounts[key]--; m.flushRepairCounts[key] == 0 {
			delete(m.flushRepairCounts, key)
		}
		done(result, err)
	})
}

// delaysFlush reports whether r asks the archive for a lost block, and a flush has waited long enough for it.
func (m *Manager) delaysFlush(p *pull, r *request, now time.Duration) bool {
	if r.holder.node != model.ArchiveNode || p.persistent || now-r.sendTime < urgentSilenceTimeout {
		return false
	}
	key := table.GetKey(p.partition, &p.file)
	return m.flushRepairCounts[key] > 0 && m.isLost(blockKey{key, r.span.First})
}

// briefRepairTimeout suffices for a repair from a node that answers.
const briefRepairTimeout = urgentSilenceTimeout / 2

// RunWithBriefRepair is RunWithRepair for a caller that can do without a bad block. A repair that outlasts briefRepairTimeout, as one
// from a hung archive does, continues in the background, and done receives an error that matches table.ErrDamaged.
func (m *Manager) RunWithBriefRepair(pool *WorkerPool, work func() error, done func(error)) {
	m.runWithRetries(pool, func(partition model.PartitionID, file model.TableFile, blocks []int64, retry func(error)) {
		isFinished := false
		finish := func(err error) {
			if !isFinished {
				isFinished = true
				retry(err)
			}
		}
		m.repairBlocks(partition, file, blocks, finish)
		m.Host.RunAfter(briefRepairTimeout, func() {
			finish(fmt.Errorf("%w: the repair of blocks %v has taken over %v", table.ErrDamaged, blocks, briefRepairTimeout))
		})
	}, work, done)
}
