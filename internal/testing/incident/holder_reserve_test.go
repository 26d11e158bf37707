package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestFullDisksThatHeldNoEntryReplaceTheHolders(t *testing.T) {
	runScript(t, sim.Options{Nodes: 8, Configure: disableMarks}, func(s *scenario) {
		s.Run(fileCheckPeriod)
		var holders []*sim.Node
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(int64))
			if listing := s.listHeldLog(node); len(listing.Snapshots) > 0 || listing.Confirmed.Index > 0 {
				holders = append(holders, node)
			}
		}
		require.LessOrEqual(s.t, len(holders), 6)
		before := s.GetState().Applied
		s.killNodes(holders...)
		s.ElectLeader()
		s.Run(5 * time.Second)
		require.Empty(s.t, s.getUnconfirmedCause())
		require.True(s.t, s.GetLeader().GetConfirmed().IsAfter(before))
	})
}
