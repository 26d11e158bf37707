package transfer

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ReservedSequenceCount is the number of file sequences, from its first identifier on, that a Build, Salvage or
// Compact may use.
const ReservedSequenceCount = 16

// Beside live writes, the tables of a former copy are deleted at minDeletionRate or more, since the file system discards all freed
// blocks at once. A deleted byte counts 1/deletionCostDivisor against the latency limit.
const minDeletionRate, deletionCostDivisor = 256 << 20, 8

type partitionState struct {
	id model.PartitionID
	// isDropped is set if the last Retain kept no table.
	isDropped bool
	// pinCounts counts the running operations that use each manifest's files.
	pinCounts map[*model.Manifest]int
	// creatingIDs holds the first identifier of each running build and compaction.
	creatingIDs []model.FileID
	// obsolete holds the files that the last Retain left because they were in use.
	obsolete []table.FileKey

	runningFetchCount int
	queuedFetches     []*fileFetch
	// finishTag orders the copies, as in fair queueing: it is the node's count of received rebuild bytes at which the
	// running fetch would end if it ran alone. A small copy thus overtakes a large one, and none starves.
	finishTag int64
	// unclaimed holds the files that a fetch has created, and that no finished fetch or retained manifest has named.
	unclaimed []table.FileKey
	// unverified holds the files of an earlier run that the next Fetch must read, since their lost blocks are unknown.
	unverified map[table.FileKey]bool
	// changed holds the deleted and truncated files that await RepairChangedFiles.
	changed []table.FileKey
	// isListingChecked is set once RepairChangedFiles has looked for the files that the node lacked at its start.
	isListingChecked bool
}

func (m *Manager) getPartition(id model.PartitionID) *partitionState {
	p := m.partitions[id]
	if p == nil {
		p = &partitionState{id: id, pinCounts: map[*model.Manifest]int{}, unverified: map[table.FileKey]bool{}}
		m.partitions[id] = p
	}
	return p
}

