package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/archives"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const shortRetention, longRetention = 4 * time.Second, 20 * time.Second

func configureArchive(settings *config.Settings) { settings.Archive = sim.ArchiveURL }

func configureShortRetention(settings *config.Settings) {
	settings.Archive, settings.ArchiveRetention = sim.ArchiveURL, model.Retention(shortRetention)
}

func configureLongRetention(settings *config.Settings) {
	settings.Archive, settings.ArchiveRetention = sim.ArchiveURL, model.Retention(longRetention)
}

// setStoreFate gives fate to the requests that matches selects.
func (s *scenario) setStoreFate(fate sim.StoreFate, delay time.Duration, matches func(sim.StoreRequest) bool) {
	s.Store.Filter = func(request sim.StoreRequest) (sim.StoreFate, time.Duration) {
		if matches(request) {
			return fate, delay
		}
		return sim.StoreSucceeds, 0
	}
}

func selectAllRequests(sim.StoreRequest) bool { return true }

func (s *scenario) listObjects(kind string) []string {
	return slices.DeleteFunc(s.Store.ListNames(), func(name string) bool { return !strings.HasSuffix(name, kind) })
}

func (s *scenario) hasObject(name string) bool { return s.Store.GetContent(name) != nil }

// isRestorable reports whether the archive has a complete checkpoint, and intact entries, that lead to write.
func (s *scenario) isRestorable(write *sim.Call) bool {
	index, decree := s.ReadArchiveIndex(write.Partition), write.Response.Decree
	if index == nil {
		return false
	}
	checkpoint, err := index.ReadCheckpoint(decree)
	if require.NoError(s.t, err); checkpoint == nil || checkpoint.Position.Decree == decree {
		return checkpoint != nil
	}
	entries, err := index.ReadEntries(checkpoint.Position.Decree, decree, 1<<30)
	require.NoError(s.t, err)
	return len(entries) > 0 && entries[len(entries)-1].Decree == decree
}

func (s *scenario) waitUntilRestorable(write *sim.Call) {
	s.t.Helper()
	for deadline := s.Now() + waitTimeout; !s.isRestorable(write); s.Run(quietPeriod) {
		require.NoError(s.t, s.Err())
		require.Less(s.t, s.Now(), deadline, "the archive lacks decree %d", write.Response.Decree)
	}
}

func (s *scenario) openArchive() *archives.Source {
	source, err := s.OpenArchive()
	require.NoError(s.t, err)
	return source
}

func (s *scenario) verifyArchive(removesDamaged bool) *archives.Verification {
	result, err := s.openArchive().Verify(removesDamaged)
	require.NoError(s.t, err)
	return result
}

func (s *scenario) getArchiveReport() api.Archive {
	report, err := s.GetLeader().GetArchive()
	require.NoError(s.t, err)
	return report
}

// overwriteKeys writes a few keys for duration, so that flushes and merges replace the tables.
func (s *scenario) overwriteKeys(duration time.Duration) (writes []*sim.Call) {
	s.SetValueSize(2 << 10)
	keys := s.writeKeys(20)
	for end := s.Now() + duration; s.Now() < end; s.Run(20 * time.Millisecond) {
		writes = append(writes, s.putKey(keys[len(writes)%len(keys)].Key))
	}
	return writes
}

func TestArchiveKeepsItsLagRequestAndByteTargets(t *testing.T) {
	configure := func(settings *config.Settings) { settings.Archive, settings.MemoryTableSize = sim.ArchiveURL, 256<<10 }
	runScript(t, sim.Options{Configure: configure}, func(s *scenario) {
		start := s.Now()
		for range 5 {
			writes := s.overwriteKeys(2 * time.Second)
			require.True(s.t, s.isRestorable(writes[0]))
			require.LessOrEqual(s.t, s.getArchiveReport().LagSeconds, 2.0)
		}
		for _, node := range s.getArchiveReport().Nodes {
			require.LessOrEqual(s.t, float64(node.Requests), 5*(s.Now()-start).Seconds())
		}
		report := s.getArchiveReport()
		require.LessOrEqual(s.t, report.UploadedBytes, 6*report.WrittenBytes)
		require.NotEmpty(s.t, s.listObjects(".checkpoint"))
	})
}

func TestExistingClusterIsGivenAnArchive(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		write := s.writeKey()
		require.NoError(s.t, s.SetSettings("archive="+string(sim.ArchiveURL)))
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool {
			return strings.HasSuffix(request.Name, ".table") || strings.HasSuffix(request.Name, ".segment")
		})
		s.Run(observationPeriod)
		require.Empty(s.t, s.ReadArchiveIndex(0).ListRanges(), "an archive without the tables must not restore an empty partition")
		s.Store.Filter = nil
		s.waitUntilRestorable(write)
	})
}

