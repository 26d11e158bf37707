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
