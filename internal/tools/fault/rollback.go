package fault

import (
	"errors"
	"math/rand/v2"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

var zeroSector [vfs.SectorSize]byte

// contentRollback applies content records, newest first.
type contentRollback struct {
	device device
	paths  map[uint64]string // by inode
	random *rand.Rand        // nil unless the writes tear
	files  map[uint64]*fileRollback
}

type fileRollback struct {
	file vfs.File
	// durableSize is the old size in the oldest record so far.
	volatileSize, durableSize int64
	isTorn                    bool
	seed                      uint64
}

func (c *contentRollback) revertRecord(r record) error {
	rollback := c.files[r.inode]
	if rollback == nil {
		filePath, exists := c.paths[r.inode]
		if !exists {
			return nil
		}
		file, err := c.device.Open(filePath)
		if err != nil {
			return err
		}
		rollback = &fileRollback{file: file, isTorn: c.random != nil}
		c.files[r.inode] = rollback
		if rollback.isTorn {
			rollback.seed = c.random.Uint64()
		}
		if rollback.volatileSize, err = file.Size(); err != nil {
			return err
		}
	}
	rollback.durableSize = r.oldSize
	return rollback.restoreRange(r.offset, r.offset+r.length, r.payload)
}

// closeFiles sets the size of each file so far, and closes it. The files are independent, so the order of
// the map has no effect.
func (c *contentRollback) closeFiles() error {
	var err error
	for _, rollback := range c.files {
		err = errors.Join(err, rollback.restoreSize(), rollback.file.Close())
	}
	clear(c.files)
	return err
}

// drawBit is a pure function of the seed and key.
func (f *fileRollback) drawBit(key int64) bool {
	return rand.NewPCG(f.seed, uint64(key)).Uint64()&1 == 1
}

// keepsSector reports whether the sector that contains offset keeps its unsynced content.
func (f *fileRollback) keepsSector(offset int64) bool {
	index := offset / vfs.SectorSize
	return f.isTorn && index*vfs.SectorSize < f.volatileSize && f.drawBit(index)
}

func getSectorEnd(offset int64) int64 { return offset - offset%vfs.SectorSize + vfs.SectorSize }

// restoreRange writes oldContent, or zeros if it is empty, to the sectors of [start, end) that are not kept.
func (f *fileRollback) restoreRange(start, end int64, oldContent []byte) error {
	for offset := start; offset < end; offset = getSectorEnd(offset) {
		if f.keepsSector(offset) {
			continue
		}
		data := zeroSector[:min(getSectorEnd(offset), end)-offset]
		if len(oldContent) > 0 {
			data = oldContent[offset-start:][:len(data)]
		}
		if _, err := f.file.WriteAt(data, offset); err != nil {
			return err
		}
	}
	return nil
}

// restoreSize truncates the file to its durable size. A torn file instead keeps its unsynced size, or
// ends after its last kept sector; appended sectors that are not kept become zeros.
func (f *fileRollback) restoreSize() error {
	const sizeKey = -1
	size := f.durableSize
	if f.isTorn && f.drawBit(sizeKey) {
		size = f.volatileSize
	} else if f.isTorn {
		for offset := f.durableSize; offset < f.volatileSize; offset = getSectorEnd(offset) {
			if f.keepsSector(offset) {
				size = min(getSectorEnd(offset), f.volatileSize)
			}
		}
	}
	return errors.Join(f.restoreRange(f.durableSize, size, nil), f.file.Truncate(size))
}
