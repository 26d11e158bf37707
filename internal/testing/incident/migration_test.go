package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// restartWithMigration stops every process, and then starts a leader that migrates the state, and nodes.
func (s *scenario) restartWithMigration(nodes ...*sim.Node) {
	s.DeposeLeader(0)
	s.cutPower(s.Nodes...)
	s.SetMigration(true)
	for _, node := range nodes {
		node.Start()
	}
	s.ElectLeader()
}

func TestLeaderMigratesTheMetadataBeforeAnyAssignment(t *testing.T) {
	runScript(t, sim.Options{Version: sim.VersionWithoutLineage}, func(s *scenario) {
		writes := s.writeKeys(3)
		// a and b send the heartbeats of their registered runs, and c sends a registration.
		s.DeposeLeader(0)
		s.c.Kill()
		s.c.Start()
		s.SetMigration(true)
		s.HoldCommits(true)
		s.ElectLeader()
		assignments := interceptMessages[*wire.Assignment](s, sim.Meta, anyAddress, sim.Deliver, nil)
		s.Run(observationPeriod)
		require.Empty(s.t, assignments.matches)
		require.Equal(s.t, 1, s.CountProposals(), "proposals before the migration is stored")

		s.HoldCommits(false)
		s.waitUntilHealthy()
		require.Equal(s.t, model.MinClusterVersion, s.GetState().Definition.Version)
		s.requireValues(writes...)
	})
}

// One node cannot confirm the migration. The rebuild has a proof only if the nodes that return get its state.
func TestMigrationStoresTheFirstRosterBeforeItsHoldersRun(t *testing.T) {
	runScript(t, sim.Options{Version: sim.VersionWithoutLineage, Configure: disableMarks}, func(s *scenario) {
		writes := s.writeKeys(3)
		s.restartWithMigration(s.a)
		s.waitUntil("the state has a roster", func() bool { return s.GetState().Roster != nil })
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.startNodes(s.b, s.c)
		s.waitUntilHealthy()
		writes = append(writes, s.writeKey())

		s.loseMetadata()
		s.requireProvenRebuild()
		s.verifyLosslessRecovery()
		s.requireValues(writes...)
	})
}
