package transfer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// LostRetryInterval is the delay between attempts to repair a file's lost blocks.
const LostRetryInterval = 2 * time.Second

// LostFile holds the blocks of one file that no reachable holder supplied. A nil *LostFile has none.
type LostFile struct {
	key    table.FileKey
	file   model.TableFile
	layout table.Layout
	blocks map[int64]lostBlock
	// sorted is the result of getLostBlocks. Each change of blocks resets it to nil.
	sorted []model.LostBlock
	// recheckWaiters holds the operations that await the recheckCount running calls of RecheckLostBlocks.
	recheckCount   int
	recheckWaiters []func()
}

type lostBlock struct {
	keys model.KeyRange
	// isLocated is unset if the file's index was unreadable. keys is then the range of the whole file, which may be
	// wider than the range that another copy has reported.
	isLocated bool
}

// GetLostBlocks returns the lost blocks that are known in manifest's files, and its gaps that are not
// accepted, sorted by file and block. It performs no I/O.
func (m *Manager) GetLostBlocks(partition model.PartitionID, manifest *model.Manifest) []model.LostBlock {
	return m.listBlocks(partition, manifest, (*LostFile).getLostBlocks)
}

// GetLocatedBlocks is GetLostBlocks without the blocks whose keys are unknown. Only these may be deleted.
func (m *Manager) GetLocatedBlocks(partition model.PartitionID, manifest *model.Manifest) []model.LostBlock {
	return m.listBlocks(partition, manifest, (*LostFile).GetLocatedBlocks)
}

// CountLostBlocks returns the length of GetLostBlocks.
func (m *Manager) CountLostBlocks(partition model.PartitionID, manifest *model.Manifest) (count int) {
	for index := range manifest.Gaps {
		if !manifest.Gaps[index].Accepted {
			count++
		}
	}
	for index := 0; len(m.lostFiles) > 0 && index < len(manifest.Files); index++ {
		if f := m.FindLostFile(partition, &manifest.Files[index]); f != nil {
			count += len(f.blocks)
		}
	}
	return count
}

// ListLostRanges is GetLostBlocks, unsorted, with the position through which each block has writes.
func (m *Manager) ListLostRanges(partition model.PartitionID, manifest *model.Manifest) []model.Gap {
	manifest = ReplaceNil(manifest)
	gaps := slices.DeleteFunc(slices.Clone(manifest.Gaps), func(gap model.Gap) bool { return gap.Accepted })
	for index := 0; len(m.lostFiles) > 0 && index < len(manifest.Files); index++ {
		blocks := m.FindLostFile(partition, &manifest.Files[index]).getLostBlocks()
		gaps = slices.Grow(gaps, len(blocks))
		for _, block := range blocks {
			gaps = append(gaps, model.Gap{Lost: block, Through: manifest.Files[index].Through})
		}
	}
	return gaps
}

func (m *Manager) listBlocks(partition model.PartitionID, manifest *model.Manifest, getBlocks func(*LostFile) []model.LostBlock) (blocks []model.LostBlock) {
	manifest = ReplaceNil(manifest)
	blocks = slices.Grow(blocks, m.CountLostBlocks(partition, manifest))
	for index := range manifest.Gaps {
		if gap := &manifest.Gaps[index]; !gap.Accepted {
			blocks = append(blocks, gap.Lost)
		}
	}
	for index := 0; len(m.lostFiles) > 0 && index < len(manifest.Files); index++ {
		blocks = append(blocks, getBlocks(m.FindLostFile(partition, &manifest.Files[index]))...)
	}
	slices.SortFunc(blocks, model.LostBlock.Compare)
	return blocks
}

func (f *LostFile) getBlocks() (indexes []int64) {
	for _, block := range f.getLostBlocks() {
		indexes = append(indexes, block.Block)
	}
	return indexes
}

// GetSpans returns the spans that cover exactly the lost blocks.
func (f *LostFile) GetSpans() []table.Span { return groupBlocks(f.getBlocks()) }

// getLostBlocks returns the blocks in order. The caller must not change them.
func (f *LostFile) getLostBlocks() []model.LostBlock {
	if f == nil {
		return nil
	}
	if f.sorted == nil {
		f.sorted = make([]model.LostBlock, 0, len(f.blocks))
		for _, block := range slices.Sorted(maps.Keys(f.blocks)) {
			f.sorted = append(f.sorted, model.LostBlock{File: f.file.ID, Block: block, Keys: f.blocks[block].keys})
		}
	}
	return f.sorted
}

// GetLocatedBlocks returns the lost blocks whose keys are known.
func (f *LostFile) GetLocatedBlocks() []model.LostBlock {
	return slices.DeleteFunc(slices.Clone(f.getLostBlocks()), func(lost model.LostBlock) bool { return !f.blocks[lost.Block].isLocated })
}

// HasLostRecords reports whether a merge of the file needs a lost block.
func (f *LostFile) HasLostRecords() bool {
	return slices.ContainsFunc(f.getLostBlocks(), func(lost model.LostBlock) bool { return !table.HoldsOnlyFilter(&f.file, lost.Block) })
}

// HasBlock reports whether block is lost.
func (f *LostFile) HasBlock(block int64) (isLost bool) {
	if f != nil {
		_, isLost = f.blocks[block]
	}
	return isLost
}

// FindLostFile returns the lost blocks of file, or nil.
func (m *Manager) FindLostFile(partition model.PartitionID, file *model.TableFile) *LostFile {
	return m.lostFiles[table.GetKey(partition, file)]
}

