package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// osFile is the KernelFile of the operating system.
type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Sync() error { return f.useDescriptor("fdatasync", unix.Fdatasync) }

func (f osFile) WriteBack() error {
	err := f.useDescriptor("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return f.Sync()
	}
	return err
}

func (f osFile) ReleaseCache() {
	_ = f.useDescriptor("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
}

func (f osFile) ReadDirectAt(sectors []byte, offset int64) (count int, err error) {
	aligned := sectors
	if !isMemoryAligned(sectors) {
		aligned = NewAlignedBuffer(len(sectors))
		defer func() { copy(sectors, aligned[:count]) }()
	}
	err = f.useDirectDescriptor("read", unix.O_RDONLY, func(descriptor int) error {
		if getDirectSupport(descriptor) == directIgnored {
			return ErrCachedReads
		}
		for count < len(aligned) {
			length, err := unix.Pread(descriptor, aligned[count:], offset+int64(count))
			if err != nil {
				return err
			}
			if count += length; length == 0 || length%SectorSize != 0 {
				break
			}
		}
		return nil
	})
	if errors.Is(err, unix.EINVAL) { // The file system has no direct I/O in units of SectorSize.
		if err := f.useDescriptor("read with O_DIRECT", requireMemoryFileSystem); err != nil {
			return 0, err
		}
		return f.ReadAt(aligned, offset)
	}
	if err == nil && count < len(sectors) {
		err = io.EOF
	}
	return count, err
}

func (f osFile) WriteDirectAt(sectors []byte, offset int64) error {
	aligned := sectors
	if !isMemoryAligned(sectors) {
		aligned = NewAlignedBuffer(len(sectors))
		copy(aligned, sectors)
	}
	err := f.useDirectDescriptor("write", unix.O_WRONLY, func(descriptor int) error {
		for count := 0; count < len(aligned); {
			length, err := unix.Pwrite(descriptor, aligned[count:], offset+int64(count))
			if err != nil {
				return err
			}
			count += length
		}
		return nil
	})
	if errors.Is(err, unix.EINVAL) { // As in ReadDirectAt.
		_, err = f.WriteAt(sectors, offset)
	}
	return err
}

// useDescriptor calls action, again after each EINTR, while the descriptor cannot be closed.
func (f osFile) useDescriptor(operation string, action func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var actionErr error = unix.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(actionErr, unix.EINTR) {
			actionErr = action(int(descriptor))
		}
	})
	if err != nil { // Control fails only after Close.
		actionErr = fs.ErrClosed
	}
	if actionErr != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: actionErr}
	}
	return nil
}

// NewAlignedBuffer returns size bytes that start at a multiple of SectorSize in memory. ReadDeviceAt
// reads whole sectors into such a buffer without a copy.
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+SectorSize)
	return buffer[(SectorSize-getMemoryAddress(buffer)%SectorSize)%SectorSize:][:size:size]
}

func isMemoryAligned(buffer []byte) bool { return getMemoryAddress(buffer)%SectorSize == 0 }

func getMemoryAddress(buffer []byte) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
}
