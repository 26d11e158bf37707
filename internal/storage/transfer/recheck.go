package transfer

import (
	"errors"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// RecheckLostBlocks tries again to repair the lost blocks of manifest's files, and makes RunWithRepair await the result. The
// host calls it when a recovery has brought back holders that were down when those blocks were found.
func (m *Manager) RecheckLostBlocks(partition model.PartitionID, manifest *model.Manifest) {
	m.restartProbes(partition)
	for index := 0; len(m.lostFiles) > 0 && index < len(manifest.Files); index++ {
		f := m.FindLostFile(partition, &manifest.Files[index])
		if f == nil {
			continue
		}
		f.recheckCount++
		m.retryLostFile(f, func() {
			if f.recheckCount--; f.recheckCount > 0 {
				return
			}
			waiters := f.recheckWaiters
			f.recheckWaiters = nil
			for _, waiter := range waiters {
				waiter()
			}
		})
	}
}

// restartProbes keeps the running repairs of partition from giving up on a holder that has returned since its last probe.
func (m *Manager) restartProbes(partition model.PartitionID) {
	for _, p := range m.pulls {
		for _, h := range p.holders {
			if p.partition == partition && !h.answered {
				h.probing, h.nextProbeTime = false, 0
			}
		}
	}
}

// awaitRecheck reports whether err names a lost block that is being rechecked. If so, it calls retry after that.
func (m *Manager) awaitRecheck(err error, retry func()) bool {
	corruption := table.AsCorruption(err)
	if corruption == nil || !errors.Is(err, table.ErrDamaged) {
		return false
	}
	f := m.FindLostFile(corruption.Partition, &corruption.File)
	if f == nil || f.recheckCount == 0 {
		return false
	}
	f.recheckWaiters = append(f.recheckWaiters, retry)
	return true
}
