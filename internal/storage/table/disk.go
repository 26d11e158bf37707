package table

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	// syncInterval is the number of bytes after which a growing file is synced. It bounds what a power cut takes from a copy.
	syncInterval = 8 << 20
)

// disk changes the table directory, and shares its syncs among concurrent callers.
type disk struct {
	fs            vfs.FS
	changeCount   atomic.Uint64
	syncMutex     sync.Mutex
	syncedChanges uint64
	// deviceSlots has an element for each background request in flight.
	deviceSlots chan struct{}
	// syncFailure is the first failed sync whose error is EIO. It takes the store out of service.
	syncFailure atomic.Pointer[error]
}

func (d *disk) create(path string) (vfs.File, error) {
	defer d.changeCount.Add(1)
	file, err := d.fs.Create(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	d.syncMutex.Lock()
	err = d.fs.MakeDirectory(directory)
	d.syncMutex.Unlock()
	if err != nil {
		return nil, err
	}
	return d.fs.Create(path)
}

func (d *disk) rename(oldPath, newPath string) error {
	defer d.changeCount.Add(1)
	return d.fs.Rename(oldPath, newPath)
}

func (d *disk) runSync(sync func() error) error {
	if err := sync(); err != nil {
		err = fmt.Errorf("sync tables: %w", err)
		if !errors.Is(err, syscall.EIO) {
			return err
		}
		d.syncFailure.CompareAndSwap(nil, &err)
	}
	if failure := d.syncFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// syncDirectory makes every earlier create and rename durable.
func (d *disk) syncDirectory() error {
	requiredChanges := d.changeCount.Load()
	d.syncMutex.Lock()
	defer d.syncMutex.Unlock()
	return d.runSync(func() error {
		if d.syncedChanges >= requiredChanges {
			return nil
		}
		changeCount := d.changeCount.Load()
		err := d.fs.SyncDirectory(directory)
		if err == nil {
			d.syncedChanges = changeCount
		}
		return err
	})
}
