package table

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	filterPolicy  = bloom.FilterPolicy(10)
	readAheadSize = 128 << 10
)

// comparer does not shorten index separators: each is the last key of its data block. The index then
// gives the exact keys of a lost block, and a lookup never touches the neighbouring block.
var comparer = func() *pebble.Comparer {
	result := *pebble.DefaultComparer
	result.Name = "salvor.bytewise"
	result.Separator = func(buffer, key, _ []byte) []byte { return append(buffer, key...) }
	result.Successor = func(buffer, key []byte) []byte { return append(buffer, key...) }
	return &result
}()

// encodeKey appends the stored form of key. It has a prefix because sstables allow no empty key.
func encodeKey(buffer, key []byte) []byte { return append(append(buffer, 'k'), key...) }

func decodeKey(stored []byte) []byte { return stored[1:] }

// getReader returns the file's sstable reader. The reader owns no resource, so it is never closed.
func (h *handle) getReader() (*sstable.Reader, error) {
	if reader := h.reader.Load(); reader != nil {
		return reader, nil
	}
	options := h.store.readerOptions
	assignNumber(&options.CacheOpts.FileNum, h.entry.cacheNumber)
	reader, err := sstable.NewReader(context.Background(), payload{h}, options)
	if err == nil {
		h.reader.Store(reader)
	}
	return reader, err
}

// assignNumber sets a field whose type is internal to Pebble.
func assignNumber[T ~uint64](field *T, value uint64) { *field = T(value) }

// payload presents the verified payload of a file to package sstable.
type payload struct{ handle *handle }

func (p payload) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	return p.NewReadHandle(objstorage.NoReadBefore).ReadAt(ctx, buffer, offset)
}

func (p payload) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return &payloadReader{verifier: verifier{handle: p.handle}}
}

func (p payload) Size() int64 {
	return cmp.Or(p.handle.descriptor.SSTableSize, p.handle.descriptor.PayloadSize)
}

func (p payload) Close() error { return nil }

type payloadReader struct {
	verifier
	minReadSize int64
	// verified holds the verified payload from verifiedOffset.
	verified       []byte
	verifiedOffset int64
}

func (r *payloadReader) ReadAt(_ context.Context, buffer []byte, offset int64) error {
	end := offset + int64(len(buffer))
	if offset < r.verifiedOffset || end > r.verifiedOffset+int64(len(r.verified)) {
		// An error in a block that was only read ahead is ignored until that block is needed.
		err := r.fillBuffer(offset, min(max(end, offset+r.minReadSize), r.descriptor.PayloadSize))
		if err != nil && end > r.verifiedOffset+int64(len(r.verified)) {
			return err
		}
	}
	copy(buffer, r.verified[offset-r.verifiedOffset:])
	return nil
}

// fillBuffer reads the blocks that overlap the byte range from start to end, up to the first bad one.
func (r *payloadReader) fillBuffer(start, end int64) error {
	blockSize := r.layout.BlockSize
	r.verifiedOffset = start / blockSize * blockSize
	size := divideRoundingUp(end, blockSize)*blockSize - r.verifiedOffset
	if int64(cap(r.verified)) < size {
		r.verified = make([]byte, size)
	}
	r.verified = r.verified[:0]
	return r.readBlocks(start/blockSize, r.verified[:size], func(_ int64, data []byte, err error) error {
		if err == nil {
			r.verified = r.verified[:len(r.verified)+len(data)]
		}
		return err
	})
}

func (r *payloadReader) SetupForCompaction()                          { r.minReadSize = readAheadSize }
func (r *payloadReader) RecordCacheHit(context.Context, int64, int64) {}
func (r *payloadReader) Close() error                                 { return nil }
