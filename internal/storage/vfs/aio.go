package vfs

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

type controlBlock struct {
	data                         uint64
	key, flags                   uint32
	opcode, priority             uint16
	descriptor                   uint32
	buffer, length, offset, _, _ uint64
}

var getAIOContext = sync.OnceValue(func() (id uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 4, uintptr(unsafe.Pointer(&id)), 0)
	return id
})

// WritePair writes two ranges concurrently.
func WritePair(file File, buffers [2][]byte, offsets [2]int64) error {
	return file.(directFile).KernelFile.(osFile).useDescriptor("io_submit", func(descriptor int) error {
		var blocks [2]*controlBlock
		for index, buffer := range buffers {
			blocks[index] = &controlBlock{opcode: 1, descriptor: uint32(descriptor), buffer: uint64(getMemoryAddress(buffer)), length: uint64(len(buffer)), offset: uint64(offsets[index])}
		}
		heldBlocks = blocks
		if count, _, _ := unix.Syscall(unix.SYS_IO_SUBMIT, getAIOContext(), 2, uintptr(unsafe.Pointer(&heldBlocks))); count != 2 {
			return unix.EIO
		}
		for remaining := uintptr(2); remaining > 0; {
			var events [2][4]int64
			if count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, getAIOContext(), remaining, 2, uintptr(unsafe.Pointer(&events)), 0, 0); errno == 0 {
				remaining -= count
			}
			if events[0][2] < 0 || events[1][2] < 0 {
				return unix.EIO
			}
		}
		return nil
	})
}

var heldBlocks [2]*controlBlock
