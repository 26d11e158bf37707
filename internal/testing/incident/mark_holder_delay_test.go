package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestNodeGetsAHolderWithinASecond(t *testing.T) {
	runScript(t, sim.Options{Nodes: 8, Racks: 4, Partitions: 24}, func(s *scenario) {
		requireHolders := func(timeout time.Duration, owners []*sim.Node, excluded ...*sim.Node) {
			s.t.Helper()
			s.Run(timeout)
			for _, owner := range owners {
				require.Len(s.t, s.GetState().GetNode(owner.ID).GetMarkHolders(), 3, "holders of %s after %v", getName(owner), timeout)
				for _, holder := range excluded {
					require.False(s.t, s.isHolder(holder, owner), "%s is a holder after %v", getName(holder), timeout)
				}
			}
		}
		require.NoError(s.t, s.SetSettings("mark_holders=0"))
		s.waitForHolderCount(0)
		require.NoError(s.t, s.SetSettings("mark_holders=3"))
		requireHolders(time.Second, s.Nodes)

		s.cutPower(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		requireHolders(time.Second, s.Nodes)

		owner := s.getServer()
		slowHolder := s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool {
			return s.isHolder(node, owner) && !slices.Contains(s.getWriteSet(), node)
		})]
		slowHolder.StallDisk(time.Minute)
		deadline := s.Now() + s.Config.Settings.Lease + time.Second
		s.writeKey()
		require.Less(s.t, s.Now(), deadline)
		requireHolders(deadline-s.Now(), []*sim.Node{owner}, slowHolder)
	})
}
