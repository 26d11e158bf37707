package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident78WriteThatHasReleasedItsValueIsNotAttemptedAgain(t *testing.T) {
	sockettest.Run(t, testIncident78WriteThatHasReleasedItsValueIsNotAttemptedAgain)
}

func testIncident78WriteThatHasReleasedItsValueIsNotAttemptedAgain(t *testing.T) {
	cluster, router := startRouter(t)
	request := newSet(cluster.FindKey(0))
	request.Value = make([]byte, model.MaxValueSize)
	attempts := captureRequests(cluster.Nodes[0], nil)
	outcome := submitRequest(t, router, request)
	routertest.Receive(t, attempts)
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	waitForRoute(t, router, 0, wire.RouteUnavailable)
	router.mutex.Lock()
	pendingBytes := router.pendingBytes
	router.mutex.Unlock()
	require.Len(t, request.Key, pendingBytes)

	cluster.SetRoute(0, wire.RouteWritable, 1)
	require.ErrorIs(t, routertest.Receive(t, outcome), ErrTryAgain)
	require.Zero(t, cluster.GetApplyCount(request.Key))
	requireNoPendingCalls(t, router)
}
