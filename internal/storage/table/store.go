package table

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	defaultCacheSize        = 64 << 20
	defaultMaxOpenFileCount = 1024
	// maxTransientFileCount is the part of that budget for the descriptors that exist during one call to the
	// file system, such as a read of the device, and the 16 that package vfs keeps for the next.
	maxTransientFileCount = 32
	// Digest pages take a sixteenth of the cache, within these bounds. Merges, copies and scrubs need each page briefly.
	minPageCount, maxPageCount = 64, 16384
	// targetFileSize is the payload size at which a merge starts another file. It bounds the memory of a
	// writer, the size of a filter, and the work to resume a copy or to rewrite a damaged file.
	targetFileSize = 128 << 20
)

// Options configures a Store.
type Options struct {
	// CacheSize is the capacity in bytes of the cache of summaries, filters, sstable blocks and digest pages. 0 means 64 MiB.
	CacheSize int64
	// BlockSize is the block size of new files, a multiple of 16 from 64 to 262144. 0 means one sector.
	BlockSize int
	// MaxOpenFileCount bounds the descriptors of all tables. 0 means 1024.
	MaxOpenFileCount int
	// MinStepSize is the least that one step of a full merge replaces, and the most that a flush rewrites. 0 means 4 MiB.
	MinStepSize int64
	// WritesFormat1 gives new files the format of cluster versions 1 and 2, for the tests of reading and repairing them.
	WritesFormat1 bool
}

// Store holds the tables of all of a node's partitions.
type Store struct {
	// Reads covers each read of a table that is in use.
	Reads ReadMonitor

	disk           disk
	blockSize      int64
	targetFileSize uint64
	minStepSize    int64
	writesFormat1  bool
	cache          *cache
	pages          *lru.Cache[pageKey, []byte]
	// receivedSegments holds the repaired filter segments of unreadable sectors, which lookups of other files must not evict.
	receivedSegments *lru.Cache[pageKey, []byte]

	// descriptorCount counts the files of handles and writers. It rises only under mutex.
	descriptorCount    atomic.Int64
	maxDescriptorCount int64
	// uncheckedKeys is the rest of the rotation of CheckNextFiles.
	uncheckedKeys []FileKey
	changedKeys   []FileKey

	// openMerges has each *Merge with an iterator as a key.
	openMerges sync.Map

	// gate is held for reading during every call that performs I/O, and for writing by Close.
	gate   sync.RWMutex
	closed bool
	// nameLocks serializes the opens, creates, renames and removes of one file. It precedes mutex.
	nameLocks [64]sync.Mutex

	// mutex guards the fields below and the catalog's entries. The event loop takes it.
	mutex         sync.Mutex
	catalog       map[model.PartitionID]map[FileKey]*catalogEntry
	handles       *simplelru.LRU[FileKey, *handle]
	writers       map[*writer]struct{}
	completeBytes int64
	// partitionBytes sums the sizes in catalog.
	partitionBytes map[model.PartitionID]int64
}

// Open lists the tables in fileSystem, which may be read-only. It reads none of them.
func Open(fileSystem vfs.FS, options Options) (*Store, error) {
	s := &Store{
		disk:           disk{fs: vfs.NewRelocating(fileSystem), deviceSlots: make(chan struct{}, deviceSlotCount)},
		blockSize:      int64(cmp.Or(options.BlockSize, vfs.SectorSize)),
		targetFileSize: targetFileSize,
		minStepSize:    cmp.Or(options.MinStepSize, minStepSize),
		writesFormat1:  options.WritesFormat1,
		catalog:        map[model.PartitionID]map[FileKey]*catalogEntry{},
		partitionBytes: map[model.PartitionID]int64{},
		writers:        map[*writer]struct{}{},
	}
	if err := checkBlockSize(s.blockSize); err != nil {
		return nil, err
	}
	if options.CacheSize < 0 || options.MaxOpenFileCount < 0 {
		return nil, fmt.Errorf("cache size %d or open file count %d is negative", options.CacheSize, options.MaxOpenFileCount)
	}
	if err := s.loadCatalog(); err != nil {
		return nil, fmt.Errorf("list tables: %w", err)
	}
	fileCount := cmp.Or(options.MaxOpenFileCount, defaultMaxOpenFileCount)
	s.maxDescriptorCount = int64(fileCount - min(fileCount/4, maxTransientFileCount))
	cacheSize := cmp.Or(options.CacheSize, defaultCacheSize)
	s.cache = newCache(cacheSize - cacheSize/16)
	// The constructors fail only for a capacity below 1.
	s.receivedSegments, _ = lru.New[pageKey, []byte](maxReceivedSegmentCount)
	s.pages, _ = lru.New[pageKey, []byte](int(min(max(cacheSize/16/s.blockSize, minPageCount), maxPageCount)))
	s.handles, _ = simplelru.NewLRU(fileCount, func(_ FileKey, evicted *handle) { evicted.release() })
	return s, nil
}

func (s *Store) loadCatalog() error {
	names, err := s.disk.fs.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	// A killed process may have left a rename that is visible and not durable.
	if err := s.disk.fs.SyncDirectory(directory); err != nil && !errors.Is(err, syscall.EROFS) {
		return err
	}
	for _, name := range names {
		// The names are sorted, so a complete file supersedes a partial one with the same key.
		if key, complete, ok := parseName(name); ok && complete {
			s.setState(key, stateComplete)
		} else if ok {
			s.setState(key, statePartial)
			s.catalog[key.Partition][key].hasLostWrites.Store(true)
		}
	}
	return nil
}

// Close waits for running calls and releases every file. Later calls that need I/O fail.
func (s *Store) Close() error {
	s.gate.Lock()
	defer s.gate.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	for unfinished := range s.openMerges.Range {
		unfinished.(*Merge).closeIterator()
	}
	for unfinished := range s.writers {
		unfinished.close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handles.Purge()
	return nil
}

// GetFreeBytes returns the free space of the disk, which is 0 if the disk fails.
func (s *Store) GetFreeBytes() int64 {
	size, _ := s.disk.fs.GetFreeBytes()
	return size
}

// runOpen runs call unless the store is closed. Calls to it must not nest.
func (s *Store) runOpen(call func() error) error {
	s.gate.RLock()
	defer s.gate.RUnlock()
	if s.closed {
		return errClosed
	}
	return call()
}
