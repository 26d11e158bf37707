package table

import (
	"context"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// indexEntry describes one sstable data block.
type indexEntry struct {
	endOffset int64
	lastKey   string
}

// GetFileKeys returns the range of all keys in file.
func GetFileKeys(file *proto.TableFile) proto.KeyRange {
	return newKeyRange(file.SmallestKey, file.LargestKey)
}

// FindKeyRanges returns, for each block, the keys whose reads need it. It reads the file's index.
func (s *Store) FindKeyRanges(partition proto.PartitionID, file *proto.TableFile, blocks []int64) (ranges []proto.KeyRange, err error) {
	err = s.useFile(partition, file, false, func(h *handle) error {
		entries, err := h.readIndex()
		if err != nil {
			return err
		}
		findEntry := func(offset int64) int {
			return sort.Search(len(entries)-1, func(index int) bool { return entries[index].endOffset > offset })
		}
		for _, block := range blocks {
			if h.layout.AffectsAllKeys(block) {
				ranges = append(ranges, GetFileKeys(file))
				continue
			}
			span, firstKey := h.layout.getPayloadSpan(block), file.SmallestKey
			if first := findEntry(span.First * file.BlockSize); first > 0 {
				firstKey = getSuccessor(entries[first-1].lastKey)
			}
			ranges = append(ranges, newKeyRange(firstKey, entries[findEntry(span.GetEnd()*file.BlockSize-1)].lastKey))
		}
		return nil
	})
	return ranges, err
}

func (h *handle) readIndex() ([]indexEntry, error) {
	reader, err := h.getReader()
	if err != nil {
		return nil, err
	}
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	var entries []indexEntry
	for _, location := range layout.Index {
		buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, location, blockkind.SSTableIndex,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return nil, err
		}
		var cursor rowblk.IndexIter
		err = cursor.Init(comparer, buffer.BlockData(), sstable.NoTransforms)
		for valid := err == nil && cursor.First(); valid; valid = cursor.Next() {
			data := layout.Data[len(entries)]
			entries = append(entries, indexEntry{
				int64(data.Offset + data.Length + block.TrailerLen), string(decodeKey(cursor.Separator())),
			})
		}
		buffer.Release()
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}
