package table

import (
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// indexEntry describes one sstable data block, or one block of the index's lower level.
type indexEntry struct {
	location block.Handle
	lastKey  string
}

func (e indexEntry) getEndOffset() int64 {
	return int64(e.location.Offset + e.location.Length + block.TrailerLen)
}

// findIndexEntry returns the index of the data block at offset, or of the last one.
func findIndexEntry(entries []indexEntry, offset int64) int {
	return sort.Search(len(entries)-1, func(index int) bool { return entries[index].getEndOffset() > offset })
}

// GetFileKeys returns the range of all keys in file.
func GetFileKeys(file *model.TableFile) model.KeyRange {
	return newKeyRange(file.SmallestKey, file.LargestKey)
}

// FindKeyRanges returns, for each block, the keys whose reads need it. It reads the file's index.
func (s *Store) FindKeyRanges(partition model.PartitionID, file *model.TableFile, blocks []int64) (ranges []model.KeyRange, err error) {
	err = s.useFile(partition, file, false, func(h *handle) error {
		entries, err := h.readIndex()
		if err != nil {
			return err
		}
		for _, block := range blocks {
			if h.layout.AffectsAllKeys(block) {
				ranges = append(ranges, GetFileKeys(file))
				continue
			}
			span, firstKey := h.layout.getPayloadSpan(block), file.SmallestKey
			if first := findIndexEntry(entries, span.First*file.BlockSize); first > 0 {
				firstKey = getSuccessor(entries[first-1].lastKey)
			}
			ranges = append(ranges, newKeyRange(firstKey, entries[findIndexEntry(entries, span.GetEnd()*file.BlockSize-1)].lastKey))
		}
		return nil
	})
	return ranges, err
}

// readIndex returns the entries of all data blocks.
func (h *handle) readIndex() (entries []indexEntry, err error) {
	topLevel, err := h.readTopLevel()
	if err != nil || !isIndexBlock(topLevel[0].location) {
		return topLevel, err
	}
	reader := h.newPayloadReader()
	for _, entry := range topLevel {
		part, err := reader.readIndexBlock(entry.location)
		if err != nil {
			return nil, err
		}
		entries = append(entries, part...)
	}
	return entries, nil
}

func (h *handle) readTopLevel() ([]indexEntry, error) {
	summary, err := h.getSummary()
	if err != nil {
		return nil, err
	}
	return parseIndexBlock(summary.getTopLevel())
}

func (r *payloadReader) readIndexBlock(location block.Handle) ([]indexEntry, error) {
	content, err := r.readSSTableBlock(location)
	if err != nil {
		return nil, err
	}
	return parseIndexBlock(content)
}

func parseIndexBlock(content []byte) (entries []indexEntry, err error) {
	var cursor rowblk.IndexIter
	err = cursor.Init(comparer, content, sstable.NoTransforms)
	for valid := err == nil && cursor.First(); valid; valid = err == nil && cursor.Next() {
		var target block.HandleWithProperties
		target, err = cursor.BlockHandleWithProperties()
		entries = append(entries, indexEntry{target.Handle, string(decodeKey(cursor.Separator()))})
	}
	return entries, err
}
