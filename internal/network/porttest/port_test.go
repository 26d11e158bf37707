package porttest

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func requireReservedWithoutListener(t *testing.T, address string) {
	t.Helper()
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	parsed := netip.MustParseAddrPort(address)
	require.ErrorIs(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())}), unix.EADDRINUSE)
	_, err = net.Dial("tcp", address)
	require.ErrorIs(t, err, unix.ECONNREFUSED)
}

func TestAddressStaysReservedBetweenListeners(t *testing.T) {
	address := ReserveAddress(t)
	for range 3 {
		requireReservedWithoutListener(t, address)
		listener := OpenListenerAt(t, address)
		dialed, err := net.Dial("tcp", address)
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
		require.NoError(t, dialed.Close())
		require.NoError(t, listener.Close())
		require.ErrorIs(t, listener.Close(), net.ErrClosed)
	}
}

func TestCloseStopsListeningDespiteInheritedDescriptor(t *testing.T) {
	listener := OpenListener(t)
	inherited, err := listener.(*shutdownListener).File()
	require.NoError(t, err)
	defer inherited.Close()
	require.NoError(t, listener.Close())
	requireReservedWithoutListener(t, listener.Addr().String())
	OpenListenerAt(t, listener.Addr().String())
}
