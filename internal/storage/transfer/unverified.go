package transfer

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// MarkUnverified makes a Fetch read the partition's stored files that are not in checkpoint. A replica calls it when
// it starts to catch up: a complete file may have gone bad, or lack blocks that only an earlier run knew of. It performs no I/O.
func (m *Manager) MarkUnverified(partition model.PartitionID, checkpoint *model.Manifest) {
	p := m.getPartition(partition)
	trusted := p.collectKeys(checkpoint)
	for _, key := range m.Store.ListFiles(partition) {
		p.unverified[key] = !trusted[key]
	}
}

// needsFetch also holds for a complete file whose fetch has yet to record its lost blocks.
func (m *Manager) needsFetch(partition model.PartitionID, file *model.TableFile) bool {
	key := table.GetKey(partition, file)
	return m.fileFetches[key] != nil || m.Store.GetPresence(key) != wire.FileComplete ||
		m.getPartition(partition).unverified[key]
}

// IsFetched reports whether a Fetch of manifest has nothing to copy or to read. It performs no I/O.
func (m *Manager) IsFetched(partition model.PartitionID, manifest *model.Manifest) bool {
	return !slices.ContainsFunc(manifest.Files, func(file model.TableFile) bool { return m.needsFetch(partition, &file) })
}
