package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestNodeThatHasWaitedForItsPeersGetsHoldersWithinASecond(t *testing.T) {
	waits := map[string]time.Duration{"44 s": 44 * time.Second, "46 s": 46 * time.Second, "48 s": 48 * time.Second}
	runVariants(t, markOptions, waits, func(s *scenario, wait time.Duration) {
		s.waitForHolderCount(3)
		s.cutPower(s.Nodes...)
		s.startNodes(s.Nodes[0])
		s.Run(wait)
		s.startNodes(s.Nodes[1:]...)
		s.waitUntilHealthy()
		if !s.RunUntil(time.Second, func() bool { return len(s.GetState().GetNode(0).GetMarkHolders()) > 0 }) {
			s.t.Error("n0 has no mark holder 1 s after its partitions have become healthy")
		}
	})
}

func TestNodesThatHaveWaitedTogetherGetAllHoldersWithinASecond(t *testing.T) {
	waits := map[string]time.Duration{"44 s": 44 * time.Second, "46 s": 46 * time.Second, "48 s": 48 * time.Second}
	runVariants(t, markOptions, waits, func(s *scenario, wait time.Duration) {
		s.waitForHolderCount(3)
		s.cutPower(s.Nodes...)
		s.startNodes(s.a, s.b)
		s.Run(wait)
		countHolders := func() int { return len(s.GetState().GetNode(s.a.ID).GetMarkHolders()) }
		require.Equal(s.t, 1, countHolders())
		s.startNodes(slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return node == s.a || node == s.b })...)
		s.waitUntilHealthy()
		require.True(s.t, s.RunUntil(time.Second, func() bool { return countHolders() == 3 }), "holders 1 s after the partitions have become healthy")
	})
}
