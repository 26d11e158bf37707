package table

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	tableFormat = sstable.TableFormatPebblev2
	// footerSize is that of tableFormat: a checksum type, the handles of the metaindex and the index, and a magic number.
	footerSize   = 53
	filterPolicy = bloom.FilterPolicy(10)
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

// isIndexBlock takes the first entry of the top level of an index. The first data block starts the file.
func isIndexBlock(first block.Handle) bool { return first.Offset != 0 }

// payloadReader reads the payload of one file. Each result is valid until the next call.
type payloadReader struct {
	verifier
	minReadSize int64
	// verified holds the verified payload from verifiedOffset.
	verified       []byte
	verifiedOffset int64
	decompressed   []byte
}

func (h *handle) newPayloadReader() *payloadReader {
	return &payloadReader{verifier: verifier{handle: h}}
}

// reset selects another file, and keeps the buffers.
func (r *payloadReader) reset(h *handle) {
	*r = payloadReader{verifier: verifier{handle: h}, verified: r.verified[:0], decompressed: r.decompressed}
}

// readRange returns size verified bytes from offset on.
func (r *payloadReader) readRange(offset, size int64) ([]byte, error) {
	end := offset + size
	if offset < 0 || end < offset || end > r.descriptor.PayloadSize {
		return nil, fmt.Errorf("%d bytes from offset %d are outside the payload of table %v", size, offset, r.descriptor.ID)
	}
	if offset < r.verifiedOffset || end > r.verifiedOffset+int64(len(r.verified)) {
		// An error in a block that was only read ahead is ignored until that block is needed.
		err := r.fillBuffer(offset, min(max(end, offset+r.minReadSize), r.descriptor.PayloadSize))
		if err != nil && end > r.verifiedOffset+int64(len(r.verified)) {
			return nil, err
		}
	}
	return r.verified[offset-r.verifiedOffset:][:size], nil
}

// fillBuffer reads the blocks that overlap the byte range from start to end, up to the first bad one.
func (r *payloadReader) fillBuffer(start, end int64) error {
	blockSize := r.layout.BlockSize
	r.verifiedOffset = start / blockSize * blockSize
	size := divideRoundingUp(end, blockSize)*blockSize - r.verifiedOffset
	r.verified = slices.Grow(r.verified[:0], int(size))
	return r.readBlocks(start/blockSize, r.verified[:size], func(_ int64, data []byte, err error) error {
		if err == nil {
			r.verified = r.verified[:len(r.verified)+len(data)]
		}
		return err
	})
}

func (r *payloadReader) readFooter() (metaindex, index block.Handle, err error) {
	footer, err := r.readRange(cmp.Or(r.descriptor.SSTableSize, r.descriptor.PayloadSize)-footerSize, footerSize)
	if err != nil {
		return metaindex, index, err
	}
	if magic, _ := tableFormat.AsTuple(); !bytes.HasSuffix(footer, []byte(magic)) {
		return metaindex, index, fmt.Errorf("table %v has no sstable footer at the offset that its descriptor gives", r.descriptor.ID)
	}
	metaindex, length := block.DecodeHandle(footer[1:])
	index, _ = block.DecodeHandle(footer[1+length:])
	return metaindex, index, nil
}

// readSSTableBlock returns the verified and decompressed content of a block.
func (r *payloadReader) readSSTableBlock(location block.Handle) ([]byte, error) {
	stored, err := r.readRange(int64(location.Offset), int64(location.Length)+block.TrailerLen)
	if err != nil {
		return nil, err
	}
	stored, indicator := stored[:location.Length], block.CompressionIndicator(stored[location.Length])
	if indicator == block.NoCompressionIndicator {
		return stored, nil
	}
	size, err := block.DecompressedLen(indicator, stored)
	if err != nil {
		return nil, err
	}
	r.decompressed = slices.Grow(r.decompressed[:0], size)[:size]
	return r.decompressed, block.DecompressInto(indicator, stored, r.decompressed)
}
