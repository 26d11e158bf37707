package transfer

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

const (
	maxCompactionCount = 2
	// postponeDelay keeps a caller that retries a postponed compaction at once from spinning.
	postponeDelay = time.Second
)

// NeedsCompaction reports whether some files of manifest are due for a merge.
func NeedsCompaction(manifest *proto.Manifest) bool {
	return len(table.PickCompaction(replaceNil(manifest), func(*proto.TableFile) bool { return false })) > 0
}

// Compact merges the files of manifest that are due. Builds leave those files alone until the partition's
// next Compact. A lost block becomes a gap only if it is accepted or every holder has answered. If nothing
// can be merged now, the result is the zero Compaction, after a delay.
func (m *Manager) Compact(
	partition proto.PartitionID, manifest *proto.Manifest, id proto.FileID, accepted []proto.LostBlock, done func(table.Compaction, error),
) {
	p := m.getPartition(partition)
	inputs := table.PickCompaction(replaceNil(manifest), func(file *proto.TableFile) bool {
		return slices.Contains(p.flushInputs, *file) || m.lostFiles[table.GetKey(partition, file)].mayReturn(accepted)
	})
	p.compactionInputs = inputs
	postpone := func() { m.runAfter(postponeDelay, func() { done(table.Compaction{}, nil) }) }
	if len(inputs) == 0 {
		postpone()
		return
	}
	unpin, releaseIDs := m.pinFiles(partition, inputs...), p.reserveIDs(id)
	job := &mergeJob{
		merge: m.store.NewMerge(partition, manifest, inputs, id),
		pool:  &m.compactionPool, accepted: accepted, gapPolicy: allowConfirmedGaps,
		done: func(result table.Compaction, err error) {
			m.compactionSlots.release()
			releaseIDs()
			unpin()
			if err != nil && slices.Equal(p.compactionInputs, inputs) {
				p.compactionInputs = nil
			}
			if errors.Is(err, ErrDamaged) {
				postpone()
				return
			}
			done(result, err)
		},
	}
	m.compactionSlots.acquire(func() { m.runMerge(job) })
}
