package vfs

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// FS_IOC_FIEMAP and FIEMAP_EXTENT_UNWRITTEN, which package unix lacks.
const (
	fiemapIoctl         = 0xc020660b
	fiemapUnwrittenFlag = 0x800
)

// fiemapRequest is struct fiemap.
type fiemapRequest struct {
	start, length               uint64
	_, mappedCount, capacity, _ uint32
	extents                     [8]fiemapExtent
}

// fiemapExtent is struct fiemap_extent.
type fiemapExtent struct {
	start, _, length uint64
	_                [2]uint64
	flags            uint32
	_                [3]uint32
}

// hasUnwrittenExtent reports whether ext4 has allocated a block between the offsets start and end that no writeback has
// completed. After a failed writeback such a block reads as zeros, but its cached page counts as mapped. Linux 6.18 then
// syncs a buffered write to that page without an error, and still leaves the extent unwritten. A direct write converts it.
func (f osFile) hasUnwrittenExtent(start, end int64) (isFound bool) {
	// The request fails on file systems without extents.
	_ = f.useDescriptor("fiemap", func(descriptor int) error {
		for start < end {
			request := fiemapRequest{start: uint64(start), length: uint64(end - start)}
			request.capacity = uint32(len(request.extents))
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapIoctl, uintptr(unsafe.Pointer(&request))); errno != 0 {
				return errno
			}
			for _, extent := range request.extents[:request.mappedCount] {
				if extent.flags&fiemapUnwrittenFlag != 0 {
					isFound = getFileSystemMagic(descriptor) == unix.EXT4_SUPER_MAGIC
					return nil
				}
				start = int64(extent.start + extent.length)
			}
			if request.mappedCount < request.capacity {
				break
			}
		}
		return nil
	})
	return isFound
}
