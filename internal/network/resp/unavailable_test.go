package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident78WritesToADeadPartitionHoldNoMemoryOfOtherConnections(t *testing.T) {
	sockettest.Run(t, testIncident78WritesToADeadPartitionHoldNoMemoryOfOtherConnections)
}

func testIncident78WritesToADeadPartitionHoldNoMemoryOfOtherConnections(t *testing.T) {
	limits := defaultLimits
	limits.sharedBytes, limits.requestTimeout = 4*model.MaxValueSize+privateBytes, time.Hour
	f := startServer(t, routertest.Start(t, 6), limits)
	value, deadKey, healthyKey := strings.Repeat("v", model.MaxValueSize), string(f.cluster.FindKey(0)), string(f.cluster.FindKey(1))
	f.cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		f.cluster.ApplyRequest(request)
		return nil
	})
	waiting, other := f.dialServer(), f.dialServer()
	for _, key := range []string{deadKey, deadKey, healthyKey, healthyKey} {
		waiting.sendInput("%s", encodeCommand("SET", key, value))
	}
	f.cluster.Nodes[0].WaitForRequests(1)
	f.cluster.Nodes[1].WaitForRequests(2)
	f.cluster.SetRoute(0, wire.RouteUnavailable, 0)
	routertest.WaitUntil(t, func() bool { return f.server.sharedBytes.Load() == 0 })
	for range 8 {
		waiting.sendInput("%s", encodeCommand("SET", deadKey, value))
		other.sendInput("%s", encodeCommand("SET", healthyKey, value))
		other.requireLines(`\+OK`)
	}
	waiting.sendInput("SET %s last\n", f.cluster.FindKey(2))
	f.cluster.Nodes[2].WaitForRequests(1)

	f.cluster.SetRoute(0, wire.RouteWritable, 1)
	waiting.requireLines(`\+OK`, "-UNAVAILABLE .*", `\+OK`, `\+OK`)
	for range 8 {
		waiting.requireLines("-UNAVAILABLE .*")
	}
	require.Equal(t, 1, f.cluster.GetApplyCount([]byte(deadKey)))
}

func TestIncident78StalledPipelinesLeaveMemoryForALargeWrite(t *testing.T) {
	server := &Server{limits: defaultLimits}
	pipelines := make([]memoryAccount, 32)
	for range defaultLimits.connectionBytes / model.MaxValueSize {
		for index := range pipelines {
			pipeline := &pipelines[index]
			if pipeline.server = server; !pipeline.isFull() {
				require.True(t, pipeline.reserveBytes(model.MaxValueSize))
			}
		}
	}
	other := memoryAccount{server: server}
	require.True(t, other.reserveBytes(model.MaxValueSize))
}
