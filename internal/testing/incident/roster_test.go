package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestLeavingNodesDoNotLetTheQuorumRise(t *testing.T) {
	runScript(t, sim.Options{Nodes: 12, Configure: disableMarks}, func(s *scenario) {
		staying := s.listNodesExcept(s.a, s.b, s.c)
		s.killNodes(staying...)
		for _, node := range []*sim.Node{staying[0], s.a, s.b, s.c} {
			s.decommissionNode(node)
		}
		s.Run(2 * time.Second)
		require.Equal(s.t, 2, s.GetState().Roster.Current.Quorum)
		s.recommissionNodes(staying[:1])
		s.startNodes(staying[:4]...)
		s.requireNever(3*time.Second, "the quorum rises with 4 of 9 nodes", func() bool { return s.GetState().Roster.Current.Quorum > 2 })
		s.startNodes(staying[4:]...)
		s.waitUntil("the quorum is 3", func() bool { return s.GetState().Roster.Current.Quorum == 3 })
	})
}

func TestQuorumFallsWhileItsRackCapMustWait(t *testing.T) {
	runScript(t, sim.Options{Nodes: 24, Racks: 8, Configure: disableMarks}, func(s *scenario) {
		require.NoError(s.t, s.SetSettings("confirmation_quorum=8"))
		s.waitUntil("the quorum is 8", func() bool { return s.GetState().Roster.Current.Quorum == 8 })
		stopped := s.listNodesExcept(s.a, s.b, s.c)[:14]
		s.killNodes(stopped...)
		s.Run(2 * time.Second)
		require.NoError(s.t, s.SetSettings("confirmation_quorum=0"))
		s.Run(2 * time.Second)
		require.Equal(s.t, 4, s.GetState().Roster.Current.Quorum)
		require.Zero(s.t, s.GetState().Roster.Current.RackCap)
		s.startNodes(stopped...)
		s.waitUntil("the roster has a rack cap", func() bool { return s.GetState().Roster.Current.RackCap == 2 })
	})
}
