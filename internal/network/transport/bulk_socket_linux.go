package transport

import (
	"cmp"
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

// bulkSocket makes its system calls past the scheduler. Each copies blocks for longer than the scheduler waits before it hands the
// caller's processor to another thread, and that handoff costs more than the call (journal/data-path.md).
type bulkSocket struct{ Socket }

func newBulkSocket(socket Socket) Socket { return bulkSocket{socket} }

func (s bulkSocket) Read(buffer []byte) (count int, err error) {
	connection, err := s.SyscallConn()
	if err != nil || len(buffer) == 0 {
		return 0, err
	}
	waitErr := connection.Read(func(descriptor uintptr) bool {
		count, err = TransferBytes(unix.SYS_RECVFROM, int(descriptor), buffer)
		return !errors.Is(err, unix.EAGAIN)
	})
	if count > 0 {
		return count, nil
	}
	return 0, cmp.Or(waitErr, err, io.EOF)
}

func (s bulkSocket) Write(data []byte) (count int, err error) {
	connection, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	waitErr := connection.Write(func(descriptor uintptr) bool {
		for err = nil; count < len(data) && err == nil; {
			var length int
			length, err = TransferBytes(unix.SYS_SENDTO, int(descriptor), data[count:])
			count += length
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return count, cmp.Or(waitErr, err)
}
