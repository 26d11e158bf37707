package fault

import (
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// inodeState is shared by the open handles of one file.
type inodeState struct {
	number      uint64
	handleCount int // guarded by faultFS.nameMutex

	mutex      sync.Mutex // makes a change and its records atomic
	size       int64
	isUnlinked bool // the file no longer counts against the quota
}

type faultFile struct {
	owner    *faultFS
	name     string
	base     vfs.File
	inode    *inodeState
	isClosed atomic.Bool
}

var oldContentPool = sync.Pool{New: func() any { return new([maxSavedBytes]byte) }}

func (f *faultFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.owner.runOperation(operationRead, f.name, func() (err error) {
		if f.owner.unreadable.overlapsRange(f.inode.number, offset, offset+int64(len(buffer))) {
			return &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
		}
		count, err = f.base.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

func (f *faultFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	return f.ReadAt(buffer, offset)
}

func (f *faultFile) SyncAndEvict() error { return f.Sync() }

func (f *faultFile) Evict() error { return nil }

func (f *faultFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.owner.runOperation(operationWrite, f.name, func() error {
		if len(data) == 0 {
			return nil
		}
		f.inode.mutex.Lock()
		defer f.inode.mutex.Unlock()
		end := offset + int64(len(data))
		err := f.applyChange(offset, end, max(end, f.inode.size), func() (err error) {
			count, err = f.base.WriteAt(data, offset)
			return err
		})
		if err != nil {
			return err
		}
		return f.owner.unreadable.clearRange(f.inode.number, offset, end)
	})
	return count, err
}

func (f *faultFile) Truncate(size int64) error {
	return f.owner.runOperation(operationWrite, f.name, func() error { return f.resize(size) })
}

func (f *faultFile) resize(size int64) error {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	if err := f.applyChange(size, f.inode.size, size, func() error { return f.base.Truncate(size) }); err != nil {
		return err
	}
	sectorCount := (size + vfs.SectorSize - 1) / vfs.SectorSize
	return f.owner.unreadable.clearRange(f.inode.number, sectorCount*vfs.SectorSize, math.MaxInt64)
}

// applyChange runs change, which replaces the range [start, end) and leaves the file with newSize
// bytes. It requires the inode's mutex.
func (f *faultFile) applyChange(start, end, newSize int64, change func() error) error {
	if f.isClosed.Load() {
		return &fs.PathError{Op: "write", Path: f.name, Err: fs.ErrClosed}
	}
	growthBytes := newSize - f.inode.size
	if f.inode.isUnlinked {
		growthBytes = 0
	}
	if !f.owner.quota.chargeGrowth(growthBytes) {
		return &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	err := f.saveOldContent(start, min(end, f.inode.size))
	if err == nil {
		err = change()
	}
	if err != nil {
		f.owner.quota.chargeGrowth(-growthBytes)
		// A failed write may have been partial.
		if size, sizeErr := f.base.Size(); sizeErr == nil {
			f.inode.size = size
		}
		return err
	}
	f.inode.size = newSize
	return nil
}

// saveOldContent records the file's size and the range [start, end), which is empty for an append.
func (f *faultFile) saveOldContent(start, end int64) error {
	r := record{kind: kindContent, inode: f.inode.number, oldSize: f.inode.size}
	if start >= end {
		_, err := f.owner.log.appendRecords(r)
		return err
	}
	buffer := oldContentPool.Get().(*[maxSavedBytes]byte)
	defer oldContentPool.Put(buffer)
	for r.offset = start; r.offset < end; r.offset += maxSavedBytes {
		r.length = min(end-r.offset, maxSavedBytes)
		r.payload = buffer[:r.length]
		if _, err := f.base.ReadAt(r.payload, r.offset); err != nil {
			return err
		}
		if vfs.IsZero(r.payload) {
			r.payload = nil
		}
		if _, err := f.owner.log.appendRecords(r); err != nil {
			return err
		}
	}
	return nil
}

func (f *faultFile) Size() (size int64, err error) {
	err = f.owner.runOperation(operationLookup, f.name, func() (err error) {
		size, err = f.base.Size()
		return err
	})
	return size, err
}

func (f *faultFile) Sync() error {
	return f.owner.runOperation(operationSync, f.name, func() error {
		return f.owner.recordSync(&f.inode.mutex, f.base.Sync, record{kind: kindFileSync, inode: f.inode.number})
	})
}

// Close is never failed by a fault, so that no descriptor leaks.
func (f *faultFile) Close() error {
	f.owner.nameMutex.Lock()
	defer f.owner.nameMutex.Unlock()
	return f.releaseHandle()
}

// releaseHandle requires nameMutex.
func (f *faultFile) releaseHandle() error {
	if !f.isClosed.Swap(true) {
		f.inode.handleCount--
		if f.inode.handleCount == 0 {
			delete(f.owner.openInodes, f.inode.number)
		}
	}
	return f.base.Close()
}
