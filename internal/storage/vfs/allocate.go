package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Allocate gives file size bytes that count as used space, and writes none. XFS does not share such blocks with a copy of
// the file, so its removal always frees them. On a file system without fallocate, the file may be sparse.
func Allocate(file File, size int64) error {
	sectorFile, _ := file.(SectorFile)
	if kernel, isOS := sectorFile.KernelFile.(osFile); isOS {
		err := kernel.useDescriptor("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) })
		if !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return file.Truncate(size)
}
