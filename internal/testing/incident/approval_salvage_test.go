package incident

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The primary keeps its role while it lacks file descriptors, and cannot create the table for the keys that the archive has supplied.
func TestApprovalDeletesNothingAfterAFailedWriteOfSalvagedTables(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		loss := s.reportBlockWithoutWarning()
		s.Store.Filter = nil
		s.a.Disk.SetDenial(fault.Denial{Descriptors: true})
		s.approveLoss(0, loss)
		s.Run(3 * time.Second)
		s.a.Disk.SetDenial(fault.Denial{})
		require.Empty(s.t, s.GetRecord(0).Deletions)
		s.verifyApprovedKeysAreKept()
	})
}

func TestFlushesContinueWhileAnApprovalAwaitsASlowStore(t *testing.T) {
	const latency = 12 * time.Second
	variants := map[string]func(*scenario){
		"entries": func(s *scenario) { s.writeArchivedHistory() },
		"table":   (*scenario).writeArchivedTable,
	}
	runVariants(t, donorOptions, variants, func(s *scenario, archiveKeys func(*scenario)) {
		archiveKeys(s)
		s.setStoreFate(sim.StoreIsSlow, latency, isStoreRead)
		s.loseUnarchivedBlock()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(time.Second)
		require.Positive(s.t, countLostBlocks(s.a))
		// The entries take over 10 minutes. TestFlushesContinueDuringASalvageFromASlowStore covers the write of their table.
		for flushCount := 0; flushCount < 300 && countLostBlocks(s.a) > 0; flushCount++ {
			require.True(s.t, s.flushNewKey() || countLostBlocks(s.a) == 0, "flush %d is overdue", flushCount)
		}
		require.True(s.t, s.RunUntil(30*time.Minute, func() bool { return countLostBlocks(s.a) == 0 }))
		s.verifyApprovedKeysAreKept()
	})
}

// flushNewKey writes a key, requests a flush, and reports whether the checkpoint has the key 1 s later.
func (s *scenario) flushNewKey() bool {
	write := s.writeKey()
	s.a.GetReplica(0).RequestCheckpoint()
	s.Run(time.Second)
	return s.getManifest().Position.Decree >= write.Response.Decree
}

func TestFlushesContinueDuringASalvageFromASlowStore(t *testing.T) {
	variants := map[string]func(*scenario){
		"known damage": func(*scenario) {},
		"undetected damage": func(s *scenario) {
			s.zeroBlockOfNewestTable(3)
			s.setStoreFate(sim.StoreIsSlow, 12*time.Second, isTableRead) // That block needs a second read of the entries.
		},
	}
	runVariants(t, donorOptions, variants, func(s *scenario, addDamage func(*scenario)) {
		s.writeArchivedHistory()
		s.setStoreFate(sim.StoreIsSlow, 12*time.Second, isStoreRead)
		s.loseUnarchivedBlock()
		addDamage(s)
		overdueCount := 0
		for flushCount := 0; countLostBlocks(s.a) > 0; flushCount++ {
			require.Less(s.t, flushCount, 1800, "the lost block remains after the longest read of the archive")
			if !s.flushNewKey() {
				overdueCount++
			}
		}
		require.Zero(s.t, overdueCount)
		s.verifyApprovedKeysAreKept()
	})
}

// The flush that applies a deletion turns the other lost blocks of its table into gaps, after a last repair.
func TestLastRepairOfADeletionAwaitsNoSlowArchive(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.Store.Filter = func(request sim.StoreRequest) (sim.StoreFate, time.Duration) {
			if isTableRead(request) {
				return sim.StoreIsSlow, 12 * time.Second
			}
			return sim.StoreIsSlow, time.Hour
		}
		s.loseUnarchivedBlock()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.zeroBlockOfNewestTable(3)
		s.runTask(wire.TaskScrub)
		require.True(s.t, s.RunUntil(3*time.Minute, func() bool { return len(s.GetRecord(0).Deletions) > 0 }))
		overdueCount := 0
		for ; !s.flushNewKey(); overdueCount++ {
			require.Less(s.t, overdueCount, 60, "the flush outlasts two repairs")
		}
		require.LessOrEqual(s.t, overdueCount, 5, "no flush finishes while the flush of a deletion awaits the store")
	})
}

func TestApprovalDeletesABlockDuringContinuousFlushes(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.setStoreFate(sim.StoreIsSlow, time.Hour, selectAllRequests)
		s.loseUnarchivedBlock()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		for flushCount := 0; len(s.GetRecord(0).Deletions) == 0; flushCount++ {
			require.Less(s.t, flushCount, 500, "the lost block remains")
			s.writeKey()
			s.a.GetReplica(0).RequestCheckpoint()
			s.Run(250 * time.Millisecond)
		}
		s.waitUntil("the deletion is applied", func() bool { return countLostBlocks(s.a) == 0 })
	})
}

func TestReportWithoutAWarningIsRefusedOnceNoNodeFindsTheDirectory(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.writeArchivedHistory()
		loss := s.reportBlockWithoutWarning()
		contents := s.removeStoreContents()
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Operation == sim.StorePut })
		_, err := s.Approve(0, loss.Token)
		require.ErrorContains(s.t, err, "the archive was NOT found")
		diagnosis := s.diagnosePartition(0)
		require.Contains(s.t, diagnosis.Reason, "the archive was NOT found")
		require.Equal(s.t, loss.Token+api.ArchiveWaiverSuffix, diagnosis.Loss.Token)
		s.setStoreContents(contents)
		s.verifyApprovedKeysAreKept()
	})
}

// removeStoreContents empties the store, as the loss of its mount does, and returns the content of each object by name.
func (s *scenario) removeStoreContents() map[string][]byte {
	contents := map[string][]byte{}
	for _, name := range s.Store.ListNames() {
		contents[name] = s.Store.GetContent(name)
	}
	require.NoError(s.t, s.Store.Delete(s.Store.ListNames()))
	return contents
}

func (s *scenario) setStoreContents(contents map[string][]byte) {
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		s.Store.SetContent(name, contents[name])
	}
}
