package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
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
