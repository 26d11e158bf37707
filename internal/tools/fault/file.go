package fault

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// inodeState is shared by the open handles of one file.
type inodeState struct {
	number      uint64
	handleCount int // guarded by faultFS.nameMutex
	dirtyBytes  atomic.Int64

	mutex      sync.Mutex // makes a change and its records atomic
	size       int64
	isUnlinked bool // the file no longer counts against the quota
}

// faultFile is a vfs.KernelFile.
type faultFile struct {
	owner    *faultFS
	name     string
	base     vfs.File
	inode    *inodeState
	isClosed atomic.Bool
}

var oldContentPool = sync.Pool{New: func() any { return new([maxSavedBytes]byte) }}

func (f *faultFile) newDeviceError(kind operation) error {
	return &fs.PathError{Op: string(kind), Path: f.name, Err: syscall.EIO}
}

func (f *faultFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.owner.runOperation(operationRead, f.name, func() (err error) {
		count, err = f.base.ReadAt(buffer, offset)
		if f.owner.cache.failsRead(f.inode.number, offset, offset+int64(count)) {
			count = 0
			return f.newDeviceError(operationRead)
		}
		return cmp.Or(f.owner.cache.overlayStalePages(f.inode.number, buffer[:count], offset), err)
	})
	return count, err
}

func (f *faultFile) ReadDirectAt(sectors []byte, offset int64) (count int, err error) {
	err = f.owner.runOperation(operationReadDirect, f.name, func() (err error) {
		if len(f.owner.cache.unreadable.listRange(f.inode.number, offset, offset+int64(len(sectors)))) > 0 {
			return f.newDeviceError(operationReadDirect)
		}
		count, err = f.base.ReadDeviceAt(sectors, offset)
		return err
	})
	return count, err
}

func (f *faultFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.writePages(operationWrite, data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *faultFile) WriteDirectAt(sectors []byte, offset int64) error {
	return f.writePages(operationWriteDirect, sectors, offset)
}

func (f *faultFile) writePages(kind operation, data []byte, offset int64) error {
	return f.owner.runOperation(kind, f.name, func() error {
		if len(data) == 0 {
			return nil
		}
		f.inode.mutex.Lock()
		defer f.inode.mutex.Unlock()
		end := offset + int64(len(data))
		f.inode.dirtyBytes.Add(int64(len(data)))
		if f.owner.cache.failsWrite(f.inode.number, offset, end) {
			return f.newDeviceError(kind)
		}
		if err := errors.Join(f.dirtyPartialPage(offset), f.dirtyPartialPage(end)); err != nil {
			return err
		}
		if err := f.writeLogged(data, offset); err != nil {
			return err
		}
		return f.owner.cache.removeRange(f.inode.number, offset, end)
	})
}

// dirtyPartialPage prepares a change that starts or ends at offset. If that is within a stale page, the
// change dirties the whole page, and so the rest of its content reaches the device too.
func (f *faultFile) dirtyPartialPage(offset int64) error {
	cache, index := f.owner.cache, offset/vfs.SectorSize
	if offset%vfs.SectorSize == 0 || !cache.stale.containsSector(f.inode.number, index) {
		return nil
	}
	page, err := cache.readPage(f.inode.number, f.base, index)
	if err == nil {
		err = f.writeLogged(page, index*vfs.SectorSize)
	}
	if err != nil {
		return err
	}
	return cache.removeRange(f.inode.number, offset, offset+1)
}

// writeLogged writes to the data file so that a power cut can revert it. It requires the inode's mutex.
func (f *faultFile) writeLogged(data []byte, offset int64) error {
	end := offset + int64(len(data))
	return f.applyChange(offset, end, max(end, f.inode.size), func() error {
		_, err := f.base.WriteAt(data, offset)
		return err
	})
}

func (f *faultFile) Truncate(size int64) error {
	return f.owner.runOperation(operationWrite, f.name, func() error { return f.resize(size) })
}

func (f *faultFile) resize(size int64) error {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	if size < f.inode.size {
		if err := f.dirtyPartialPage(size); err != nil {
			return err
		}
	}
	if err := f.applyChange(size, f.inode.size, size, func() error { return f.base.Truncate(size) }); err != nil {
		return err
	}
	sectorCount := (size + vfs.SectorSize - 1) / vfs.SectorSize
	return f.owner.cache.removeRange(f.inode.number, sectorCount*vfs.SectorSize, math.MaxInt64)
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
		// The real device may have a bad sector, whose rewrite must succeed.
		if _, _, err := vfs.ReadAroundBadSectors(f.base.ReadAt, r.payload, r.offset); err != nil {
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
	err = f.owner.runOperation(operationQuery, f.name, func() (err error) {
		size, err = f.base.Size()
		return err
	})
	return size, err
}

func (f *faultFile) Sync() error {
	return f.writeDirtyPages(func() error {
		return f.owner.recordSync(&f.inode.mutex, f.base.Sync, record{kind: kindFileSync, inode: f.inode.number})
	})
}

// WriteBack leaves the pages unsynced, so a power cut reverts them.
func (f *faultFile) WriteBack() error {
	if f.inode.dirtyBytes.Load() == 0 {
		return f.owner.runOperation(operationQuery, f.name, f.base.WriteBack)
	}
	return f.writeDirtyPages(f.base.WriteBack)
}

// ReleaseCache keeps the stale pages, as Linux does while another process has them mapped.
func (f *faultFile) ReleaseCache() { f.base.ReleaseCache() }

func (f *faultFile) writeDirtyPages(write func() error) error {
	f.owner.runMutex.RLock()
	defer f.owner.runMutex.RUnlock()
	err := f.owner.admitOperation(operationSync, f.name)
	if err == nil {
		f.owner.waitForDevice(f.inode.dirtyBytes.Swap(0))
		return write()
	}
	if injected, isWriteback := errors.AsType[writebackError](err); isWriteback {
		return cmp.Or(f.loseDirtyPages(injected.failure), err)
	}
	return err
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
