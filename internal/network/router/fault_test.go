package router

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Each write has its own key, so the nodes can count how often it was applied.
func TestOutcomesMatchAppliedWritesUnderRandomFaults(t *testing.T) {
	sockettest.Run(t, testOutcomesMatchAppliedWritesUnderRandomFaults)
}

func testOutcomesMatchAppliedWritesUnderRandomFaults(t *testing.T) {
	cluster, router := startRouter(t)
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	outcomes := map[string][]error{}
	for _, node := range cluster.Nodes {
		node.Intercept(func(request *wire.Request) *wire.Response {
			mutex.Lock()
			defer mutex.Unlock()
			draw := random.IntN(100)
			if draw < 30 {
				return &wire.Response{Status: wire.StatusTryAgain}
			}
			response := cluster.ApplyRequest(request)
			if draw < 32 {
				return nil
			}
			return response
		})
	}
	faults := rand.New(rand.NewPCG(3, 4))
	const roundCount, roundSize = 200, 50
	for round := range roundCount {
		var ended sync.WaitGroup
		for index := range roundSize {
			request := newSet(fmt.Append(nil, round, "/", index))
			request.Timeout = time.Duration(1+faults.IntN(10)) * time.Millisecond
			record := func(_ *wire.Response, err error) {
				mutex.Lock()
				defer mutex.Unlock()
				outcomes[string(request.Key)] = append(outcomes[string(request.Key)], err)
				ended.Done()
			}
			ended.Add(1)
			if _, err := router.Submit(request, record); err != nil {
				record(nil, err)
			}
			switch node := model.NodeID(faults.IntN(3)); faults.IntN(40) {
			case 0:
				cluster.Nodes[node].Stop()
				cluster.Nodes[node].Start()
			case 1:
				cluster.SetRoute(model.PartitionID(faults.IntN(6)), wire.RouteState(faults.IntN(3)), node)
			case 2, 3, 4, 5:
				cluster.SetRoute(model.PartitionID(faults.IntN(6)), wire.RouteWritable, node)
			}
		}
		ended.Wait()
	}
	requireNoPendingCalls(t, router)

	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, outcomes, roundCount*roundSize)
	var successCount, unknownCount, refusedCount int
	for key, errs := range outcomes {
		require.Len(t, errs, 1)
		switch err := errs[0]; {
		case err == nil:
			successCount++
			require.Equal(t, 1, cluster.GetApplyCount([]byte(key)))
		case errors.Is(err, ErrUnknown):
			unknownCount++
			require.LessOrEqual(t, cluster.GetApplyCount([]byte(key)), 1)
		default:
			refusedCount++
			require.Zero(t, cluster.GetApplyCount([]byte(key)), "%v", err)
		}
	}
	require.Positive(t, min(successCount, unknownCount, refusedCount))
}
