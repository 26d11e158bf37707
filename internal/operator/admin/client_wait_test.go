package admin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestCallOutlastsALeaderThatAwaitsNodes(t *testing.T) {
	sockettest.Run(t, testCallOutlastsALeaderThatAwaitsNodes)
}

func testCallOutlastsALeaderThatAwaitsNodes(t *testing.T) {
	awaiting := api.Error{Message: "not ready", AwaitsNodes: true}
	client := newTestClient(t, newScriptedMember(notLeader), newScriptedMember(awaiting, awaiting, api.Status{Leader: "m1"}))
	client.ElectionTimeout = 0
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "m1", status.Leader)
}

func TestRecoverAllDoesNotAwaitTheSecondCopyOfAReadOnlyPartition(t *testing.T) {
	sockettest.Run(t, testRecoverAllDoesNotAwaitTheSecondCopyOfAReadOnlyPartition)
}

func testRecoverAllDoesNotAwaitTheSecondCopyOfAReadOnlyPartition(t *testing.T) {
	client := newTestClient(t, newScriptedMember(api.Recovery{Recovered: []api.Recovered{{ID: 1}}, InProgress: 1}))
	client.ReadOnlyTimeout = 0
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	recovery, err := client.RecoverAll(ctx, time.Hour, nil)
	require.NoError(t, err)
	require.True(t, recovery.IsComplete())
}
