package fault

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// faultFS is the vfs.FS of one run of a process.
type faultFS struct {
	device device
	log    *undoLog
	cache  *pageCache
	quota  quota
	// admit is called before each operation. It may block, and its error fails the operation.
	admit func(kind operation, name string) error
	// waitForDevice is called with the dirty bytes of each sync.
	waitForDevice func(byteCount int64)

	// runMutex is read-locked during each operation, so that stop can wait for them.
	runMutex  sync.RWMutex
	isStopped bool
	// noSpaceNames has, as keys, the first path element of each name whose operation has failed with ENOSPC.
	noSpaceNames sync.Map

	// nameMutex makes a name change and its record atomic. Lock it before an inodeState's mutex.
	nameMutex  sync.Mutex
	openInodes map[uint64]*inodeState
}

func openFaultFS(d device, now func() time.Duration, admit func(operation, string) error, onNewSegment func()) (*faultFS, error) {
	log, err := openUndoLog(d, now, onNewSegment)
	if err != nil {
		return nil, err
	}
	return &faultFS{
		device: d, log: log, admit: admit, openInodes: map[uint64]*inodeState{},
		cache: newPageCache(d), quota: quota{freeBytes: unlimitedCapacity}, waitForDevice: func(int64) {},
	}, nil
}

// stop waits for the operations in progress, and makes all later ones fail.
func (f *faultFS) stop() error {
	f.runMutex.Lock()
	defer f.runMutex.Unlock()
	f.isStopped = true
	return f.log.closeSegment()
}

// runOperation calls action unless an injected fault fails the operation.
func (f *faultFS) runOperation(kind operation, name string, action func() error) error {
	f.runMutex.RLock()
	defer f.runMutex.RUnlock()
	if err := f.admitOperation(kind, name); err != nil {
		return err
	}
	return f.recordNoSpace(name, action())
}

// recordNoSpace adds name to noSpaceNames if err is ENOSPC, and returns err.
func (f *faultFS) recordNoSpace(name string, err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		first, _, _ := strings.Cut(path.Clean(name), "/")
		f.noSpaceNames.Store(first, true)
	}
	return err
}

// admitOperation returns the injected error of an operation, if any. It requires runMutex.
func (f *faultFS) admitOperation(kind operation, name string) error {
	var err error = syscall.EIO
	if !f.isStopped {
		err = f.admit(kind, name)
	}
	if err != nil {
		return f.recordNoSpace(name, &fs.PathError{Op: string(kind), Path: name, Err: err})
	}
	return nil
}

// runNameOperation is runOperation under nameMutex.
func (f *faultFS) runNameOperation(kind operation, name string, action func() error) error {
	return f.runOperation(kind, name, func() error {
		f.nameMutex.Lock()
		defer f.nameMutex.Unlock()
		return action()
	})
}

func newNameRecord(kind recordKind, name string, oldInode uint64) record {
	return record{kind: kind, inode: oldInode, payload: []byte(path.Clean(name))}
}

