package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRefusedWritesAreReportedToTheLoneReader(t *testing.T) {
	sockettest.Run(t, testRefusedWritesAreReportedToTheLoneReader)
}

func testRefusedWritesAreReportedToTheLoneReader(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.SetRoute(1, wire.RouteReadOnly, 2)
	waitForRoute(t, router, 1, wire.RouteReadOnly)
	var refusedCount int64
	routertest.WaitUntil(t, func() bool {
		_, err := router.Submit(newSet(cluster.FindKey(1)), nil)
		require.ErrorIs(t, err, ErrReadOnly)
		refusedCount++
		return cluster.Nodes[2].RefusalCount.Load() > 1
	})
	require.LessOrEqual(t, cluster.Nodes[2].RefusalCount.Load(), refusedCount)
	require.Zero(t, cluster.Nodes[2].RequestCount.Load())
}
