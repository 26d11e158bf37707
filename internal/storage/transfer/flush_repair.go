package transfer

import (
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
