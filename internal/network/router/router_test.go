package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const shortTimeout = 50 * time.Millisecond

// testConfig has a timeout beyond routertest.SimulatedTimeout, so that no test passes by waiting for it.
var testConfig = Config{Timeout: time.Hour, MaxPendingRequests: 1 << 18, MaxPendingBytes: 1 << 30}

func newRouter(t *testing.T, cluster *routertest.Cluster, limits Config) *Router {
	router := New(cluster.Config, &transport.Endpoint{ClusterID: cluster.Config.ID}, limits)
	t.Cleanup(router.Close)
	return router
}

func startRouter(t *testing.T) (*routertest.Cluster, *Router) {
	cluster := routertest.Start(t, 6)
	router := newRouter(t, cluster, testConfig)
	require.NoError(t, router.WaitForRoutes(t.Context()))
	return cluster, router
}

func newSet(key []byte) Request {
	return Request{Operation: wire.OperationSet, Key: key, Value: []byte("value")}
}

func newGet(key []byte) Request { return Request{Operation: wire.OperationGet, Key: key} }

func withTimeout(request Request) Request {
	request.Timeout = shortTimeout
	return request
}

func submitRequest(t *testing.T, router *Router, request Request) <-chan error {
	outcome := make(chan error, 1)
	_, err := router.Submit(request, func(_ *wire.Response, err error) { outcome <- err })
	require.NoError(t, err)
	return outcome
}

func executeRequest(t *testing.T, router *Router, request Request) error {
	ctx, cancel := context.WithTimeout(t.Context(), routertest.SimulatedTimeout)
	defer cancel()
	_, err := router.Execute(ctx, request)
	require.NoError(t, ctx.Err())
	return err
}

func waitForRoute(t *testing.T, router *Router, partition model.PartitionID, state wire.RouteState) {
	routertest.WaitUntil(t, func() bool {
		router.mutex.Lock()
		defer router.mutex.Unlock()
		return router.routes[partition].state == state
	})
}

func requireNoPendingCalls(t *testing.T, router *Router) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	require.Empty(t, router.timers)
	require.Zero(t, router.pendingBytes)
	for _, link := range router.links {
		require.Zero(t, link.callCount)
		require.Nil(t, link.queue.head)
		require.True(t, link.connection == nil || link.connection.inFlightBytes == 0)
	}
}

func TestRouterStartsAtFirstRequest(t *testing.T) {
	sockettest.Run(t, testRouterStartsAtFirstRequest)
}

func testRouterStartsAtFirstRequest(t *testing.T) {
	cluster := routertest.Start(t, 6)
	router := newRouter(t, cluster, testConfig)
	require.Nil(t, router.routes)
	require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(1))))
	require.EqualValues(t, 1, cluster.Nodes[1].RequestCount.Load())
}

func TestFinalStatusIsNotRetried(t *testing.T) {
	sockettest.Run(t, testFinalStatusIsNotRetried)
}

func testFinalStatusIsNotRetried(t *testing.T) {
	cluster, router := startRouter(t)
	for status, expected := range map[wire.Status]error{
		wire.StatusUnavailable: ErrUnavailable, wire.StatusReadOnly: ErrReadOnly, wire.StatusDamaged: ErrDamaged,
		wire.StatusInvalid: ErrInvalid,
	} {
		cluster.Nodes[0].Intercept(func(*wire.Request) *wire.Response { return &wire.Response{Status: status, Detail: "detail"} })
		err := executeRequest(t, router, newSet(cluster.FindKey(0)))
		require.ErrorIs(t, err, expected)
		require.EqualError(t, err, expected.Error()+": partition 0 on n0: detail")
		require.EqualValues(t, 1, cluster.Nodes[0].RequestCount.Swap(0))
	}
}

func TestTimeoutOfARetryKeepsThePreviousCause(t *testing.T) {
	sockettest.Run(t, testTimeoutOfARetryKeepsThePreviousCause)
}

func testTimeoutOfARetryKeepsThePreviousCause(t *testing.T) {
	cluster, router := startRouter(t)
	var attemptCount atomic.Int64
	cluster.Nodes[0].Intercept(func(*wire.Request) *wire.Response {
		if attemptCount.Add(1) > 1 {
			<-t.Context().Done()
		}
		return &wire.Response{Status: wire.StatusTryAgain, Detail: "detail"}
	})
	outcome := submitRequest(t, router, newGet(cluster.FindKey(0)))
	routertest.WaitUntil(t, func() bool { return attemptCount.Load() > 1 })
	router.mutex.Lock()
	router.expireCall(router.timers[0].call)
	router.unlockAndNotify()
	require.ErrorContains(t, routertest.Receive(t, outcome), "detail")
}

