package table

import (
	"context"
	"errors"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// An estimate takes one sample for each bytesPerSample. The standard error is at most 3% at maxSampleCount.
	bytesPerSample                 = 128 << 10
	minSampleCount, maxSampleCount = 16, 256
	// footerSize is that of a Pebblev2 sstable: a checksum type, the handles of the metaindex and the index, and more.
	footerSize = 53
)

// EstimateGarbageSize returns the bytes that a merge of all of manifest's files would free. It looks up the keys that
// are stored at evenly spaced offsets, and counts one that it cannot read as live.
func (s *Store) EstimateGarbageSize(partition model.PartitionID, manifest *model.Manifest) (size int64) {
	sampleCount := min(max(manifest.GetSize()/bytesPerSample, minSampleCount), maxSampleCount)
	interval := max(manifest.GetSize()/sampleCount, 1)
	offset := interval / 2
	for index := range manifest.Files {
		file := &manifest.Files[index]
		for ; offset < file.Size; offset += interval {
			if s.isGarbage(partition, manifest, file, offset*file.DataSize/file.Size) {
				size += interval
			}
		}
		offset -= file.Size
	}
	return size
}

// isGarbage reports whether the record at offset of file is a delete, or has been replaced.
func (s *Store) isGarbage(partition model.PartitionID, manifest *model.Manifest, file *model.TableFile, offset int64) bool {
	var key []byte
	err := s.useFile(partition, file, false, func(h *handle) (err error) {
		key, err = h.findKey(offset)
		return err
	})
	isLive := false
	if err == nil {
		err = s.findRecord(partition, manifest, key, func(holder *model.TableFile, newest record) {
			isLive = holder == file && !newest.deleted
		})
	}
	return err == nil && !isLive
}

// findKey returns the key that is stored at offset, or after it in a block that is compressed.
func (h *handle) findKey(offset int64) (key []byte, err error) {
	entry, err := h.findDataBlock(offset)
	if err != nil {
		return nil, err
	}
	cursor, err := h.newCursor(nil)
	if err != nil {
		return nil, err
	}
	distance := entry.getEndOffset() - offset
	for stored := cursor.SeekGE(encodeKey(nil, []byte(entry.lastKey)), 0); stored != nil; stored = cursor.Prev() {
		key = append(key[:0], decodeKey(stored.K.UserKey)...)
		if distance -= int64(stored.K.Size() + len(stored.InPlaceValue())); distance <= 0 {
			break
		}
	}
	return key, cursor.Close()
}

// findDataBlock reads a logarithmic part of the index.
func (h *handle) findDataBlock(offset int64) (indexEntry, error) {
	reader, err := h.getReader()
	footer := make([]byte, footerSize)
	if err == nil {
		err = payload{h}.ReadAt(context.Background(), footer, payload{h}.Size()-footerSize)
	}
	if err != nil {
		return indexEntry{}, err
	}
	_, metaindexLength := block.DecodeHandle(footer[1:])
	location, _ := block.DecodeHandle(footer[1+metaindexLength:])
	entries, err := readIndexBlock(reader, location)
	if err == nil && reader.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		index := sort.Search(len(entries)-1, func(index int) bool {
			lower, lowerErr := readIndexBlock(reader, entries[index].location)
			err = errors.Join(err, lowerErr)
			return err != nil || lower[len(lower)-1].getEndOffset() > offset
		})
		if err == nil {
			entries, err = readIndexBlock(reader, entries[index].location)
		}
	}
	if err != nil {
		return indexEntry{}, err
	}
	return entries[findIndexEntry(entries, offset)], nil
}
