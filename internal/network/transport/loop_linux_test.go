package transport

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/poller"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startLoop gives endpoint a Loop that runs until the test ends.
func startLoop(t *testing.T, endpoint *Endpoint) *poller.Poller {
	events, err := poller.NewSimulated(sockettest.FindNetwork(t))
	require.NoError(t, err)
	endpoint.Loop = NewLoop(events, &TrafficCounter{})
	isStopped, closed := false, make(chan struct{})
	go func() {
		defer close(closed)
		defer events.Close()
		for !isStopped {
			events.Poll()
			events.Flush()
		}
	}()
	t.Cleanup(func() {
		events.Post(func() { isStopped = true })
		<-closed
	})
	return events
}

// echoLoop is the endpoint n1, whose Loop returns each message.
type echoLoop struct {
	address string
	pool    *MemoryPool
	quota   *Quota
	closes  chan struct{}

	messageCount atomic.Int64
}

func startEchoLoop(t *testing.T, endpoint *Endpoint, memoryLimit int64) *echoLoop {
	events := startLoop(t, endpoint)
	server := &echoLoop{address: porttest.ReserveAddress(t), pool: NewMemoryPool(memoryLimit), quota: NewQuota(2), closes: make(chan struct{}, 16)}
	listener := server.quota.LimitListener(porttest.OpenListenerAt(t, server.address))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		_ = endpoint.Serve(listener, func(socket net.Conn, _ string, _ Channel) {
			conn := NewConn(socket)
			server.pool.AddConn(conn)
			events.Post(func() {
				endpoint.Loop.ServeConn(conn, func(message wire.Message) {
					server.messageCount.Add(1)
					conn.Send(message)
				}, func() { server.closes <- struct{}{} })
			})
		})
	}()
	return server
}

func (s *echoLoop) dialConn(t *testing.T, endpoint *Endpoint, channel Channel) *Conn {
	socket, err := endpoint.Dial(t.Context(), "n1", s.address, channel)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return NewConn(socket)
}

// requireRelease waits for the end of the only connection.
func (s *echoLoop) requireRelease(t *testing.T) {
	receiveElement(t, s.closes)
	require.Zero(t, s.pool.heldBytes.Load())
	s.quota.mutex.Lock()
	defer s.quota.mutex.Unlock()
	require.Zero(t, s.quota.openCount)
}

// fragmentingConn is a Shaper that splits and delays all traffic, and refuses writes while isBlocked is set.
type fragmentingConn struct {
	net.Conn
	isBlocked    *atomic.Bool
	refusalCount *atomic.Int64
}

func (c fragmentingConn) ReserveWrite(byteCount int) (int, time.Duration, error) {
	if c.isBlocked != nil && c.isBlocked.Load() {
		c.refusalCount.Add(1)
		return 0, time.Millisecond, nil
	}
	return min(byteCount, 7001), time.Microsecond, nil
}

func (fragmentingConn) LimitRead(byteCount int) int           { return min(byteCount, 5003) }
func (fragmentingConn) ChargeRead(int) (time.Duration, error) { return time.Microsecond, nil }

func TestFaultLayerIsAShaper(t *testing.T) {
	require.Implements(t, (*Shaper)(nil), new(fault.Layer).WrapConn(nil, "n1"))
}

func TestLoopEchoesMessagesOfEverySize(t *testing.T) {
	for name, configure := range map[string]func(dialer, listener *Endpoint){
		"TLS":       func(_, _ *Endpoint) {},
		"plaintext": func(dialer, listener *Endpoint) { dialer.Credential, listener.Credential = nil, nil },
		"shaped": func(_, listener *Endpoint) {
			listener.WrapConn = func(conn net.Conn, _ string) net.Conn { return fragmentingConn{Conn: conn} }
		},
	} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			cluster := credentialstest.NewCluster(t)
			dialer, listener := newSecureEndpoint(t, cluster, "n0", "n0"), newSecureEndpoint(t, cluster, "n1", "n1")
			configure(dialer, listener)
			server := startEchoLoop(t, listener, MaxQueuedBytes)
			for _, channel := range []Channel{ChannelLive, ChannelClient} {
				conn := server.dialConn(t, dialer, channel)
				const messageCount = 46
				getSize := func(id uint64) int { return 1<<(id*7%23) - int(id%2) }
				for id := range uint64(messageCount) {
					require.True(t, conn.Send(newMessage(id, getSize(id))))
				}
				for id := range uint64(messageCount) {
					require.True(t, string(newMessage(id, getSize(id)).Requests[0].Value) == string(receiveRequest(t, conn).Value), "message %d", id)
				}
				conn.Close()
				server.requireRelease(t)
			}
		})
	}
}

