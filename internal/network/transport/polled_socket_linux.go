package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// After streamSize bytes since its last wait, a reader waits streamTimeoutMilliseconds for more without the Poller.
	// A large message would otherwise arrive at one TCP window for each poll.
	streamSize                = 32 << 10
	streamTimeoutMilliseconds = 1
	// delayedAckInterval is the number of reads after which a socket asks again for delayed acknowledgements.
	delayedAckInterval = 16
)

// polledSocket is a TCP connection whose blocked reads and writes a Poller resumes. It has no deadlines. Its system
// calls never block, so they bypass the scheduler, whose monitor thread each would otherwise wake.
type polledSocket struct {
	// Socket is the closed original, which still has the addresses.
	Socket
	poller *Poller
	// file owns the descriptor, and is not in Go's poller.
	file       *os.File
	raw        syscall.RawConn
	descriptor int32

	read, write socketCall
	// read.mutex guards these fields. isDrained means that the last read emptied the socket.
	isDrained                bool
	streamedBytes, readCount int

	// mutex guards state and hasEnded.
	mutex sync.Mutex
	state readerState
	// hasEnded means that no read blocks any more.
	hasEnded bool
}

// readerState changes in polledSocket.handleEvents and polledSocket.waitForInput.
type readerState uint8

const (
	// readerRunning has seen no event since its last wait.
	readerRunning readerState = iota
	// readerNotified is running, and must read again before it waits.
	readerNotified
	readerWaiting
	// readerWoken is readerRunning, and counts in Poller.activeCount.
	readerWoken
)

// socketCall is one direction of a polledSocket. Its arguments and results are fields, so that a call allocates nothing.
type socketCall struct {
	mutex  sync.Mutex
	number uintptr
	buffer []byte
	count  int
	errno  syscall.Errno
	invoke func(descriptor uintptr)
	ready  chan struct{}
}

