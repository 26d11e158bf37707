package resp

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestReaderThatAdvancesOutlastsTheTimeout(t *testing.T) {
	var acceptedBytes uint64
	progress := []uint64{writeSize, 3 * writeSize, writeSize - 1, writeSize}
	err := repeatWhileAdvancing(func() error {
		acceptedBytes, progress = acceptedBytes+progress[0], progress[1:]
		return os.ErrDeadlineExceeded
	}, func() uint64 { return acceptedBytes })
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Len(t, progress, 1, "the first period with less than writeSize is the last")
}

// The kernel grows no buffer whose size has been set.
func TestReceiveBufferOfANearbyClientIsFixed(t *testing.T) {
	_, socket := startFixture(t).connectSocket()
	info, err := readTCPInfo(socket)
	require.NoError(t, err)
	if info.Min_rtt > uint32(maxLimitedRoundTrip.Microseconds()) {
		t.Skipf("the handshake took %d µs", info.Min_rtt)
	}
	require.NoError(t, socket.raw.Control(func(descriptor uintptr) {
		size, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
		require.NoError(t, err)
		require.Equal(t, 2*receiveBufferSize, size)
	}))
}

func TestPipelineStopsReadingAtItsLimitOfUnansweredBytes(t *testing.T) {
	sockettest.Run(t, testPipelineStopsReadingAtItsLimitOfUnansweredBytes)
}

func testPipelineStopsReadingAtItsLimitOfUnansweredBytes(t *testing.T) {
	f := startFixture(t)
	_, socket := f.connectSocket()
	p := newPipeline(f.server, socket, socket)
	p.memory.addBytes(maxUnansweredBytes)
	defer p.memory.addBytes(-maxUnansweredBytes)
	require.True(t, p.hasCapacity(), "no command is unanswered")
	p.appendCommand(&command{})
	require.False(t, p.hasCapacity())
}

func TestUnreadRepliesAreNoUnansweredCommands(t *testing.T) {
	sockettest.Run(t, testUnreadRepliesAreNoUnansweredCommands)
}

func testUnreadRepliesAreNoUnansweredCommands(t *testing.T) {
	f := startFixture(t)
	_, socket := f.connectSocket()
	blocked, reader := net.Pipe()
	defer reader.Close()
	p := newPipeline(f.server, blocked, socket)
	p.addReply(&command{}, make([]byte, 2*maxUnansweredBytes))
	_, err := reader.Read(make([]byte, 1)) // The write has begun, and cannot end.
	require.NoError(t, err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appendCommand(&command{pendingKeyCount: 1})
	require.True(t, p.hasCapacity())
	require.NoError(t, reader.Close())
	p.waitUntil(func() bool { return p.writingBytes == 0 }) // The fixture requires that all memory is released.
}
