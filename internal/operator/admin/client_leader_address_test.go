package admin

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// The cluster file has the address to which the leader m0 is about to move.
func TestLeaderIsFoundAtTheAddressThatAFollowerNames(t *testing.T) {
	leader := httptest.NewServer(newScriptedMember(api.Status{Leader: "m0"}))
	t.Cleanup(leader.Close)
	follower := api.Error{Message: notLeader.Message, Leader: "m0", LeaderAddress: leader.Listener.Addr().String()}
	status, err := newTestClient(t, newScriptedMember(notLeader), newScriptedMember(follower), newScriptedMember(follower)).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "m0", status.Leader)
}
