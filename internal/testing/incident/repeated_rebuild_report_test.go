package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Without its own ballots, a report calls a lost receipt safe if the best copy has the same decree under another ballot.
func TestRepeatedRebuildKeepsTheOwnBallotsOfAnApprovedReport(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Partitions: 6, Configure: disableMarks}, func(s *scenario) {
		s.waitForIdleDisks()
		s.killNodes(s.Nodes[:3]...)
		s.ElectLeader()
		s.Run(2 * time.Second)
		s.forceRebuildWithout(s.Nodes[3:]...)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		approved := s.GetLeader().GetHistory(0).Approvals[0].Loss
		require.True(s.t, approved.IsOpen())

		s.startNodes(s.Nodes[3:]...)
		s.requireProvenRebuild()
		require.Empty(s.t, s.GetState().Lineage.ListForcedRebuilds())
		repeated := s.GetLeader().GetHistory(0).Approvals[0].Loss
		require.True(s.t, repeated.IsOpen())
		require.Equal(s.t, approved.RebuildBallot, repeated.RebuildBallot)
		require.NotEmpty(s.t, s.GetRecord(0).OmittedBallots)
		for _, omitted := range s.GetRecord(0).OmittedBallots {
			require.Empty(s.t, repeated.OwnBallots.Intersect(omitted))
		}
	})
}
