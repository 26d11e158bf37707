package table

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// readMode tells a cursor where to take blocks from.
type readMode uint8

const (
	// readRandom reads the blocks that the cache lacks.
	readRandom readMode = iota
	// readCached performs no I/O, and fails with errNotCached instead.
	readCached
	// readSequential reads ahead, and keeps the blocks out of the cache.
	readSequential
)

const (
	readAheadSize = 128 << 10
	// In mode readRandom, a cursor reads as far ahead as it has advanced, up to maxScanReadSize.
	maxScanReadSize = 32 << 10
)

var errNotCached = errors.New("the cache lacks a table block")

// cursor iterates over the records of one file. It opens the file at its first read from the disk, which must be within runOpen.
type cursor struct {
	store     *Store
	partition model.PartitionID
	file      *model.TableFile
	mode      readMode
	handle    *handle
	summary   summary
	// Each reader's buffers hold the current block of its kind, unless that is in the cache.
	indexReader, dataReader payloadReader
	// topLevel is used only if hasTwoLevels is set.
	hasTwoLevels    bool
	topLevel, index rowblk.IndexIter
	data            rowblk.Iter
	// following is a second iterator over the block of index.
	following  rowblk.IndexIter
	hashBuffer [4 * blockHashSize]byte
}

var cursorPool = sync.Pool{New: func() any { return &cursor{} }}

func (s *Store) newCursor(partition model.PartitionID, file *model.TableFile, mode readMode) *cursor {
	c := cursorPool.Get().(*cursor)
	c.store, c.partition, c.file, c.mode = s, partition, file, mode
	return c
}

func (c *cursor) close() {
	if c.handle != nil {
		c.handle.release()
	}
	c.handle = nil
	cursorPool.Put(c)
}

func (c *cursor) openFile() (err error) {
	if c.mode == readCached {
		return errNotCached
	}
	if c.handle == nil {
		if c.handle, err = c.store.acquireHandle(c.partition, c.file, false); err != nil {
			return err
		}
		c.indexReader.reset(c.handle)
		c.dataReader.reset(c.handle)
		if c.mode == readSequential {
			c.dataReader.minReadSize = readAheadSize
		}
	}
	return nil
}

// seekRecord sets result to the first record from storedKey on, if there is one. It is valid until the next call.
func (c *cursor) seekRecord(storedKey []byte, result *record) (isFound bool, err error) {
	if err := c.loadTopLevel(); err != nil {
		return false, err
	}
	if c.hasTwoLevels {
		if !c.topLevel.SeekGE(storedKey) {
			return false, nil
		}
		if err := c.loadIndexBlock(); err != nil {
			return false, err
		}
	}
	if !c.index.SeekGE(storedKey) {
		return false, nil
	}
	if err := c.loadDataBlock(); err != nil {
		return false, err
	}
	stored := c.data.SeekGE(storedKey, 0) // The index has the last key of the block.
	return true, result.decode(&stored.K, stored.InPlaceValue())
}

// readNextRecord is seekRecord for the record after the current one.
func (c *cursor) readNextRecord(result *record) (isFound bool, err error) {
	stored := c.data.Next()
	if stored == nil {
		if !c.index.Next() {
			if !c.hasTwoLevels || !c.topLevel.Next() {
				return false, nil
			}
			if err := c.loadIndexBlock(); err != nil {
				return false, err
			}
			c.index.First()
		}
		if reader := &c.dataReader; reader.minReadSize < maxScanReadSize {
			reader.minReadSize += c.file.BlockSize
		}
		if err := c.loadDataBlock(); err != nil {
			return false, err
		}
		stored = c.data.First()
	}
	return true, result.decode(&stored.K, stored.InPlaceValue())
}

func (c *cursor) loadTopLevel() (err error) {
	if c.summary, _ = c.store.cache.get(classSummary, cacheKey{file: c.file.Digest}); c.summary == nil {
		if err = c.openFile(); err == nil {
			c.summary, err = c.handle.getSummary()
		}
		if err != nil {
			return err
		}
	}
	if err := c.topLevel.Init(comparer, c.summary.getTopLevel(), sstable.NoTransforms); err != nil {
		return err
	}
	c.topLevel.First()
	first, err := c.topLevel.BlockHandleWithProperties()
	if c.hasTwoLevels = isIndexBlock(first.Handle); err != nil || c.hasTwoLevels {
		return err
	}
	return c.setIndexBlock(c.summary.getTopLevel())
}

func (c *cursor) loadIndexBlock() error {
	content, err := c.getBlock(&c.topLevel, func(location block.Handle) ([]byte, error) {
		c.indexReader.indexDigests = c.summary.getIndexDigests()
		return c.indexReader.readSSTableBlock(location)
	})
	if err != nil {
		return err
	}
	return c.setIndexBlock(content)
}

func (c *cursor) setIndexBlock(content []byte) error {
	return cmp.Or(c.index.Init(comparer, content, sstable.NoTransforms), c.following.Init(comparer, content, sstable.NoTransforms))
}

func (c *cursor) loadDataBlock() error {
	content, err := c.getBlock(&c.index, c.readDataBlock)
	if err != nil {
		return err
	}
	return c.data.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, content, sstable.NoTransforms)
}

// getBlock returns the block of parent's current entry. It calls read unless the block is cached.
func (c *cursor) getBlock(parent *rowblk.IndexIter, read func(block.Handle) ([]byte, error)) ([]byte, error) {
	location, err := parent.BlockHandleWithProperties()
	if err != nil {
		return nil, err
	}
	key, usesCache := cacheKey{file: c.file.Digest, offset: int64(location.Offset)}, c.mode != readSequential
	if usesCache {
		key = c.store.cache.getDataBlockKey(key.file, key.offset)
		if content, isCached := c.store.cache.get(classBlock, key); isCached {
			return content, nil
		}
	}
	if err := c.openFile(); err != nil {
		return nil, err
	}
	content, err := read(location.Handle)
	if err == nil && usesCache && c.store.cache.admitBlock(key) {
		c.store.cache.add(classBlock, key, bytes.Clone(content))
	}
	return content, err
}

// readDataBlock takes the location of the index's current entry. The last entries of an index block need a digest page.
func (c *cursor) readDataBlock(location block.Handle) ([]byte, error) {
	if reader := &c.dataReader; reader.minReadSize == 0 {
		reader.hashes = blockHashes{int64(location.Offset) / c.file.BlockSize, c.hashBuffer[:0]}
		c.following.SeekGE(c.index.Separator())
		for end := int64(location.Offset + location.Length + block.TrailerLen); reader.hashes.getEnd()*c.file.BlockSize < end && c.following.Next(); {
			entry, err := c.following.BlockHandleWithProperties()
			if err != nil {
				return nil, err
			}
			if reader.hashes.addProperties(entry.Props); int64(entry.Offset) >= end+c.file.BlockSize {
				break
			}
		}
	}
	return c.dataReader.readSSTableBlock(location)
}
