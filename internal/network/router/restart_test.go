package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestNewRunOfANodeEndsTheSilentConnectionToIt(t *testing.T) {
	sockettest.Run(t, testNewRunOfANodeEndsTheSilentConnectionToIt)
}

func testNewRunOfANodeEndsTheSilentConnectionToIt(t *testing.T) {
	cluster, router := startRouter(t)
	node := cluster.Nodes[0]
	node.IgnoreRequests()
	outcome := submitRequest(t, router, newGet(cluster.FindKey(0)))
	node.WaitForRequests(1)
	node.Intercept(cluster.ApplyRequest)
	address := cluster.Config.Nodes[0].GetAddress(0)
	address.Run = 2
	cluster.SetRoutes(nil, address)
	require.NoError(t, routertest.Receive(t, outcome))
}
