package fault

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

// connectPair returns a wrapped loopback connection to peer, and its plain other end.
func connectPair(t testing.TB, layer *Layer, peer string) (wrapped, remote net.Conn) {
	listener, err := net.Listen("tcp", porttest.ReserveAddress(t))
	require.NoError(t, err)
	defer listener.Close()
	local, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	remote, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return layer.WrapConn(local, peer), remote
}

func writeBytes(conn net.Conn, byteCount int) error {
	_, err := conn.Write(make([]byte, byteCount))
	return err
}

func readBytes(conn net.Conn, byteCount int) error {
	_, err := io.ReadFull(conn, make([]byte, byteCount))
	return err
}

func waitForPollerState(t *testing.T, layer *Layer, isRunning bool) {
	require.Eventually(t, func() bool {
		layer.poller.mutex.Lock()
		defer layer.poller.mutex.Unlock()
		return layer.poller.isRunning == isRunning
	}, 10*time.Second, time.Millisecond)
}

func TestWriteToABlockedPeerStallsUntilInterruptedOrHealed(t *testing.T) {
	process := getDirectories(t.TempDir())
	layer := process.openLayer(t)
	for _, ending := range []struct {
		endStall func(conn net.Conn)
		expected error
	}{
		{func(conn net.Conn) { require.NoError(t, conn.SetDeadline(time.Now().Add(time.Millisecond))) }, os.ErrDeadlineExceeded},
		{func(conn net.Conn) { require.NoError(t, conn.Close()) }, net.ErrClosed},
		{func(net.Conn) { process.setConditions(t, Conditions{}) }, nil},
	} {
		process.setConditions(t, Conditions{BlockedPeers: []string{"n1"}})
		conn, remote := connectPair(t, layer, "n1")
		var writer errgroup.Group
		writer.Go(func() error { return writeBytes(conn, 5) })
		waitForPollerState(t, layer, true)
		ending.endStall(conn)
		require.ErrorIs(t, writer.Wait(), ending.expected)
		waitForPollerState(t, layer, false)
		_ = conn.Close()
		received, err := io.ReadAll(remote)
		require.NoError(t, err)
		require.Equal(t, ending.expected == nil, len(received) == 5)
	}
}

func TestBlockAffectsOnlyWritesToThatPeer(t *testing.T) {
	process := getDirectories(t.TempDir())
	process.setConditions(t, Conditions{BlockedPeers: []string{"n1"}})
	layer := process.openLayer(t)
	for _, peer := range []string{"n2", ""} {
		conn, remote := connectPair(t, layer, peer)
		require.NoError(t, writeBytes(conn, 1))
		require.NoError(t, readBytes(remote, 1))
	}
	conn, remote := connectPair(t, layer, "n1")
	require.NoError(t, writeBytes(remote, 1))
	require.NoError(t, readBytes(conn, 1))
}

func TestConnectionsShareTheBandwidthOfEachDirection(t *testing.T) {
	const bytesPerSecond, transferBytes = 2_000_000, 100_000
	process := getDirectories(t.TempDir())
	process.setConditions(t, Conditions{BandwidthBytesPerSecond: bytesPerSecond})
	layer := process.openLayer(t)
	for _, isInbound := range []bool{false, true} {
		var transfers errgroup.Group
		start := time.Now()
		for _, peer := range []string{"n1", ""} {
			sender, receiver := connectPair(t, layer, peer)
			if isInbound {
				sender, receiver = receiver, sender
			}
			transfers.Go(func() error { return writeBytes(sender, transferBytes) })
			transfers.Go(func() error { return readBytes(receiver, transferBytes) })
		}
		require.NoError(t, transfers.Wait())
		require.LessOrEqual(t, 2*transferBytes/time.Since(start).Seconds(), 1.1*bytesPerSecond)
	}
}
