package resp

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// stopClock runs during while no goroutine of the server can read the clock, which then skips gap.
func (f *fixture) stopClock(gap time.Duration, during func()) {
	f.clockGate.Lock()
	defer f.clockGate.Unlock()
	during()
	f.server.pauses.observedAt.Store(int64(clock.Now()) + f.clockOffset.Load())
	f.clockOffset.Add(int64(gap))
}

// newEstablishedSocket returns a socket whose peer stays connected.
func (f *fixture) newEstablishedSocket() *clientSocket {
	return newClientSocket(f.server, &transport.QuotaConn{Socket: f.dialServer().socket.(*net.TCPConn)}, f.server.pauses.getPeriod())
}

func (c *rawClient) requireClosedWithoutReply() {
	c.t.Helper()
	replies, err := io.ReadAll(c.reader)
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
	require.Empty(c.t, string(replies))
}

func TestIncident56SuspensionClosesConnectionsWithoutRunningTheirCommands(t *testing.T) {
	f := startFixture(t)
	idle, established := f.dialServer(), f.dialServer()
	established.sendInput("PING\n")
	established.requireLines(`\+PONG`)
	clients := []*rawClient{established}
	f.stopClock(maxBusyGap, func() {
		for range 8 {
			clients = append(clients, f.dialServer()) // All but the first stay in the backlog.
		}
		for _, client := range clients {
			client.sendInput("SET key old\n")
		}
	})
	for _, client := range append(clients, idle) {
		client.requireClosedWithoutReply()
	}
	later := f.dialServer()
	later.sendInput("GET key\n")
	later.requireLines(`\$-1`)
}

func TestPauseStopsWaitingWrites(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	client, key := f.dialServer(), f.cluster.FindKey
	client.sendInput("PUT %s first\nPUT %[1]s second\nGET %s\n", key(0), key(1))
	f.cluster.Nodes[1].WaitForRequests(1)
	f.stopClock(maxBusyGap, func() {})
	client.requireLines("-TRYAGAIN .*paused.*", "-TRYAGAIN .*paused.*", `\$-1`)
	client.requireEOF()
}

func TestShortGapIsAPauseOnlyWithSIGCONT(t *testing.T) {
	var now atomic.Int64
	d := &pauseDetector{readClock: func() time.Duration { return time.Duration(now.Load()) }}
	d.startPeriod()
	first := d.getPeriod()
	d.continuedAt.Store(1) // A signal without a gap.
	now.Add(int64(maxBusyGap - 1))
	require.Same(t, first, d.getPeriod())
	d.continuedAt.Store(now.Add(int64(minPauseGap)))
	require.NotSame(t, first, d.getPeriod())
	require.Error(t, first.Err())
}

// The fixtures suspend the detection, and stopClock records a reading in place of the detector.
func TestIdleProcessIsNotPaused(t *testing.T) {
	t.Parallel()
	require.Less(t, observationInterval, minPauseGap)
	var now atomic.Int64
	d := startPauseDetector(t.Context(), func() time.Duration { return time.Duration(now.Load()) })
	first := d.getPeriod()
	for now.Load() <= int64(maxBusyGap) {
		reading := now.Add(int64(minPauseGap - 1))
		routertest.WaitUntil(t, func() bool { return d.observedAt.Load() == reading })
	}
	require.Same(t, first, d.getPeriod())
}

func TestBusyNodeKeepsItsClients(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("PING\n")
	client.requireLines(`\+PONG`)
	f.stopClock(2*minPauseGap, func() { client.sendInput("SET key value\n") })
	client.requireLines(`\+OK`)
}

// The backlog also fills while a node replays its log.
func TestOldCommandOfClosedClientDoesNotRun(t *testing.T) {
	t.Parallel()
	f := startServer(t, routertest.Start(t, 6), defaultLimits)
	listener, err := net.Listen("tcp", porttest.ReserveAddress(t))
	require.NoError(t, err)
	f.address = listener.Addr().String()
	closed, connected := f.dialServer(), f.dialServer()
	closed.sendInput("SET key old\nPING\n")
	require.NoError(t, closed.socket.(*net.TCPConn).CloseWrite())
	connected.sendInput("SET other value\n")
	sentAt := clock.Now()
	routertest.WaitUntil(t, func() bool { return clock.Now()-sentAt > defaultLimits.getLateAge()*5/4 })
	go func() { _ = f.server.Serve(listener) }()
	closed.requireLines("-TRYAGAIN .*client closed.*")
	closed.requireEOF()
	connected.requireLines(`\+OK`)
	require.Zero(t, f.cluster.GetApplyCount([]byte("key")))
}

func TestWaitingWritesOfClosedClientDoNotRun(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	client, key := f.dialServer(), f.cluster.FindKey(0)
	client.sendInput("PUT %s first\nPUT %[1]s second\n", key)
	require.NoError(t, client.socket.(*net.TCPConn).CloseWrite())
	client.requireLines("-TRYAGAIN .*client closed.*", "-TRYAGAIN .*client closed.*")
	client.requireEOF()
}

func TestUnreadCommandsOfClosedClientDoNotRun(t *testing.T) {
	limits := defaultLimits
	limits.requestTimeout = time.Second
	f := startServer(t, routertest.Start(t, 6), limits)
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	client, stalledKey, key := f.dialServer(), f.cluster.FindKey(0), f.cluster.FindKey(1)
	client.sendInput("PING\n")
	client.requireLines(`\+PONG`)
	client.sendInput("%sSET %s old\n", strings.Repeat(fmt.Sprintf("GET %s\n", stalledKey), maxPendingGets+1), key)
	require.NoError(t, client.socket.Close())
	routertest.WaitUntil(t, func() bool { return f.server.getConnectionCount() == 0 })
	require.Zero(t, f.cluster.GetApplyCount(key))
}

func TestTimeoutCountsFromArrivalUnlessThePipelineAdvances(t *testing.T) {
	f := startFixture(t)
	f.enableRequestTimeout()
	p, timeout := newPipeline(f.server, nil, f.newEstablishedSocket()), defaultLimits.requestTimeout
	spec, err := findCommand([]byte("SET"), 2)
	require.NoError(t, err)
	p.server.pauses.observedAt.Store(int64(1000000 * time.Hour)) // No reading below is the end of a gap.
	waiting := &command{spec: spec, arrivalTime: time.Minute}
	deadline, err := p.computeDeadline(waiting, time.Minute+timeout/2, false)
	require.NoError(t, err)
	require.Equal(t, time.Minute+timeout, deadline)
	_, err = p.computeDeadline(waiting, time.Hour, false)
	require.ErrorIs(t, err, errPredecessorTimeout)
	p.progressTime = time.Hour
	deadline, err = p.computeDeadline(waiting, time.Hour, false)
	require.NoError(t, err)
	require.Equal(t, time.Hour+timeout, deadline)
}