func TestLoopHandlesEveryMessageBeforeAHalfClose(t *testing.T) {
	for name, wrapConn := range map[string]func(net.Conn, string) net.Conn{
		"unshaped": nil,
		"shaped":   func(conn net.Conn, _ string) net.Conn { return fragmentingConn{Conn: conn} },
	} {
		for _, size := range []int{1, 100, 5000, 100_000} {
			sockettest.RunSubtest(t, fmt.Sprint(name, "/", size), func(t *testing.T) {
				const messageCount = 200
				server := startEchoLoop(t, &Endpoint{ClusterID: "cluster", Name: "n1", WrapConn: wrapConn}, MaxQueuedBytes)
				conn := server.dialConn(t, dialingEndpoint, ChannelClient)
				for id := range uint64(messageCount) {
					require.NoError(t, WriteMessage(conn.socket, newMessage(id, size)))
				}
				require.NoError(t, conn.socket.(Socket).CloseWrite())
				server.requireRelease(t)
				require.EqualValues(t, messageCount, server.messageCount.Load())
			})
		}
	}
}

func TestClientThatNeverReadsDelaysNoOther(t *testing.T) {
	sockettest.Run(t, testClientThatNeverReadsDelaysNoOther)
}

func testClientThatNeverReadsDelaysNoOther(t *testing.T) {
	server := startEchoLoop(t, &Endpoint{ClusterID: "cluster", Name: "n1"}, MaxQueuedBytes)
	stalled, other := server.dialConn(t, dialingEndpoint, ChannelClient), server.dialConn(t, dialingEndpoint, ChannelClient)
	for id := uint64(0); server.pool.heldBytes.Load() < 8<<20; id++ {
		require.NoError(t, WriteMessage(stalled.socket, newMessage(id, 1<<20)))
		other.Send(newMessage(id, 10))
		require.Equal(t, id, receiveRequest(t, other).ID)
	}
	other.Close()
	receiveElement(t, server.closes)
	stalled.Close()
	server.requireRelease(t)
}

func TestLoopClosesAConnectionWhoseIncompleteFrameExceedsTheMemoryPool(t *testing.T) {
	sockettest.Run(t, testLoopClosesAConnectionWhoseIncompleteFrameExceedsTheMemoryPool)
}

func testLoopClosesAConnectionWhoseIncompleteFrameExceedsTheMemoryPool(t *testing.T) {
	server := startEchoLoop(t, &Endpoint{ClusterID: "cluster", Name: "n1"}, 1<<20)
	conn := server.dialConn(t, dialingEndpoint, ChannelClient)
	_, _ = conn.socket.Write(append(binary.LittleEndian.AppendUint64(nil, maxClientFrameSize), make([]byte, 2<<20)...))
	server.requireRelease(t)
}

func TestLinkOnALoopResumesAfterABlockAndReportsACrash(t *testing.T) {
	sockettest.Run(t, testLinkOnALoopResumesAfterABlockAndReportsACrash)
}

func testLinkOnALoopResumesAfterABlockAndReportsACrash(t *testing.T) {
	server, endpoint := startServer(t, porttest.ReserveAddress(t)), *dialingEndpoint
	var isBlocked atomic.Bool
	var refusalCount atomic.Int64
	endpoint.WrapConn = func(conn net.Conn, _ string) net.Conn { return fragmentingConn{conn, &isBlocked, &refusalCount} }
	events := startLoop(t, &endpoint)
	link, failures := newTestLink(t, &endpoint, server.address)
	for id := range uint64(2) {
		isBlocked.Store(true)
		refusalCount.Store(0)
		events.Call(func() { link.Send(newMessage(id, 10)) })
		receiver := NewConn(receiveElement(t, server.accepted))
		require.Eventually(t, func() bool { return refusalCount.Load() > 1 }, testTimeout, time.Millisecond)
		isBlocked.Store(false)
		require.Equal(t, id, receiveRequest(t, receiver).ID)
		require.Empty(t, failures)
		receiver.Close()
		receiveElement(t, failures)
	}
}