func TestRefusedWriteIsRetriedUntilAppliedOnce(t *testing.T) {
	sockettest.Run(t, testRefusedWriteIsRetriedUntilAppliedOnce)
}

func testRefusedWriteIsRetriedUntilAppliedOnce(t *testing.T) {
	cluster, router := startRouter(t)
	node := cluster.Nodes[0]
	node.Intercept(func(request *wire.Request) *wire.Response {
		if count := node.RequestCount.Load(); count <= 4 {
			return &wire.Response{Status: []wire.Status{wire.StatusWrongNode, wire.StatusTryAgain}[count%2]}
		}
		return cluster.ApplyRequest(request)
	})
	response, err := router.Execute(t.Context(), newSet(cluster.FindKey(0)))
	require.NoError(t, err)
	require.EqualValues(t, 1, response.Decree)
	requireNoPendingCalls(t, router)
}

func TestRouteStatesRefuseRequestsAtOnce(t *testing.T) {
	sockettest.Run(t, testRouteStatesRefuseRequestsAtOnce)
}

func testRouteStatesRefuseRequestsAtOnce(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	cluster.SetRoute(1, wire.RouteReadOnly, 2)
	waitForRoute(t, router, 1, wire.RouteReadOnly)
	_, err := router.Submit(newGet(cluster.FindKey(0)), nil)
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = router.Submit(newSet(cluster.FindKey(1)), nil)
	require.ErrorIs(t, err, ErrReadOnly)
	require.NoError(t, executeRequest(t, router, newGet(cluster.FindKey(1))))
	require.EqualValues(t, 1, cluster.Nodes[2].RequestCount.Load())
}

func TestRouteChangeDecidesWaitingWrites(t *testing.T) {
	sockettest.Run(t, testRouteChangeDecidesWaitingWrites)
}

func testRouteChangeDecidesWaitingWrites(t *testing.T) {
	cluster, router := startRouter(t)
	for state, expected := range map[wire.RouteState]error{
		wire.RouteWritable: nil, wire.RouteReadOnly: ErrReadOnly, wire.RouteUnavailable: ErrUnavailable,
	} {
		cluster.SetRoute(0, wire.RouteReconfiguring, 0)
		waitForRoute(t, router, 0, wire.RouteReconfiguring)
		outcome := submitRequest(t, router, newSet(cluster.FindKey(0)))
		cluster.SetRoute(0, state, 1)
		require.ErrorIs(t, routertest.Receive(t, outcome), expected)
	}
	require.Zero(t, cluster.Nodes[0].RequestCount.Load())
}

func TestUnsentWriteSurvivesDialFailures(t *testing.T) {
	sockettest.Run(t, testUnsentWriteSurvivesDialFailures)
}

func testUnsentWriteSurvivesDialFailures(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.Nodes[0].Stop()
	require.ErrorIs(t, executeRequest(t, router, withTimeout(newSet(cluster.FindKey(0)))), ErrTryAgain)
	moved, staying := submitRequest(t, router, newSet(cluster.FindKey(0))), submitRequest(t, router, newSet(cluster.FindKey(3)))
	cluster.SetRoute(0, wire.RouteWritable, 1)
	require.NoError(t, routertest.Receive(t, moved))
	cluster.Nodes[0].Start()
	require.NoError(t, routertest.Receive(t, staying))
}

func TestLostConnectionRetriesWritesAndReads(t *testing.T) {
	sockettest.Run(t, testLostConnectionRetriesWritesAndReads)
}

func testLostConnectionRetriesWritesAndReads(t *testing.T) {
	cluster, router := startRouter(t)
	node, key := cluster.Nodes[0], cluster.FindKey(0)
	loseResponses(cluster, node)
	write, read := submitRequest(t, router, newSet(key)), submitRequest(t, router, newGet(key))
	node.WaitForRequests(2)
	node.Stop()
	node.Intercept(cluster.ApplyRequest)
	node.Start()
	require.NoError(t, routertest.Receive(t, write))
	require.NoError(t, routertest.Receive(t, read))
	require.EqualValues(t, 4, node.RequestCount.Load())
	require.Equal(t, 1, cluster.GetApplyCount(key))
	requireNoPendingCalls(t, router)
}

