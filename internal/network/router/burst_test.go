package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestOnlyTheReopeningOfManyPartitionsStartsABurst(t *testing.T) {
	sockettest.Run(t, testOnlyTheReopeningOfManyPartitionsStartsABurst)
}

func testOnlyTheReopeningOfManyPartitionsStartsABurst(t *testing.T) {
	cluster := routertest.Start(t, burstPartitionCount)
	router := newRouter(t, cluster, testConfig)
	require.NoError(t, router.WaitForRoutes(t.Context()))
	for _, count := range []model.PartitionID{burstPartitionCount - 1, burstPartitionCount} {
		for _, state := range []wire.RouteState{wire.RouteReadOnly, wire.RouteWritable} {
			var routes []wire.Route
			for partition := range count {
				routes = append(routes, wire.Route{Partition: partition, State: state})
			}
			cluster.SetRoutes(routes)
			waitForRoute(t, router, 0, state)
		}
		router.mutex.Lock()
		hasBurst := router.burstEndsAt != 0
		router.mutex.Unlock()
		require.Equal(t, count == burstPartitionCount, hasBurst)
	}
}
