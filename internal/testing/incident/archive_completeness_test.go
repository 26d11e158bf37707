package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/archives"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func isBatchUpload(request sim.StoreRequest) bool {
	return request.Operation != sim.StoreRead && strings.HasSuffix(request.Name, ".batch")
}

func (s *scenario) countRestoreGaps(maxTime int64) int {
	_, gaps, err := s.openArchive().PlanRestore(maxTime)
	require.NoError(s.t, err)
	return len(gaps)
}

func TestFailoverHidesNoArchivedBatch(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.waitUntilRestorable(s.writeTable(5)[4])
		s.Run(time.Minute) // The backups release the flushed entries.
		write := s.writeKey()
		s.waitUntilRestorable(write)
		segmentCount := len(s.listObjects(".segment"))
		s.setStoreFate(sim.StoreSucceeds, time.Hour, isBatchUpload)
		s.dropReplica(s.a)
		s.waitUntil("the new primary has stored a segment", func() bool { return len(s.listObjects(".segment")) > segmentCount })
		require.True(s.t, s.isRestorable(write))
	})
}

func TestRestoreReportsAServerWhoseUploadsEndedEarly(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		early := s.writeKey()
		s.waitUntilRestorable(early)
		s.Run(time.Minute)
		require.Zero(s.t, s.countRestoreGaps(archive.Latest), "an idle partition has no gap")

		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node == s.a })
		_, writtenAt := s.writeKey().GetWallTimes()
		s.Run(30 * time.Second)
		require.Equal(s.t, 1, s.countRestoreGaps(archive.Latest))
		require.Equal(s.t, 1, s.countRestoreGaps(writtenAt.UnixNano()))
		require.Zero(s.t, s.countRestoreGaps(writtenAt.Add(-30*time.Second).UnixNano()))

		s.Store.Filter = nil
		require.NoError(s.t, s.SyncArchive())
		require.Zero(s.t, s.countRestoreGaps(archive.Latest))
	})
}

func TestRestoreReportsACorruptBatchAfterTheHead(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.waitUntilRestorable(s.writeKey())
		earlierBatches := s.listObjects(".batch")
		s.waitUntilRestorable(s.writeKey())
		for _, name := range s.listObjects(".batch") {
			if !slices.Contains(earlierBatches, name) {
				s.Store.GetContent(name)[0] ^= 1
			}
		}
		s.Run(15 * time.Second)
		require.Equal(s.t, 1, s.countRestoreGaps(archive.Latest))
	})
}

func TestRepeatedRestoreRefusesOtherPositions(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		target := s.restoreToTime(archive.Latest)
		target.writeKey()
		target.getServer().Kill()
		target.Run(observationPeriod)
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)), "has had writes")

		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)), "the archive has changed")
	})
}

func TestRestoredClusterRepairsABlockFromItsSource(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		require.NoError(s.t, s.Store.Delete(slices.Concat(s.listObjects(".batch"), s.listObjects(".segment"))))
		content := s.Store.GetContent(s.listObjects(".table")[0])
		content[0]++
		target := s.restoreToTime(archive.Latest)
		target.Run(observationPeriod)
		content[0]--
		target.runTask(wire.TaskScrub)
		target.Run(observationPeriod)
		target.requireValues(writes...)
	})
}

func TestRestoredClusterWithoutAnArchiveRecoversFromItsSource(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		target := s.restoreToTime(archive.Latest)
		require.NoError(s.t, target.SetSettings("archive=none"))
		for _, node := range target.Nodes {
			node.Wipe()
		}
		target.startNodes(target.Nodes...)
		target.requireStaysDead()
		target.approveLoss(0, target.diagnosePartition(0).Loss)
		target.waitUntilHealthy()
		target.requireValues(writes...)
	})
}

func TestRestoreReportsASuccessorThatNeverReachedTheStore(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.waitUntilRestorable(s.writeKey())
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node != s.a })
		s.Isolate(s.a.Address())
		s.Run(observationPeriod)
		s.Heal()
		s.writeKey()
		s.Run(25 * time.Second)
		require.NotSame(s.t, s.a, s.getServer())
		require.Equal(s.t, 1, s.countRestoreGaps(archive.Latest))
	})
}

func TestBlockReportSaysThatTheArchiveIsUnreadable(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.setStoreFate(sim.StoreFails, 0, isStoreRead)
		s.damageBlock(s.getManifest().Files[0], 2)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		require.Contains(s.t, s.diagnosePartition(0).Reason, "the archive could NOT be read")
	})
}

func TestIsolatedServerHidesNoGapOfItsSuccessor(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.waitUntilRestorable(s.writeKey())
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node != s.a })
		s.Isolate(s.a.Address())
		s.Run(observationPeriod)
		s.writeKey()
		s.Run(25 * time.Second)
		require.Equal(s.t, 1, s.countRestoreGaps(archive.Latest))
	})
}

func TestModificationTimesChangeNoAnswerOfTheArchive(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.waitUntilRestorable(s.writeTable(5)[4])
		s.dropReplica(s.a)
		s.waitUntilRestorable(s.writeKey())
		server := s.getServer()
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node == server })
		s.writeKey()
		s.Run(30 * time.Second)
		expected, err := s.openArchive().ReadSurvey()
		require.NoError(s.t, err)
		require.Len(s.t, expected.Gaps, 1)

		for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
			var now time.Duration
			copied := archive.NewMemoryStore(func() int64 { now += step; return int64(now) })
			for _, name := range s.Store.ListNames() {
				copied.SetContent(name, s.Store.GetContent(name))
			}
			source, err := archives.Open(copied, sim.ArchiveURL, archives.Selection{}, 1)
			require.NoError(s.t, err)
			survey, err := source.ReadSurvey()
			require.NoError(s.t, err)
			require.Equal(s.t, expected, survey)
		}
	})
}