func TestFailedStoreDelaysNoWriteAndTheArchiveCatchesUp(t *testing.T) {
	variants := map[string]func(*scenario){
		"unreachable": func(s *scenario) { s.setStoreFate(sim.StoreFails, 0, selectAllRequests) },
		"slow":        func(s *scenario) { s.setStoreFate(sim.StoreIsSlow, 8*time.Second, selectAllRequests) },
		"full": func(s *scenario) {
			s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Operation == sim.StorePut })
		},
	}
	runVariants(t, sim.Options{Configure: configureArchive}, variants, func(s *scenario, failStore func(*scenario)) {
		before := s.writeKey()
		s.waitUntilRestorable(before)
		failStore(s)
		writes := s.overwriteKeys(7 * time.Second)
		require.Greater(s.t, len(writes), 100)
		require.NotEmpty(s.t, s.ListArchiveConditions())
		s.Run(quietPeriod)
		s.RunUntil(quietPeriod, func() bool { // The last flush may still be on its way to the backup.
			return !slices.ContainsFunc(s.listFiles(s.b, "tables"), func(name string) bool { return strings.HasSuffix(name, ".partial") })
		})
		require.ElementsMatch(s.t, s.listFiles(s.b, "tables"), s.listFiles(s.a, "tables"), "the primary keeps no table for the archive")

		s.Store.Filter = nil
		s.waitUntilRestorable(writes[len(writes)-1])
		s.Run(2 * observationPeriod)
		require.Empty(s.t, s.ListArchiveConditions())
		require.True(s.t, s.isRestorable(before))
		result := s.verifyArchive(false)
		require.True(s.t, result.IsIntact())
		require.NoError(s.t, s.SyncArchive())
		require.Empty(s.t, s.verifyArchive(false).Gaps, "the outage outlasted the nodes' memory, but not their disks")
	})
}

func TestNewPrimaryArchivesWhatItsPredecessorHadFlushedAndNotUploaded(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.waitUntilRestorable(s.writeKey())
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node == s.a })
		writes := s.writeTable(5)
		s.dropReplica(s.a)
		s.waitUntilRestorable(s.writeKey())
		require.True(s.t, s.isRestorable(writes[0]))
		require.Empty(s.t, s.verifyArchive(false).Gaps)
	})
}

func TestUncommittedEntryIsNeverArchived(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.Isolate(s.a.Address())
		s.DeposeLeader(0)
		s.sendWrite(s.a)
		s.Run(2 * observationPeriod)
		head, _ := s.ReadArchiveIndex(0).GetHead()
		require.Equal(s.t, s.a.GetReplica(0).GetCommitted(), head.Position)
	})
}

func TestDeposedPrimaryThatReachesTheStoreCorruptsNothing(t *testing.T) {
	runScript(t, sim.Options{Configure: configureShortRetention}, func(s *scenario) {
		writes := s.writeTable(10)
		s.setStoreFate(sim.StoreDuplicates, shortRetention, func(request sim.StoreRequest) bool {
			return request.Node == s.a && request.Operation != sim.StoreRead
		})
		s.Isolate(s.a.Address())
		refused := s.sendWrite(s.a)
		s.waitForWriteSet(s.b, s.c)
		for range 4 {
			writes = append(writes, s.writeTable(10)...)
			s.Run(shortRetention)
		}
		require.True(s.t, s.verifyArchive(false).IsIntact())
		target := s.restoreToTime(archive.Latest)
		target.requireValues(writes...)
		target.requireAbsent(refused)
	})
}

// abandonWrites approves the loss of writes whose batch reaches the store only afterwards.
func (s *scenario) abandonWrites() (kept *sim.Call, abandoned []*sim.Call) {
	const uploadDelay = 20 * time.Second
	kept = s.writeKey()
	s.waitUntilRestorable(kept)
	s.dropReplica(s.c)
	s.setStoreFate(sim.StoreIsLate, uploadDelay, func(request sim.StoreRequest) bool { return request.Node == s.a })
	abandoned = s.writeKeys(3)
	s.Run(observationPeriod)
	s.a.Wipe()
	s.b.Wipe()
	s.startNodes(s.c)
	s.waitUntil("the partition is dead", func() bool { return s.GetPartitionState(0) == wire.StateDead })
	s.Run(observationPeriod)
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.waitForReader(s.c)
	s.Run(uploadDelay)
	s.Store.Filter = nil
	return kept, abandoned
}

func TestAbandonedHistoryNeverReturnsFromTheArchive(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		kept, abandoned := s.abandonWrites()
		require.True(s.t, s.isRestorable(kept))
		require.False(s.t, s.isRestorable(abandoned[0]))

		records := s.listObjects(".record")
		s.CorruptObject(records[len(records)-2])
		require.True(s.t, s.isRestorable(kept))
		s.CorruptObject(records[len(records)-1])
		require.Nil(s.t, s.ReadArchiveIndex(0), "the record of the deposed primary lacks the approval")
	})
}

