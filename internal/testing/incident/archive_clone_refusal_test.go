package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Each event removes the evidence for which the archive first refused the clone.
func TestRefusedCloneStaysRefused(t *testing.T) {
	type variant struct {
		hasElection   bool
		continueClone func(*scenario)
	}
	variants := map[string]variant{
		"approval": {false, func(s *scenario) {
			s.cutPower(s.Nodes...)
			s.b.Wipe()
			s.c.Wipe()
			s.startNodes(s.b, s.c)
			s.Run(observationPeriod)
			s.approveAndWrite(s.diagnosePartition(0).Loss)
		}},
		"pruned seals": {false, func(s *scenario) {
			for range 10 {
				s.writeKeys(3)
				s.restartCluster(s.Nodes...)
				s.waitUntilHealthy()
			}
		}},
		"proven rebuild": {true, func(s *scenario) {
			s.writeKeys(10)
			s.raiseBallots()
			s.loseMetadata()
			require.Empty(s.t, s.rebuildMetadata().Unproven)
			s.waitUntilHealthy()
		}},
	}
	options := sim.Options{Configure: func(settings *config.Settings) {
		configureLongRetention(settings)
		disableMarks(settings)
	}}
	runVariants(t, options, variants, func(s *scenario, current variant) {
		s.LeaveFaultModel()
		require.NoError(s.t, s.SyncArchive())
		s.Run(observationPeriod)
		clone := s.snapshotCluster()
		if current.hasElection {
			s.restartCluster(s.Nodes...)
			s.waitUntilHealthy()
		}
		synced := s.writeKeys(3)
		require.NoError(s.t, s.SyncArchive())

		s.startFromImage(clone)
		s.Run(5 * time.Second)
		require.ErrorContains(s.t, s.SyncArchive(), archive.ErrCloned.Error())
		current.continueClone(s)
		require.ErrorContains(s.t, s.SyncArchive(), archive.ErrCloned.Error())
		s.restoreToTime(s.getArchivedTime(synced[2])).requireValues(synced...)
	})
}

func TestCloneThatFirstReachesTheStoreAfterAnApproval(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) {
		configureLongRetention(settings)
		disableMarks(settings)
	}}
	runScript(t, options, func(s *scenario) {
		s.LeaveFaultModel()
		require.NoError(s.t, s.SyncArchive())
		s.Run(observationPeriod)
		clone := s.snapshotCluster()
		s.writeKeys(3)
		require.NoError(s.t, s.SyncArchive())

		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.startFromImage(clone)
		s.cutPower(s.Nodes...)
		s.b.Wipe()
		s.c.Wipe()
		s.startNodes(s.b, s.c)
		s.Store.Filter = nil
		s.Run(observationPeriod)
		s.approveAndWrite(s.diagnosePartition(0).Loss)
		knownbug.ExpectSymptom(s.t, 5204, s.SyncArchive() == nil, "the clone takes the original's archive")
	})
}
