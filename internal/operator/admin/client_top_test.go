package admin

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestMeasureTopAddsUpNodesAndListsTheMissingOnes(t *testing.T) {
	sockettest.Run(t, testMeasureTopAddsUpNodesAndListsTheMissingOnes)
}

func testMeasureTopAddsUpNodesAndListsTheMissingOnes(t *testing.T) {
	cluster := config.NewCluster(4)
	newHandler := func(status int, body any) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) { WriteJSON(writer, status, body) }
	}
	for index, handler := range []http.HandlerFunc{
		newHandler(http.StatusOK, api.Top{
			Partitions: []api.PartitionRate{{ID: 1, ReadsPerSecond: 5}, {ID: 2, WritesPerSecond: 2}},
			Keys:       []api.KeyRate{{Key: api.Text("a"), Partition: 1, OperationsPerSecond: 3}, {Key: api.Text("b"), Partition: 2, OperationsPerSecond: 2}},
		}),
		newHandler(http.StatusOK, api.Top{
			Partitions: []api.PartitionRate{{ID: 2, ReadsPerSecond: 4}}, Keys: []api.KeyRate{{Key: api.Text("b"), Partition: 2, OperationsPerSecond: 2}},
		}),
		http.NotFound,
		newHandler(http.StatusForbidden, api.Error{Message: "/v1/top requires the role operator"}),
	} {
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: "n" + strconv.Itoa(index), Address: startServer(t, handler)})
	}
	cluster.Nodes = append(cluster.Nodes, config.Node{Name: "n4", Address: porttest.ReserveAddress(t)})
	request := api.TopRequest{Duration: api.MaxTopDuration, Limit: 1}

	top, err := NewClient(cluster).MeasureTop(t.Context(), request)
	require.NoError(t, err)
	const outdated = "runs an older program, which lacks this command"
	require.Equal(t, &api.Top{
		Partitions:     []api.PartitionRate{{ID: 2, ReadsPerSecond: 4, WritesPerSecond: 2, Node: "n1"}},
		Keys:           []api.KeyRate{{Key: api.Text("b"), Partition: 2, OperationsPerSecond: 4}},
		ReadsPerSecond: 9, WritesPerSecond: 2,
		Missing: []api.MissingNode{{Name: "n2", Reason: outdated}, {Name: "n3", Reason: outdated}, {Name: "n4", Reason: "connect: connection refused"}},
	}, top)

	cluster.Nodes = cluster.Nodes[2:]
	_, err = NewClient(cluster).MeasureTop(t.Context(), request)
	require.ErrorContains(t, err, "none of the 3 nodes")
}
