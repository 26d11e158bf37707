package transfer

import (
	"log/slog"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

type partitionState struct {
	id proto.PartitionID
	// pinCounts counts the running operations that use each manifest's files.
	pinCounts map[*proto.Manifest]int
	// creatingIDs holds the first identifier of each running build and compaction.
	creatingIDs []proto.FileID
	// obsolete holds the files that the last Retain left because they were in use.
	obsolete []table.FileKey
	// flushInputs holds the files that the running build merges, and compactionInputs those of the last
	// compaction, which the caller may still apply.
	flushInputs, compactionInputs []proto.TableFile

	runningFetchCount int
	queuedFetches     []*fileFetch
	lostFiles         []*lostFile
	// unverified holds the files of an earlier run that the next Fetch must read, since their lost blocks are unknown.
	unverified []table.FileKey
	// changed holds the deleted and truncated files that await RepairChangedFiles.
	changed []table.FileKey
	// isListingChecked is set once RepairChangedFiles has looked for the files that the node lacked at its start.
	isListingChecked bool
}

func (m *Manager) getPartition(id proto.PartitionID) *partitionState {
	p := m.partitions[id]
	if p == nil {
		p = &partitionState{id: id, pinCounts: map[*proto.Manifest]int{}}
		m.partitions[id] = p
	}
	return p
}

// pinManifest protects the files of manifest from deletion until unpin is called.
func (m *Manager) pinManifest(partition proto.PartitionID, manifest *proto.Manifest) (unpin func()) {
	p := m.getPartition(partition)
	p.pinCounts[manifest]++
	return func() {
		p.pinCounts[manifest]--
		if p.pinCounts[manifest] == 0 {
			delete(p.pinCounts, manifest)
			m.deleteObsoleteFiles(p)
		}
	}
}

func (m *Manager) pinFiles(partition proto.PartitionID, files ...proto.TableFile) (unpin func()) {
	return m.pinManifest(partition, &proto.Manifest{Files: files})
}

// reserveIDs protects the files that an operation creates from id on, until release is called.
func (p *partitionState) reserveIDs(id proto.FileID) (release func()) {
	p.creatingIDs = append(p.creatingIDs, id)
	return func() {
		index := slices.Index(p.creatingIDs, id)
		p.creatingIDs = slices.Delete(p.creatingIDs, index, index+1)
	}
}

func (p *partitionState) isCreating(id proto.FileID) bool {
	return slices.ContainsFunc(p.creatingIDs, func(first proto.FileID) bool {
		return id.Ballot == first.Ballot && id.Sequence-first.Sequence < ReservedSequenceCount
	})
}

// keepFiles protects the files of manifest until the next Retain.
func (p *partitionState) keepFiles(manifest *proto.Manifest) {
	if len(p.obsolete) > 0 {
		kept := map[table.FileKey]bool{}
		p.addKeys(kept, manifest)
		p.obsolete = slices.DeleteFunc(p.obsolete, func(key table.FileKey) bool { return kept[key] })
	}
}

func (p *partitionState) addKeys(keys map[table.FileKey]bool, manifest *proto.Manifest) {
	for index := range manifest.Files {
		keys[table.GetKey(p.id, &manifest.Files[index])] = true
	}
}

func (p *partitionState) getPinnedKeys() map[table.FileKey]bool {
	keys := map[table.FileKey]bool{}
	for manifest := range p.pinCounts {
		p.addKeys(keys, manifest)
	}
	return keys
}

// Retain deletes, in the background, the partition's files that no manifest in keep names. A file that an
// operation reads is deleted when the operation ends. The files of the manifest that a Build returns or a
// Fetch completes, and the output of a Compact, stay until the first Retain after its callback.
func (m *Manager) Retain(partition proto.PartitionID, keep []*proto.Manifest) {
	stored := m.store.ListFiles(partition)
	if len(stored) == 0 && m.partitions[partition] == nil {
		return
	}
	p := m.getPartition(partition)
	// A running operation may yet create a pinned file, and a lost file may be absent.
	candidates := p.getPinnedKeys()
	for _, key := range stored {
		candidates[key] = true
	}
	for _, lost := range p.lostFiles {
		candidates[lost.key] = true
	}
	p.obsolete = nil
	for key := range candidates {
		if !p.isCreating(key.ID) {
			p.obsolete = append(p.obsolete, key)
		}
	}
	slices.SortFunc(p.obsolete, table.FileKey.Compare)
	for _, manifest := range keep {
		p.keepFiles(replaceNil(manifest))
	}
	m.deleteObsoleteFiles(p)
}

func (m *Manager) deleteObsoleteFiles(p *partitionState) {
	if len(p.obsolete) == 0 {
		return
	}
	pinned := p.getPinnedKeys()
	p.obsolete = slices.DeleteFunc(p.obsolete, func(key table.FileKey) bool {
		if pinned[key] {
			return false
		}
		m.forgetLostFile(key)
		p.markVerified(key)
		m.store.Detach(key)
		m.maintenancePool.submit(func() error { return m.store.Purge(key) }, func(err error) {
			if err != nil {
				slog.Warn("cannot delete obsolete table", "table", key, "error", err)
			}
		})
		return true
	})
}

// HasFiles reports whether every file of manifest is complete on this node. It performs no I/O.
func (m *Manager) HasFiles(partition proto.PartitionID, manifest *proto.Manifest) bool {
	return !slices.ContainsFunc(replaceNil(manifest).Files, func(file proto.TableFile) bool {
		return m.getPresence(partition, &file) != proto.FileComplete
	})
}

func (m *Manager) getPresence(partition proto.PartitionID, file *proto.TableFile) proto.Presence {
	return m.store.GetPresence(table.GetKey(partition, file))
}

// CountMissingBytes returns the size of manifest's files that are not complete on this node.
func (m *Manager) CountMissingBytes(partition proto.PartitionID, manifest *proto.Manifest) (size int64) {
	for index := range manifest.Files {
		if file := &manifest.Files[index]; m.getPresence(partition, file) != proto.FileComplete {
			size += file.Size
		}
	}
	return size
}
