package sockettest

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Conn is one end of a connection. It has the methods of a transport.Socket.
type Conn struct {
	network          *Network
	local, remote    net.Addr
	reading, writing direction
	peer             *Conn
	// writtenAt is when a write last began or continued, or when the connection opened.
	writtenAt atomic.Pointer[time.Time]
	// readByteCount counts the bytes that Read has returned.
	readByteCount atomic.Uint64
	// descriptorMutex is shared by the system calls, which never block. Close sets descriptor to -1.
	descriptorMutex sync.RWMutex
	descriptor      int
}

// direction is the state of the reads or of the writes.
type direction struct {
	name    string
	waiters *waitSet
	// semaphore serializes the calls. A goroutine that waited for a mutex would stop the simulated clock.
	semaphore chan struct{}
	timeout
}

// timeout is a deadline that may change during a wait.
type timeout struct {
	mutex    sync.Mutex
	deadline time.Time
	// interrupt is closed and replaced by each setDeadline.
	interrupt chan struct{}
}

func (t *timeout) getDeadline() (deadline time.Time, interrupt <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.interrupt == nil {
		t.interrupt = make(chan struct{})
	}
	return t.deadline, t.interrupt
}

func (t *timeout) setDeadline(deadline time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.interrupt != nil {
		close(t.interrupt)
	}
	t.deadline, t.interrupt = deadline, nil
	return nil
}

// startTimer returns a channel that delivers at deadline, or never if that is zero.
func startTimer(deadline time.Time) <-chan time.Time {
	if deadline.IsZero() {
		return nil
	}
	return time.After(time.Until(deadline))
}

// newConn requires n.mutex.
func (n *Network) newConn(descriptor int, local, remote net.Addr) *Conn {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferSize) // The kernel clamps the value.
	c := &Conn{
		network: n, local: local, remote: remote, descriptor: descriptor,
		reading: direction{name: "read", waiters: n.readers, semaphore: make(chan struct{}, 1)},
		writing: direction{name: "write", waiters: n.writers, semaphore: make(chan struct{}, 1)},
	}
	c.writtenAt.Store(new(time.Now()))
	n.openConns[c] = struct{}{}
	return c
}

// useDescriptor calls use unless the connection is closed.
func (c *Conn) useDescriptor(use func(descriptor uintptr)) error {
	c.descriptorMutex.RLock()
	defer c.descriptorMutex.RUnlock()
	if c.descriptor < 0 {
		return net.ErrClosed
	}
	use(uintptr(c.descriptor))
	c.network.WakeReady()
	return nil
}

// repeatUntilDone calls attempt whenever the socket may be ready in direction d, as syscall.RawConn does.
func (c *Conn) repeatUntilDone(d *direction, attempt func(descriptor uintptr) (isDone bool)) error {
	d.semaphore <- struct{}{}
	defer func() { <-d.semaphore }()
	for {
		deadline, interrupt := d.getDeadline()
		isExpired := !deadline.IsZero() && !time.Now().Before(deadline)
		var wait func(time.Time, <-chan struct{})
		err := c.useDescriptor(func(descriptor uintptr) {
			if !isExpired && !attempt(descriptor) {
				wait = d.waiters.prepareWait(int(descriptor))
			}
		})
		if err == nil && isExpired {
			return os.ErrDeadlineExceeded
		} else if wait == nil {
			return err
		}
		wait(deadline, interrupt)
	}
}

func (c *Conn) wrapError(d *direction, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: d.name, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (count int, err error) {
	if waitErr := c.repeatUntilDone(&c.reading, func(descriptor uintptr) bool {
		count, err = unix.Read(int(descriptor), buffer)
		return !errors.Is(err, unix.EAGAIN)
	}); waitErr != nil {
		err = waitErr
	}
	if err == nil && count == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	c.readByteCount.Add(uint64(max(count, 0)))
	return max(count, 0), c.wrapError(&c.reading, err)
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (writtenCount int, err error) {
	if waitErr := c.repeatUntilDone(&c.writing, func(descriptor uintptr) bool {
		c.writtenAt.Store(new(time.Now()))
		var count int
		count, err = unix.SendmsgN(int(descriptor), data[writtenCount:], nil, nil, unix.MSG_NOSIGNAL)
		writtenCount += count
		return writtenCount == len(data) || err != nil && !errors.Is(err, unix.EAGAIN)
	}); waitErr != nil {
		err = waitErr
	}
	return writtenCount, c.wrapError(&c.writing, err)
}

// CloseWrite ends the peer's input after the bytes that were written.
func (c *Conn) CloseWrite() (err error) {
	closedErr := c.useDescriptor(func(descriptor uintptr) { err = unix.Shutdown(int(descriptor), unix.SHUT_WR) })
	return errors.Join(closedErr, err)
}

// Close implements net.Conn. A duplicate of the descriptor keeps the connection open.
func (c *Conn) Close() error {
	c.descriptorMutex.Lock()
	defer c.descriptorMutex.Unlock()
	if c.descriptor < 0 {
		return net.ErrClosed
	}
	err := unix.Close(c.descriptor)
	c.descriptor = -1
	c.network.mutex.Lock()
	delete(c.network.openConns, c)
	c.network.mutex.Unlock()
	c.network.WakeReady()
	return errors.Join(err, c.SetDeadline(time.Time{}))
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.reading.setDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.writing.setDeadline(deadline) }

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

type rawConn struct{ conn *Conn }

func (r rawConn) Control(use func(uintptr)) error { return r.conn.useDescriptor(use) }

func (r rawConn) Read(attempt func(uintptr) bool) error {
	return r.conn.wrapError(&r.conn.reading, r.conn.repeatUntilDone(&r.conn.reading, attempt))
}

func (r rawConn) Write(attempt func(uintptr) bool) error {
	return r.conn.wrapError(&r.conn.writing, r.conn.repeatUntilDone(&r.conn.writing, attempt))
}
