package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// The cluster file has the address to which the leader m0 is about to move.
func TestLeaderIsFoundAtTheAddressThatAFollowerNames(t *testing.T) {
	sockettest.Run(t, testLeaderIsFoundAtTheAddressThatAFollowerNames)
}

func testLeaderIsFoundAtTheAddressThatAFollowerNames(t *testing.T) {
	leaderAddress := startServer(t, newScriptedMember(api.Status{Leader: "m0"}))
	follower := api.Error{Message: notLeader.Message, Leader: "m0", LeaderAddress: leaderAddress}
	status, err := newTestClient(t, newScriptedMember(notLeader), newScriptedMember(follower), newScriptedMember(follower)).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "m0", status.Leader)
}
