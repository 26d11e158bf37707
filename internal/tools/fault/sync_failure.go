package fault

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// SyncFailure describes a failed fsync of a file. As on Linux, the file's dirty pages become clean without
// reaching the device: reads return them until a power cut or an eviction, and the next sync succeeds.
type SyncFailure struct {
	// Files is "all" (the default), "log" or "table".
	Files string
	// NoSpace makes the error ENOSPC, as on thin provisioning, instead of EIO.
	NoSpace bool
	// Unreadable makes the lost sectors that had grown the file fail reads of the device, until they are
	// written or the power is cut. ext4 does so, and XFS reads zeros.
	Unreadable bool
	// Partial lets a random subset of the dirty pages, which Seed selects, reach the device.
	Partial bool
	Seed    uint64
}

// Validate returns an error if a field is out of range.
func (s SyncFailure) Validate() error { return validateFileClass(cmp.Or(s.Files, "all")) }

func (s SyncFailure) matchesFile(name string) bool {
	return slices.ContainsFunc(fileClasses[cmp.Or(s.Files, "all")], func(directory string) bool { return isUnder(name, directory) })
}

// isUnder reports whether name lies below directory.
func isUnder(name, directory string) bool {
	return directory == "." || strings.HasPrefix(path.Clean(name), directory+"/")
}

// writebackError is the injected error of a sync that loses dirty pages.
type writebackError struct{ failure SyncFailure }

func (e writebackError) Error() string { return e.Unwrap().Error() }

func (e writebackError) Unwrap() error {
	if e.failure.NoSpace {
		return syscall.ENOSPC
	}
	return syscall.EIO
}

// loseDirtyPages turns the dirty pages into stale ones. The file keeps its size, which is metadata.
func (f *faultFile) loseDirtyPages(failure SyncFailure) error {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	durable, durableSize, err := f.readDurableSectors()
	if err != nil {
		return err
	}
	cache, random := f.owner.cache, rand.New(rand.NewPCG(failure.Seed, 0))
	for _, index := range slices.Sorted(maps.Keys(durable)) {
		if failure.Partial && random.IntN(2) == 0 {
			continue
		}
		page, err := cache.readPage(f.inode.number, f.base, index)
		if err != nil {
			return err
		}
		if failure.Unreadable && index*vfs.SectorSize >= durableSize {
			if err := cache.unreadable.addSector(f.inode.number, index, []byte(untilPowerCut)); err != nil {
				return err
			}
		} else if slices.Equal(page, durable[index]) {
			continue
		}
		if err := cache.stale.addSector(f.inode.number, index, page); err != nil {
			return err
		}
		if err := f.writeLogged(durable[index], index*vfs.SectorSize); err != nil {
			return err
		}
	}
	return nil
}

// readDurableSectors returns, by index, the device's content of each sector that has unsynced changes.
// Bytes from minimumSize on were appended, or truncated and written again, so the device has zeros for them.
func (f *faultFile) readDurableSectors() (sectors map[int64][]byte, minimumSize int64, err error) {
	records, err := f.owner.log.listUnsyncedChanges(f.inode.number)
	if err != nil {
		return nil, 0, err
	}
	minimumSize = f.inode.size
	for _, r := range records {
		minimumSize = min(minimumSize, r.oldSize)
	}
	records = append(records, record{offset: minimumSize, length: f.inode.size - minimumSize})
	sectors = map[int64][]byte{}
	for _, r := range records {
		end := min(r.offset+r.length, f.inode.size)
		for offset := r.offset; offset < end; offset = getSectorEnd(offset) {
			index, length := offset/vfs.SectorSize, min(getSectorEnd(offset), end)-offset
			if sectors[index] == nil {
				sectors[index] = make([]byte, min(vfs.SectorSize, f.inode.size-index*vfs.SectorSize))
				if _, err := f.base.ReadAt(sectors[index], index*vfs.SectorSize); err != nil {
					return nil, 0, err
				}
			}
			part := sectors[index][offset%vfs.SectorSize:][:length]
			if clear(part); len(r.payload) > 0 {
				copy(part, r.payload[offset-r.offset:])
			}
		}
	}
	return sectors, minimumSize, nil
}
