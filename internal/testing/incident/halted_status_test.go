package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestHaltedServiceReportsConnectedNodesAsAlive(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		length := s.backUpMetadata(restoreVariant{})
		s.stopNodes(s.c)
		s.restoreMetadata(restoreVariant{}, length)
		s.haltMetadata(restoreVariant{}, s.c)
		for _, node := range s.GetLeader().GetStatus().Nodes {
			require.Equal(s.t, node.Name != getName(s.c), node.Alive, node.Name)
		}
	})
}

func TestHaltedServiceReportsAPausedNodeAsDown(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		length := s.backUpMetadata(restoreVariant{})
		s.stopNodes(s.c)
		s.restoreMetadata(restoreVariant{}, length)
		s.haltMetadata(restoreVariant{})
		s.c.Pause()
		s.Run(2 * s.Config.Settings.Lease)
		for _, node := range s.GetLeader().GetStatus().Nodes {
			require.Equal(s.t, node.Name != getName(s.c), node.Alive, node.Name)
		}
		s.c.Resume()
		s.Run(s.Config.Settings.Lease)
		require.True(s.t, s.GetLeader().GetStatus().Nodes[s.c.ID].Alive)
	})
}
