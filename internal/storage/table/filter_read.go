package table

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The filters of a full node take 25 GB, and those of all runs but the oldest 4 GB. A lookup asks each run, so a byte of
// a smaller run's filter saves more reads. A filter is cached whole once the reads of its segments have cost as much as
// reading all of it, and only in place of one that was idle meanwhile (journal/reads-of-full-nodes.md).
const (
	// segmentReadCost is the size of a sequential read that costs as much as the read of one segment.
	segmentReadCost = 32 << 10
	maxHitBalance   = 4
)

// filterUsage describes the recent lookups in a file whose filter is not cached. A lost update only delays a decision.
type filterUsage struct {
	// hitBalance is the number of lookups that found a record minus that of the others, within maxHitBalance of 0.
	hitBalance atomic.Int32
	// readCount counts the reads of segments since the cache's clock was countedSince.
	readCount    atomic.Int64
	countedSince atomic.Uint64
}

func (u *filterUsage) countLookup(hasRecord bool) {
	if hasRecord {
		u.hitBalance.Store(min(u.hitBalance.Load()+1, maxHitBalance))
	} else {
		u.hitBalance.Store(max(u.hitBalance.Load()-1, -maxHitBalance))
	}
}

// expectsRecord reports whether reading a segment is likely to cost more reads than it saves.
func (u *filterUsage) expectsRecord() bool { return u.hitBalance.Load() > 0 }

func getSegmentKey(file *model.TableFile, index int64) cacheKey {
	offset, _ := getFilterExtent(file)
	return cacheKey{file: file.Digest, offset: offset + index*filterSegmentSize}
}

// testCachedFilter is testFilter without I/O.
func (s *Store) testCachedFilter(file *model.TableFile, key *lookupKey) (mayContain, isCached bool) {
	if file.Format < formatWithHeaders {
		filter, isCached := s.cache.get(classFilter, cacheKey{file: file.Digest})
		return testSSTableFilter(filter, key), isCached
	}
	_, segmentCount := getFilterExtent(file)
	segment := s.findCachedSegment(file, getSegmentIndex(key.hash, segmentCount))
	return segment == nil || testSegment(segment, key.hash), segment != nil
}

// testFilter reports whether the file may have a record of key.
func (h *handle) testFilter(key *lookupKey) (bool, error) {
	if h.descriptor.Format < formatWithHeaders {
		filter, err := h.getSSTableFilter()
		return testSSTableFilter(filter, key), err
	}
	_, segmentCount := getFilterExtent(&h.descriptor)
	segment, err := h.getFilterSegment(getSegmentIndex(key.hash, segmentCount))
	return err == nil && testSegment(segment, key.hash), err
}

// findCachedSegment returns nil unless the segment is in memory.
func (s *Store) findCachedSegment(file *model.TableFile, index int64) []byte {
	if filter, _ := s.cache.get(classFilter, cacheKey{file: file.Digest}); uint64(index) < uint64(len(filter)/filterSegmentSize) {
		return filter[index*filterSegmentSize:][:filterSegmentSize]
	}
	segment, isCached := s.cache.get(classBlock, getSegmentKey(file, index))
	if !isCached {
		segment, _ = s.receivedSegments.Get(pageKey{file.Digest, index})
	}
	return segment
}

// getFilterSegment opens the file only if the segment is not in memory.
func (s *Store) getFilterSegment(partition model.PartitionID, file *model.TableFile, index int64) (segment []byte, err error) {
	if segment = s.findCachedSegment(file, index); segment == nil {
		err = s.useFile(partition, file, false, func(h *handle) (err error) {
			segment, err = h.getFilterSegment(index)
			return err
		})
	}
	return segment, err
}

// getFilterSegment reads a segment that fails its checksum again through the digest tree, which uses the mirror or
// names the bad block.
func (h *handle) getFilterSegment(index int64) ([]byte, error) {
	file, cache := &h.descriptor, h.store.cache
	if segment := h.store.findCachedSegment(file, index); segment != nil {
		return segment, nil
	}
	if filter := h.cacheFilterIfDue(); filter != nil {
		return filter[index*filterSegmentSize:][:filterSegmentSize], nil
	}
	key, segment := getSegmentKey(file, index), h.readSegments(index, 1)
	if segment == nil {
		verified, err := h.newPayloadReader().readRange(key.offset, filterSegmentSize)
		if err != nil {
			return nil, err
		}
		segment = bytes.Clone(verified)
	}
	if cache.admitBlock(key) {
		cache.add(classBlock, key, segment)
	}
	return segment, nil
}

// readSegments returns nil unless all count segments from first on match their checksums.
func (h *handle) readSegments(first, count int64) []byte {
	segments := make([]byte, count*filterSegmentSize)
	if _, err := h.readAt(segments, getSegmentKey(&h.descriptor, first).offset); err != nil {
		return nil
	}
	for index := range count {
		if !isSegmentValid(&h.descriptor, first+index, segments[index*filterSegmentSize:]) {
			return nil
		}
	}
	return segments
}

// cacheFilterIfDue counts the read of a segment, and returns the whole filter if it has read that.
func (h *handle) cacheFilterIfDue() (filter []byte) {
	usage, cache := &h.entry.filterUsage, h.store.cache
	_, segmentCount := getFilterExtent(&h.descriptor)
	readCount, size := usage.readCount.Add(1), segmentCount*filterSegmentSize
	if readCount == 1 {
		usage.countedSince.Store(cache.getClock())
	}
	if readCount*segmentReadCost >= size && usage.readCount.CompareAndSwap(readCount, 0) && cache.admitFilter(size, usage.countedSince.Load()) {
		if filter = h.readSegments(0, segmentCount); filter != nil {
			cache.add(classFilter, cacheKey{file: h.descriptor.Digest}, filter)
		} else {
			h.entry.hasHadDamage.Store(true)
		}
	}
	return filter
}

func testSSTableFilter(filter []byte, key *lookupKey) bool {
	return len(filter) == 0 || filterPolicy.MayContain(sstable.TableFilter, filter, key.stored)
}

// getSSTableFilter returns the filter of a file of format 1. It is empty if the file has none.
func (h *handle) getSSTableFilter() ([]byte, error) {
	key := cacheKey{file: h.descriptor.Digest}
	filter, isCached := h.store.cache.get(classFilter, key)
	if isCached {
		return filter, nil
	}
	filter, err := h.newPayloadReader().readSSTableFilter()
	if err == nil {
		h.store.cache.add(classFilter, key, bytes.Clone(filter))
	}
	return filter, err
}

func (r *payloadReader) readSSTableFilter() ([]byte, error) {
	location, _, err := r.readFooter()
	if err != nil {
		return nil, err
	}
	metaindex, err := r.readSSTableBlock(location)
	if err != nil {
		return nil, err
	}
	entries, err := rowblk.NewRawIter(bytes.Compare, metaindex)
	if err != nil {
		return nil, err
	}
	for name, value := range entries.All() {
		if string(name) == "fullfilter."+filterPolicy.Name() {
			location, _ = block.DecodeHandle(value)
			return r.readSSTableBlock(location)
		}
	}
	return nil, nil
}
