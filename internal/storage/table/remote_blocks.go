package table

import (
	"github.com/pinecrest-freight/salvor/internal/model"
)

// remoteReadSize is the size of one read of VerifyRemoteBlocks.
const remoteReadSize = 8 << 20

// ReadVerifiedBlocks fills buffer with whole blocks from the index first on. It fails with a CorruptionError at a bad one.
func (s *Store) ReadVerifiedBlocks(partition model.PartitionID, file *model.TableFile, first int64, buffer []byte) error {
	return s.useFile(partition, file, false, func(h *handle) error {
		v := verifier{handle: h}
		return v.readBlocks(first, buffer, func(_ int64, _ []byte, err error) error { return err })
	})
}

// VerifyRemoteBlocks checks a table that is not on this node, and fails with a CorruptionError at a bad block. readBlocks
// fills its buffer with the blocks from the index first on.
func VerifyRemoteBlocks(partition model.PartitionID, file *model.TableFile, readBlocks func(first int64, buffer []byte) error) error {
	layout, err := NewLayout(file)
	if err != nil {
		return err
	}
	blockSize, payloadCount := layout.BlockSize, layout.levels[0].Count
	pages := make([]byte, (layout.BlockCount-payloadCount)*blockSize)
	buffer := make([]byte, min(remoteReadSize/blockSize, layout.BlockCount)*blockSize)
	// It runs backwards, because a page follows the blocks that it covers.
	for end := layout.BlockCount; end > 0; {
		first := max(end-int64(len(buffer))/blockSize, 0)
		if err := readBlocks(first, buffer[:(end-first)*blockSize]); err != nil {
			return err
		}
		for ; end > first; end-- {
			block, expected := end-1, file.Digest
			if end < layout.BlockCount {
				page, offset := layout.getParent(block)
				expected = model.Digest(pages[(page-payloadCount)*blockSize+offset:])
			}
			data := buffer[(block-first)*blockSize:][:blockSize]
			if computeDigest(partition, file.ID, block, data) != expected {
				return &CorruptionError{Partition: partition, File: *file, Block: block}
			}
			if layout.IsPage(block) {
				copy(pages[(block-payloadCount)*blockSize:], data)
			}
		}
	}
	return nil
}
