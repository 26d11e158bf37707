package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestRebuildKeepsDecommissionsAndThePolicy(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 4}, map[string]bool{"heard": false, "gone": true}, func(s *scenario, isGone bool) {
		spare := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.decommissionNode(spare)
		s.setRebuild(api.RebuildChange{Paused: new(true)})
		s.Run(time.Second)
		policy := s.GetState().Policy
		var gone []*sim.Node
		if isGone {
			gone = append(gone, spare)
		}
		s.loseMetadata(gone...)
		s.rebuildMetadata(gone...)
		s.startNodes(gone...)
		s.verifyLosslessRecovery()
		require.True(s.t, s.GetState().GetNode(spare.ID).Decommissioned)
		require.Equal(s.t, policy, s.GetState().Policy)
	})
}

func TestFormerDiskResumesItsGenerationAfterARebuild(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		generation := s.getGeneration(s.c)
		disk := s.c.Unmount()
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.Run(time.Second)
		s.loseMetadata()
		s.rebuildMetadata()
		s.waitUntilHealthy()
		s.c.Restore(disk)
		s.startNodes(s.c)
		require.Equal(s.t, generation, s.getGeneration(s.c))
		s.verifyLosslessRecovery()
	})
}