func TestGarbageCollectionKeepsEveryRetainedPosition(t *testing.T) {
	runScript(t, sim.Options{Configure: configureShortRetention}, func(s *scenario) {
		expired := s.writeTable(1)
		require.NoError(s.t, s.SyncArchive())
		early := slices.DeleteFunc(s.Store.ListNames(), func(name string) bool {
			return strings.HasSuffix(name, ".record") || strings.HasSuffix(name, ".lineage") || strings.HasPrefix(name, "clusters/")
		})
		nonces := s.listObjects(".nonce") // The next nonce of their node deletes them, whatever the retention.
		early = slices.DeleteFunc(early, func(name string) bool { return slices.Contains(nonces, name) })
		for round := 0; round < 8 || s.isRestorable(expired[0]) || slices.ContainsFunc(early, s.hasObject); round++ {
			require.Less(s.t, round, 30, "expired objects remain")
			retained := s.writeTable(20)
			s.Run(shortRetention / 2)
			require.True(s.t, s.isRestorable(retained[0]))
		}
		require.True(s.t, s.RunUntil(3*time.Minute, func() bool { return !slices.ContainsFunc(nonces, s.hasObject) }), "a nonce remains")
		require.True(s.t, s.verifyArchive(false).IsIntact())
	})
}

func TestExpiredCheckpointStaysWhileARetainedWriteNeedsIt(t *testing.T) {
	runScript(t, sim.Options{Configure: configureLongRetention}, func(s *scenario) {
		for range 2 {
			s.writeTable(5)
			require.NoError(s.t, s.SyncArchive())
		}
		s.Run(longRetention + shortRetention)
		writes := s.writeTable(5)
		require.NoError(s.t, s.SyncArchive())
		s.Run(longRetention / 2)
		require.True(s.t, s.isRestorable(writes[0]))
	})
}

func TestWallClockJumpExpiresNothingInTheArchive(t *testing.T) {
	runScript(t, sim.Options{Configure: configureLongRetention}, func(s *scenario) {
		writes := s.writeTable(5)
		require.NoError(s.t, s.SyncArchive())
		s.writeTable(5)
		require.NoError(s.t, s.SyncArchive())
		require.NoError(s.t, s.Store.Delete(s.listObjects(".batch")))
		s.a.ShiftWallClock(time.Hour)
		s.ShiftAllWallClocks(time.Hour)
		s.Run(15 * time.Second)
		require.True(s.t, s.isRestorable(writes[0]))
	})
}

func TestCorruptCheckpointReplacesNoOlderObject(t *testing.T) {
	runScript(t, sim.Options{Configure: configureShortRetention}, func(s *scenario) {
		writes := s.writeTable(5)
		require.NoError(s.t, s.SyncArchive())
		s.Store.GetContent(s.listObjects(".table")[0])[0] ^= 1
		s.Run(4 * shortRetention)
		require.True(s.t, s.isRestorable(writes[0]))
		require.NotEmpty(s.t, s.ListArchiveConditions())
	})
}

func TestBatchesStayUntilASegmentHasTheirEntries(t *testing.T) {
	runScript(t, sim.Options{Configure: configureShortRetention}, func(s *scenario) {
		s.setStoreFate(sim.StoreLoses, 0, func(request sim.StoreRequest) bool { return strings.HasSuffix(request.Name, ".segment") })
		write := s.writeKey()
		s.Run(3 * shortRetention)
		require.True(s.t, s.isRestorable(write))

		s.dropReplica(s.a)
		s.Store.Filter = nil
		s.waitUntil("a segment is stored", func() bool { return len(s.listObjects(".segment")) > 0 })
		require.NoError(s.t, s.Store.Delete(s.listObjects(".batch")))
		require.True(s.t, s.isRestorable(write))
	})
}

func TestCorruptTableOfACorruptCheckpointIsNotReused(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.writeTable(20)
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		for _, name := range append(s.listObjects(".checkpoint"), s.listObjects(".table")...) {
			s.CorruptObject(name)
		}
		require.False(s.t, s.verifyArchive(true).IsIntact())
		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.verifyArchive(false).IsIntact())
		require.True(s.t, s.isRestorable(write))
	})
}

func TestVerifyFindsEachCorruptObjectAndASyncReplacesIt(t *testing.T) {
	kinds := map[string]string{"batch": ".batch", "segment": ".segment", "record": ".record", "checkpoint": ".checkpoint", "table": ".table"}
	runVariants(t, sim.Options{Configure: configureArchive}, kinds, func(s *scenario, kind string) {
		s.writeTable(20)
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.verifyArchive(false).IsIntact())
		damaged := s.listObjects(kind)
		require.NotEmpty(s.t, damaged)
		for _, name := range damaged {
			s.CorruptObject(name)
		}
		require.Len(s.t, s.verifyArchive(true).Problems, len(damaged))
		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.verifyArchive(false).IsIntact())
		require.True(s.t, s.isRestorable(write))
	})
}
