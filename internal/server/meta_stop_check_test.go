package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestStopNeedsAVoterThatReachesAQuorum(t *testing.T) {
	checkLinks := func(quorumSize int, unreached map[string][]string, voters ...string) api.StopCheck {
		check := api.StopCheck{OK: true, RemainingVoters: voters}
		addMemberLinks(&check, unreached, quorumSize)
		return check
	}
	require.True(t, checkLinks(2, nil, "m1", "m2").OK)
	oneWay := checkLinks(2, map[string][]string{"m2": {"m1"}}, "m1", "m2")
	require.False(t, oneWay.OK)
	require.True(t, oneWay.LosesQuorum)
	require.Equal(t, []api.Link{{"m1", "m2"}}, oneWay.FailedLinks)
	require.True(t, checkLinks(3, map[string][]string{"m1": {"m2", "m3"}}, "m1", "m2", "m3", "m4").OK)
	require.False(t, checkLinks(3, map[string][]string{"m1": {"m3", "m4"}, "m2": {"m3", "m4"}}, "m1", "m2", "m3", "m4").OK)
}
