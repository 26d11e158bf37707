package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestWindowShrinksOnceForEachFlightAndGrowsWithSuccesses(t *testing.T) {
	var w window
	require.Equal(t, 1024, w.getRoom(1<<20, 1024))
	w.noteOverload(1, 1000, 800)
	w.noteOverload(1000, 1000, 300)
	require.Equal(t, 400, w.getRoom(0, 1024))
	require.Zero(t, w.getRoom(360, 1024), "40 calls are less than an eighth of the window")
	for range 2 * windowGrowthDivisor {
		w.noteSuccess(0)
	}
	require.Equal(t, 402, w.getRoom(0, 1024))
	w.noteOverload(1001, 2000, 10)
	require.Equal(t, minWindowSize, w.getRoom(0, 1024))
}

// fillWindow makes node 0 report one overload and then stay silent, and submits twice the window's calls.
func fillWindow(t *testing.T, cluster *routertest.Cluster, router *Router) (outcomes []<-chan error) {
	node, request := cluster.Nodes[0], newGet(cluster.FindKey(0))
	node.Intercept(func(*wire.Request) *wire.Response {
		if node.RequestCount.Load() == 2 {
			return &wire.Response{Status: wire.StatusTryAgain, Overloaded: true}
		}
		return nil
	})
	outcomes = append(outcomes, submitRequest(t, router, request))
	node.WaitForRequests(1)
	outcomes = append(outcomes, submitRequest(t, router, request))
	node.WaitForRequests(3)
	for len(outcomes) < 2*minWindowSize {
		outcomes = append(outcomes, submitRequest(t, router, request))
	}
	routertest.WaitUntil(t, func() bool {
		router.mutex.Lock()
		defer router.mutex.Unlock()
		return !router.links[0].flushing
	})
	return outcomes
}

func TestOverloadBoundsCallsInFlightUntilTheyEnd(t *testing.T) {
	sockettest.Run(t, testOverloadBoundsCallsInFlightUntilTheyEnd)
}

func testOverloadBoundsCallsInFlightUntilTheyEnd(t *testing.T) {
	cluster, router := startRouter(t)
	outcomes := fillWindow(t, cluster, router)
	router.mutex.Lock()
	inFlightCount := router.links[0].getInFlightCount()
	router.mutex.Unlock()
	require.InDelta(t, minWindowSize, inFlightCount, minWindowSize/8)
	require.LessOrEqual(t, inFlightCount, minWindowSize)

	node := cluster.Nodes[0]
	node.Stop()
	node.Intercept(cluster.ApplyRequest)
	node.Start()
	for _, outcome := range outcomes {
		require.NoError(t, routertest.Receive(t, outcome))
	}
	requireNoPendingCalls(t, router)
}

func TestBackloggedLinkRefusesOnlyCallsThatWouldWaitTooLong(t *testing.T) {
	sockettest.Run(t, testBackloggedLinkRefusesOnlyCallsThatWouldWaitTooLong)
}

func testBackloggedLinkRefusesOnlyCallsThatWouldWaitTooLong(t *testing.T) {
	cluster, router := startRouter(t)
	fillWindow(t, cluster, router)
	request := newSet(cluster.FindKey(0))
	submitRequest(t, router, request)
	time.Sleep(time.Millisecond)
	request.Timeout = time.Nanosecond
	_, err := router.Submit(request, func(*wire.Response, error) {})
	require.ErrorIs(t, err, ErrTryAgain)
	require.ErrorIs(t, err, ErrOverloaded)
	require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(1))))
}

func TestWriteThatHasWaitedHalfItsTimeoutInAnOverloadIsNotSent(t *testing.T) {
	sockettest.Run(t, testWriteThatHasWaitedHalfItsTimeoutInAnOverloadIsNotSent)
}

func testWriteThatHasWaitedHalfItsTimeoutInAnOverloadIsNotSent(t *testing.T) {
	cluster, router := startRouter(t)
	fillWindow(t, cluster, router)
	key := cluster.FindKey(0)
	outcome := submitRequest(t, router, newSet(key))
	time.Sleep(testConfig.Timeout/2 + 1)
	node := cluster.Nodes[0]
	node.Stop()
	node.Intercept(cluster.ApplyRequest)
	node.Start()
	err := routertest.Receive(t, outcome)
	require.ErrorIs(t, err, ErrTryAgain)
	require.ErrorIs(t, err, ErrOverloaded)
	require.Zero(t, cluster.GetApplyCount(key))
}

func TestOverloadedPartitionGetsTheTimeoutAndFewResends(t *testing.T) {
	sockettest.Run(t, testOverloadedPartitionGetsTheTimeoutAndFewResends)
}

func testOverloadedPartitionGetsTheTimeoutAndFewResends(t *testing.T) {
	cluster, router := startRouter(t)
	routertest.WaitUntil(t, router.subscription.hasLeader) // If a follower has sent the first routes, those of the leader would end the back-off.
	timeouts := make(chan time.Duration, 2)
	cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		if timeouts <- request.GetTimeout(); len(timeouts) == 1 {
			return &wire.Response{Status: wire.StatusTryAgain, Detail: wire.OverloadedPartitionDetail}
		}
		return cluster.ApplyRequest(request)
	})
	request := newSet(cluster.FindKey(0))
	request.Timeout = time.Hour
	require.NoError(t, executeRequest(t, router, request))
	first, second := <-timeouts, <-timeouts
	require.Equal(t, time.Hour, first)
	require.GreaterOrEqual(t, first-second, maxOverloadBackoff)
}
