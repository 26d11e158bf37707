package transport

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller lets its caller decide when a set of sockets is read. Go's own poller wakes a thread for every packet, which
// costs more than the packet's content (journal/commit-cycle.md). One goroutine calls WaitForInput and WakeSockets.
type Poller struct {
	// socketSet is the epoll instance of the sockets. waitFile is one that Go polls, and that watches socketSet only
	// during WaitForInput.
	socketSet int
	waitFile  *os.File
	waitConn  syscall.RawConn
	events    [256]unix.EpollEvent

	// activeCount counts the readers that have been woken and have input left. idle signals that it fell to 0.
	activeCount atomic.Int32
	idle        chan struct{}
	idleTimer   *time.Timer

	mutex sync.Mutex
	// sockets is indexed by descriptor, and is nil after Close.
	sockets map[int32]*polledSocket
}

// NewPoller returns a Poller without sockets.
func NewPoller() (*Poller, error) {
	socketSet, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	p := &Poller{socketSet: socketSet, idle: make(chan struct{}, 1), idleTimer: time.NewTimer(0), sockets: map[int32]*polledSocket{}}
	waitSet, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = errors.Join(unix.SetNonblock(waitSet, true), unix.EpollCtl(waitSet, unix.EPOLL_CTL_ADD, socketSet, &unix.EpollEvent{}))
		p.waitFile = os.NewFile(uintptr(waitSet), "epoll")
	}
	if err == nil {
		p.waitConn, err = p.waitFile.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("nest two epoll instances: %w", err)
	}
	return p, nil
}

// Close closes the Poller and its sockets. It follows the last WaitForInput and WakeSockets.
func (p *Poller) Close() {
	p.mutex.Lock()
	sockets := p.sockets
	p.sockets = nil
	p.mutex.Unlock()
	for _, socket := range sockets {
		_ = socket.Close()
	}
	_, _ = p.waitFile.Close(), unix.Close(p.socketSet)
}

// SetInterrupted sets whether the current and later calls of WaitForInput return at once.
func (p *Poller) SetInterrupted(isInterrupted bool) {
	var deadline time.Time
	if isInterrupted {
		deadline = time.Unix(1, 0)
	}
	_ = p.waitFile.SetReadDeadline(deadline) // It fails only after Close.
}

// WaitForInput blocks until WakeSockets has work, and may return earlier. It returns false if it is interrupted.
func (p *Poller) WaitForInput() bool {
	watchSockets := func(waitSet uintptr, events uint32) {
		event := unix.EpollEvent{Events: events}
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, waitSet, unix.EPOLL_CTL_MOD, uintptr(p.socketSet), uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	isWatching := false
	err := p.waitConn.Read(func(waitSet uintptr) (isDone bool) {
		if isDone, isWatching = isWatching, true; !isDone {
			watchSockets(waitSet, unix.EPOLLIN)
		}
		return isDone
	})
	_ = p.waitConn.Control(func(waitSet uintptr) {
		watchSockets(waitSet, 0)
		p.collectEvents(waitSet) // Linux announces no event of a descriptor that is still in the ready list.
	})
	return err == nil
}

// collectEvents moves the ready events of an epoll instance to p.events, and returns their number.
func (p *Poller) collectEvents(set uintptr) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// WakeSockets resumes the reads and writes that can continue, and reports whether there were any. It returns once the
// readers have handled their input, or after timeout.
func (p *Poller) WakeSockets(timeout time.Duration) (hasWoken bool) {
	for count := len(p.events); count == len(p.events); {
		if count = p.collectEvents(uintptr(p.socketSet)); count == 0 {
			break
		}
		hasWoken = true
		p.mutex.Lock()
		for _, event := range p.events[:count] {
			if socket := p.sockets[event.Fd]; socket != nil {
				socket.handleEvents(event.Events)
			}
		}
		p.mutex.Unlock()
	}
	if hasWoken {
		p.waitForReaders(timeout)
	}
	return hasWoken
}

func (p *Poller) waitForReaders(timeout time.Duration) {
	if timeout <= 0 {
		return
	}
	p.idleTimer.Reset(timeout)
	defer p.idleTimer.Stop()
	for p.activeCount.Load() > 0 {
		select {
		case <-p.idle:
		case <-p.idleTimer.C:
			return
		}
	}
}

func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
