package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// queuedNode is a LocalNode whose event loop is the test.
type queuedNode struct {
	batches chan *wire.RequestBatch
	handle  func(*wire.ResponseBatch)
}

func (n *queuedNode) Connect(handle func(*wire.ResponseBatch)) func(*wire.RequestBatch) {
	n.handle = handle
	return func(batch *wire.RequestBatch) { n.batches <- batch }
}

// echoKeys answers the next batch, reuses the answer's memory, and returns the number of requests.
func (n *queuedNode) echoKeys(t *testing.T) int {
	var answer wire.ResponseBatch
	for _, request := range routertest.Receive(t, n.batches).Requests {
		answer.Responses = append(answer.Responses, wire.Response{ID: request.ID, Found: true, Value: request.Key})
	}
	n.handle(&answer)
	clear(answer.Responses)
	return len(answer.Responses)
}

func TestCorkedRequestsReachTheLocalNodeTogetherAndWithoutASocket(t *testing.T) {
	sockettest.Run(t, testCorkedRequestsReachTheLocalNodeTogetherAndWithoutASocket)
}

func testCorkedRequestsReachTheLocalNodeTogetherAndWithoutASocket(t *testing.T) {
	cluster, node := routertest.Start(t, 6), &queuedNode{batches: make(chan *wire.RequestBatch, 100)}
	cluster.Nodes[0].Stop()
	router := New(cluster.Config, &transport.Endpoint{ClusterID: cluster.Config.ID, Name: "n0"}, testConfig)
	defer router.Close()
	router.SetLocalNode(node)
	require.NoError(t, router.WaitForRoutes(t.Context()))
	request, values := Request{Operation: wire.OperationGet, Key: cluster.FindKey(0), IsCorked: true}, make(chan []byte, 100)
	for _, count := range []int{1, maxInlineResponseCount, 50} {
		for range count {
			_, err := router.Submit(request, func(response *wire.Response, _ error) { values <- response.Value })
			require.NoError(t, err)
		}
		router.Uncork()
		require.Equal(t, count, node.echoKeys(t))
		for range count {
			require.Equal(t, request.Key, routertest.Receive(t, values))
		}
	}
	require.NoError(t, executeRequest(t, router, newGet(cluster.FindKey(1))))
	require.Equal(t, SuccessCounts{Local: 51 + maxInlineResponseCount, Forwarded: 1}, router.GetSuccessCounts())
}
