package main

import (
	"log"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// cloneTables calls cloneTable for each of originals, and returns the tables by partition.
func cloneTables(directory string, originals []model.TableFile, partitionCount int) [][]model.TableFile {
	manifests := make([][]model.TableFile, partitionCount)
	for partition := range manifests {
		manifests[partition] = make([]model.TableFile, len(originals))
	}
	var cloners errgroup.Group
	cloners.SetLimit(runtime.GOMAXPROCS(0))
	for index, original := range originals {
		cloners.Go(func() error {
			for partition, file := range cloneTable(directory, original, partitionCount) {
				manifests[partition][index] = file
			}
			return nil
		})
	}
	must.Succeed(cloners.Wait())
	return manifests
}

// cloneTable copies a table of partition 0 to the other partitions, and returns the descriptors by partition. A block's digest
// covers its partition, so a hard link would fail verification. Each copy shares the payload's extents, and has its own digest tree.
func cloneTable(directory string, original model.TableFile, partitionCount int) []model.TableFile {
	source := must.Get(os.Open(generated.GetTablePath(directory, 0, &original)))
	defer source.Close()
	blockSize := original.BlockSize
	payloadEnd, metadataStart := generated.GetPayloadEnd(&original), original.DataSize/blockSize*blockSize
	payload := make([]byte, payloadEnd)
	must.Get(source.ReadAt(payload, 0))
	hashes := generated.HashBlocks(payload, blockSize)
	if _, root := generated.BuildDigestTree(0, &original, hashes); root != original.Digest {
		log.Fatalf("table %v has the root digest %x, but generated.BuildDigestTree computes %x", original.ID, original.Digest, root)
	}

	files := slices.Repeat([]model.TableFile{original}, partitionCount)
	for partition := 1; partition < partitionCount; partition++ {
		var pages []byte
		pages, files[partition].Digest = generated.BuildDigestTree(partition, &original, hashes)
		target, treeSize := must.Get(os.Create(generated.GetTablePath(directory, partition, &files[partition]))), int64(len(pages))
		must.Succeed(target.Truncate(original.Size)) // XFS preallocates space after a write that extends a file.
		cloneRange(target, 0, source, 0, payloadEnd)
		cloneRange(target, payloadEnd+treeSize, source, metadataStart, payloadEnd-metadataStart)
		must.Get(target.WriteAt(pages, payloadEnd))
		cloneRange(target, original.Size-treeSize, target, payloadEnd, treeSize)
		must.Succeed(target.Close())
	}
	return files
}

func cloneRange(target *os.File, targetOffset int64, source *os.File, sourceOffset, size int64) {
	extent := unix.FileCloneRange{Src_fd: int64(source.Fd()), Src_offset: uint64(sourceOffset), Src_length: uint64(size), Dest_offset: uint64(targetOffset)}
	if err := unix.IoctlFileCloneRange(int(target.Fd()), &extent); err != nil {
		log.Fatalf("reflink %d bytes of %s to %s: %v", size, source.Name(), target.Name(), err)
	}
}
