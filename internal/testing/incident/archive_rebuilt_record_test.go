package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Only the archive has the seal that has voided the end of the surviving copies' logs.
func TestRebuiltRecordTakesTheSealsOfTheArchive(t *testing.T) {
	variants := map[string]func(*scenario) (void *sim.Call){
		"approval": func(s *scenario) *sim.Call {
			abandoned := s.writeKey()
			require.NoError(s.t, s.SyncArchive())
			s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
			s.approveEmptyRestart()
			s.Store.Filter = nil
			return abandoned
		},
		"failover": func(s *scenario) *sim.Call {
			s.Isolate(s.a.Address())
			uncommitted := s.sendWrite(s.a)
			s.Run(quietPeriod)
			s.cutPower(s.a)
			s.waitForWriteSet(s.b, s.c)
			s.restoreNetwork()
			return uncommitted
		},
	}
	runVariants(t, sim.Options{Nodes: 6, Configure: configureDonor}, variants, func(s *scenario, voidWrite func(*scenario) *sim.Call) {
		void := voidWrite(s)
		s.waitUntilHealthy()
		successors, writes := s.getWriteSet(), s.writeKeys(3)
		require.NoError(s.t, s.SyncArchive())
		s.loseMetadata(successors...)
		s.requireNeedsApproval(s.rebuildMetadata(successors...))
		loss := s.diagnosePartition(0).Loss
		require.Equal(s.t, writes[2].Response.Decree+1, loss.FirstDecree)
		s.approveLoss(0, loss)
		s.waitUntilHealthy()
		s.requireValues(writes...)
		s.requireAbsent(void)

		require.NoError(s.t, s.SyncArchive())
		target := s.restoreToTime(archive.Latest)
		target.requireValues(writes...)
		target.requireAbsent(void)
	})
}
