package transport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// testTimeout only ends a hang in the few tests that need real TCP.
const testTimeout = 2 * time.Minute

var dialingEndpoint = &Endpoint{ClusterID: "cluster", Name: "n0", Logger: slog.New(slog.DiscardHandler)}

type acceptedConn struct {
	net.Conn
	peer    string
	channel Channel
}

// testServer is the endpoint n1.
type testServer struct {
	listener net.Listener
	address  string
	accepted chan acceptedConn
	logs     logLines
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func startServer(t testing.TB, address string) *testServer {
	listener := porttest.OpenListenerAt(t, address)
	server := &testServer{listener, listener.Addr().String(), make(chan acceptedConn, 16), make(logLines, 16)}
	endpoint := &Endpoint{ClusterID: "cluster", Name: "n1", Logger: slog.New(slog.NewTextHandler(server.logs, nil))}
	served := make(chan error)
	go func() {
		served <- endpoint.Serve(listener, func(conn net.Conn, peer string, channel Channel) {
			context.AfterFunc(t.Context(), func() { _ = conn.Close() })
			server.accepted <- acceptedConn{conn, peer, channel}
		})
	}()
	t.Cleanup(func() {
		_ = listener.Close()
		require.NoError(t, receiveElement(t, served))
	})
	return server
}

func (s *testServer) dialPair(t testing.TB) (dialed net.Conn, accepted acceptedConn) {
	dialed, err := dialingEndpoint.Dial(t.Context(), "n1", s.address, ChannelBulk)
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	return dialed, receiveElement(t, s.accepted)
}

func receiveElement[T any](t testing.TB, channel <-chan T) (element T) {
	t.Helper()
	select {
	case element = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "channel delivered nothing before the timeout")
	}
	return element
}

func TestHandshakeNamesPeerAndConsumesNoPayload(t *testing.T) {
	sockettest.Run(t, testHandshakeNamesPeerAndConsumesNoPayload)
}

func testHandshakeNamesPeerAndConsumesNoPayload(t *testing.T) {
	dialed, accepted := startServer(t, porttest.ReserveAddress(t)).dialPair(t)
	require.Equal(t, "n0", accepted.peer)
	require.Equal(t, ChannelBulk, accepted.channel)
	_, err := io.WriteString(accepted, "payload")
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	payload, err := io.ReadAll(dialed)
	require.NoError(t, err)
	require.Equal(t, "payload", string(payload))
}

func TestBothSidesReportMismatch(t *testing.T) {
	sockettest.Run(t, testBothSidesReportMismatch)
}

func testBothSidesReportMismatch(t *testing.T) {
	warningLimiter.SetLimit(rate.Inf)
	server := startServer(t, porttest.ReserveAddress(t))
	for expected, greeting := range map[string]hello{
		"protocol versions 9 to 10": {model.Software{Min: 9, Max: 10}, ChannelLive, "cluster", "n0", "n1", false},
		"cluster ID":                {model.GetSoftware(), ChannelLive, "other", "n0", "n1", false},
		"dialer expects":            {model.GetSoftware(), ChannelLive, "cluster", "n0", "n2", false},
		"unknown channel 99":        {model.GetSoftware(), 99, "cluster", "n0", "n1", false},
	} {
		conn, err := sockettest.Dial(t.Context(), server.address)
		require.NoError(t, err)
		_, err = exchangeHellos(conn, greeting)
		require.ErrorIs(t, err, ErrMismatch)
		require.ErrorContains(t, err, expected)
		require.Contains(t, receiveElement(t, server.logs), expected)
		require.NoError(t, conn.Close())
	}
	require.Empty(t, server.accepted)
}

func TestGarbageAndSilenceDisturbNoOtherConnection(t *testing.T) {
	sockettest.Run(t, testGarbageAndSilenceDisturbNoOtherConnection)
}

func testGarbageAndSilenceDisturbNoOtherConnection(t *testing.T) {
	server := startServer(t, porttest.ReserveAddress(t))
	var conns []net.Conn
	for _, input := range []string{"", "SLV", "GET / HTTP/1.1\r\n\r\n"} {
		conn, err := sockettest.Dial(t.Context(), server.address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, input)
		require.NoError(t, err)
		conns = append(conns, conn)
	}
	server.dialPair(t)
	for _, conn := range conns {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
		_, err := conn.Read(make([]byte, 1))
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	require.Empty(t, server.accepted)
}

func TestCancellationEndsHandshakeThatWrapConnStalls(t *testing.T) {
	sockettest.Run(t, testCancellationEndsHandshakeThatWrapConnStalls)
}

func testCancellationEndsHandshakeThatWrapConnStalls(t *testing.T) {
	server := startServer(t, porttest.ReserveAddress(t))
	ctx, cancel := context.WithCancel(t.Context())
	endpoint := &Endpoint{ClusterID: "cluster", WrapConn: func(conn net.Conn, peer string) net.Conn {
		require.Equal(t, "n1", peer)
		t.Cleanup(func() { _ = conn.Close() })
		stalled, _ := net.Pipe()
		go cancel()
		return stalled
	}}
	_, err := endpoint.Dial(ctx, "n1", server.address, ChannelLive)
	require.ErrorIs(t, err, context.Canceled)
}

func TestOutgoingConnectionLeavesItsPortToListener(t *testing.T) {
	// A bind to the port would also depend on the connections of other processes, which may share it.
	server := startServer(t, porttest.ReserveAddress(t))
	dialed, _ := server.dialPair(t)
	socket, err := dialed.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	var reuseAddress int
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		reuseAddress, err = syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR)
	}))
	require.NoError(t, err)
	require.NotZero(t, reuseAddress, "SO_REUSEADDR of the outgoing socket")
}
