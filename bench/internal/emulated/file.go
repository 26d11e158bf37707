package emulated

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// content tells which sectors of a table exist. The others read as zeros.
type content struct {
	key table.FileKey

	// mutex guards the fields below, and the size of the sparse file.
	mutex sync.Mutex
	// missing is true for missingCount sectors. It is nil if the table is whole.
	missing      []bool
	missingCount int64
}

func newEmptyContent(key table.FileKey) *content {
	sectorCount := key.Size / vfs.SectorSize
	return &content{key: key, missing: slices.Repeat([]bool{true}, int(sectorCount)), missingCount: sectorCount}
}

func (c *content) getStoredSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.key.Size - c.missingCount*vfs.SectorSize
}

// file is an open emulated table. The embedded sparse file has its size.
type file struct {
	vfs.KernelFile
	disk    *disk
	content *content
	// isGrown is set while the size of the sparse file is not durable.
	isGrown atomic.Bool
}

// ReadAt reads the device too: the page cache would hold much of the template, but almost nothing of a full node.
func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return vfs.NewFile(f).ReadDeviceAt(buffer, offset)
}

func (f *file) ReadDirectAt(sectors []byte, offset int64) (int, error) {
	count, err := f.disk.template.readDirectAt(f.content.key, sectors, offset)
	f.content.mutex.Lock()
	defer f.content.mutex.Unlock()
	if f.content.missingCount == 0 {
		return count, err
	}
	size, sizeErr := f.Size()
	if remaining := max(size-offset, 0); remaining < int64(count) {
		count, err = int(remaining), io.EOF
	}
	for start := 0; start < count; start += vfs.SectorSize {
		if f.content.missing[(offset+int64(start))/vfs.SectorSize] {
			clear(sectors[start:][:vfs.SectorSize])
		}
	}
	return count, cmp.Or(sizeErr, err)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.WriteDirectAt(data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) WriteDirectAt(sectors []byte, offset int64) error {
	if err := f.checkWrite(sectors, offset); err != nil {
		return err
	}
	if err := f.disk.scratch.WriteDirectAt(sectors, f.disk.reserveScratch(len(sectors))); err != nil {
		return err
	}
	stored, end := f.content, offset+int64(len(sectors))
	stored.mutex.Lock()
	defer stored.mutex.Unlock()
	for sector := offset / vfs.SectorSize; sector < end/vfs.SectorSize && stored.missingCount > 0; sector++ {
		if stored.missing[sector] {
			stored.missing[sector] = false
			stored.missingCount--
			f.disk.usedSize.Add(vfs.SectorSize)
		}
	}
	if stored.missingCount == 0 {
		stored.missing = nil
	}
	size, err := f.Size()
	if err != nil || size >= end {
		return err
	}
	f.isGrown.Store(true)
	return f.Truncate(end)
}

// checkWrite compares only the first sector with the template. That finds a wrong offset, and the node verifies each block.
func (f *file) checkWrite(sectors []byte, offset int64) error {
	key := f.content.key
	if len(sectors) == 0 || offset%vfs.SectorSize != 0 || len(sectors)%vfs.SectorSize != 0 || offset+int64(len(sectors)) > key.Size {
		return fmt.Errorf("write of %d bytes at offset %d of the emulated table %s, expected whole sectors within its size", len(sectors), offset, key)
	}
	hashes, block := f.disk.template.tables[key.ID].hashes, int(offset/vfs.SectorSize)
	if block < len(hashes) && xxh3.Hash128(sectors[:vfs.SectorSize]) != hashes[block] {
		return fmt.Errorf("write at offset %d of the emulated table %s differs from the template", offset, key)
	}
	return nil
}

// Sync commits the file system's journal whenever the table has grown, as the sync of a real one does.
func (f *file) Sync() error {
	if f.isGrown.Swap(false) {
		return errors.Join(f.KernelFile.Sync(), f.disk.scratch.Sync())
	}
	return f.disk.scratch.Sync()
}

func (f *file) WriteBack() error { return f.disk.scratch.WriteBack() }
