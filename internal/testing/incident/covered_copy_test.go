package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The discarded branch has raised its decree limit above the range of the kept branch's earlier approval.
func TestCopyThatTheReportOfAForcedRebuildCoversStopsNothing(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Configure: disableMarks}, func(s *scenario) {
		spares := s.listNodesExcept(s.a, s.b, s.c)
		length := s.backUpAndKill(spares...)
		s.waitUntilHealthy()
		s.writeThrough(s.GetRecord(0).DecreeLimit + 3)
		lost := s.writeKeys(3)
		s.forkMetadata(length, spares...)
		for _, node := range []*sim.Node{s.a, s.b} {
			s.decommissionNode(node)
		}
		s.Run(time.Second)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.putKey(s.newKey(0))
		s.haltMetadata(restoreVariant{})
		s.rebuildKeeping(spares[0])
		require.Equal(s.t, 1, s.restoreService())
		require.False(s.t, s.GetRecord(0).IsStopped())
		s.requireQuarantined(lost...)
	})
}
