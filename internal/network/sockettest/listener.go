package sockettest

import (
	"context"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	// backlogLength is the default of net.core.somaxconn. A dial beyond it is refused.
	backlogLength = 4096
	// bufferSize is the requested SO_SNDBUF. The kernel doubles it, and counts its own overhead.
	bufferSize = 128 << 10
)

type listener struct {
	network *Network
	address *net.TCPAddr
	// backlog is closed by Close.
	backlog chan *Conn
	timeout
}

// Listen listens on address, which ClaimAddress has received, until Close or the end of the test.
func (n *Network) Listen(address string) net.Listener {
	l := &listener{network: n, address: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), backlog: make(chan *Conn, backlogLength)}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	require.NotContains(n.t, n.listeners, address, "the address is in use")
	n.listeners[address] = l
	n.t.Cleanup(func() { _ = l.Close() })
	return l
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	for {
		deadline, interrupt := l.getDeadline()
		err := net.ErrClosed
		select {
		case conn, isOpen := <-l.backlog:
			if isOpen {
				return conn, nil
			}
		case <-startTimer(deadline):
			err = os.ErrDeadlineExceeded
		case <-interrupt:
			continue
		}
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: err}
	}
}

func (l *listener) SetDeadline(deadline time.Time) error { return l.setDeadline(deadline) }

func (l *listener) Close() error {
	n := l.network
	n.mutex.Lock()
	isOpen := n.listeners[l.address.String()] == l
	if isOpen {
		delete(n.listeners, l.address.String())
		close(l.backlog)
	}
	n.mutex.Unlock()
	if !isOpen {
		return net.ErrClosed
	}
	for conn := range l.backlog {
		_ = conn.Close()
	}
	return nil
}

func (n *Network) dial(ctx context.Context, address string) (net.Conn, error) {
	remote := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))
	conn, err := n.connect(ctx, remote)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: remote, Err: err}
	}
	return conn, nil
}

func (n *Network) connect(ctx context.Context, remote *net.TCPAddr) (*Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[remote.String()]
	if l == nil || len(l.backlog) == backlogLength {
		return nil, os.NewSyscallError("connect", unix.ECONNREFUSED)
	}
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	n.dialCount++
	local := &net.TCPAddr{IP: remote.IP, Port: n.dialCount}
	dialed, accepted := n.newConn(descriptors[0], local, remote), n.newConn(descriptors[1], remote, local)
	dialed.peer, accepted.peer = accepted, dialed
	l.backlog <- accepted
	return dialed, nil
}
