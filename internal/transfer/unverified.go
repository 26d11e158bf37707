package transfer

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// MarkUnverified makes a Fetch read the partition's stored files that are not in checkpoint. A replica calls it when
// it starts to catch up: a complete file may have gone bad, or lack blocks that only an earlier run knew of. It performs no I/O.
func (m *Manager) MarkUnverified(partition proto.PartitionID, checkpoint *proto.Manifest) {
	p, trusted := m.getPartition(partition), map[table.FileKey]bool{}
	p.addKeys(trusted, checkpoint)
	p.unverified = slices.DeleteFunc(m.store.ListFiles(partition), func(key table.FileKey) bool { return trusted[key] })
}

func (p *partitionState) markVerified(key table.FileKey) {
	p.unverified = slices.DeleteFunc(p.unverified, func(other table.FileKey) bool { return other == key })
}

// needsFetch also holds for a complete file whose fetch has yet to record its lost blocks.
func (m *Manager) needsFetch(partition proto.PartitionID, file *proto.TableFile) bool {
	key := table.GetKey(partition, file)
	return m.fileFetches[key] != nil || m.store.GetPresence(key) != proto.FileComplete ||
		slices.Contains(m.getPartition(partition).unverified, key)
}

// IsFetched reports whether a Fetch of manifest has nothing to copy or to read. It performs no I/O.
func (m *Manager) IsFetched(partition proto.PartitionID, manifest *proto.Manifest) bool {
	return !slices.ContainsFunc(manifest.Files, func(file proto.TableFile) bool { return m.needsFetch(partition, &file) })
}
