package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestRestoreReportsATimeBeyondTheEndOfTheArchive(t *testing.T) {
	outages := map[string]time.Duration{"short outage": 2 * time.Second, "long outage": 40 * time.Second}
	runVariants(t, donorOptions, outages, func(s *scenario, outage time.Duration) {
		s.writeKey()
		s.Run(observationPeriod)
		_, idleAt := s.Get(s.newKey(0)).GetWallTimes()
		s.Run(observationPeriod)
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		_, writtenAt := s.writeKey().GetWallTimes()
		s.Run(outage)
		require.Equal(s.t, 1, s.countRestoreGaps(writtenAt.Add(outage).UnixNano()))
		require.Zero(s.t, s.countRestoreGaps(idleAt.UnixNano()))
		require.WithinRange(s.t, *s.planRestore(archive.Latest).CompleteUntil, idleAt, writtenAt.Add(time.Second))
	})
}

// syncTwoSegments leaves each of two writes only in its own segment, as after the deletion of their batches.
func (s *scenario) syncTwoSegments() (first *sim.Call, segments []string) {
	first = s.writeKey()
	require.NoError(s.t, s.SyncArchive())
	s.writeKey()
	require.NoError(s.t, s.SyncArchive())
	require.NoError(s.t, s.Store.Delete(s.listObjects(".batch")))
	s.waitUntil("an empty batch is stored", func() bool { return len(s.listObjects(".batch")) == len(s.Nodes) })
	return first, s.listObjects(".segment")
}

func TestVerifyAndRestoreReportAMissingLastSegment(t *testing.T) {
	keptCounts := map[string]int{"last segment": 1, "every segment": 0}
	runVariants(t, donorOptions, keptCounts, func(s *scenario, keptCount int) {
		_, segments := s.syncTwoSegments()
		require.True(s.t, s.verifyArchive(false).IsIntact())
		require.NoError(s.t, s.Store.Delete(segments[keptCount:]))
		require.False(s.t, s.verifyArchive(false).IsIntact())
		require.Equal(s.t, 1, s.countRestoreGaps(archive.Latest))
		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.verifyArchive(false).IsIntact())
	})
}

func TestRestoreEndsBeforeACorruptInnerSegment(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		kept, segments := s.syncTwoSegments()
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.CorruptObject(segments[1])
		request, gaps, err := s.openArchive().PlanRestore(archive.Latest)
		require.NoError(s.t, err)
		require.Equal(s.t, kept.Response.Decree, request.Partitions[0].Position.Decree)
		require.Len(s.t, gaps, 1)
		require.Equal(s.t, gaps, s.verifyArchive(false).Gaps)
	})
}

func TestRemovedRecordRevivesNoAbandonedWrite(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		kept, abandoned := s.abandonWrites()
		records := s.listObjects(".record")
		for _, name := range records[len(records)-2:] {
			s.CorruptObject(name)
		}
		require.Equal(s.t, 2, s.verifyArchive(true).ObjectsRemoved)
		require.False(s.t, s.isRestorable(abandoned[0]))
		require.False(s.t, s.verifyArchive(false).IsIntact())

		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.verifyArchive(false).IsIntact())
		require.True(s.t, s.isRestorable(kept))
	})
}

// voidOnlyCheckpoint approves the loss of a write that the archive's only checkpoint has. It leaves the store unreachable.
func (s *scenario) voidOnlyCheckpoint() (damaged *sim.Call, later []*sim.Call) {
	require.NoError(s.t, s.SetSettings("archive=none"))
	s.writeTable(5)
	s.deleteArchive(s)
	damaged, later = s.approveEntryOfFlushedCopies(func() {
		require.NoError(s.t, s.SetSettings("archive="+string(sim.ArchiveURL)))
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
	})
	s.startNodes(s.a, s.b)
	s.waitUntilHealthy()
	return damaged, append(later, s.writeKey())
}

