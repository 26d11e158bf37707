package sim

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// badSector is a table block that has been damaged on some node. content is what it held before the first damage.
type badSector struct {
	file    table.FileKey
	offset  int64
	content []byte
}

// mountImage returns a private file system with the files of image. Reading it changes no node's page cache.
func mountImage(image fault.Image) vfs.FS {
	disk := fault.NewDisk(func() time.Duration { return 0 })
	disk.Restore(image)
	return disk.FS()
}

// readSector returns no bytes if the sector is missing or unreadable.
func readSector(fileSystem vfs.FS, sector fault.Sector) []byte {
	file, err := fileSystem.Open(sector.File)
	if err != nil {
		return nil
	}
	content := make([]byte, vfs.SectorSize)
	count, _ := file.ReadAt(content, sector.Offset)
	_ = file.Close()
	return content[:count]
}

// recordBadSectors adds the table sectors among sectors, whose disk was before until their damage.
func (s *schedule) recordBadSectors(before fault.Image, sectors ...fault.Sector) {
	fileSystem := mountImage(before)
	for _, sector := range sectors {
		var key table.FileKey
		_, err := fmt.Sscanf(sector.File, "tables/%d-%d-%d-%d-%d-%x.",
			&key.Partition, &key.ID.Ballot, &key.ID.Sequence, &key.ID.Part, &key.Size, &key.DigestPrefix)
		if err == nil {
			s.recordTableDamage(key.Partition)
		}
		if err == nil && !slices.ContainsFunc(s.badSectors, func(bad badSector) bool { return bad.file == key && bad.offset == sector.Offset }) {
			s.tracef("first damage of %v", sector)
			s.badSectors = append(s.badSectors, badSector{key, sector.Offset, readSector(fileSystem, sector)})
			s.checker.partitions[key.Partition].hasDamagedTable = true
		}
	}
}

// observeCopy updates committedByNode and tables. r is nil unless the node runs and has a replica.
func (t *partitionTruth) observeCopy(record *model.Record, node model.NodeID, r *replica.Replica) {
	if r != nil && r.GetManifest() != t.observedManifests[node] {
		if t.tables == nil {
			t.tables, t.observedManifests = map[model.FileID]model.TableFile{}, map[model.NodeID]*model.Manifest{}
		}
		t.observedManifests[node] = r.GetManifest()
		for _, file := range r.GetManifest().Files {
			t.tables[file.ID] = file
		}
	}
	if grant := record.FindCopy(node); grant == nil || grant.Role == model.RoleRetired {
		delete(t.committedByNode, node)
	} else if r != nil && !t.hasDamagedTable {
		if t.committedByNode == nil {
			t.committedByNode = make(map[model.NodeID]model.Decree)
		}
		t.committedByNode[node] = min(r.GetProgress().Committed, r.GetPrepared())
	}
}

// isBlockLost reports whether the injected damage leaves no copy of record able to repair or salvage block.
func (s *schedule) isBlockLost(record *model.Record, block api.KeyRange) bool {
	if slices.ContainsFunc(s.Store.corruptTables, func(name string) bool { return path.Base(path.Dir(name)) == fmt.Sprint(record.Partition) }) {
		return true
	}
	file := s.findTable(record.Partition, block.File)
	keys := model.KeyRange{Start: block.Start, End: block.End}
	if file == nil && slices.ContainsFunc(s.checker.partitions[record.Partition].approvedRanges, keys.Overlaps) {
		return true // The range of a missed deletion becomes a gap with a new name.
	}
	if s.hasRestoredLog && (file == nil || s.readCopies(record, table.GetKey(record.Partition, file), block.Block*tableBlockSize) == nil) {
		return true
	}
	if origin := s.findGapOrigin(record.Partition, block); origin != nil {
		return !s.canSalvage(record, origin)
	}
	// A data block also needs the index and its digest pages, which every file has twice.
	isLost, lostMetadataCount := false, 0
	for _, bad := range s.badSectors {
		if bad.file.Partition != record.Partition || bad.file.ID.FormatName() != block.File || file != nil && s.isIntactOnAnyCopy(record, bad) {
			continue
		}
		if file != nil && bad.offset+tableBlockSize > file.DataSize {
			lostMetadataCount++
		}
		isLost = isLost || file == nil || bad.offset == block.Block*tableBlockSize && bad.offset < file.DataSize
	}
	return (isLost || lostMetadataCount >= 2) && (file == nil || !s.canSalvage(record, file))
}

// findGapOrigin returns the damaged table of which a partial salvage has left block, or nil. Such a gap has the name of no table,
// the position of that one, and keys within its range.
func (s *schedule) findGapOrigin(partition model.PartitionID, block api.KeyRange) *model.TableFile {
	r, tables := s.Nodes[s.clients.routes[partition].Node].GetReplica(partition), s.checker.partitions[partition].tables
	if r == nil {
		return nil
	}
	for _, gap := range r.GetManifest().Gaps {
		if _, isTable := tables[gap.Lost.File]; isTable || gap.Lost.File.FormatName() != block.File || gap.Lost.Block != block.Block {
			continue
		}
		for _, bad := range s.badSectors {
			file, isKnown := tables[bad.file.ID]
			if keys := table.GetFileKeys(&file); isKnown && bad.file.Partition == partition && file.Through == gap.Through &&
				keys.Contains(gap.Lost.Keys.Start) && keys.Contains(gap.Lost.Keys.End) {
				return &file
			}
		}
	}
	return nil
}

// findTable returns the table with that name in the checkpoint of partition's server, or nil, as for a gap.
func (s *schedule) findTable(partition model.PartitionID, name string) *model.TableFile {
	if r := s.Nodes[s.clients.routes[partition].Node].GetReplica(partition); r != nil {
		for _, file := range r.GetManifest().Files {
			if file.ID.FormatName() == name {
				return &file
			}
		}
	}
	return nil
}

func (s *schedule) isIntactOnAnyCopy(record *model.Record, bad badSector) bool {
	return slices.ContainsFunc(s.readCopies(record, bad.file, bad.offset), func(content []byte) bool { return bytes.Equal(content, bad.content) })
}

// readCopies returns the sector of file at offset from each copy of record that has data there.
func (s *schedule) readCopies(record *model.Record, file table.FileKey, offset int64) (contents [][]byte) {
	for _, holder := range record.Copies {
		content := readSector(mountImage(s.Nodes[holder.Node].Disk.Snapshot()), fault.Sector{File: file.GetPath(true), Offset: offset})
		if !vfs.IsZero(content) {
			contents = append(contents, content)
		}
	}
	return contents
}

// canSalvage reports whether a copy had every write of file before the partition's first damage, on a disk that has lost
// nothing, and no approval has voided its data.
func (s *schedule) canSalvage(record *model.Record, file *model.TableFile) bool {
	truth := &s.checker.partitions[record.Partition]
	if len(truth.approvedRanges) > 0 || slices.ContainsFunc(truth.decisions, func(stored decision) bool { return stored.loss != nil }) {
		return false
	}
	return slices.ContainsFunc(record.Copies, func(holder model.Copy) bool {
		machine := &s.machines[holder.Node]
		isIntact := !machine.hasReplacedDisk && !machine.hasDamagedLog && !machine.hasDamagedTables
		return isIntact && file.Through.Decree != 0 && truth.committedByNode[holder.Node] >= file.Through.Decree
	})
}
