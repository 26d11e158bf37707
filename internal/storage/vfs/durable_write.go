package vfs

import (
	"golang.org/x/sys/unix"
)

// WriteDurablyAt is WriteAt and then Sync, for a file without unsynced writes. For a result of UseDirectWrites it is one
// system call, and on a device with forced unit access one request.
func WriteDurablyAt(file File, data []byte, offset int64) error {
	direct, isDirect := file.(directFile)
	if !isDirect {
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
		return file.Sync()
	}
	return direct.KernelFile.(osFile).useDescriptor("write with RWF_DSYNC", func(descriptor int) error {
		for len(data) > 0 {
			count, err := unix.Pwritev2(descriptor, [][]byte{data}, offset, unix.RWF_DSYNC)
			if err != nil {
				return classifyDirectError(err)
			}
			data, offset = data[count:], offset+int64(count)
		}
		return nil
	})
}
