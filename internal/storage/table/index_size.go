package table

import "github.com/pinecrest-freight/salvor/internal/storage/vfs"

// An sstable's index has the last key of each data block in an index block, and the last key of each index block in one
// top-level block. Every lookup needs that block, so it must stay far below the size of the cache. Its compressed size
// on the disk says nothing about that.
const (
	maxTopLevelIndexSize = 512 << 10
	// topLevelBytesPerBlock is the size of the top level for each data block, if the keys are long.
	topLevelBytesPerBlock = 32
)

// indexEstimate follows the uncompressed size of the index of a file that is being written.
type indexEstimate struct {
	dataBlockSize, indexBlockSize int
	// dataSize and indexSize are those of the unfinished blocks.
	dataSize, indexSize, topLevelSize int
}

// newIndexEstimate selects the size of the index blocks for keys of keySize bytes.
func newIndexEstimate(dataBlockSize, keySize int) indexEstimate {
	return indexEstimate{dataBlockSize: dataBlockSize, indexBlockSize: max(vfs.SectorSize, keySize*keySize/topLevelBytesPerBlock)}
}

func (e *indexEstimate) addRecord(r *record) {
	if e.dataSize += len(r.key) + len(r.value); e.dataSize < e.dataBlockSize {
		return
	}
	if e.dataSize, e.indexSize = 0, e.indexSize+len(r.key); e.indexSize >= e.indexBlockSize {
		e.indexSize, e.topLevelSize = 0, e.topLevelSize+len(r.key)
	}
}

func (e *indexEstimate) isFull() bool { return e.topLevelSize >= maxTopLevelIndexSize }
