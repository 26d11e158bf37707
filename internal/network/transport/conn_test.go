package transport

import (
	"io"
	"net"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func receiveRequest(t testing.TB, conn *Conn) wire.Request {
	message, err := conn.Receive()
	require.NoError(t, err)
	return message.(*wire.RequestBatch).Requests[0]
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	sockettest.Run(t, testConcurrentSendersKeepTheirOrder)
}

func testConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, messageCount = 4, 2000
	dialed, accepted := startServer(t, porttest.ReserveAddress(t)).dialPair(t)
	sender, receiver := NewConn(dialed), NewConn(accepted)
	var group sync.WaitGroup
	for partition := range model.PartitionID(senderCount) {
		group.Go(func() {
			message := newMessage(0, 300)
			for message.Requests[0].Partition = partition; message.Requests[0].ID < messageCount; message.Requests[0].ID++ {
				sender.Send(message)
			}
		})
	}
	group.Wait()
	sender.CloseAfterFlush(testTimeout)
	require.False(t, sender.Send(newMessage(0, 1)))
	var nextIDs [senderCount]uint64
	for range senderCount * messageCount {
		request := receiveRequest(t, receiver)
		require.Equal(t, nextIDs[request.Partition], request.ID)
		nextIDs[request.Partition]++
	}
	_, err := receiver.Receive()
	require.ErrorIs(t, err, io.EOF)
}

func TestQueueOverflowClosesConnection(t *testing.T) {
	stalled, _ := net.Pipe()
	conn, message, sentCount := NewConn(stalled), newMessage(0, 1<<20), 0
	for conn.Send(message) {
		sentCount++
		require.Greater(t, conn.QueuedBytes(), sentCount<<20)
	}
	require.Equal(t, MaxQueuedBytes>>20, sentCount)
	_, err := conn.Receive()
	require.ErrorContains(t, err, "send queue")
}

func TestOversizedMessageClosesConnection(t *testing.T) {
	stalled, _ := net.Pipe()
	conn := NewConn(stalled)
	require.False(t, conn.Send(&wire.RequestBatch{Requests: []wire.Request{{Value: make([]byte, wire.MaxMessageSize)}}}))
	_, err := conn.Receive()
	require.ErrorContains(t, err, "limit is")
}

func TestCloseAfterFlushEndsStalledWrite(t *testing.T) {
	stalled, _ := net.Pipe()
	conn := NewConn(stalled)
	require.True(t, conn.Send(newMessage(0, 1)))
	conn.CloseAfterFlush(0)
	_, err := conn.Receive()
	require.ErrorIs(t, err, net.ErrClosed)
}

// BenchmarkRoundTrip echoes one message at a time.
func BenchmarkRoundTrip(b *testing.B) {
	for _, size := range []int{256, 1 << 20} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			dialed, accepted := startServer(b, porttest.ReserveAddress(b)).dialPair(b)
			conn, echo, message := NewConn(dialed), NewConn(accepted), newMessage(0, size)
			go func() {
				for message, err := echo.Receive(); err == nil; message, err = echo.Receive() {
					echo.Send(message)
				}
			}()
			b.SetBytes(2 * int64(size))
			for b.Loop() {
				conn.Send(message)
				receiveRequest(b, conn)
			}
		})
	}
}
