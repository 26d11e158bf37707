package incident

import (
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Cluster version 1 applied an approval to the tables, and stored no deletion. Every copy that has applied it is destroyed.
func TestApprovalOfClusterVersion1OutlastsALossOfDecrees(t *testing.T) {
	runVariants(t, sim.Options{WritesTableFormat1: true, Configure: keepEntriesInLog}, missedApprovalVariants, func(s *scenario, hasTable bool) {
		s.storeDeletionsOfVersion2()
		writes := s.approveWithoutC(hasTable)
		present, absent := s.splitByPresence(writes)
		s.stopNodes(s.a, s.b)
		s.Run(time.Second)
		s.GetRecord(0).Deletions = nil
		s.ElectLeader()
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.Run(observationPeriod)
		s.requireValues(present...)
		s.requireAbsent(absent...)

		s.continueFromC()
		s.requireValues(present...)
		s.requireNoValue(absent[0], false)
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.Run(s.Config.Settings.IsolationTimeout + 5*time.Second)
		if !hasTable {
			s.approveLoss(0, s.diagnosePartition(0).Loss)
			s.Run(time.Second)
		}
		s.requireValues(present...)
		s.requireAbsent(absent...)
	})
}
