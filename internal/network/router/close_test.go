package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCloseEndsOtherCallsBeforeASentWrite(t *testing.T) {
	cluster := routertest.Start(t, 2)
	cluster.SetRoute(1, wire.RouteReconfiguring, 0)
	router := New(cluster.Config, &transport.Endpoint{ClusterID: cluster.Config.ID},
		Config{Timeout: 2 * routertest.Timeout, MaxPendingRequests: 16, MaxPendingBytes: 16 * model.MaxValueSize})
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
