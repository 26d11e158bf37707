package table

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A lost block affects only the keys of its range that its table may contain. For every other key, the table's filter
// proves that the older record is current, so neither a merge nor a deletion may hide that record.

// HoldsOnlyFilter reports whether every record of file can be read without block.
func HoldsOnlyFilter(file *model.TableFile, block int64) bool {
	return file.Format >= formatWithHeaders && getAffectedSpan(file, block).First*file.BlockSize >= file.SSTableSize
}

// getAffectedSpan returns the payload blocks that cannot be read without block, or all if file has no such block.
func getAffectedSpan(file *model.TableFile, block int64) Span {
	layout, err := NewLayout(file)
	if err != nil || !layout.ContainsSpan(Span{First: block, Count: 1}) {
		return Span{Count: maxPayloadSize}
	}
	return layout.getPayloadSpan(block)
}

// gapFilters holds the filter of each table that has gaps.
type gapFilters map[model.FileID]*model.GapFilter

// addBlock notes that block of file is lost, and returns the file's filter.
func (f gapFilters) addBlock(file *model.TableFile, block int64, segments []model.FilterSegment) *model.GapFilter {
	if f[file.ID] == nil {
		f[file.ID] = &model.GapFilter{File: *file, Segments: map[int64][]byte{}}
		for _, segment := range segments {
			if segment.File == file.ID && len(segment.Data) == filterSegmentSize {
				f[file.ID].Segments[segment.Index] = segment.Data
			}
		}
	}
	filter := f[file.ID]
	if getAffectedSpan(file, block).GetEnd()*file.BlockSize > file.DataSize {
		filter.LostBlocks = append(filter.LostBlocks, block)
	}
	return filter
}

// isExtentLost reports whether one lost block of filter covers size bytes of the payload from offset on.
func isExtentLost(filter *model.GapFilter, offset, size int64) bool {
	file := &filter.File
	return slices.ContainsFunc(filter.LostBlocks, func(block int64) bool {
		span := getAffectedSpan(file, block)
		return span.Contains(offset/file.BlockSize) && span.Contains((offset+size-1)/file.BlockSize)
	})
}

// hidesWholeRange reports whether no filter can exclude a key from gap.
func hidesWholeRange(gap *model.Gap) bool {
	if gap.Filter == nil {
		return true
	}
	if gap.Filter.File.Format < formatWithHeaders {
		return len(gap.Filter.LostBlocks) > 0
	}
	offset, segmentCount := getFilterExtent(&gap.Filter.File)
	return len(gap.Filter.Segments) == 0 && isExtentLost(gap.Filter, offset, segmentCount*filterSegmentSize)
}

// hidesKey reports whether gap hides the older records of key. It runs within runOpen.
func (s *Store) hidesKey(partition model.PartitionID, gap *model.Gap, key []byte) (bool, error) {
	if isCovered := (layer{gap: gap}).covers(key); !isCovered || hidesWholeRange(gap) {
		return isCovered, nil
	}
	file, keyHash := &gap.Filter.File, xxh3.Hash(key)
	_, segmentCount := getFilterExtent(file)
	if index := getSegmentIndex(keyHash, segmentCount); file.Format >= formatWithHeaders && isSegmentLost(gap.Filter, index) {
		segment := gap.Filter.Segments[index]
		return segment == nil || testSegment(segment, keyHash), nil
	}
	h, err := s.acquireHandle(partition, file, false)
	if err != nil {
		return false, err
	}
	defer h.release()
	return h.testFilter(new(newLookupKey(key, nil)))
}

// ReadSegmentsInBlocks returns up to maxCount segments of file's filter that lie in blocks, and that a lookup can still use.
func (s *Store) ReadSegmentsInBlocks(
	partition model.PartitionID, file *model.TableFile, blocks []int64, maxCount int,
) (segments []model.FilterSegment, err error) {
	if file.Format < formatWithHeaders || len(blocks) == 0 {
		return nil, nil
	}
	filters := gapFilters{}
	for _, block := range blocks {
		filters.addBlock(file, block, nil)
	}
	_, segmentCount := getFilterExtent(file)
	for index := int64(0); index < segmentCount && len(segments) < maxCount; index++ {
		if !isSegmentLost(filters[file.ID], index) {
			continue
		}
		data, err := s.getFilterSegment(partition, file, index)
		if err == nil {
			segments = append(segments, model.FilterSegment{File: file.ID, Index: index, Data: data})
		} else if AsCorruption(err) == nil {
			return nil, err
		}
	}
	return segments, nil
}

// isSegmentLost reports whether a lost block holds a part of the segment index.
func isSegmentLost(filter *model.GapFilter, index int64) bool {
	start, _ := getFilterExtent(&filter.File)
	start += index * filterSegmentSize
	for offset := start; offset < start+filterSegmentSize; offset += filter.File.BlockSize {
		if isExtentLost(filter, offset, 1) {
			return true
		}
	}
	return false
}
