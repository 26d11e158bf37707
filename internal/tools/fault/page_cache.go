package fault

import (
	"errors"
	"io"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// folioSize is the unit in which a buffered read fails. Linux's readahead reaches it on ext4 and XFS.
const folioSize = 512 << 10

// untilPowerCut is the content of a member of pageCache.unreadable that has no damage on the device.
const untilPowerCut = "until power cut"

// pageCache models where Linux's page cache and the device disagree. The data files hold the device's
// content plus the dirty pages, which the undo log can revert.
type pageCache struct {
	// unreadable holds the sectors that the device fails to read.
	unreadable sectorSet
	// stale holds the clean pages whose content differs from the device's, with that content. They outlive
	// a process, but no power cut or eviction.
	stale sectorSet
}

func newPageCache(d device) *pageCache {
	return &pageCache{
		unreadable: sectorSet{device: d, directory: unreadableDirectory, indexes: map[uint64][]int64{}},
		stale:      sectorSet{device: d, directory: staleDirectory, indexes: map[uint64][]int64{}},
	}
}

// clearPageCache removes what a kernel holds only in memory.
func (d device) clearPageCache() error {
	return errors.Join(d.clearState(staleDirectory), d.removeStateFiles(unreadableDirectory, func(name string) bool {
		content, _ := vfs.ReadFile(d, d.getStatePath(unreadableDirectory, name)) // An error keeps the sector.
		return string(content) == untilPowerCut
	}))
}

func (c *pageCache) reload() error { return errors.Join(c.unreadable.reload(), c.stale.reload()) }

// removeRange makes every sector that the bytes [start, end) of inode touch readable, and equal to its page.
func (c *pageCache) removeRange(inode uint64, start, end int64) error {
	return errors.Join(c.unreadable.removeRange(inode, start, end), c.stale.removeRange(inode, start, end))
}

// needsBadSector reports whether filling the pages of [start, end) reads an unreadable sector.
func (c *pageCache) needsBadSector(inode uint64, start, end int64) bool {
	return slices.ContainsFunc(c.unreadable.listRange(inode, start, end), func(index int64) bool {
		return !c.stale.containsSector(inode, index)
	})
}

// failsRead reports whether a buffered read of [start, end) touches a folio that cannot be filled.
func (c *pageCache) failsRead(inode uint64, start, end int64) bool {
	return start < end && c.needsBadSector(inode, start/folioSize*folioSize, (end+folioSize-1)/folioSize*folioSize)
}

// failsWrite reports whether a buffered write of [start, end) covers a part of a page that cannot be filled.
func (c *pageCache) failsWrite(inode uint64, start, end int64) bool {
	return start%vfs.SectorSize != 0 && c.needsBadSector(inode, start, start+1) ||
		end%vfs.SectorSize != 0 && c.needsBadSector(inode, end-1, end)
}

// overlayStalePages replaces the bytes of buffer, which were read at offset, that a stale page covers.
func (c *pageCache) overlayStalePages(inode uint64, buffer []byte, offset int64) error {
	for _, index := range c.stale.listRange(inode, offset, offset+int64(len(buffer))) {
		page, err := c.stale.readContent(inode, index)
		if err != nil {
			return err
		}
		pageOffset := index * vfs.SectorSize
		start := max(offset, pageOffset)
		copy(buffer[start-offset:], page[min(int64(len(page)), start-pageOffset):])
	}
	return nil
}

// readPage returns the bytes that a buffered read finds in a sector of file, which may end within it.
func (c *pageCache) readPage(inode uint64, file vfs.File, index int64) ([]byte, error) {
	page := make([]byte, vfs.SectorSize)
	count, err := file.ReadAt(page, index*vfs.SectorSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return page[:count], c.overlayStalePages(inode, page[:count], index*vfs.SectorSize)
}
