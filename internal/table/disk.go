package table

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// syncInterval is the number of bytes after which a growing file is synced. It bounds what a power cut
// takes from a partial copy, and how long one sync delays the log's.
const syncInterval = 8 << 20

// disk changes the table directory, and shares its syncs among concurrent callers.
type disk struct {
	fs            vfs.FS
	hasDirectory  atomic.Bool
	changeCount   atomic.Uint64
	syncMutex     sync.Mutex
	syncedChanges uint64
	// syncFailure is permanent: after a failed sync, a later one can succeed without the lost writes.
	syncFailure atomic.Pointer[error]
}

func (d *disk) create(path string) (vfs.File, error) {
	if !d.hasDirectory.Load() {
		d.syncMutex.Lock()
		err := d.fs.MakeDirectory(directory)
		d.syncMutex.Unlock()
		if err != nil {
			return nil, err
		}
		d.hasDirectory.Store(true)
	}
	defer d.changeCount.Add(1)
	return d.fs.Create(path)
}

func (d *disk) rename(oldPath, newPath string) error {
	defer d.changeCount.Add(1)
	return d.fs.Rename(oldPath, newPath)
}

func (d *disk) runSync(sync func() error) error {
	if err := sync(); err != nil {
		err = fmt.Errorf("sync tables: %w", err)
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
		d.syncedChanges = d.changeCount.Load()
		return d.fs.SyncDirectory(directory)
	})
}
