package transfer

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// lostRetryInterval is the delay between attempts to repair a file's lost blocks.
const lostRetryInterval = 2 * time.Second

// lostFile holds the blocks of one file that no reachable holder supplied. A nil *lostFile has none.
type lostFile struct {
	key    table.FileKey
	file   proto.TableFile
	layout table.Layout
	blocks map[int64]lostBlock
}

type lostBlock struct {
	keys proto.KeyRange
	// isLocated is unset if the file's index was unreadable. keys is then the range of the whole file, which may be
	// wider than the range that another copy has reported.
	isLocated bool
	// mayReturn is set if some holder was unreachable during the last attempt.
	mayReturn bool
}

// GetLostBlocks returns the lost blocks that are known in manifest's files, and its gaps that are not
// accepted, sorted by file and block. It performs no I/O.
func (m *Manager) GetLostBlocks(partition proto.PartitionID, manifest *proto.Manifest) []proto.LostBlock {
	return m.listBlocks(partition, manifest, (*lostFile).getLostBlocks)
}

// GetLocatedBlocks is GetLostBlocks without the blocks whose keys are unknown. Only these may be deleted.
func (m *Manager) GetLocatedBlocks(partition proto.PartitionID, manifest *proto.Manifest) []proto.LostBlock {
	return m.listBlocks(partition, manifest, (*lostFile).getLocatedBlocks)
}

func (m *Manager) listBlocks(
	partition proto.PartitionID, manifest *proto.Manifest, getBlocks func(*lostFile) []proto.LostBlock,
) []proto.LostBlock {
	manifest = replaceNil(manifest)
	var blocks []proto.LostBlock
	for _, gap := range manifest.Gaps {
		if !gap.Accepted {
			blocks = append(blocks, gap.Lost)
		}
	}
	if p := m.partitions[partition]; p != nil {
		for _, lost := range p.lostFiles {
			if slices.Contains(manifest.Files, lost.file) {
				blocks = append(blocks, getBlocks(lost)...)
			}
		}
	}
	slices.SortFunc(blocks, proto.LostBlock.Compare)
	return blocks
}

func (f *lostFile) getBlocks() []int64 {
	if f == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(f.blocks))
}

func (f *lostFile) getLostBlocks() []proto.LostBlock {
	var blocks []proto.LostBlock
	for _, block := range f.getBlocks() {
		blocks = append(blocks, proto.LostBlock{File: f.file.ID, Block: block, Keys: f.blocks[block].keys})
	}
	return blocks
}

func (f *lostFile) getLocatedBlocks() []proto.LostBlock {
	return slices.DeleteFunc(f.getLostBlocks(), func(lost proto.LostBlock) bool { return !f.blocks[lost.Block].isLocated })
}

// mayReturn reports whether an unreachable holder may have a lost block that is not accepted.
func (f *lostFile) mayReturn(accepted []proto.LostBlock) bool {
	return slices.ContainsFunc(f.getLostBlocks(), func(lost proto.LostBlock) bool {
		return f.blocks[lost.Block].mayReturn && !table.ContainsBlock(accepted, lost)
	})
}

func (m *Manager) isLost(key blockKey) bool {
	f := m.lostFiles[key.file]
	if f == nil {
		return false
	}
	_, lost := f.blocks[key.block]
	return lost
}

// recordMissingBlocks records blocks as lost, each with its keys. A block that affects all keys is recorded
// before it returns. The caller pins the file until done, which runs later.
func (m *Manager) recordMissingBlocks(
	partition proto.PartitionID, file proto.TableFile, layout table.Layout, missing []missingBlock, done func(),
) {
	record := func(entry missingBlock, keys proto.KeyRange, isLocated bool) {
		m.getLostFile(partition, file, layout).blocks[entry.block] = lostBlock{keys, isLocated, entry.mayReturn}
	}
	var located []missingBlock
	var blocks []int64
	for _, entry := range missing {
		if layout.AffectsAllKeys(entry.block) {
			record(entry, table.GetFileKeys(&file), true)
		} else {
			located, blocks = append(located, entry), append(blocks, entry.block)
		}
	}
	if len(blocks) == 0 {
		m.runLater(done)
		return
	}
	m.findKeyRanges(partition, file, blocks, func(ranges []proto.KeyRange, err error) {
		for index, entry := range located {
			if err == nil {
				record(entry, ranges[index], true)
			} else {
				record(entry, table.GetFileKeys(&file), false)
			}
		}
		done()
	})
}

// findKeyRanges finds, for each of blocks, the keys whose reads need it. The caller pins the file.
func (m *Manager) findKeyRanges(partition proto.PartitionID, file proto.TableFile, blocks []int64, done func([]proto.KeyRange, error)) {
	var ranges []proto.KeyRange
	m.runWithRepair(&m.urgentPool, func() (err error) {
		ranges, err = m.store.FindKeyRanges(partition, &file, blocks)
		return err
	}, func(err error) { done(ranges, err) })
}

func (m *Manager) getLostFile(partition proto.PartitionID, file proto.TableFile, layout table.Layout) *lostFile {
	key := table.GetKey(partition, &file)
	f := m.lostFiles[key]
	if f == nil {
		f = &lostFile{key: key, file: file, layout: layout, blocks: map[int64]lostBlock{}}
		m.lostFiles[key] = f
		p := m.getPartition(partition)
		p.lostFiles = append(p.lostFiles, f)
		m.scheduleRetry(f)
	}
	return f
}

func (m *Manager) scheduleRetry(f *lostFile) {
	m.runAfter(lostRetryInterval, func() {
		if m.lostFiles[f.key] == f {
			m.retryLostFile(f, func() { m.scheduleRetry(f) })
		}
	})
}

func (m *Manager) retryLostFile(f *lostFile, done func()) {
	unpin := m.pinFiles(f.key.Partition, f.file)
	m.verifyAndRepair(&m.maintenancePool, f.key.Partition, f.file, groupBlocks(f.getBlocks()), func(_ verification, err error) {
		logRepairFailure(f.key, err)
		done()
		unpin()
	})
}

// RetryLostBlocks tries once more to repair the lost blocks of manifest's files.
func (m *Manager) RetryLostBlocks(partition proto.PartitionID, manifest *proto.Manifest, done func()) {
	runningCount := 1
	finish := func() {
		runningCount--
		if runningCount == 0 {
			done()
		}
	}
	for _, f := range m.getPartition(partition).lostFiles {
		if slices.Contains(manifest.Files, f.file) {
			runningCount++
			m.retryLostFile(f, finish)
		}
	}
	m.runLater(finish)
}

// clearLostBlocks forgets the lost blocks of a file that isReadable selects.
func (m *Manager) clearLostBlocks(key table.FileKey, isReadable func(block int64) bool) {
	f := m.lostFiles[key]
	if f == nil {
		return
	}
	needsScrub := false
	for _, block := range f.getBlocks() {
		if isReadable(block) {
			delete(f.blocks, block)
			// The blocks below a lost page were never checked, and a partial file may now be whole.
			needsScrub = needsScrub || f.layout.IsPage(block) || m.store.GetPresence(key) == proto.FilePartial
		}
	}
	if len(f.blocks) == 0 {
		m.forgetLostFile(key)
	}
	if needsScrub {
		m.scrubFile(key.Partition, f.file)
	}
}

func (m *Manager) forgetLostFile(key table.FileKey) {
	if f := m.lostFiles[key]; f != nil {
		delete(m.lostFiles, key)
		p := m.partitions[key.Partition]
		p.lostFiles = slices.DeleteFunc(p.lostFiles, func(other *lostFile) bool { return other == f })
	}
}
