package resp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// skipLines reads lineCount lines, or up to the end of the connection.
func (c *rawClient) skipLines(lineCount int) {
	for range lineCount {
		if c.reader.Buffered() == 0 {
			require.NoError(c.t, c.socket.SetReadDeadline(time.Now().Add(routertest.Timeout)))
		}
		if _, err := c.reader.ReadString('\n'); err != nil {
			require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
			return
		}
	}
}

// runHiddenClose reports whether a write starts behind acknowledged replies, while unread input hides its client's FIN.
func runHiddenClose(t *testing.T, limits limits, readCount int, isFullClose bool) bool {
	f := startWithoutTimeout(t, limits)
	f.cluster.SetRoute(3, wire.RouteReconfiguring, 0)
	client, key, read := f.dialServer(), f.cluster.FindKey(2), fmt.Sprintf("GET %s\n", f.cluster.FindKey(0))
	client.sendInput("EXISTS %s\n%sSET %s old\n", f.cluster.FindKey(1), strings.Repeat(read, readCount), key)
	f.cluster.Nodes[1].WaitForRequests(1)
	client.fillSocket(fmt.Sprintf("GET %s\n", f.cluster.FindKey(3)))
	require.NoError(t, client.socket.(transport.Socket).CloseWrite())
	if isFullClose {
		require.NoError(t, client.socket.Close())
	}
	for range 3 { // The client's kernel may use a small rest of the window only after a timeout.
		f.waitForLateAge()
	}
	f.cluster.SetRoute(0, wire.RouteWritable, 0)
	if isFullClose {
		f.cluster.Nodes[0].WaitForRequests(1)
		f.waitForLateAge()
	} else {
		client.skipLines(readCount + 2)
	}
	return f.cluster.GetApplyCount(key) > 0
}

func TestAcknowledgedRepliesHideNoHalfClose(t *testing.T) {
	for _, readCount := range []int{4 * maxPendingGets, 8 * maxPendingGets, maxPipelineLength} {
		t.Run(fmt.Sprint(readCount), func(t *testing.T) { require.False(t, runHiddenClose(t, defaultLimits, readCount, false)) })
	}
}

func TestHalfCloseWithoutMemoryToReadAhead(t *testing.T) {
	limits := defaultLimits
	limits.readAheadBytes = 0
	require.False(t, runHiddenClose(t, limits, maxPipelineLength, false), "a write starts over 0.5 s after its client's half-close")
}

// The client stays connected, and its packets are those of TestHalfCloseWithoutMemoryToReadAhead.
func TestStalledPipelineOfAConnectedClientWithoutMemoryToReadAhead(t *testing.T) {
	sockettest.Run(t, testStalledPipelineOfAConnectedClientWithoutMemoryToReadAhead)
}

func testStalledPipelineOfAConnectedClientWithoutMemoryToReadAhead(t *testing.T) {
	limits := defaultLimits
	limits.readAheadBytes = 0
	f := startWithoutTimeout(t, limits)
	f.cluster.SetRoute(2, wire.RouteReconfiguring, 2)
	f.cluster.SetRoute(3, wire.RouteReconfiguring, 0)
	client := f.dialServer()
	client.sendInput("SET %s value\n", f.cluster.FindKey(2))
	client.fillSocket(fmt.Sprintf("GET %s\n", f.cluster.FindKey(3)))
	for range 3 { // As in runHiddenClose.
		f.waitForLateAge()
	}
	f.cluster.SetRoute(2, wire.RouteWritable, 2)
	require.NoError(t, client.socket.SetReadDeadline(time.Now().Add(routertest.Timeout)))
	reply, err := client.reader.ReadString('\n')
	require.NoError(t, err)
	require.Regexp(t, `^(\+OK|-TRYAGAIN)`, reply)
	knownbug.ExpectSymptom(t, 3502, reply[0] == '-', "a write of a connected client is refused")
}

func TestFullCloseAbandonsWritesWithoutMemoryToReadAhead(t *testing.T) {
	limits := defaultLimits
	limits.readAheadBytes = 0
	require.False(t, runHiddenClose(t, limits, maxPipelineLength, true))
}

func TestAdvancingPipelineOfHalfClosedClientStartsNoLateWrite(t *testing.T) {
	sockettest.Run(t, testAdvancingPipelineOfHalfClosedClientStartsNoLateWrite)
}

func testAdvancingPipelineOfHalfClosedClientStartsNoLateWrite(t *testing.T) {
	f := startWithoutTimeout(t, defaultLimits)
	const readCount = 10 * maxPendingGets
	halfClosed, releaseReads := context.WithCancel(t.Context())
	defer releaseReads()
	f.cluster.Nodes[1].Intercept(func(request *wire.Request) *wire.Response {
		<-halfClosed.Done()
		time.Sleep(f.server.limits.getLateAge() / 5)
		return f.cluster.ApplyRequest(request)
	})
	client, key := f.dialServer(), f.cluster.FindKey(2)
	client.sendInput("%sSET %s old\n", strings.Repeat(fmt.Sprintf("GET %s\n", f.cluster.FindKey(1)), readCount), key)
	require.NoError(t, client.socket.(transport.Socket).CloseWrite())
	releaseReads()
	client.skipLines(readCount + 1)
	f.requireNeverApplied(key)
}

