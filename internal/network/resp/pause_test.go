package resp

import (
	"fmt"
	"io"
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
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// stopClock runs during while no goroutine of the server can read the clock, which then skips gap.
func (f *fixture) stopClock(gap time.Duration, during func()) {
	f.clockGate.Lock()
	defer f.clockGate.Unlock()
	during()
	f.server.pauses.observedAt.Store(int64(clock.Now()) + f.clockOffset.Load()) // The gap starts now.
	f.clockOffset.Add(int64(gap))
}

// newEstablishedSocket returns a socket whose peer stays connected.
func (f *fixture) newEstablishedSocket() *clientSocket {
	return newClientSocket(f.server, &transport.QuotaConn{Socket: f.dialServer().socket.(transport.Socket)}, f.server.pauses.getPeriod())
}

func (c *rawClient) requireClosedWithoutReply() {
	c.t.Helper()
	replies, err := io.ReadAll(c.reader)
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
	require.Empty(c.t, string(replies))
}

func TestIncident56SuspensionClosesConnectionsWithoutRunningTheirCommands(t *testing.T) {
	sockettest.Run(t, testIncident56SuspensionClosesConnectionsWithoutRunningTheirCommands)
}

func testIncident56SuspensionClosesConnectionsWithoutRunningTheirCommands(t *testing.T) {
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
	sockettest.Run(t, testPauseStopsWaitingWrites)
}

func testPauseStopsWaitingWrites(t *testing.T) {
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
	d := &pauseDetector{readClock: func() time.Duration { return time.Duration(now.Load()) }, gapSemaphore: make(chan struct{}, 1)}
	d.startPeriod()
	first := d.getPeriod()
	d.continuedAt.Store(1) // A signal without a gap.
	now.Add(int64(maxBusyGap - 1))
	require.Same(t, first, d.getPeriod())
	d.continuedAt.Store(now.Add(int64(minPauseGap)))
	require.NotSame(t, first, d.getPeriod())
	require.Error(t, first.Err())
}

func TestIdleProcessIsNotPaused(t *testing.T) {
	sockettest.Run(t, testIdleProcessIsNotPaused)
}

func testIdleProcessIsNotPaused(t *testing.T) {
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
	sockettest.Run(t, testBusyNodeKeepsItsClients)
}

func testBusyNodeKeepsItsClients(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("PING\n")
	client.requireLines(`\+PONG`)
	f.stopClock(2*minPauseGap, func() { client.sendInput("SET key value\n") })
	client.requireLines(`\+OK`)
}

// The backlog also fills while a node replays its log.
func TestOldCommandOfClosedClientDoesNotRun(t *testing.T) {
	sockettest.Run(t, testOldCommandOfClosedClientDoesNotRun)
}

func testOldCommandOfClosedClientDoesNotRun(t *testing.T) {
	f := startServer(t, routertest.Start(t, 6), defaultLimits)
	listener := porttest.OpenListener(t)
	f.address = listener.Addr().String()
	closed, connected := f.dialServer(), f.dialServer()
	closed.sendInput("SET key old\nPING\n")
	require.NoError(t, closed.socket.(transport.Socket).CloseWrite())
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
	sockettest.Run(t, testWaitingWritesOfClosedClientDoNotRun)
}

func testWaitingWritesOfClosedClientDoNotRun(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	client, key := f.dialServer(), f.cluster.FindKey(0)
	client.sendInput("PUT %s first\nPUT %[1]s second\n", key)
	require.NoError(t, client.socket.(transport.Socket).CloseWrite())
	client.requireLines("-TRYAGAIN .*client closed.*", "-TRYAGAIN .*client closed.*")
	client.requireEOF()
}

func TestUnreadCommandsOfClosedClientDoNotRun(t *testing.T) {
	sockettest.Run(t, testUnreadCommandsOfClosedClientDoNotRun)
}

func testUnreadCommandsOfClosedClientDoNotRun(t *testing.T) {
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
	sockettest.Run(t, testTimeoutCountsFromArrivalUnlessThePipelineAdvances)
}

func testTimeoutCountsFromArrivalUnlessThePipelineAdvances(t *testing.T) {
	f := startFixture(t)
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
