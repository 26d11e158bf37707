package table

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"
)

// The sstable's index holds a hash of each block of the data region. The digest tree covers the index, so a lookup needs
// no digest page. An index entry is written before the blocks that hold its records are complete. Its block property
// therefore covers the blocks that were completed since the previous entry, and a reader uses the entries that follow.

const blockHashSize = 8

// blockHashes holds the verified hashes of consecutive blocks from first on.
type blockHashes struct {
	first int64
	data  []byte
}

func (h *blockHashes) getEnd() int64 { return h.first + int64(len(h.data)/blockHashSize) }

func (h *blockHashes) matchesBlock(block int64, content []byte) bool {
	return h.first <= block && block < h.getEnd() && binary.LittleEndian.Uint64(h.data[(block-h.first)*blockHashSize:]) == xxh3.Hash(content)
}

// addProperties takes those of the next index entry: an identifier, a length and the hashes. The tables of 3dd9de4 and earlier have none.
func (h *blockHashes) addProperties(properties []byte) {
	if len(properties) > 0 {
		_, lengthSize := binary.Uvarint(properties[1:])
		h.data = append(h.data, properties[1+lengthSize:]...)
	}
}

// hashCollector is the sstable.BlockPropertyCollector of block hashes.
type hashCollector struct {
	// content is the written part of the next block. Its capacity is the block size.
	content, hashes []byte
}

func (c *hashCollector) addPayload(data []byte) {
	for missing := cap(c.content) - len(c.content); len(data) >= missing; missing = cap(c.content) {
		c.hashes = binary.LittleEndian.AppendUint64(c.hashes, xxh3.Hash(append(c.content, data[:missing]...)))
		c.content, data = c.content[:0], data[missing:]
	}
	c.content = append(c.content, data...)
}

func (c *hashCollector) FinishDataBlock(buffer []byte) ([]byte, error) {
	buffer, c.hashes = append(buffer, c.hashes...), c.hashes[:0]
	return buffer, nil
}

func (*hashCollector) Name() string                                   { return "salvor.hashes" }
func (*hashCollector) AddPointKey(sstable.InternalKey, []byte) error  { return nil }
func (*hashCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*hashCollector) SupportsSuffixReplacement() bool                { return false }
func (*hashCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*hashCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*hashCollector) FinishTable(buffer []byte) ([]byte, error)      { return buffer, nil }

func (*hashCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}