func (m *Manager) isLost(key blockKey) bool { return m.lostFiles[key.file].HasBlock(key.block) }

// recordMissingBlocks records blocks as lost. Until locateBlocks has run, a new one has the keys of the whole file.
func (m *Manager) recordMissingBlocks(partition model.PartitionID, file model.TableFile, layout table.Layout, missing []int64) {
	fileKeys := table.GetFileKeys(&file)
	for _, block := range missing {
		if f := m.getLostFile(partition, file, layout); !f.HasBlock(block) {
			f.blocks[block], f.sorted = lostBlock{keys: fileKeys, isLocated: layout.AffectsAllKeys(block)}, nil
		}
	}
}

// locateBlocks finds the keys of the lost blocks of f, which may be nil. The caller pins the file until done, which runs later.
func (m *Manager) locateBlocks(f *LostFile, done func()) {
	blocks := slices.DeleteFunc(f.getBlocks(), func(block int64) bool { return f.blocks[block].isLocated })
	if len(blocks) == 0 {
		m.RunLater(done)
		return
	}
	m.FindKeyRanges(f.key.Partition, f.file, blocks, func(ranges []model.KeyRange, _ error) {
		for index, keys := range ranges {
			if f.HasBlock(blocks[index]) {
				f.blocks[blocks[index]], f.sorted = lostBlock{keys, true}, nil
			}
		}
		done()
	})
}

// FindKeyRanges finds, for each of blocks, the keys whose reads need it. The caller pins the file.
func (m *Manager) FindKeyRanges(partition model.PartitionID, file model.TableFile, blocks []int64, done func([]model.KeyRange, error)) {
	var ranges []model.KeyRange
	m.runWithRetries(&m.urgentPool, m.pullBlocks, func() (err error) {
		ranges, err = m.Store.FindKeyRanges(partition, &file, blocks)
		return err
	}, func(err error) { done(ranges, err) })
}

func (m *Manager) getLostFile(partition model.PartitionID, file model.TableFile, layout table.Layout) *LostFile {
	key := table.GetKey(partition, &file)
	f := m.lostFiles[key]
	if f == nil {
		f = &LostFile{key: key, file: file, layout: layout, blocks: map[int64]lostBlock{}}
		m.lostFiles[key] = f
		m.scheduleRetry(f)
	}
	return f
}

func (m *Manager) scheduleRetry(f *LostFile) {
	m.Host.RunAfter(LostRetryInterval, func() {
		if m.lostFiles[f.key] == f {
			m.retryLostFile(f, func() { m.scheduleRetry(f) })
		}
	})
}

func (m *Manager) retryLostFile(f *LostFile, done func()) {
	unpin := m.PinFiles(f.key.Partition, f.file)
	m.VerifyAndRepair(&m.MaintenancePool, f.key.Partition, f.file, f.GetSpans(), func(_ Verification, err error) {
		LogRepairFailure(f.key, err)
		done()
		unpin()
	})
}

// RetryLostBlocks tries once more to repair the lost blocks of manifest's files. Until done, no repair of partition waits for downNodes.
func (m *Manager) RetryLostBlocks(partition model.PartitionID, manifest *model.Manifest, downNodes []model.NodeID, done func()) {
	if m.skippedHolders == nil {
		m.skippedHolders = map[model.PartitionID][]model.NodeID{}
	}
	m.skippedHolders[partition] = downNodes
	runningCount := 1
	finish := func() {
		runningCount--
		if runningCount == 0 {
			delete(m.skippedHolders, partition)
			done()
		}
	}
	for _, file := range manifest.Files {
		if f := m.FindLostFile(partition, &file); f != nil {
			runningCount++
			m.retryLostFile(f, finish)
		}
	}
	m.RunLater(finish)
}

// VerifyListedBlocks reads those of blocks that are in manifest's files from the device, and repairs them or records them as lost.
func (m *Manager) VerifyListedBlocks(partition model.PartitionID, manifest *model.Manifest, blocks []model.LostBlock, done func(error)) {
	unpin := m.PinManifest(partition, manifest)
	var firstError error
	runningCount := 1
	finish := func(_ Verification, err error) {
		firstError = cmp.Or(firstError, err)
		if runningCount--; runningCount == 0 {
			done(firstError)
			unpin()
		}
	}
	for _, file := range manifest.Files {
		var indexes []int64
		for _, block := range blocks {
			if block.File == file.ID {
				indexes = append(indexes, block.Block)
			}
		}
		if len(indexes) > 0 {
			runningCount++
			m.VerifyAndRepair(&m.MaintenancePool, partition, file, groupBlocks(indexes), finish)
		}
	}
	m.RunLater(func() { finish(Verification{}, nil) })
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
			f.sorted = nil
			// The blocks below a lost page were never checked, and a partial file may now be whole.
			needsScrub = needsScrub || f.layout.IsPage(block) || m.Store.GetPresence(key) == wire.FilePartial
		}
	}
	if len(f.blocks) == 0 {
		delete(m.lostFiles, key)
	}
	if needsScrub {
		m.scrubFile(key.Partition, f.file)
	}
}

// scrubFile checks one file in the background, unless it is deleted meanwhile.
func (m *Manager) scrubFile(partition model.PartitionID, file model.TableFile) {
	manifest := &model.Manifest{Files: []model.TableFile{file}}
	m.scrubFiles(partition, func(model.PartitionID) *model.Manifest {
		if m.getPresence(partition, &file) == wire.FileAbsent {
			return nil
		}
		return manifest
	}, func() {})
}
