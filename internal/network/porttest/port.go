// Package porttest gives a test TCP ports that no other socket on the machine receives until the test ends.
//
// A reservation is a socket that is bound, has SO_REUSEADDR, and never listens. Linux assigns its port neither to a bind to
// port 0 nor to an outgoing connection. A listener with SO_REUSEADDR, which Go sets, can bind the address explicitly, from
// any process and repeatedly. While there is no listener, connections are refused.
//
// Within sockettest.Run, the addresses and listeners belong to its simulated network.
package porttest

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// ReserveAddress returns an address on 127.0.0.1 that has no listener and is reserved until the cleanup of t.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
	// SO_REUSEADDR is set after the bind, so that the kernel selects a port that no other socket has.
	require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}), "reserve an ephemeral port")
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	bound, err := unix.Getsockname(descriptor)
	require.NoError(t, err)
	address := fmt.Sprint("127.0.0.1:", bound.(*unix.SockaddrInet4).Port)
	if network := sockettest.FindNetwork(t); network != nil {
		network.ClaimAddress(address)
	}
	return address
}

// OpenListener listens on a newly reserved address until Close or the cleanup of t.
func OpenListener(t testing.TB) net.Listener {
	t.Helper()
	return OpenListenerAt(t, ReserveAddress(t))
}

// OpenListenerAt listens on address, which ReserveAddress returned, until Close or the cleanup of t.
func OpenListenerAt(t testing.TB, address string) net.Listener {
	t.Helper()
	if network := sockettest.FindNetwork(t); network != nil {
		return network.Listen(address)
	}
	opened, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() }) // The test may have closed it.
	return &shutdownListener{TCPListener: opened.(*net.TCPListener)}
}

type shutdownListener struct {
	*net.TCPListener
	// closeMutex keeps a concurrent Close from returning before the shutdown.
	closeMutex sync.Mutex
}

// Close also shuts the socket down. A child process that a parallel test has forked holds a copy of the descriptor until
// its exec, which would otherwise keep the socket listening.
func (l *shutdownListener) Close() error {
	l.closeMutex.Lock()
	defer l.closeMutex.Unlock()
	duplicate, err := l.File()
	if err != nil {
		return errors.Join(err, l.TCPListener.Close())
	}
	// The shutdown follows the close, so that a pending Accept returns net.ErrClosed.
	return errors.Join(l.TCPListener.Close(), unix.Shutdown(int(duplicate.Fd()), unix.SHUT_RDWR), duplicate.Close())
}
