package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestLeaderMigratesTheMetadataBeforeAnyAssignment(t *testing.T) {
	runScript(t, sim.Options{Version: model.MinClusterVersion}, func(s *scenario) {
		writes := s.writeKeys(3)
		s.DeposeLeader(0)
		s.GetState().Definition.Version = model.MinClusterVersion - 1
		s.c.Kill()
		s.c.Start()
		assignments := interceptMessages[*wire.Assignment](s, sim.Meta, anyAddress, sim.Deliver, nil)
		s.HoldCommits(true)
		s.ElectLeader()
		s.Run(observationPeriod)
		require.Empty(s.t, assignments.matches)
		require.Equal(s.t, 1, s.CountProposals(), "proposals before the migration is stored")

		s.HoldCommits(false)
		s.waitUntilHealthy()
		require.Equal(s.t, model.MinClusterVersion, s.GetState().Definition.Version)
		s.requireValues(writes...)
	})
}
