package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pinecrest-freight/salvor/internal/network/resolver"
)

// admissionRetryInterval separates a listener's attempts to admit a connection while its quota is full.
const admissionRetryInterval = 2 * time.Millisecond

// Socket is a TCP connection.
type Socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// Quota bounds the sockets of one use, and with them its file descriptors. A full Quota admits a socket by
// closing an evictable one, so idle connections exclude nobody.
type Quota struct {
	limit int

	mutex     sync.Mutex
	openCount int
	// evictionTimes holds the time from which each evictable connection may be closed.
	evictionTimes map[*QuotaConn]time.Time
}

// NewQuota returns a Quota of limit sockets.
func NewQuota(limit int) *Quota {
	return &Quota{limit: limit, evictionTimes: make(map[*QuotaConn]time.Time)}
}

// QuotaConn is a socket that counts against a Quota until its Close.
type QuotaConn struct {
	Socket
	quota *Quota
	// closed is guarded by quota.mutex.
	closed bool
}

// Admit counts socket against the quota, or returns nil if it is full. The result is not evictable.
func (q *Quota) Admit(socket Socket) *QuotaConn {
	conn := &QuotaConn{Socket: socket, quota: q}
	for {
		victim, isAdmitted := q.reserveSlot()
		switch {
		case isAdmitted:
			return conn
		case victim == nil:
			return nil
		}
		_ = victim.Close()
	}
}

// reserveSlot counts one more socket. If the quota is full, it returns the connection to evict, or nil.
func (q *Quota) reserveSlot() (victim *QuotaConn, isReserved bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.openCount < q.limit {
		q.openCount++
		return nil, true
	}
	earliest := time.Now()
	for conn, evictionTime := range q.evictionTimes {
		if !evictionTime.After(earliest) {
			victim, earliest = conn, evictionTime
		}
	}
	delete(q.evictionTimes, victim)
	return victim, false
}

// AllowEviction lets a full quota close the connection once delay has passed.
func (c *QuotaConn) AllowEviction(delay time.Duration) {
	c.quota.mutex.Lock()
	defer c.quota.mutex.Unlock()
	if !c.closed {
		c.quota.evictionTimes[c] = time.Now().Add(delay)
	}
}

// ForbidEviction undoes AllowEviction.
func (c *QuotaConn) ForbidEviction() {
	c.quota.mutex.Lock()
	defer c.quota.mutex.Unlock()
	delete(c.quota.evictionTimes, c)
}

// Close closes the socket, and then releases its slot.
func (c *QuotaConn) Close() (err error) {
	if c.Socket != nil {
		err = c.Socket.Close()
	}
	c.quota.mutex.Lock()
	defer c.quota.mutex.Unlock()
	if !c.closed {
		c.closed = true
		c.quota.openCount--
		delete(c.quota.evictionTimes, c)
	}
	return err
}

// quotaListener leaves connections in the kernel's backlog while its quota is full.
type quotaListener struct {
	net.Listener
	quota  *Quota
	closed atomic.Bool
}

// LimitListener returns a listener whose connections have the type *QuotaConn. listener must accept TCP sockets.
func (q *Quota) LimitListener(listener net.Listener) net.Listener {
	return &quotaListener{Listener: listener, quota: q}
}

func (l *quotaListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for ; !l.closed.Load(); time.Sleep(admissionRetryInterval) {
		if conn := l.quota.Admit(socket.(Socket)); conn != nil {
			return conn, nil
		}
	}
	_ = socket.Close()
	return nil, net.ErrClosed
}

func (l *quotaListener) Close() error {
	l.closed.Store(true)
	return l.Listener.Close()
}

// dialSocket opens a TCP connection, which counts against quota unless that is nil.
func dialSocket(ctx context.Context, address string, quota *Quota, isBackground bool) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, Control: func(_, _ string, socket syscall.RawConn) error {
		if isBackground {
			lowerPriority(socket)
		}
		return configureSocket(socket)
	}}
	if quota == nil {
		return resolver.System.DialTCP(ctx, &dialer, address)
	}
	conn := quota.Admit(nil)
	if conn == nil {
		return nil, fmt.Errorf("%w: %d outbound connections of this kind are open; raise RLIMIT_NOFILE and restart", ErrBudget, quota.limit)
	}
	socket, err := resolver.System.DialTCP(ctx, &dialer, address)
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	conn.Socket = socket.(Socket)
	return conn, nil
}
