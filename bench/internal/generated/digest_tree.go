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
	var input [64]byte
	for index, field := range [...]uint64{1, uint64(partition), uint64(file.ID.Ballot), file.ID.Sequence, uint64(file.ID.Part)} {
		binary.LittleEndian.PutUint64(input[16+8*index:], field)
	}
	const digestSize = len(model.Digest{})
	for block := uint64(0); ; {
		level := make([]byte, (int64(len(hashes)*digestSize)+file.BlockSize-1)/file.BlockSize*file.BlockSize)
		for index, hash := range hashes {
			binary.LittleEndian.PutUint64(input[0:], hash.Lo)
			binary.LittleEndian.PutUint64(input[8:], hash.Hi)
			binary.LittleEndian.PutUint64(input[56:], block)
			digest := xxh3.Hash128(input[:])
			binary.BigEndian.PutUint64(level[index*digestSize:], digest.Hi)
			binary.BigEndian.PutUint64(level[index*digestSize+8:], digest.Lo)
			block++
		}
		if len(hashes) == 1 {
			return pages, model.Digest(level)
		}
		pages, hashes = append(pages, level...), HashBlocks(level, file.BlockSize)
	}
}
