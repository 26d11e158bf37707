package table

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// cacheEntryOverhead is the memory of an entry besides its data.
	cacheEntryOverhead = 160
	// maxCandidateCount bounds cache.candidates to 1 MiB.
	maxCandidateCount = 1 << 18
)

// cacheClass selects one of the cache's LRU lists.
type cacheClass uint8

const (
	// classSummary holds the summary of a file, and classFilter its whole filter.
	classSummary cacheClass = iota
	classFilter
	// classBlock holds sstable blocks and filter segments, in the space that the other classes leave.
	classBlock
	cacheClassCount
)

// cacheKey names the part of a file that starts at offset. That is 0 for a summary and for a whole filter.
type cacheKey struct {
	file   model.Digest
	offset int64
	// generation is 0, except in the keys of getDataBlockKey.
	generation uint64
}

type cacheEntry struct {
	data []byte
	// usedAt is a value of cache.clock.
	usedAt uint64
}

type cacheList struct {
	entries       *simplelru.LRU[cacheKey, *cacheEntry]
	size, maxSize int64
}

// cache holds verified parts of tables, which nobody may change. Its content depends only on the order of its calls.
type cache struct {
	mutex    sync.Mutex
	capacity int64
	lists    [cacheClassCount]cacheList
	// clock counts the calls of get and invalidateDataBlocks.
	clock uint64
	// candidates is a hash table of the fingerprints of blocks that were recently read once.
	candidates []uint32
	// generations holds, for each file that has had a bad block, the value of clock at the last one.
	generations map[model.Digest]uint64
}

func newCache(capacity int64) *cache {
	c := &cache{capacity: capacity, candidates: make([]uint32, min(capacity>>12+1, maxCandidateCount)), generations: map[model.Digest]uint64{}}
	for class, eighths := range [...]int64{classSummary: 2, classFilter: 5, classBlock: 8} {
		list := &c.lists[class]
		list.maxSize = capacity / 8 * eighths
		// The constructor fails only for a length below 1.
		list.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, entry *cacheEntry) { list.size -= entry.getSize() })
	}
	return c
}

func (e *cacheEntry) getSize() int64 { return int64(cap(e.data)) + cacheEntryOverhead }

func (c *cache) get(class cacheClass, key cacheKey) (data []byte, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clock++
	entry, isCached := c.lists[class].entries.Get(key)
	if !isCached {
		return nil, false
	}
	entry.usedAt = c.clock
	return entry.data, true
}

// add keeps a summary or a filter even if it alone exceeds the share of its class.
func (c *cache) add(class cacheClass, key cacheKey, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list, entry := &c.lists[class], &cacheEntry{data, c.clock}
	list.entries.Remove(key)
	list.entries.Add(key, entry)
	for list.size += entry.getSize(); list.size > list.maxSize && list.entries.Len() > 1; {
		list.entries.RemoveOldest()
	}
	for blocks := &c.lists[classBlock]; blocks.size > max(c.capacity-c.lists[classSummary].size-c.lists[classFilter].size, 0); {
		blocks.entries.RemoveOldest()
	}
}

// removeFile frees the summary and the filter of a file.
func (c *cache) removeFile(file model.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lists[classSummary].entries.Remove(cacheKey{file: file})
	c.lists[classFilter].entries.Remove(cacheKey{file: file})
	delete(c.generations, file)
}

func (c *cache) removeSummary(file model.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lists[classSummary].entries.Remove(cacheKey{file: file})
}

func (c *cache) getDataBlockKey(file model.Digest, offset int64) cacheKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cacheKey{file, offset, c.generations[file]}
}

// invalidateDataBlocks makes the cached data and index blocks of file unreachable, and those of reads in progress too. An approval deletes
// the keys of a lost block, so they must not read as intact once the damage is known.
func (c *cache) invalidateDataBlocks(file model.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clock++
	c.generations[file] = c.clock
}

// admitBlock counts a read of a block from the disk, and reports whether it has had a recent one. Most blocks of a full
// node are read once, and caching them would cost an allocation each and evict the others.
func (c *cache) admitBlock(key cacheKey) bool {
	hash := (binary.LittleEndian.Uint64(key.file[:]) + uint64(key.offset)) * 0x9e3779b97f4a7c15
	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidate := &c.candidates[(hash>>32)*uint64(len(c.candidates))>>32]
	isRepeated := *candidate == uint32(hash)
	*candidate = uint32(hash)
	return isRepeated
}

// admitFilter reports whether a filter of size bytes fits, or would evict one that nobody has used since the clock value since.
func (c *cache) admitFilter(size int64, since uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list := &c.lists[classFilter]
	_, oldest, hasEntry := list.entries.GetOldest()
	return list.size+size <= list.maxSize || hasEntry && size <= list.maxSize && oldest.usedAt < since
}

func (c *cache) getClock() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clock
}