func (f *faultFS) Create(name string) (vfs.File, error) {
	var file *faultFile
	err := f.runNameOperation(operationCreate, name, func() (err error) {
		file, err = f.openFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			file, err = f.createFile(name)
		} else if err == nil {
			if err = file.resize(0); err != nil {
				err = errors.Join(err, file.releaseHandle())
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return vfs.NewFile(file), nil
}

// createFile creates the file in the state directory first: its inode number may be a reused one, whose
// records, unreadable sectors and stale pages must be void before the file is visible.
func (f *faultFS) createFile(name string) (*faultFile, error) {
	temporaryPath := f.device.getStatePath("", temporaryName)
	if err := writeUnsynced(f.device, temporaryPath, nil); err != nil {
		return nil, err
	}
	info, err := f.device.Stat(temporaryPath)
	if err != nil {
		return nil, err
	}
	if err := f.cache.removeRange(info.Inode, 0, math.MaxInt64); err != nil {
		return nil, err
	}
	if _, err := f.log.appendRecords(record{kind: kindNewInode, inode: info.Inode}, newNameRecord(kindName, name, 0)); err != nil {
		return nil, err
	}
	if err := f.device.Rename(temporaryPath, f.device.getDataPath(name)); err != nil {
		return nil, err
	}
	return f.openFile(name)
}

func (f *faultFS) Open(name string) (vfs.File, error) {
	var file *faultFile
	err := f.runNameOperation(operationOpen, name, func() (err error) {
		file, err = f.openFile(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return vfs.NewFile(file), nil
}

func (f *faultFS) openFile(name string) (*faultFile, error) {
	filePath := f.device.getDataPath(name)
	info, err := f.device.Stat(filePath)
	if err != nil {
		return nil, err
	}
	base, err := f.device.Open(filePath)
	if err != nil {
		return nil, err
	}
	inode := f.openInodes[info.Inode]
	if inode == nil {
		inode = &inodeState{number: info.Inode, size: info.Size}
		f.openInodes[info.Inode] = inode
	}
	inode.handleCount++
	return &faultFile{owner: f, name: name, base: base, inode: inode}, nil
}

func (f *faultFS) Stat(name string) (info vfs.FileInfo, err error) {
	err = f.runOperation(operationStat, name, func() (err error) {
		info, err = f.device.Stat(f.device.getDataPath(name))
		return err
	})
	return info, err
}

func (f *faultFS) Remove(name string) error {
	return f.runNameOperation(operationUpdate, name, func() error {
		filePath := f.device.getDataPath(name)
		info, err := f.device.Stat(filePath)
		if err != nil {
			return err
		}
		return f.unlinkFile(name, info, func() error { return f.device.Remove(filePath) })
	})
}

func (f *faultFS) Rename(oldName, newName string) error {
	return f.runNameOperation(operationUpdate, oldName, func() error {
		oldPath, newPath := f.device.getDataPath(oldName), f.device.getDataPath(newName)
		if path.Dir(oldPath) != path.Dir(newPath) {
			return &fs.PathError{Op: "rename " + oldName + " to", Path: newName, Err: syscall.EXDEV}
		}
		source, err := f.device.Stat(oldPath)
		if err != nil || oldPath == newPath {
			return err
		}
		sourceRecord := newNameRecord(kindName, oldName, source.Inode)
		rename := func() error { return f.device.Rename(oldPath, newPath) }
		replaced, err := f.device.Stat(newPath)
		if err == nil {
			return f.unlinkFile(newName, replaced, rename, sourceRecord)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if _, err := f.log.appendRecords(sourceRecord, newNameRecord(kindName, newName, 0)); err != nil {
			return err
		}
		return rename()
	})
}

// unlinkFile records and parks the file at name, calls unlink, and frees the file's space.
func (f *faultFS) unlinkFile(name string, info vfs.FileInfo, unlink func() error, otherRecords ...record) error {
	sequence, err := f.log.appendRecords(append(otherRecords, newNameRecord(kindUnlink, name, info.Inode))...)
	if err != nil {
		return err
	}
	if err := f.device.Link(f.device.getDataPath(name), f.device.getParkedPath(sequence)); err != nil {
		return err
	}
	if err := unlink(); err != nil {
		return err
	}
	if inode := f.openInodes[info.Inode]; inode != nil {
		inode.mutex.Lock()
		inode.isUnlinked, info.Size = true, inode.size
		inode.mutex.Unlock()
	}
	f.quota.chargeGrowth(-info.Size)
	return nil
}

func (f *faultFS) MakeDirectory(name string) error {
	return f.runOperation(operationUpdate, name, func() error {
		// The device's own root is above the data directory, which must not be created anew.
		if _, err := f.device.Stat(f.device.dataRoot); !errors.Is(err, syscall.EISDIR) {
			return cmp.Or(err, error(syscall.ENOTDIR))
		}
		return f.device.MakeDirectory(f.device.getDataPath(name))
	})
}

func (f *faultFS) List(directory string) (names []string, err error) {
	err = f.runOperation(operationOpen, directory, func() (err error) {
		names, err = f.device.List(f.device.getDataPath(directory))
		return err
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == markerName }), err
}

func (f *faultFS) SyncDirectory(directory string) error {
	return f.runOperation(operationSyncDirectory, directory, func() error {
		sync := func() error { return f.device.SyncDirectory(f.device.getDataPath(directory)) }
		return f.recordSync(&f.nameMutex, sync, newNameRecord(kindDirectorySync, directory, 0))
	})
}

// recordSync calls runSync and then appends r. It covers only the changes that were complete before the
// sync began, which changeMutex separates from the others.
func (f *faultFS) recordSync(changeMutex *sync.Mutex, runSync func() error, r record) error {
	changeMutex.Lock()
	r.syncedThrough = f.log.getLastSequence()
	changeMutex.Unlock()
	if err := runSync(); err != nil {
		return err
	}
	_, err := f.log.appendRecords(r)
	return err
}