// The reads behind the write exceed the receive buffer, and no command waits for as long as the late age.
func TestAdvancingPipelineHidesNoHalfClose(t *testing.T) {
	f := startWithoutTimeout(t, defaultLimits)
	const readCount, trailingBytes = 10 * maxPendingGets, 1 << 20
	halfClosed, releaseReads := context.WithCancel(t.Context())
	defer releaseReads()
	var requestCount atomic.Int64
	f.cluster.Nodes[1].Intercept(func(request *wire.Request) *wire.Response {
		if <-halfClosed.Done(); requestCount.Add(1) <= readCount/maxPendingGets {
			time.Sleep(f.server.limits.getLateAge() / 3)
		}
		return f.cluster.ApplyRequest(request)
	})
	client, key, read := f.dialServer(), f.cluster.FindKey(2), fmt.Sprintf("GET %s\n", f.cluster.FindKey(1))
	client.sendInput("%sSET %s old\n%s", strings.Repeat(read, readCount), key, strings.Repeat(read, trailingBytes/len(read)))
	require.NoError(t, client.socket.(transport.Socket).CloseWrite())
	releaseReads()
	client.skipLines(math.MaxInt)
	f.requireNeverApplied(key)
}

func TestWaitOfAWriteCountsFromAnEarlierHalfClose(t *testing.T) {
	sockettest.Run(t, testWaitOfAWriteCountsFromAnEarlierHalfClose)
}

func testWaitOfAWriteCountsFromAnEarlierHalfClose(t *testing.T) {
	f := startFixture(t)
	client, socket := f.connectSocket()
	require.NoError(t, client.socket.(transport.Socket).CloseWrite())
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	gate := writeGate{pipeline: &pipeline{client: socket}, lateTime: math.MaxInt64}
	routertest.WaitUntil(t, func() bool { return errors.Is(gate.CheckAttempt(clock.Now()), errAbandoned) })
}

func TestBacklogOfAFastPipelineStaysRecent(t *testing.T) {
	const unreadBytes = 1 << 20
	var watch closeWatch
	for now := time.Duration(0); now < time.Minute; now += closeCheckInterval {
		require.Equal(t, max(0, now-3*closeCheckInterval), watch.sampleBacklog(unreadBytes, now))
		watch.consumedBytes.Add(unreadBytes / 4)
	}
}

// connectSocket returns both ends of a connection that the server does not serve.
func (f *fixture) connectSocket() (*rawClient, *clientSocket) {
	listener := porttest.OpenListener(f.t)
	f.address = listener.Addr().String()
	client := f.dialServer()
	accepted, err := transport.NewQuota(1).LimitListener(listener).Accept()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = accepted.Close() })
	return client, newClientSocket(f.server, accepted.(*transport.QuotaConn), f.server.pauses.getPeriod())
}

// connectBackloggedSocket returns a socket with openWindowBytes of unread input, whose client has acknowledged a reply.
func (f *fixture) connectBackloggedSocket() *clientSocket {
	client, socket := f.connectSocket()
	_, err := socket.QuotaConn.Write([]byte("+OK\r\n"))
	require.NoError(f.t, err)
	client.requireLines(`\+OK`)
	client.sendInput("%s", strings.Repeat("v", openWindowBytes))
	routertest.WaitUntil(f.t, func() bool {
		info, err := readTCPInfo(socket)
		return err == nil && info.Bytes_acked > 0 && socket.countUnreadBytes() == openWindowBytes
	})
	return socket
}

func TestLateWriteIsRefusedWithoutMemoryToReadAhead(t *testing.T) {
	limits := defaultLimits
	limits.readAheadBytes = 0
	sockettest.RunSubtest(t, "write waits after it was parsed", func(t *testing.T) {
		gate := writeGate{pipeline: &pipeline{client: startServer(t, routertest.Start(t, 6), limits).connectBackloggedSocket()}}
		require.ErrorIs(t, gate.CheckAttempt(clock.Now()), errUnobservable)
	})
	sockettest.RunSubtest(t, "write waits in the receive buffer", func(t *testing.T) {
		socket := startServer(t, routertest.Start(t, 6), limits).connectBackloggedSocket()
		socket.checkClose(clock.Now() - limits.getLateAge())
		gate := writeGate{pipeline: &pipeline{client: socket}, lateTime: math.MaxInt64}
		require.ErrorIs(t, gate.CheckAttempt(clock.Now()), errUnobservable)
	})
}

func TestAcknowledgementIsNoEvidenceBesideUnreadInput(t *testing.T) {
	sockettest.Run(t, testAcknowledgementIsNoEvidenceBesideUnreadInput)
}

func testAcknowledgementIsNoEvidenceBesideUnreadInput(t *testing.T) {
	socket := startFixture(t).connectBackloggedSocket()
	socket.input.mutex.Lock() // readAhead then takes no memory, which only a served connection would release.
	require.Equal(t, presencePending, socket.getPresence(clock.Now()))
}

func TestReadAheadProvesNothingWhileAStalledReadKeepsItOut(t *testing.T) {
	sockettest.Run(t, testReadAheadProvesNothingWhileAStalledReadKeepsItOut)
}

func testReadAheadProvesNothingWhileAStalledReadKeepsItOut(t *testing.T) {
	socket := startFixture(t).connectBackloggedSocket()
	socket.input.mutex.Lock() // As in a Read whose thread gets no CPU time.
	isComplete := make(chan bool, 1)
	go func() {
		_, result := socket.readAhead(0)
		isComplete <- result
	}()
	time.Sleep(10 * drainTime)
	require.Empty(t, isComplete)
	socket.input.mutex.Unlock()
	require.True(t, routertest.Receive(t, isComplete))
	require.EqualValues(t, openWindowBytes, socket.input.byteCount.Load())
	require.NoError(t, socket.Close())
}