func (c *socketCall) initialize(number uintptr) {
	c.number, c.ready = number, make(chan struct{}, 1)
	c.invoke = func(descriptor uintptr) {
		count, _, errno := unix.RawSyscall6(c.number, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		c.buffer, c.count, c.errno = nil, int(count), errno
	}
}

// transferBytes reports isBlocked instead of EAGAIN. It requires c.mutex.
func (c *socketCall) transferBytes(raw syscall.RawConn, buffer []byte) (count int, isBlocked bool, err error) {
	c.buffer = buffer
	switch err := raw.Control(c.invoke); {
	case err != nil:
		return 0, false, net.ErrClosed
	case c.errno == unix.EAGAIN:
		return 0, true, nil
	case c.errno != 0:
		return 0, false, c.errno
	}
	return c.count, false, nil
}

// adoptConn moves the TCP socket under an accepted connection, which no other goroutine uses yet, from Go's poller to p.
// Without a spare descriptor, the socket stays where it is.
func (p *Poller) adoptConn(conn net.Conn) {
	quotaConn, hasQuota := conn.(*QuotaConn)
	if !hasQuota {
		return
	}
	if _, isTCP := quotaConn.Socket.(*net.TCPConn); !isTCP {
		p.adoptConn(quotaConn.Socket)
	} else if socket, err := p.duplicateSocket(quotaConn.Socket); err == nil {
		_ = quotaConn.Socket.Close()
		quotaConn.Socket = socket
	}
}

func (p *Poller) duplicateSocket(original Socket) (*polledSocket, error) {
	raw, err := original.SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	controlErr := raw.Control(func(old uintptr) { descriptor, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	// os.NewFile adds a descriptor to Go's poller unless it is in blocking mode.
	err = unix.SetNonblock(descriptor, false)
	s := &polledSocket{Socket: original, poller: p, file: os.NewFile(uintptr(descriptor), "socket"), descriptor: int32(descriptor)}
	s.raw, _ = s.file.SyscallConn() // It fails only for a nil file.
	s.read.initialize(unix.SYS_RECVFROM)
	s.write.initialize(unix.SYS_SENDTO)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err = errors.Join(err, unix.SetNonblock(descriptor, true)); err == nil && p.sockets == nil {
		err = net.ErrClosed
	} else if err == nil {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: s.descriptor}
		err = unix.EpollCtl(p.socketSet, unix.EPOLL_CTL_ADD, descriptor, &event)
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	p.sockets[s.descriptor] = s
	return s, nil
}

// handleEvents takes a set of epoll events.
func (s *polledSocket) handleEvents(events uint32) {
	const endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLOUT|endEvents) != 0 {
		signalChannel(s.write.ready)
	}
	if events&(unix.EPOLLIN|endEvents) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasEnded = s.hasEnded || events&endEvents != 0
	isWaiting := s.state == readerWaiting
	if isWaiting && !s.hasEnded {
		s.setState(readerWoken)
	} else {
		s.setState(readerNotified)
	}
	if isWaiting {
		signalChannel(s.read.ready)
	}
}

// setState requires s.mutex.
func (s *polledSocket) setState(state readerState) {
	if state == readerWoken {
		s.poller.activeCount.Add(1)
	} else if s.state == readerWoken && s.poller.activeCount.Add(-1) == 0 {
		signalChannel(s.poller.idle)
	}
	s.state = state
}

// waitForInput follows a read that emptied the socket.
func (s *polledSocket) waitForInput() {
	isStreaming := s.streamedBytes >= streamSize
	if s.streamedBytes = 0; isStreaming && s.pollDirectly() {
		return
	}
	s.mutex.Lock()
	if s.state == readerNotified || s.hasEnded {
		s.setState(readerRunning)
		s.mutex.Unlock()
		return
	}
	s.setState(readerWaiting)
	s.mutex.Unlock()
	<-s.read.ready
}

func (s *polledSocket) pollDirectly() (hasInput bool) {
	_ = s.raw.Control(func(descriptor uintptr) {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, streamTimeoutMilliseconds)
		hasInput = count > 0
	})
	return hasInput
}

func (s *polledSocket) Read(buffer []byte) (int, error) {
	s.read.mutex.Lock()
	defer s.read.mutex.Unlock()
	if s.readCount++; s.readCount%delayedAckInterval == 0 {
		_ = s.raw.Control(delayAcknowledgements)
	}
	for len(buffer) > 0 {
		if s.isDrained {
			s.waitForInput()
		}
		count, isBlocked, err := s.read.transferBytes(s.raw, buffer)
		s.streamedBytes += count
		s.isDrained = isBlocked || 0 < count && count < len(buffer)
		switch {
		case isBlocked:
		case err != nil:
			return 0, s.newError("read", err)
		case count == 0:
			return 0, io.EOF
		default:
			return count, nil
		}
	}
	return 0, nil
}

// delayAcknowledgements keeps the kernel from answering each message of a one-way connection with a packet of its own.
// The kernel resets the option after a pause in the input.
func delayAcknowledgements(descriptor uintptr) {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor,
		unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}

func (s *polledSocket) Write(data []byte) (written int, err error) {
	s.write.mutex.Lock()
	defer s.write.mutex.Unlock()
	for written < len(data) {
		count, isBlocked, err := s.write.transferBytes(s.raw, data[written:])
		if written += count; err != nil {
			return written, s.newError("write", err)
		} else if isBlocked {
			<-s.write.ready
		}
	}
	return written, nil
}

func (s *polledSocket) newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: cause}
}

func (s *polledSocket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

func (s *polledSocket) Close() error {
	s.poller.mutex.Lock()
	if s.poller.sockets[s.descriptor] == s {
		delete(s.poller.sockets, s.descriptor)
	}
	s.poller.mutex.Unlock()
	err := s.file.Close()
	s.handleEvents(unix.EPOLLHUP)
	return err
}
