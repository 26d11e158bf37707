package router

import (
	"context"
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

func TestCloseEndsOtherCallsBeforeASentWrite(t *testing.T) {
	sockettest.Run(t, testCloseEndsOtherCallsBeforeASentWrite)
}

func testCloseEndsOtherCallsBeforeASentWrite(t *testing.T) {
	cluster := routertest.Start(t, 2)
	cluster.SetRoute(1, wire.RouteReconfiguring, 0)
	router := New(cluster.Config, &transport.Endpoint{ClusterID: cluster.Config.ID},
		Config{Timeout: 2 * routertest.SimulatedTimeout, MaxPendingRequests: 16, MaxPendingBytes: 16 * model.MaxValueSize})
	cluster.Nodes[0].IgnoreRequests()
	write, err := router.Submit(newSet(cluster.FindKey(0)), func(*wire.Response, error) {})
	require.NoError(t, err)
	cluster.Nodes[0].WaitForRequests(1)
	router.mutex.Lock()
	write.attempts.expiry = write.deadline // The attempt outlasts the wait below.
	router.mutex.Unlock()

	results := make(chan error, 1)
	_, err = router.Submit(Request{Operation: wire.OperationGet, Key: cluster.FindKey(1)}, func(_ *wire.Response, err error) { results <- err })
	require.NoError(t, err)
	closed := make(chan struct{})
	go func() { router.Close(); close(closed) }()
	require.ErrorIs(t, routertest.Receive(t, results), ErrClosed)
	cluster.SetRoute(0, wire.RouteWritable, 1) // That node tells the write's outcome.
	routertest.Receive(t, closed)
}

// startBlockedCallback returns a router in which the callback of one ended call runs until release is called.
func startBlockedCallback(t *testing.T, response *wire.Response) (router *Router, release func(), hasReturned *atomic.Bool) {
	cluster := routertest.Start(t, 1)
	cluster.Nodes[0].Intercept(func(*wire.Request) *wire.Response { return response })
	router = New(cluster.Config, &transport.Endpoint{ClusterID: cluster.Config.ID},
		Config{Timeout: routertest.SimulatedTimeout, MaxPendingRequests: 16, MaxPendingBytes: 16 * model.MaxValueSize})
	started, released, hasReturned := make(chan struct{}), make(chan struct{}), new(atomic.Bool)
	_, err := router.Submit(newSet(cluster.FindKey(0)), func(*wire.Response, error) {
		close(started)
		<-released
		hasReturned.Store(true)
	})
	require.NoError(t, err)
	routertest.Receive(t, started)
	return router, func() { close(released) }, hasReturned
}

func TestCloseWaitsForRunningCallbacks(t *testing.T) {
	for name, response := range map[string]*wire.Response{"success": {Ballot: 1, Decree: 1}, "failure": {Status: wire.StatusInvalid}} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			router, release, hasReturned := startBlockedCallback(t, response)
			context.AfterFunc(router.ctx, func() { time.AfterFunc(50*time.Millisecond, release) })
			router.Close()
			require.True(t, hasReturned.Load())
		})
	}
}

func TestBlockedCallbackDoesNotHangClose(t *testing.T) {
	sockettest.Run(t, testBlockedCallbackDoesNotHangClose)
}

func testBlockedCallbackDoesNotHangClose(t *testing.T) {
	router, release, _ := startBlockedCallback(t, &wire.Response{Ballot: 1, Decree: 1})
	defer release()
	router.Close()
}
