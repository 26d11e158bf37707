package resp

import (
	"cmp"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

// outputQueue holds what the kernel has not taken from Write. It lies below TLS, which cannot resume a partial write.
type outputQueue struct {
	mutex  sync.Mutex
	unsent []byte
	// err is final.
	err error
}

// Write never blocks, so any goroutine may send a reply. drainOutput sends what it has queued.
func (s *clientSocket) Write(data []byte) (int, error) {
	output := &s.output
	output.mutex.Lock()
	defer output.mutex.Unlock()
	rest := data
	if len(output.unsent) > 2*writeSize { // TLS answers each key update, also if the client reads nothing.
		output.err = unix.ENOBUFS
	} else if len(output.unsent) == 0 && output.err == nil {
		err := s.raw.Control(func(descriptor uintptr) { rest, output.err = sendBytes(descriptor, data) })
		output.err = cmp.Or(output.err, err)
	}
	if output.err != nil {
		return 0, output.err
	}
	output.unsent = append(output.unsent, rest...)
	return len(data), nil
}

// isOutputSent reports whether the kernel has taken everything from Write.
func (s *clientSocket) isOutputSent() bool {
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	return len(s.output.unsent) == 0 && s.output.err == nil
}

// drainOutput waits until isOutputSent, for as long as the client accepts writeSize in each limits.clientTimeout. The kernel
// calls a full socket writable only once a third of its buffer is free, which can be several times as much.
func (s *clientSocket) drainOutput() error {
	if s.isOutputSent() {
		return nil
	}
	return repeatWhileAdvancing(s.sendQueuedOutput, func() uint64 {
		if info, err := readTCPInfo(s); err == nil {
			return info.Bytes_acked
		}
		return 0
	})
}

// repeatWhileAdvancing calls send again after each timeout during which readAcceptedBytes has grown by writeSize.
func repeatWhileAdvancing(send func() error, readAcceptedBytes func() uint64) error {
	for acceptedBytes := readAcceptedBytes(); ; {
		err, expectedBytes := send(), acceptedBytes+writeSize
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if acceptedBytes = readAcceptedBytes(); acceptedBytes < expectedBytes {
			return err
		}
	}
}

// sendQueuedOutput waits until isOutputSent, for at most limits.clientTimeout.
func (s *clientSocket) sendQueuedOutput() (err error) {
	_ = s.SetWriteDeadline(time.Now().Add(s.server.limits.clientTimeout))
	waitErr := s.raw.Write(func(descriptor uintptr) bool {
		output := &s.output
		output.mutex.Lock()
		defer output.mutex.Unlock()
		if output.err == nil {
			output.unsent, output.err = sendBytes(descriptor, output.unsent)
		}
		err = output.err
		return err != nil || len(output.unsent) == 0
	})
	return cmp.Or(waitErr, err)
}

// sendBytes returns the part of data for which the send buffer has no space, or nil.
func sendBytes(descriptor uintptr, data []byte) (rest []byte, err error) {
	for len(data) > 0 {
		count, err := transport.TransferBytes(unix.SYS_SENDTO, int(descriptor), data)
		if errors.Is(err, unix.EAGAIN) {
			return data, nil
		} else if err != nil {
			return nil, err
		}
		data = data[count:]
	}
	return nil, nil
}
