package fault

import (
	"fmt"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/vfs"
)

func (d device) getUnreadablePath(inode uint64, sectorIndex int64) string {
	return d.getStatePath(unreadableDirectory, fmt.Sprintf("%d-%d", inode, sectorIndex))
}

// markUnreadable stores that reads of a sector fail. A running process sees it on unreadableSet.reload.
func (d device) markUnreadable(sector Sector) error {
	info, err := d.Stat(d.getDataPath(sector.File))
	if err != nil {
		return err
	}
	return writeUnsynced(d, d.getUnreadablePath(info.Inode, sector.Offset/vfs.SectorSize), nil)
}

// unreadableSet caches the device's unreadable sectors.
type unreadableSet struct {
	device  device
	mutex   sync.RWMutex
	sectors map[uint64][]int64 // sector indexes by inode
}

func (u *unreadableSet) reload() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	names, err := u.device.listState(unreadableDirectory)
	if err != nil {
		return err
	}
	u.sectors = map[uint64][]int64{}
	for _, name := range names {
		var inode uint64
		var index int64
		if _, err := fmt.Sscanf(name, "%d-%d", &inode, &index); err != nil {
			return fmt.Errorf("parse unreadable sector name %q: %w", name, err)
		}
		u.sectors[inode] = append(u.sectors[inode], index)
	}
	return nil
}

func overlapsSector(index, start, end int64) bool {
	return max(start, index*vfs.SectorSize) < min(end, (index+1)*vfs.SectorSize)
}

// overlapsRange reports whether [start, end) of inode touches an unreadable sector.
func (u *unreadableSet) overlapsRange(inode uint64, start, end int64) bool {
	u.mutex.RLock()
	defer u.mutex.RUnlock()
	for _, index := range u.sectors[inode] {
		if overlapsSector(index, start, end) {
			return true
		}
	}
	return false
}

// clearRange makes every sector that [start, end) of inode touches readable.
func (u *unreadableSet) clearRange(inode uint64, start, end int64) error {
	if !u.overlapsRange(inode, start, end) {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var remaining []int64
	for _, index := range u.sectors[inode] {
		if !overlapsSector(index, start, end) {
			remaining = append(remaining, index)
		} else if err := ignoreNotExist(u.device.Remove(u.device.getUnreadablePath(inode, index))); err != nil {
			return err
		}
	}
	u.sectors[inode] = remaining
	return nil
}
