package vfs

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// UseDirectWrites returns file in a form whose writes bypass the page cache, or file itself if it has none. The caller
// stops using file, reads only with ReadDeviceAt, and writes only whole sectors from buffers of NewAlignedBuffer.
func UseDirectWrites(file File) File {
	sectorFile, _ := file.(SectorFile)
	kernel, isOS := sectorFile.KernelFile.(osFile)
	if !isOS {
		return file
	}
	err := kernel.useDescriptor("set O_DIRECT", func(descriptor int) error {
		var status unix.Statx_t
		err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
		if err != nil || status.Dio_offset_align == 0 || max(status.Dio_offset_align, status.Dio_mem_align) > SectorSize {
			return errors.ErrUnsupported
		}
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
		return err
	})
	if err != nil {
		return file
	}
	return directFile{sectorFile}
}

// directFile has a descriptor with O_DIRECT.
type directFile struct{ SectorFile }

func (f directFile) WriteAt(sectors []byte, offset int64) (int, error) {
	count, err := f.KernelFile.WriteAt(sectors, offset)
	return count, classifyDirectError(err)
}

// classifyDirectError marks as EIO the block layer's own status for a medium error or a failed integrity check.
func classifyDirectError(err error) error {
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EILSEQ) {
		return fmt.Errorf("%w (%w)", unix.EIO, err)
	}
	return err
}
