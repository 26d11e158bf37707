package main

import (
	"encoding/binary"
	"log"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

func getTablePath(directory string, partition int, file *model.TableFile) string {
	return filepath.Join(directory, table.GetKey(model.PartitionID(partition), file).GetPath(true))
}

// getPayloadEnd returns the offset of the digest tree.
func getPayloadEnd(file *model.TableFile) int64 {
	return (file.PayloadSize + file.BlockSize - 1) / file.BlockSize * file.BlockSize
}

// cloneTable copies a table of partition 0 to the other partitions, and returns the descriptors by partition. A block's digest
// covers its partition, so a hard link would fail verification. Each copy shares the payload's extents, and has its own digest tree.
func cloneTable(directory string, original model.TableFile, partitionCount int) []model.TableFile {
	source := requireResult(os.Open(getTablePath(directory, 0, &original)))
	defer source.Close()
	blockSize := original.BlockSize
	payloadEnd, metadataStart := getPayloadEnd(&original), original.DataSize/blockSize*blockSize
	payload := make([]byte, payloadEnd)
	requireResult(source.ReadAt(payload, 0))
	hashes := hashBlocks(payload, blockSize)
	if _, root := buildDigestTree(0, &original, hashes); root != original.Digest {
		log.Fatalf("table %v has the root digest %x, but buildDigestTree computes %x", original.ID, original.Digest, root)
	}

	files := slices.Repeat([]model.TableFile{original}, partitionCount)
	for partition := 1; partition < partitionCount; partition++ {
		var pages []byte
		pages, files[partition].Digest = buildDigestTree(partition, &original, hashes)
		target, treeSize := requireResult(os.Create(getTablePath(directory, partition, &files[partition]))), int64(len(pages))
		requireSuccess(target.Truncate(original.Size)) // XFS preallocates space after a write that extends a file.
		cloneRange(target, 0, source, 0, payloadEnd)
		cloneRange(target, payloadEnd+treeSize, source, metadataStart, payloadEnd-metadataStart)
		requireResult(target.WriteAt(pages, payloadEnd))
		cloneRange(target, original.Size-treeSize, target, payloadEnd, treeSize)
		requireSuccess(target.Close())
	}
	return files
}

func cloneRange(target *os.File, targetOffset int64, source *os.File, sourceOffset, size int64) {
	extent := unix.FileCloneRange{Src_fd: int64(source.Fd()), Src_offset: uint64(sourceOffset), Src_length: uint64(size), Dest_offset: uint64(targetOffset)}
	if err := unix.IoctlFileCloneRange(int(target.Fd()), &extent); err != nil {
		log.Fatalf("reflink %d bytes of %s to %s: %v", size, source.Name(), target.Name(), err)
	}
}

func hashBlocks(data []byte, blockSize int64) (hashes []xxh3.Uint128) {
	for block := range slices.Chunk(data, int(blockSize)) {
		hashes = append(hashes, xxh3.Hash128(block))
	}
	return hashes
}

// buildDigestTree follows the format in the comment of package table. hashes are those of the payload's blocks.
func buildDigestTree(partition int, file *model.TableFile, hashes []xxh3.Uint128) (pages []byte, root model.Digest) {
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
		pages, hashes = append(pages, level...), hashBlocks(level, file.BlockSize)
	}
}
