package incident

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestPrimaryIsNotSafeToStopWhileItsBackupsAreCutApart(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"both ways": true, "one way": false}, func(s *scenario, isSymmetric bool) {
		require.True(s.t, s.checkStop(s.a).OK)
		if s.Block(s.b.Address(), s.c.Address()); isSymmetric {
			s.Block(s.c.Address(), s.b.Address())
		}
		check := s.checkStop(s.a)
		require.False(s.t, check.OK)
		require.Equal(s.t, []api.Link{api.NewLink(getName(s.b), getName(s.c))}, check.FailedLinks)
		require.False(s.t, s.pollDrain(s.a).OK)
		require.False(s.t, s.GetLeader().GetStatus().Nodes[s.a.ID].Draining)
		s.writeKey()

		s.Heal()
		s.Run(2 * observationPeriod)
		require.True(s.t, s.checkStop(s.a).OK)
	})
}

// A simulated node has no connection to a follower, so the test supplies the members that it reaches.
func TestLeaderIsNotSafeToStopWhileANodeMissesASuccessor(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"cut": true, "intact": false}, func(s *scenario, isCut bool) {
		s.Filter = func(from, _ sim.Address, message wire.Message) sim.Fate {
			if reply, isReply := message.(*wire.FenceReply); isReply && (!isCut || from != s.c.Address()) {
				reached := *reply
				reached.ReachedMembers = []string{"m1"}
				if len(reply.ReachedMembers) == 0 {
					s.After(0, func() {
						s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool { return node.Address() == from })].SendToLeader(&reached)
					})
					return sim.Drop
				}
			}
			return sim.Deliver
		}
		check, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.StopCheck, error)) {
			leader.CheckMemberLinks(nil, api.StopCheck{OK: true, RemainingVoters: []string{"m1"}}, done)
		})
		require.NoError(s.t, err)
		require.Equal(s.t, !isCut, check.OK)
		if isCut {
			require.Equal(s.t, []api.Link{{"m1", getName(s.c)}}, check.FailedLinks)
		}
	})
}