func TestFailoverFromFrozenNodeRetriesWritesAndReads(t *testing.T) {
	sockettest.Run(t, testFailoverFromFrozenNodeRetriesWritesAndReads)
}

func testFailoverFromFrozenNodeRetriesWritesAndReads(t *testing.T) {
	cluster, router := startRouter(t)
	key := cluster.FindKey(0)
	loseResponses(cluster, cluster.Nodes[0])
	write, read := submitRequest(t, router, newSet(key)), submitRequest(t, router, newGet(key))
	cluster.Nodes[0].WaitForRequests(2)
	cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	cluster.SetRoute(0, wire.RouteWritable, 1)
	require.NoError(t, routertest.Receive(t, read))
	require.NoError(t, routertest.Receive(t, write))
	require.EqualValues(t, 2, cluster.Nodes[1].RequestCount.Load())
	require.Equal(t, 1, cluster.GetApplyCount(key))
	requireNoPendingCalls(t, router)
}

func TestTimeoutCancellationAndCloseTellSentFromUnsent(t *testing.T) {
	sockettest.Run(t, testTimeoutCancellationAndCloseTellSentFromUnsent)
}

func testTimeoutCancellationAndCloseTellSentFromUnsent(t *testing.T) {
	cluster, router := startRouter(t)
	node, sentKey, unsentKey := cluster.Nodes[0], cluster.FindKey(0), cluster.FindKey(1)
	require.NoError(t, executeRequest(t, router, newGet(sentKey)))
	node.IgnoreRequests()
	cluster.SetRoute(1, wire.RouteReconfiguring, 0)
	waitForRoute(t, router, 1, wire.RouteReconfiguring)

	require.ErrorIs(t, executeRequest(t, router, withTimeout(newSet(unsentKey))), ErrTryAgain)
	require.ErrorIs(t, executeRequest(t, router, withTimeout(newGet(sentKey))), ErrTryAgain)
	request := newSet(sentKey)
	request.Timeout = time.Second
	require.ErrorIs(t, executeRequest(t, router, request), ErrUnknown)

	ctx, cancel := context.WithCancel(t.Context())
	node.Intercept(func(*wire.Request) *wire.Response { cancel(); return nil })
	_, err := router.Execute(ctx, newSet(sentKey))
	require.ErrorIs(t, err, ErrUnknown)
	require.ErrorIs(t, err, context.Canceled)
	ctx, cancel = context.WithTimeout(t.Context(), shortTimeout)
	defer cancel()
	_, err = router.Execute(ctx, newSet(unsentKey))
	require.ErrorIs(t, err, ErrTryAgain)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	node.IgnoreRequests()
	requestCount := node.RequestCount.Load()
	sent, unsent := submitRequest(t, router, newSet(sentKey)), submitRequest(t, router, newSet(unsentKey))
	node.WaitForRequests(requestCount + 1)
	router.Close()
	require.ErrorIs(t, routertest.Receive(t, sent), ErrUnknown)
	require.ErrorIs(t, routertest.Receive(t, unsent), ErrTryAgain)
	require.ErrorIs(t, executeRequest(t, router, newSet(sentKey)), ErrClosed)
}

// interceptedConn runs write in place of each Write.
type interceptedConn struct {
	net.Conn
	write func(conn net.Conn, data []byte) (int, error)
}

func (c interceptedConn) Write(data []byte) (int, error) { return c.write(c.Conn, data) }

func interceptWrites(router *Router, node string, write func(conn net.Conn, data []byte) (int, error)) {
	router.endpoint.WrapConn = func(conn net.Conn, peer string) net.Conn {
		if peer != node {
			return conn
		}
		return interceptedConn{conn, write}
	}
}

func TestPartlyWrittenBatchIsRetried(t *testing.T) {
	sockettest.Run(t, testPartlyWrittenBatchIsRetried)
}

func testPartlyWrittenBatchIsRetried(t *testing.T) {
	cluster := routertest.Start(t, 6)
	router := newRouter(t, cluster, testConfig)
	var writeCount atomic.Int64
	interceptWrites(router, "n0", func(conn net.Conn, data []byte) (int, error) {
		if writeCount.Add(1) != 2 { // The first write is the handshake.
			return conn.Write(data)
		}
		count, _ := conn.Write(data[:len(data)-1])
		return count, errors.Join(errors.New("injected error"), conn.Close())
	})
	require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(0))))
	require.EqualValues(t, 1, cluster.Nodes[0].RequestCount.Load())
}

