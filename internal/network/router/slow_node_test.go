package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

func TestNodeThatDelaysAReadIsProbedWithoutALeader(t *testing.T) {
	sockettest.Run(t, testNodeThatDelaysAReadIsProbedWithoutALeader)
}

func testNodeThatDelaysAReadIsProbedWithoutALeader(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.Nodes[0].IgnoreRequests()
	submitRequest(t, router, newGet(cluster.FindKey(0)))
	cluster.Nodes[0].WaitForRequests(1)
	router.mutex.Lock()
	link := router.links[0]
	connection := link.connection
	router.mutex.Unlock()
	cluster.SetLeader("")
	routertest.WaitUntil(t, func() bool {
		router.mutex.Lock()
		defer router.mutex.Unlock()
		return connection.responseDue == 0
	})
	router.mutex.Lock()
	defer router.mutex.Unlock()
	for _, call := range connection.inFlight {
		require.False(t, router.isUndeliverable(call, clock.Now()+maxElectionDuration))
	}
}
