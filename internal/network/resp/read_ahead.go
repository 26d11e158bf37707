package resp

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

const (
	readAheadChunkSize = 64 << 10
	// Within drainTime and drainRoundTrips, a closed client's kernel has sent what it holds: 4 MiB at 1 Gbit/s, after a slow start.
	drainTime       = 100 * time.Millisecond
	drainRoundTrips = 10
)

// inputQueue holds the input that readAhead has taken from a socket.
type inputQueue struct {
	// mutex is held during each read of the socket, which keeps the input in order.
	mutex     sync.Mutex
	chunks    [][]byte
	byteCount atomic.Int64
	// lastReadTime is the reading of clock.Now at the last read of the socket by Read.
	lastReadTime time.Duration
}

// Read returns the input that was read ahead, and then that of the socket.
func (s *clientSocket) Read(buffer []byte) (count int, err error) {
	defer func() {
		s.watch.consumedBytes.Add(int64(count))
		s.scheduleCloseCheck()
	}()
	input := &s.input
	input.mutex.Lock()
	defer input.mutex.Unlock()
	if len(input.chunks) == 0 && s.tls != nil {
		s.tls.isReady = true
		return s.tls.conn.Read(buffer)
	} else if len(input.chunks) == 0 {
		return s.readSocket(buffer)
	}
	count = copy(buffer, input.chunks[0])
	if input.chunks[0] = input.chunks[0][count:]; len(input.chunks[0]) == 0 {
		input.chunks[0], input.chunks = nil, input.chunks[1:]
	}
	s.addReadAheadBytes(-int64(count))
	return count, nil
}

func (s *clientSocket) readSocket(buffer []byte) (count int, err error) {
	waitErr := s.raw.Read(func(descriptor uintptr) bool {
		now := clock.Now()
		if now-s.input.lastReadTime >= s.server.limits.getLateAge() {
			s.checkInputAge() // The read admits new input, which erases the age.
		}
		s.input.lastReadTime = now
		count, err = readDescriptor(descriptor, buffer)
		isEmpty := errors.Is(err, unix.EAGAIN)
		s.watch.isAwaitingInput.Store(isEmpty)
		return !isEmpty
	})
	s.watch.isAwaitingInput.Store(false)
	return count, cmp.Or(waitErr, err)
}

// pollSocket is readDescriptor for the socket, whatever its read deadline.
func (s *clientSocket) pollSocket(buffer []byte) (count int, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) { count, err = readDescriptor(descriptor, buffer) })
	return count, cmp.Or(controlErr, err)
}

// readDescriptor does not block. It returns unix.EAGAIN if there is no input, and io.EOF at its end.
func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	count, err := transport.TransferBytes(unix.SYS_RECVFROM, int(descriptor), buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

// countUnreadBytes returns the input in the kernel's receive buffer, or 0 if the socket is closed.
func (s *clientSocket) countUnreadBytes() (count int) {
	_ = s.raw.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return count
}

// readAhead keeps the receive buffer empty until a FIN that the client had queued has arrived. It is incomplete if its
// free memory falls to reservedBytes first.
func (s *clientSocket) readAhead(reservedBytes int64) (endTime time.Duration, isComplete bool) {
	info, err := readTCPInfo(s)
	if err != nil {
		return 0, false
	}
	buffer := make([]byte, readAheadChunkSize)
	// Only sleeps count toward the duration, so that a shortage of CPU time does not shorten it.
	const interval = 5 * time.Millisecond
	for remaining := drainTime + min(drainRoundTrips*time.Duration(info.Min_rtt)*time.Microsecond, time.Second); remaining > 0; {
		if !s.canReadAhead(reservedBytes) || s.isAbandoned(0) {
			return clock.Now(), false
		}
		if s.queueInput(buffer) == 0 {
			consumedBytes, hasBacklog := s.watch.consumedBytes.Load(), s.countUnreadBytes() >= openWindowBytes
			time.Sleep(interval)
			// A Read that gets no CPU time keeps queueInput out, and the receive window closed.
			if !hasBacklog || s.watch.consumedBytes.Load() != consumedBytes {
				remaining -= interval
			}
		}
	}
	return clock.Now(), true
}

// queueInput moves input from the socket to the queue, and returns its size.
func (s *clientSocket) queueInput(buffer []byte) (count int) {
	if !s.input.mutex.TryLock() {
		return 0 // Read may be waiting for input, and then empties the receive buffer itself.
	}
	defer s.input.mutex.Unlock()
	if s.tls == nil {
		count, _ = s.pollSocket(buffer) // The TCP state shows the end of the input.
	} else if s.tls.isReady {
		count = s.pollTLS(buffer)
	}
	if count > 0 {
		s.input.chunks = append(s.input.chunks, bytes.Clone(buffer[:count]))
		s.addReadAheadBytes(int64(count))
	}
	return count
}

// canReadAhead reports whether there is memory for more than byteCount bytes of input.
func (s *clientSocket) canReadAhead(byteCount int64) bool {
	limit := s.server.limits.readAheadBytes
	return s.input.byteCount.Load()+byteCount < limit/2 && s.server.readAheadBytes.Load()+byteCount < limit
}

func (s *clientSocket) addReadAheadBytes(byteCount int64) {
	s.input.byteCount.Add(byteCount)
	s.server.readAheadBytes.Add(byteCount)
}

// Close closes the socket, and releases the input that was read ahead.
func (s *clientSocket) Close() error {
	err := s.QuotaConn.Close()
	s.input.mutex.Lock()
	defer s.input.mutex.Unlock()
	s.input.chunks = nil
	s.addReadAheadBytes(-s.input.byteCount.Load())
	return err
}
