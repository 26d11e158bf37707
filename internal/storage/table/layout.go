package table

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// formatWithoutHeaders is that of cluster versions 1 and 2. formatWithHeaders adds record headers and a segmented filter.
	formatWithoutHeaders, formatWithHeaders = 1, 2
	// digestVersion is the same for both formats.
	digestVersion = 1
	digestSize    = int64(len(model.Digest{}))

	minBlockSize   = 64
	maxBlockSize   = 256 << 10
	maxPayloadSize = 1 << 30
)

// Span is a range of block indexes.
type Span struct {
	First, Count int64
}

// GetEnd returns the index after the span's last block.
func (s Span) GetEnd() int64 { return s.First + s.Count }

// Contains reports whether block is in the span.
func (s Span) Contains(block int64) bool { return s.First <= block && block < s.GetEnd() }

// Layout is the geometry of one file.
type Layout struct {
	BlockSize int64
	// BlockCount counts each mirrored block once. The last block is the root.
	BlockCount int64
	// levels holds the payload's blocks, then each level of pages up to the root.
	levels []Span
	// mirrorStart is the first mirrored block. Every later block is mirrored too.
	mirrorStart int64
}

// NewLayout validates the descriptor of a file and returns its geometry.
func NewLayout(file *model.TableFile) (Layout, error) {
	if file.Format != formatWithoutHeaders && file.Format != formatWithHeaders {
		return Layout{}, fmt.Errorf("table %v has format %d, expected %d or %d", file.ID, file.Format, formatWithoutHeaders, formatWithHeaders)
	}
	_, segmentCount := getFilterExtent(file)
	hasFilter := file.DataSize < file.SSTableSize && file.SSTableSize < file.PayloadSize && segmentCount > 0
	if file.Format == formatWithHeaders && !hasFilter || file.Format == formatWithoutHeaders && file.SSTableSize != 0 {
		return Layout{}, fmt.Errorf("table %v of format %d has the invalid sstable size %d", file.ID, file.Format, file.SSTableSize)
	}
	if err := checkBlockSize(file.BlockSize); err != nil {
		return Layout{}, fmt.Errorf("table %v: %w", file.ID, err)
	}
	if file.DataSize < 0 || file.DataSize >= file.PayloadSize || file.PayloadSize > maxPayloadSize {
		return Layout{}, fmt.Errorf("table %v has data size %d and payload size %d, expected 0 <= data < payload <= %d",
			file.ID, file.DataSize, file.PayloadSize, maxPayloadSize)
	}
	layout := computeLayout(file)
	if layout.getFileSize() != file.Size {
		return Layout{}, fmt.Errorf("table %v has size %d, expected %d", file.ID, file.Size, layout.getFileSize())
	}
	return layout, nil
}

func checkBlockSize(size int64) error {
	if size < minBlockSize || size > maxBlockSize || size%digestSize != 0 {
		return fmt.Errorf("block size %d is not a multiple of %d from %d to %d", size, digestSize, minBlockSize, maxBlockSize)
	}
	return nil
}

func computeLayout(file *model.TableFile) Layout {
	layout := Layout{BlockSize: file.BlockSize, mirrorStart: file.DataSize / file.BlockSize}
	level := Span{Count: divideRoundingUp(file.PayloadSize, file.BlockSize)}
	layout.levels = append(make([]Span, 0, 3), level)
	for level.Count > 1 {
		level = Span{First: level.GetEnd(), Count: divideRoundingUp(level.Count, layout.getFanOut())}
		layout.levels = append(layout.levels, level)
	}
	layout.BlockCount = level.GetEnd()
	if layout.BlockCount == 1 {
		layout.mirrorStart = 1
	}
	return layout
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// IsPage reports whether block holds the digests of other blocks.
func (l Layout) IsPage(block int64) bool { return block >= l.levels[0].Count }

// ContainsSpan reports whether span is a nonempty range of the file's blocks.
func (l Layout) ContainsSpan(span Span) bool {
	return span.First >= 0 && span.Count > 0 && span.Count <= l.BlockCount-span.First
}

// GetOffsets returns the one or two byte offsets at which block is stored.
func (l Layout) GetOffsets(block int64) []int64 {
	if block < l.mirrorStart {
		return []int64{block * l.BlockSize}
	}
	return []int64{block * l.BlockSize, l.getMirrorOffset(block)}
}

// AffectsAllKeys reports whether the loss of block makes sstable metadata unreadable.
func (l Layout) AffectsAllKeys(block int64) bool {
	return l.BlockCount == 1 || l.getPayloadSpan(block).GetEnd() > l.mirrorStart
}

func (l Layout) getFanOut() int64 { return l.BlockSize / digestSize }

func (l Layout) getMirrorOffset(block int64) int64 {
	return (l.BlockCount + block - l.mirrorStart) * l.BlockSize
}

func (l Layout) getFileSize() int64 { return l.getMirrorOffset(l.BlockCount) }

func (l Layout) getLevel(block int64) int {
	level := 0
	for !l.levels[level].Contains(block) {
		level++
	}
	return level
}

// getParent returns the page that holds the digest of a block other than the root, and the digest's
// offset in that page.
func (l Layout) getParent(block int64) (page, offset int64) {
	level := l.getLevel(block)
	index := block - l.levels[level].First
	return l.levels[level+1].First + index/l.getFanOut(), index % l.getFanOut() * digestSize
}

// getPayloadSpan returns the payload blocks that cannot be read without block. The span may extend past
// the payload's end.
func (l Layout) getPayloadSpan(block int64) Span {
	level := l.getLevel(block)
	span := Span{First: block - l.levels[level].First, Count: 1}
	for range level {
		span = Span{First: span.First * l.getFanOut(), Count: span.Count * l.getFanOut()}
	}
	return span
}

func computeDigest(partition model.PartitionID, id model.FileID, block int64, data []byte) model.Digest {
	hash := xxh3.Hash128(data)
	var buffer [64]byte
	for index, field := range [...]uint64{
		hash.Lo, hash.Hi, digestVersion, uint64(partition), uint64(id.Ballot), id.Sequence, uint64(id.Part), uint64(block),
	} {
		binary.LittleEndian.PutUint64(buffer[8*index:], field)
	}
	return xxh3.Hash128(buffer[:]).Bytes()
}
