package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

var (
	// ErrCachedReads means that the file system refuses O_DIRECT for a file, or serves it from the page cache.
	ErrCachedReads = fmt.Errorf("%w: the file system cannot bypass the page cache, which hides bad sectors and lost writes; "+
		"use XFS, or ext4 without data=journal, chattr +j and fscrypt", unix.ENOTSUP)
	// ErrUnconfirmedReads means that nothing shows that reads with O_DIRECT reach the device.
	ErrUnconfirmedReads = errors.New("the file system does not report direct I/O, and the kernel counted no device I/O " +
		"for a read with O_DIRECT; use XFS, or ext4 without data=journal")
)

const (
	// bufferedInodeFlags are FS_COMPR_FL, FS_ENCRYPT_FL and FS_JOURNAL_DATA_FL, with which Linux ignores O_DIRECT.
	bufferedInodeFlags = 0x4 | 0x800 | 0x4000
	zfsMagic           = 0x2fc12fc1

	probeName = "direct-read-probe"
	probeSize = 16 * SectorSize
)

// directSupport is what the kernel does with a read with O_DIRECT.
type directSupport uint8

const (
	directUnknown directSupport = iota
	// directHonored includes the file systems in memory, whose page cache is the device.
	directHonored
	directIgnored
)

// fileProperties is what the kernel reports about direct I/O on one file.
type fileProperties struct {
	// alignment is STATX_DIOALIGN, which ext4 and XFS report from Linux 6.1 on.
	isAlignmentReported bool
	alignment           uint32
	inodeFlags          uint32
	isInMemory          bool
}

func (f fileProperties) classifySupport() directSupport {
	switch {
	case f.isAlignmentReported && f.alignment == 0:
		return directIgnored
	case f.isAlignmentReported || f.isInMemory:
		return directHonored
	case f.inodeFlags&bufferedInodeFlags != 0:
		return directIgnored
	}
	return directUnknown
}

// getDirectSupport is called for each read, because chattr changes the answer for an open file.
func getDirectSupport(descriptor int) directSupport {
	var status unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	properties := fileProperties{isAlignmentReported: err == nil && status.Mask&unix.STATX_DIOALIGN != 0, alignment: status.Dio_offset_align}
	if !properties.isAlignmentReported {
		properties.inodeFlags, _ = unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS) // It fails where files have no flags.
		properties.isInMemory = requireMemoryFileSystem(descriptor) == nil
	}
	return properties.classifySupport()
}

// getFileSystemMagic returns 0 if statfs fails.
func getFileSystemMagic(descriptor int) uint32 {
	var status unix.Statfs_t
	_ = unix.Fstatfs(descriptor, &status)
	return uint32(status.Type)
}

// requireMemoryFileSystem returns ErrCachedReads if the file system has a device.
func requireMemoryFileSystem(descriptor int) error {
	if magic := getFileSystemMagic(descriptor); magic != unix.TMPFS_MAGIC && magic != unix.RAMFS_MAGIC {
		return ErrCachedReads
	}
	return nil
}

// CheckDeviceReads tests with a new file whether ReadDeviceAt reaches the device of directory, which the caller has
// locked. It returns ErrCachedReads, ErrUnconfirmedReads or nil. A full or failing disk is no error, since its process
// must start as a witness, and each later read is checked too.
func CheckDeviceReads(directory string) error {
	path := filepath.Join(directory, probeName)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		err = errors.Join(os.Remove(path), probeDeviceReads(osFile{file}), osFile{file}.Close())
	}
	for _, verdict := range []error{ErrCachedReads, ErrUnconfirmedReads} {
		if errors.Is(err, verdict) {
			return verdict
		}
	}
	return nil
}

func probeDeviceReads(file osFile) error {
	switch support := getDirectSupport(int(file.Fd())); {
	case support == directHonored:
		return nil
	case support == directIgnored:
		return ErrCachedReads
	case getFileSystemMagic(int(file.Fd())) == zfsMagic: // It has a cache of its own, which the accounting does not reveal.
		return ErrUnconfirmedReads
	}
	// The content compresses, so a file system that reads compressed extents through the page cache does so here.
	content := bytes.Repeat([]byte{1}, probeSize)
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startBytes := countThreadDeviceBytes()
	_, err := file.ReadDirectAt(content, 0)
	if err == nil && countThreadDeviceBytes()-startBytes < probeSize {
		return ErrUnconfirmedReads
	}
	return err
}

// countThreadDeviceBytes returns the bytes that this thread has read from devices, or 0 if the kernel does not count them.
func countThreadDeviceBytes() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage)
	return int64(usage.Inblock) * 512 //nolint:unconvert // Inblock is narrower on other systems.
}
