package table

import (
	"bytes"
	"errors"
	"io"
	"iter"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A filter segment has its own checksum, so it can be intact in a block that is bad on every copy. It is repaired on its own:
// a segment is lost only if no reachable holder has it. Otherwise the primary's copy would decide which keys an approval deletes.

// maxReceivedSegmentCount bounds Store.receivedSegments to 2 MiB.
const maxReceivedSegmentCount = 4096

// iterateSegments yields the index of each filter segment that lies within block, and its byte offset in the block.
func iterateSegments(file *model.TableFile, block int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		if file.Format < formatWithHeaders {
			return
		}
		filterOffset, segmentCount := getFilterExtent(file)
		blockStart := block*file.BlockSize - filterOffset
		for index := divideRoundingUp(max(blockStart, 0), filterSegmentSize); index < segmentCount; index++ {
			if offset := index*filterSegmentSize - blockStart; offset+filterSegmentSize > file.BlockSize || !yield(index, offset) {
				return
			}
		}
	}
}

// HoldsFilterSegment reports whether a filter segment of file lies within block.
func HoldsFilterSegment(file *model.TableFile, block int64) bool {
	for range iterateSegments(file, block) {
		return true
	}
	return false
}

// extractSegments fills data, which is the bad block, with zeros and the segments that a lookup can use. It reports whether there is one.
func (h *handle) extractSegments(block int64, data []byte) (hasSegment bool) {
	clear(data)
	for index, offset := range iterateSegments(&h.descriptor, block) {
		if segment, err := h.getFilterSegment(index); err == nil {
			copy(data[offset:], segment)
			hasSegment = true
		}
	}
	return hasSegment
}

// mergeBlock is restoreSegments. If the local block then matches its digest, it copies that block to data and reports true.
func (h *handle) mergeBlock(block int64, data []byte) (isIntact bool, err error) {
	if err := h.restoreSegments(block, data); err != nil {
		return false, err
	}
	v, merged := verifier{handle: h}, make([]byte, len(data))
	if isIntact = v.readBlock(block, merged) == nil; isIntact {
		copy(data, merged)
	}
	return isIntact, nil
}

// restoreSegments stores the valid segments of data, which is another holder's unverified copy of block, that this copy lacks.
func (h *handle) restoreSegments(block int64, data []byte) error {
	file, stored := &h.descriptor, make([]byte, filterSegmentSize)
	for index, offset := range iterateSegments(file, block) {
		segment, fileOffset := data[offset:][:filterSegmentSize], block*file.BlockSize+offset
		if !isSegmentValid(file, index, segment) {
			continue
		}
		switch _, err := h.readAt(stored, fileOffset); {
		case err != nil && !errors.Is(err, io.EOF):
			// A write to a part of an unreadable sector fails, and a write of all of it destroys what a later read may return.
			h.store.receivedSegments.Add(pageKey{file.Digest, index}, bytes.Clone(segment))
		case err != nil || !bytes.Equal(stored, segment):
			h.unsyncedBytes.Add(filterSegmentSize)
			if _, err := h.file.WriteAt(segment, fileOffset); err != nil {
				return err
			}
		}
	}
	return nil
}