func TestArchiveSyncReplacesAVoidCheckpoint(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		damaged, later := s.voidOnlyCheckpoint()
		s.Store.Filter = nil
		require.NoError(s.t, s.SyncArchive())
		target := s.restoreToTime(archive.Latest)
		target.requireAbsent(damaged)
		target.requireValues(later...)

		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		s.approveFromArchive(later[len(later)-1])
		s.waitUntilHealthy()
		s.requireAbsent(damaged)
		s.requireValues(later...)
	})
}

func TestRestoreReportsAVoidCheckpointAndRecoveryIgnoresIt(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		_, later := s.voidOnlyCheckpoint()
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool {
			return request.Operation == sim.StorePut && strings.HasSuffix(request.Name, ".checkpoint")
		})
		s.Run(30 * time.Second)
		require.False(s.t, s.verifyArchive(false).IsIntact())
		request, gaps, err := s.openArchive().PlanRestore(archive.Latest)
		require.NoError(s.t, err)
		require.Len(s.t, gaps, 1)
		require.Contains(s.t, gaps[0].Cause, "abandoned")
		target := s.newEmptyCluster()
		require.NoError(s.t, target.RestoreArchive(s.Cluster, request))
		target.waitUntilHealthy()
		target.requireValues(later...)

		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
	})
}

// flushUnarchivedWrites returns writes that a checkpoint has replaced before their batch is due.
func (s *scenario) flushUnarchivedWrites() []*sim.Call {
	require.NoError(s.t, s.SyncArchive())
	s.setStoreFate(sim.StoreFails, 0, isBatchUpload)
	writes := s.writeTable(5)
	s.Store.Filter = nil
	return writes
}

func TestCleanStopArchivesEveryAcknowledgedWrite(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := append(s.flushUnarchivedWrites(), s.writeKey())
		s.stopNodes(s.Nodes...)
		require.True(s.t, s.isRestorable(writes[0]))
		s.restoreToTime(archive.Latest).requireValues(writes...)
	})
}

func TestHungStoreDelaysNoFailoverOfACleanStop(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.setStoreFate(sim.StoreIsSlow, time.Hour, selectAllRequests)
		s.writeKey()
		s.Run(observationPeriod)
		stoppedAt := s.Now()
		s.a.Stop()
		s.waitForWriteSet(s.b, s.c)
		require.True(s.t, s.a.IsRunning())
		s.stopNodes(s.a)
		require.Less(s.t, s.Now()-stoppedAt, 3*time.Second)
	})
}

func TestKillOfEveryCopyAfterAFlushLeavesNoArchiveGap(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeKey()
		writes := s.flushUnarchivedWrites()
		s.killNodes(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		require.NoError(s.t, s.SyncArchive())
		s.restoreToTime(archive.Latest).requireValues(writes...)
		require.Empty(s.t, s.verifyArchive(false).Gaps)
	})
}

func TestUnsealedDeadPartitionShowsAnArchiveGap(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: configureDonor}, func(s *scenario) {
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.killNodes(s.a, s.b, s.c)
		require.True(s.t, s.verifyArchive(false).IsIntact())
		s.Run(30 * time.Second) // The fourth node goes on uploading.
		verification := s.verifyArchive(false)
		require.Empty(s.t, verification.Problems)
		require.False(s.t, verification.IsIntact())

		request, _, err := s.openArchive().PlanRestore(archive.Latest)
		require.NoError(s.t, err)
		require.Equal(s.t, write.Response.Decree, request.Partitions[0].Position.Decree)
		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.verifyArchive(false).IsIntact())
	})
}

func TestRecoverAwaitsNoArchiveReadWithoutALiveNode(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeKey()
		s.sealAndWipeReplicas()
		s.requireStaysDead()
		start := s.Now()
		require.Contains(s.t, s.diagnosePartition(0).Reason, "NOT been read")
		result, err := s.Recover()
		require.NoError(s.t, err)
		require.Zero(s.t, result.InProgress)
		require.Less(s.t, s.Now()-start, time.Second)
	})
}