func TestWriteBehindStalledSocketMovesToNewPrimary(t *testing.T) {
	sockettest.Run(t, testWriteBehindStalledSocketMovesToNewPrimary)
}

func testWriteBehindStalledSocketMovesToNewPrimary(t *testing.T) {
	cluster := routertest.Start(t, 6)
	router := newRouter(t, cluster, testConfig)
	stalled := make(chan struct{})
	interceptWrites(router, "n0", func(conn net.Conn, data []byte) (int, error) {
		if strings.Contains(string(data), "value") {
			close(stalled)
			<-t.Context().Done()
		}
		return conn.Write(data)
	})
	first := submitRequest(t, router, newSet(cluster.FindKey(0)))
	routertest.Receive(t, stalled)
	second := submitRequest(t, router, newSet(cluster.FindKey(0)))
	cluster.SetRoute(0, wire.RouteWritable, 1)
	require.NoError(t, routertest.Receive(t, second))
	require.NoError(t, routertest.Receive(t, first))
}

func TestWaitingCallsLeaveCapacityForHealthyPartitions(t *testing.T) {
	sockettest.Run(t, testWaitingCallsLeaveCapacityForHealthyPartitions)
}

func testWaitingCallsLeaveCapacityForHealthyPartitions(t *testing.T) {
	for _, limits := range []Config{
		{Timeout: time.Hour, MaxPendingRequests: 20, MaxPendingBytes: 1 << 30},
		{Timeout: time.Hour, MaxPendingRequests: 1 << 30, MaxPendingBytes: 20 * 1000},
	} {
		cluster := routertest.Start(t, 6)
		cluster.SetRoute(0, wire.RouteReconfiguring, 0)
		router := newRouter(t, cluster, limits)
		require.NoError(t, router.WaitForRoutes(t.Context()))
		request := newSet(cluster.FindKey(0))
		request.Value = make([]byte, 1000)
		for range 10 {
			submitRequest(t, router, request)
		}
		_, err := router.Submit(request, nil)
		require.ErrorIs(t, err, ErrTryAgain)
		require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(1))))
	}
}

func TestReplyChangesNodeAddress(t *testing.T) {
	sockettest.Run(t, testReplyChangesNodeAddress)
}

func testReplyChangesNodeAddress(t *testing.T) {
	cluster, router := startRouter(t)
	address := wire.NodeAddress{Node: 900, Name: "n2", Address: cluster.Config.Nodes[2].Address}
	cluster.SetRoutes([]wire.Route{{Partition: 0, State: wire.RouteReadOnly, Node: 900}}, address)
	waitForRoute(t, router, 0, wire.RouteReadOnly)
	require.NoError(t, executeRequest(t, router, newGet(cluster.FindKey(0))))
	require.EqualValues(t, 1, cluster.Nodes[2].RequestCount.Load())
}

func TestMassRouteChangeCompletesEveryWaitingWrite(t *testing.T) {
	sockettest.Run(t, testMassRouteChangeCompletesEveryWaitingWrite)
}

func testMassRouteChangeCompletesEveryWaitingWrite(t *testing.T) {
	const partitionCount, requestCount = 48_000, 100_000
	cluster := routertest.Start(t, partitionCount)
	routes := make([]wire.Route, partitionCount)
	for index := range routes {
		routes[index] = wire.Route{Partition: model.PartitionID(index), State: wire.RouteReconfiguring}
	}
	cluster.SetRoutes(routes)
	router := newRouter(t, cluster, testConfig)
	require.NoError(t, router.WaitForRoutes(t.Context()))
	var successCount atomic.Int64
	for index := range requestCount {
		_, err := router.Submit(newSet(fmt.Append(nil, index)), func(_ *wire.Response, err error) {
			if err == nil {
				successCount.Add(1)
			}
		})
		require.NoError(t, err)
	}
	for index := range routes {
		routes[index].State, routes[index].Node = wire.RouteWritable, model.NodeID(index%3)
	}
	cluster.SetRoutes(routes)
	routertest.WaitUntil(t, func() bool { return successCount.Load() == requestCount })
	requireNoPendingCalls(t, router)
}
