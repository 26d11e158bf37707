package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// rebuildWithout loses the metadata, rebuilds it without the nodes in gone, and returns the report of partition 0.
func (s *scenario) rebuildWithout(gone ...*sim.Node) *admin.Loss {
	s.t.Helper()
	s.loseMetadata(gone...)
	s.rebuildMetadata(gone...)
	s.Run(time.Second)
	return s.diagnosePartition(0).Loss
}

// approveAndWrite approves loss, and returns a write of partition 0 that follows the approval.
func (s *scenario) approveAndWrite(loss *admin.Loss) *sim.Call {
	s.t.Helper()
	s.approveLoss(0, loss)
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	return s.putKey(s.newKey(0))
}

// No node that the second rebuild hears has seen the first.
func TestSecondRebuildWithoutAWitnessOfTheFirst(t *testing.T) {
	commonRebuildCounts := map[string]int{"no earlier rebuild": 0, "both have heard an earlier rebuild": 1}
	runVariants(t, sim.Options{Nodes: 6}, commonRebuildCounts, func(s *scenario, commonRebuildCount int) {
		s.writeKeys(3)
		s.LeaveFaultModel()
		spares := s.listNodesExcept(s.a, s.b, s.c)
		for range commonRebuildCount {
			s.rebuildWithout(spares[0])
			s.startNodes(spares[0])
			s.waitUntilHealthy()
		}
		lost := s.approveAndWrite(s.rebuildWithout(append(spares, s.c)...))
		firstRevision := s.GetRecord(0).Revision

		loss := s.rebuildWithout(s.a, s.b)
		require.True(s.t, loss.HasReceipt(lost.Response.Ballot, lost.Response.Decree))
		require.Less(s.t, firstRevision.Term, s.GetState().TermOffset)
		later := s.approveAndWrite(loss)
		require.Greater(s.t, later.Response.Ballot, lost.Response.Ballot)
		require.False(s.t, loss.HasReceipt(later.Response.Ballot, later.Response.Decree))

		s.startNodes(s.a, s.b)
		s.Run(5 * time.Second)
		require.Empty(s.t, s.GetState().Rollback)
		require.False(s.t, s.GetRecord(0).IsStopped())
		s.requireValues(later)
		s.requireQuarantine(s.a, lost)
	})
}

func TestNodesOfAnUnseenRebuildReturnBeforeTheApproval(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeKeys(3)
		s.LeaveFaultModel()
		write := s.approveAndWrite(s.rebuildWithout(s.c))
		gone := s.listNodesExcept(s.c)
		s.rebuildWithout(gone...)
		s.startNodes(gone...)
		s.Run(5 * time.Second)
		require.Empty(s.t, s.GetState().Rollback)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}