// PinManifest protects the files of manifest from deletion until unpin is called.
func (m *Manager) PinManifest(partition model.PartitionID, manifest *model.Manifest) (unpin func()) {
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

func (m *Manager) PinFiles(partition model.PartitionID, files ...model.TableFile) (unpin func()) {
	return m.PinManifest(partition, &model.Manifest{Files: files})
}

// ReserveIDs protects the files that an operation creates from id on, until release is called. Those of result
// then stay until the next Retain.
func (m *Manager) ReserveIDs(partition model.PartitionID, id model.FileID) (release func(result *model.Manifest)) {
	p := m.getPartition(partition)
	p.creatingIDs = append(p.creatingIDs, id)
	return func(result *model.Manifest) {
		p.keepFiles(result)
		index := slices.Index(p.creatingIDs, id)
		p.creatingIDs = slices.Delete(p.creatingIDs, index, index+1)
	}
}

func (p *partitionState) isCreating(id model.FileID) bool {
	return slices.ContainsFunc(p.creatingIDs, func(first model.FileID) bool {
		return id.Ballot == first.Ballot && id.Sequence-first.Sequence < ReservedSequenceCount
	})
}

// keepFiles protects the files of manifests until the next Retain.
func (p *partitionState) keepFiles(manifests ...*model.Manifest) {
	if len(p.obsolete)+len(p.unclaimed) > 0 {
		kept := p.collectKeys(manifests...)
		isKept := func(key table.FileKey) bool { return kept[key] }
		p.obsolete, p.unclaimed = slices.DeleteFunc(p.obsolete, isKept), slices.DeleteFunc(p.unclaimed, isKept)
	}
}

// collectKeys returns the keys of the files of manifests.
func (p *partitionState) collectKeys(manifests ...*model.Manifest) map[table.FileKey]bool {
	keys := map[table.FileKey]bool{}
	for _, manifest := range manifests {
		for _, file := range ReplaceNil(manifest).Files {
			keys[table.GetKey(p.id, &file)] = true
		}
	}
	return keys
}

// Retain deletes, in the background, the partition's files that no manifest in keep names. A file that an
// operation reads is deleted when the operation ends. The files of the manifest that a Build returns or a
// Fetch completes, and the output of a Compact, stay until the first Retain after its callback.
func (m *Manager) Retain(partition model.PartitionID, keep []*model.Manifest) {
	stored := m.Store.ListFiles(partition)
	if len(stored) == 0 && m.partitions[partition] == nil {
		return
	}
	p := m.getPartition(partition)
	// A running operation may yet create a pinned file, and a lost file may be absent.
	candidates := p.collectKeys(slices.Collect(maps.Keys(p.pinCounts))...)
	for _, key := range stored {
		candidates[key] = true
	}
	for key := range m.lostFiles {
		if key.Partition == partition {
			candidates[key] = true
		}
	}
	p.obsolete, p.isDropped = nil, !slices.ContainsFunc(keep, func(manifest *model.Manifest) bool { return len(ReplaceNil(manifest).Files) > 0 })
	for key := range candidates {
		if !p.isCreating(key.ID) {
			p.obsolete = append(p.obsolete, key)
		}
	}
	slices.SortFunc(p.obsolete, table.FileKey.Compare)
	p.keepFiles(keep...)
	m.deleteObsoleteFiles(p)
}

// DeleteAbandonedFiles deletes what cancelled fetches have created, unless a manifest in keep names it.
func (m *Manager) DeleteAbandonedFiles(partition model.PartitionID, keep []*model.Manifest) {
	p := m.getPartition(partition)
	kept := p.collectKeys(keep...)
	for _, key := range p.unclaimed {
		if !kept[key] && !slices.Contains(p.obsolete, key) {
			p.obsolete = append(p.obsolete, key)
		}
	}
	m.deleteObsoleteFiles(p)
}

func (m *Manager) deleteObsoleteFiles(p *partitionState) {
	if len(p.obsolete) == 0 {
		return
	}
	pinned := p.collectKeys(slices.Collect(maps.Keys(p.pinCounts))...)
	p.obsolete = slices.DeleteFunc(p.obsolete, func(key table.FileKey) bool {
		if pinned[key] {
			return false
		}
		delete(m.lostFiles, key)
		delete(p.unverified, key)
		p.unclaimed = slices.DeleteFunc(p.unclaimed, func(other table.FileKey) bool { return other == key })
		m.Store.Detach(key)
		if p.isDropped && m.Scheduler.HasLiveWrites() {
			step := ioscheduler.WorkStep{Kind: ioscheduler.DeletionWork, Size: key.Size / deletionCostDivisor, Floor: minDeletionRate / deletionCostDivisor}
			m.Scheduler.PaceWork(step, func() { m.purgeFile(key) })
		} else {
			m.purgeFile(key)
		}
		return true
	})
}

// purgeFile deletes a detached file, unless it has been fetched again.
func (m *Manager) purgeFile(key table.FileKey) {
	m.MaintenancePool.Submit(func() error { return m.Store.Purge(key) }, func(err error) {
		if err != nil {
			slog.Warn("cannot delete obsolete table", "table", key, "error", err)
		}
	})
}

// HasFiles reports whether every file of manifest is complete on this node. It performs no I/O.
func (m *Manager) HasFiles(partition model.PartitionID, manifest *model.Manifest) bool {
	return !slices.ContainsFunc(ReplaceNil(manifest).Files, func(file model.TableFile) bool {
		return m.getPresence(partition, &file) != wire.FileComplete
	})
}

func (m *Manager) getPresence(partition model.PartitionID, file *model.TableFile) wire.Presence {
	return m.Store.GetPresence(table.GetKey(partition, file))
}

// CountMissingBytes returns the size of manifest's files that are not complete on this node.
func (m *Manager) CountMissingBytes(partition model.PartitionID, manifest *model.Manifest) (size int64) {
	for index := range manifest.Files {
		if file := &manifest.Files[index]; m.getPresence(partition, file) != wire.FileComplete {
			size += file.Size
		}
	}
	return size
}
