package transport

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

func newPooledConn(t *testing.T, pool *MemoryPool) (conn *Conn, peer net.Conn) {
	socket, peer := net.Pipe()
	conn = NewConn(socket)
	pool.AddConn(conn)
	t.Cleanup(conn.Close)
	return conn, peer
}

func newValueMessage(size int) wire.Message {
	return &wire.ResponseBatch{Responses: []wire.Response{{Value: make([]byte, size)}}}
}

func TestMemoryPoolClosesTheLargestHolder(t *testing.T) {
	pool := NewMemoryPool(4 << 20)
	large, _ := newPooledConn(t, pool)
	small, smallPeer := newPooledConn(t, pool)
	require.True(t, large.Send(newValueMessage(3<<20)))
	require.True(t, large.IsCongested())
	require.False(t, small.IsCongested())
	require.True(t, small.Send(newValueMessage(2<<20)))
	_, err := large.Receive()
	require.ErrorContains(t, err, "client connections hold more than 4194304 bytes")
	_, err = NewConn(smallPeer).Receive()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return pool.heldBytes.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestIncompleteFramesCountAgainstTheMemoryPool(t *testing.T) {
	for length, expected := range map[uint64]string{maxClientFrameSize: "client connections hold", maxClientFrameSize + 1: "frame declares"} {
		pool := NewMemoryPool(1 << 20)
		conn, peer := newPooledConn(t, pool)
		go func() {
			_, _ = peer.Write(append(binary.LittleEndian.AppendUint64(nil, length), make([]byte, 2<<20)...))
		}()
		_, err := conn.Receive()
		require.ErrorContains(t, err, expected)
		require.Zero(t, pool.heldBytes.Load())
	}
}
