package transport

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/platform/poller"
)

// delayedAckInterval is the number of reads after which a socket asks again for delayed acknowledgements.
const delayedAckInterval = 16

// errWouldBlock is a temporary net.Error, after which crypto/tls can resume a read.
var errWouldBlock error = unix.EAGAIN

// States of a polledSocket.
const (
	// socketBlocking passes each call to the connection below, for the handshake.
	socketBlocking int32 = iota
	// socketPolled reads and writes memory, which the loop exchanges with the kernel.
	socketPolled
	socketClosed
)

// polledSocket lies below TLS. Once it is polled, any goroutine may call Close, and only the loop the other methods.
type polledSocket struct {
	// Conn has the fault layer and the traffic counter above tcp.
	net.Conn
	tcp net.Conn
	// shaper is nil without a fault layer.
	shaper Shaper
	loop   *Loop
	class  poller.Class
	state  atomic.Int32

	descriptor int
	// watch is nil unless descriptor is open.
	watch *poller.Watch
	// onRelease follows the close of descriptor.
	onRelease func()
	// received is the input that Read has not returned yet.
	received  []byte
	readCount int
	// output holds the bytes from Write, of which the kernel has taken sentCount, or is nil.
	output    *[]byte
	sentCount int
	// admittedCount is the number of unsent bytes that shaper has admitted. isSendDelayed is set until they may leave.
	admittedCount int
	isSendDelayed bool
}

func (l *Loop) wrapConn(conn, tcp net.Conn, shaper Shaper, channel Channel) net.Conn {
	socket := &polledSocket{Conn: conn, tcp: tcp, shaper: shaper, loop: l}
	if channel == ChannelLive {
		socket.class = poller.Priority
	}
	return socket
}

// startPolling moves the socket out of Go's poller, which would wake a thread for each packet.
func (s *polledSocket) startPolling(handler poller.Handler, onRelease func()) error {
	if !s.state.CompareAndSwap(socketBlocking, socketPolled) {
		return net.ErrClosed
	}
	tcp := s.tcp
	for counted, hasQuota := tcp.(*QuotaConn); hasQuota; counted, hasQuota = tcp.(*QuotaConn) {
		tcp = counted.Socket
	}
	raw, err := tcp.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	_ = tcp.Close()
	if s.watch, err = s.loop.poller.Watch(s.descriptor, s.class, poller.Readable, handler); err != nil {
		return errors.Join(err, unix.Close(s.descriptor))
	}
	s.onRelease = onRelease
	return nil
}

func (s *polledSocket) Close() error {
	switch s.state.Swap(socketClosed) {
	case socketBlocking:
		return s.Conn.Close()
	case socketPolled:
		s.loop.poller.Post(s.releaseDescriptor)
	}
	return nil
}

func (s *polledSocket) releaseDescriptor() {
	if s.watch != nil {
		s.watch.Remove()
		s.watch, _ = nil, unix.Close(s.descriptor)
		defer s.onRelease()
	}
	_ = s.Conn.Close() // This frees the slots of the quotas.
}

func (s *polledSocket) Read(buffer []byte) (int, error) {
	switch state := s.state.Load(); {
	case state == socketBlocking:
		return s.Conn.Read(buffer)
	case state == socketClosed:
		return 0, net.ErrClosed
	case len(s.received) == 0:
		return 0, errWouldBlock
	}
	count := copy(buffer, s.received)
	s.received = s.received[count:]
	return count, nil
}

func (s *polledSocket) Write(data []byte) (int, error) {
	switch s.state.Load() {
	case socketBlocking:
		return s.Conn.Write(data)
	case socketClosed:
		return 0, net.ErrClosed
	}
	if s.output == nil {
		s.output = sendBufferPool.Get().(*[]byte)
	}
	if len(*s.output) > 2*recordBatchSize { // TLS answers each key update, also if the peer reads nothing.
		return 0, unix.ENOBUFS
	}
	*s.output = append(*s.output, data...)
	return len(data), nil
}

// receiveInput reads once into the loop's buffer. The result may be used after delay.
func (s *polledSocket) receiveInput() (input []byte, delay time.Duration, err error) {
	if s.readCount++; s.readCount%delayedAckInterval == 0 && s.class == poller.Priority {
		s.delayAcknowledgements()
	}
	input = s.loop.inputBuffer
	if s.shaper != nil {
		input = input[:s.shaper.LimitRead(len(input))]
	}
	count, err := TransferBytes(unix.SYS_RECVFROM, s.descriptor, input)
	if err == nil && count == 0 {
		err = io.EOF
	}
	if err == nil && s.shaper != nil {
		delay, err = s.shaper.ChargeRead(count)
	}
	s.loop.traffic.inbound.Add(int64(count))
	return input[:count], delay, err
}

// delayAcknowledgements keeps the kernel from answering each message of a one-way connection with a packet of its own.
// The kernel resets the option after a pause in the input.
func (s *polledSocket) delayAcknowledgements() {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(s.descriptor),
		unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}

// sendOutput passes output to the kernel. After errWouldBlock, the handler is called once it can continue.
func (s *polledSocket) sendOutput() error {
	for s.output != nil {
		unsent := (*s.output)[s.sentCount:]
		if s.shaper != nil {
			if err := s.admitOutput(len(unsent)); err != nil {
				s.watch.SetInterest(poller.Writable, false)
				return err
			}
			unsent = unsent[:s.admittedCount]
		}
		count, err := TransferBytes(unix.SYS_SENDTO, s.descriptor, unsent)
		s.loop.traffic.outbound.Add(int64(count))
		s.sentCount, s.admittedCount = s.sentCount+count, max(s.admittedCount-count, 0)
		if s.watch.SetInterest(poller.Writable, err != nil); err != nil {
			return err
		}
		if s.sentCount == len(*s.output) {
			releaseSendBuffer(s.output)
			s.output, s.sentCount = nil, 0
		}
	}
	return nil
}

// admitOutput returns nil if admittedCount, which is then positive, of byteCount bytes may leave now.
func (s *polledSocket) admitOutput(byteCount int) (err error) {
	if s.admittedCount == 0 && !s.isSendDelayed {
		var delay time.Duration
		if s.admittedCount, delay, err = s.shaper.ReserveWrite(byteCount); delay > 0 {
			s.isSendDelayed = true
			s.loop.poller.RunAfter(delay, func() {
				if s.isSendDelayed = false; s.watch != nil {
					s.watch.ScheduleFlush()
				}
			})
		}
	}
	if s.isSendDelayed {
		return errWouldBlock
	}
	return err
}

// TransferBytes calls recvfrom or sendto, which never block and so bypass the scheduler.
func TransferBytes(systemCall uintptr, descriptor int, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
