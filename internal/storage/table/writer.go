package table

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	writeBufferSize = 512 << 10
	// maxKeysPerFile bounds the size of a filter when entries are small.
	maxKeysPerFile = 1 << 20
)

// writer writes one file from keys in ascending order.
type writer struct {
	store      *Store
	partition  model.PartitionID
	descriptor model.TableFile
	path       string
	file       vfs.File
	table      *sstable.Writer
	keyCount   int
	lastKey    []byte
	// keyHashes is the input of the filter of formatWithHeaders.
	keyHashes []uint64
	expiries  expiryDistribution
	index     indexEstimate
	hashes    hashCollector

	// buffer holds the bytes from flushedSize on, and digests covers the blocks before them.
	buffer      []byte
	flushedSize int64
	syncedSize  int64
	digests     []byte
	// finishing keeps the sstable's metadata in buffer, from which the mirror is copied.
	finishing bool
}

// newWriter prepares the index for keys of about keySize bytes.
func (s *Store) newWriter(partition model.PartitionID, id model.FileID, format uint8, isOldest bool, keySize int) (*writer, error) {
	w := &writer{
		store: s, partition: partition, index: newIndexEstimate(int(s.blockSize), keySize),
		descriptor: model.TableFile{ID: id, Format: format, BlockSize: s.blockSize},
		hashes:     hashCollector{content: make([]byte, 0, s.blockSize)},
		path:       FileKey{Partition: partition, ID: id}.GetPath(false),
	}
	var err error
	if w.file, err = s.openDescriptor(s.disk.create, w.path); err != nil {
		return nil, err
	}
	options := sstable.WriterOptions{
		BlockSize: int(s.blockSize), IndexBlockSize: w.index.indexBlockSize, Comparer: comparer,
		Compression: sstable.SnappyCompression, TableFormat: tableFormat,
		BlockPropertyCollectors: []func() sstable.BlockPropertyCollector{func() sstable.BlockPropertyCollector { return &w.hashes }},
	}
	// A lookup reads such a filter whole, and that of the oldest run would be the largest.
	if format == formatWithoutHeaders && !isOldest {
		options.FilterPolicy = filterPolicy
	}
	w.table = sstable.NewWriter(writable{w}, options)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writers[w] = struct{}{}
	return w, nil
}

func (w *writer) addRecord(r *record) error {
	if w.keyCount == 0 {
		w.descriptor.SmallestKey = string(r.key)
	}
	w.keyCount++
	w.expiries.addRecord(r)
	w.index.addRecord(r)
	w.lastKey = encodeKey(w.lastKey[:0], r.key)
	if w.descriptor.Format == formatWithHeaders {
		w.keyHashes = append(w.keyHashes, xxh3.Hash(r.key))
	}
	key, value := encodeRecord(r, w.lastKey, w.descriptor.Format)
	return w.table.Raw().Add(key, value, false)
}

func (w *writer) isFull(fileSize uint64) bool {
	return w.keyCount >= maxKeysPerFile || w.index.isFull() || w.table.Raw().EstimatedSize() >= fileSize
}

// appendDigests appends the digests of the whole blocks in data, which start at the byte offset.
func (w *writer) appendDigests(digests, data []byte, offset int64) []byte {
	block := offset / w.descriptor.BlockSize
	for content := range slices.Chunk(data, int(w.descriptor.BlockSize)) {
		digest := computeDigest(w.partition, w.descriptor.ID, block, content)
		digests = append(digests, digest[:]...)
		block++
	}
	return digests
}

func (w *writer) flushBlocks() error {
	data := w.buffer[:len(w.buffer)-len(w.buffer)%int(w.descriptor.BlockSize)]
	w.digests = w.appendDigests(w.digests, data, w.flushedSize)
	if _, err := w.file.WriteAt(data, w.flushedSize); err != nil {
		return err
	}
	w.flushedSize += int64(len(data))
	w.buffer = append(w.buffer[:0], w.buffer[len(data):]...)
	if w.flushedSize-w.syncedSize < syncInterval {
		return w.store.disk.runSync(w.file.WriteBack)
	}
	w.syncedSize = w.flushedSize
	return w.store.disk.runSync(w.file.Sync)
}

// finish makes the file durable and complete. At least one key must have been added.
func (w *writer) finish() (model.TableFile, error) {
	w.finishing = true
	if err := w.table.Close(); err != nil {
		return model.TableFile{}, err
	}
	metadata, err := w.table.Metadata()
	if err != nil {
		return model.TableFile{}, err
	}
	file := &w.descriptor
	file.LargestKey, file.ExpiryQuantiles = string(decodeKey(w.lastKey)), w.expiries.computeQuantiles()
	file.PayloadSize, file.DataSize = int64(metadata.Size), int64(metadata.Properties.DataSize)
	if file.Format == formatWithHeaders {
		w.buffer = appendFilter(w.buffer, file, w.keyHashes)
	}
	layout := computeLayout(file)
	file.Size = layout.getFileSize()
	w.appendTree(layout)
	w.buffer = append(w.buffer, w.buffer[layout.mirrorStart*layout.BlockSize-w.flushedSize:]...)
	if _, err := w.file.WriteAt(w.buffer, w.flushedSize); err != nil {
		return model.TableFile{}, err
	}
	if err := w.store.disk.runSync(w.file.Sync); err != nil {
		return model.TableFile{}, err
	}
	w.close()
	return *file, w.store.publishFile(w.path, GetKey(w.partition, file))
}

// appendTree pads the payload in the buffer, appends each level of pages, and sets the file's digest.
func (w *writer) appendTree(layout Layout) {
	digests, levelStart := w.digests, 0
	for index, level := range layout.levels {
		if index > 0 {
			w.buffer, digests = append(w.buffer, digests...), nil
		}
		levelEnd := int(level.GetEnd()*layout.BlockSize - w.flushedSize)
		w.buffer = append(w.buffer, make([]byte, levelEnd-len(w.buffer))...)
		digests = w.appendDigests(digests, w.buffer[levelStart:], w.flushedSize+int64(levelStart))
		levelStart = levelEnd
	}
	w.descriptor.Digest = model.Digest(digests)
}

// close releases the file and the sstable writer's goroutine. It is idempotent.
func (w *writer) close() {
	if !w.finishing {
		w.finishing = true
		_ = w.table.Close() // The output is discarded.
	}
	w.store.mutex.Lock()
	_, open := w.store.writers[w]
	delete(w.store.writers, w)
	w.store.mutex.Unlock()
	if open {
		w.store.closeDescriptor(w.file)
	}
}

// writable receives the payload from package sstable.
type writable struct{ writer *writer }

func (o writable) Write(data []byte) error {
	w := o.writer
	w.hashes.addPayload(data)
	if cap(w.buffer)-len(w.buffer) < len(data) {
		w.buffer = slices.Grow(w.buffer, max(len(data), len(w.buffer))) // append would grow it by a quarter.
	}
	w.buffer = append(w.buffer, data...)
	if w.finishing || len(w.buffer) < writeBufferSize {
		return nil
	}
	return w.flushBlocks()
}

func (writable) Finish() error { return nil }
func (writable) Abort()        {}
