package generated

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// GetPayloadEnd returns the offset of the digest tree.
func GetPayloadEnd(file *model.TableFile) int64 {
	return (file.PayloadSize + file.BlockSize - 1) / file.BlockSize * file.BlockSize
}

// HashBlocks returns the hash of each block of data, which does not depend on the partition.
func HashBlocks(data []byte, blockSize int64) (hashes []xxh3.Uint128) {
	for block := range slices.Chunk(data, int(blockSize)) {
		hashes = append(hashes, xxh3.Hash128(block))
	}
	return hashes
}

// BuildDigestTree follows the format in the comment of package table. hashes are those of the payload's blocks.
func BuildDigestTree(partition int, file *model.TableFile, hashes []xxh3.Uint128) (pages []byte, root model.Digest) {
	var input []byte
	for block := uint64(0); ; {
		var level []byte
		for _, hash := range hashes {
			input = input[:0]
			for _, field := range [...]uint64{hash.Lo, hash.Hi, 1, uint64(partition), uint64(file.ID.Ballot), file.ID.Sequence, uint64(file.ID.Part), block} {
				input = binary.LittleEndian.AppendUint64(input, field)
			}
			root = xxh3.Hash128(input).Bytes()
			level = append(level, root[:]...)
			block++
		}
		if len(hashes) == 1 {
			return pages, root
		}
		level = append(level, make([]byte, (file.BlockSize-int64(len(level))%file.BlockSize)%file.BlockSize)...)
		pages, hashes = append(pages, level...), HashBlocks(level, file.BlockSize)
	}
}
