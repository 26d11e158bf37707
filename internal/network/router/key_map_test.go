package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

func TestCallsFromBeforeTheFirstRoutesFollowTheStoredKeyHash(t *testing.T) {
	sockettest.Run(t, testCallsFromBeforeTheFirstRoutesFollowTheStoredKeyHash)
}

func testCallsFromBeforeTheFirstRoutesFollowTheStoredKeyHash(t *testing.T) {
	cluster := routertest.Start(t, 6)
	cluster.SetLeader("")
	edited := *cluster.Config
	edited.KeyHash = model.KeyHashCRC32
	router := New(&edited, &transport.Endpoint{ClusterID: edited.ID}, testConfig)
	defer router.Close()
	var outcomes []<-chan error
	for partition := range model.PartitionID(6) {
		outcomes = append(outcomes, submitRequest(t, router, newSet(cluster.FindKey(partition))))
	}
	cluster.SetLeader("m0")
	for _, outcome := range outcomes {
		require.NoError(t, routertest.Receive(t, outcome))
	}
	requireNoPendingCalls(t, router)
}
