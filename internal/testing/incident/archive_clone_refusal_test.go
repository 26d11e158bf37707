package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

var cloneOptions = sim.Options{Configure: func(settings *config.Settings) {
	configureLongRetention(settings)
	disableMarks(settings)
}}

// Each event removes the evidence for which the archive first refused the clone.
func TestRefusedCloneStaysRefused(t *testing.T) {
	type variant struct {
		hasElection   bool
		continueClone func(*scenario)
	}
	variants := map[string]variant{
		"approval": {false, (*scenario).approveLossOfWriteSet},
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
	runVariants(t, cloneOptions, variants, func(s *scenario, current variant) {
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

// loseWriteSet leaves only the disk of a, which is down, and returns the loss report.
func (s *scenario) loseWriteSet() *api.Loss {
	s.cutPower(s.Nodes...)
	s.b.Wipe()
	s.c.Wipe()
	s.startNodes(s.b, s.c)
	s.Run(observationPeriod)
	return s.diagnosePartition(0).Loss
}

func (s *scenario) approveLossOfWriteSet() { s.approveAndWrite(s.loseWriteSet()) }

// The archive has no marker of a refusal, because the clone reaches the store only after the event.
func TestCloneThatReachesTheStoreLateIsRefused(t *testing.T) {
	type variant struct{ beforeImages, continueOriginal, continueClone func(*scenario) }
	restart := func(s *scenario) {
		s.restartCluster(s.Nodes...)
		s.waitUntilHealthy()
	}
	variants := map[string]variant{
		"approval with the store": {continueClone: func(s *scenario) {
			s.cutPower(s.Nodes...)
			s.Store.Filter = nil
			s.approveLossOfWriteSet()
		}},
		"approval without the store": {continueClone: (*scenario).approveLossOfWriteSet},
		"approval after writes and a restart": {continueClone: func(s *scenario) {
			s.writeKeys(10)
			restart(s)
			s.approveLossOfWriteSet()
		}},
		"approval before the images": {beforeImages: func(s *scenario) {
			s.approveLoss(0, s.loseWriteSet())
			s.a.Wipe()
			s.startNodes(s.a)
			s.waitUntilHealthy()
		}},
		"proven rebuild": {continueOriginal: restart, continueClone: func(s *scenario) {
			s.writeKeys(10)
			s.raiseBallots()
			s.loseMetadata()
			require.Empty(s.t, s.rebuildMetadata().Unproven)
			s.waitUntilHealthy()
		}},
	}
	runVariants(t, cloneOptions, variants, func(s *scenario, current variant) {
		runStep := func(step func(*scenario)) {
			if step != nil {
				step(s)
			}
		}
		s.LeaveFaultModel()
		require.NoError(s.t, s.SyncArchive())
		runStep(current.beforeImages)
		require.NoError(s.t, s.SyncArchive())
		s.Run(observationPeriod)
		clone := s.snapshotCluster()
		runStep(current.continueOriginal)
		synced := s.writeKeys(3)
		require.NoError(s.t, s.SyncArchive())

		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.startFromImage(clone)
		runStep(current.continueClone)
		s.Store.Filter = nil
		s.Run(5 * time.Second)
		require.Error(s.t, s.SyncArchive())
		s.restoreToTime(s.getArchivedTime(synced[2])).requireValues(synced...)
	})
}

// A clone whose first recovery is an approval without the store has the state of an original that has lost the same disks. The
// archive must follow that original. A clone that has recovered many times has pruned the seal that excludes the archived entries.
func TestCloneWithoutEvidenceTakesTheArchive(t *testing.T) {
	variants := map[string]func(*scenario, clusterImage){
		"original": nil,
		"approval": func(s *scenario, image clusterImage) {
			s.cutPower(s.Nodes...)
			s.RestoreMeta(image.metadata)
			s.ElectLeader()
			s.approveLossOfWriteSet()
		},
		"pruned seals": func(s *scenario, image clusterImage) {
			s.startFromImage(image)
			for range 10 {
				s.writeKeys(3)
				s.restartCluster(s.Nodes...)
				s.waitUntilHealthy()
			}
		},
	}
	runVariants(t, cloneOptions, variants, func(s *scenario, startClone func(*scenario, clusterImage)) {
		s.LeaveFaultModel()
		require.NoError(s.t, s.SyncArchive())
		s.Run(observationPeriod)
		image := s.snapshotCluster()
		s.writeKeys(3)
		require.NoError(s.t, s.SyncArchive())

		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		if startClone == nil {
			s.approveLossOfWriteSet()
		} else {
			startClone(s, image)
		}
		s.Store.Filter = nil
		s.Run(5 * time.Second)
		if err := s.SyncArchive(); startClone == nil {
			require.NoError(s.t, err)
		} else {
			knownbug.ExpectSymptom(s.t, 5204, err == nil, "the clone takes the original's archive")
		}
	})
}
