package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func configureDonor(settings *config.Settings) {
	keepEntriesInLog(settings)
	settings.Archive, settings.IsolationTimeout = sim.ArchiveURL, 3*time.Second
	settings.ReplaceLoneAfter, settings.ReplaceAfter = 2*time.Second, 2*time.Second
}

var donorOptions = sim.Options{Configure: configureDonor}

func isStoreRead(request sim.StoreRequest) bool { return request.Operation == sim.StoreRead }

// writeArchivedHistory leaves an uploaded table, a table that is archived only as entries, and entries in the log.
func (s *scenario) writeArchivedHistory() (last *sim.Call) {
	s.t.Helper()
	writes := s.writeTable(400)
	require.NoError(s.t, s.SyncArchive())
	s.putKey(writes[0].Key)
	s.deleteKey(writes[1].Key)
	s.writeTable(40)
	last = s.writeKey()
	s.waitUntilRestorable(last)
	require.Len(s.t, s.getManifest().Files, 2)
	require.Len(s.t, s.listObjects(".table"), 1)
	return last
}

// wipeReplicas destroys every copy.
func (s *scenario) wipeReplicas() {
	for _, node := range []*sim.Node{s.a, s.b, s.c} {
		node.Wipe()
	}
}

// sealAndWipeReplicas destroys every copy once the partition is sealed.
func (s *scenario) sealAndWipeReplicas() {
	s.t.Helper()
	s.killNodes(s.b, s.c)
	s.waitForReader(s.a)
	s.wipeReplicas()
}

func (s *scenario) approveFromArchive(kept *sim.Call) {
	s.t.Helper()
	s.requireStaysDead()
	loss := s.diagnosePartition(0).Loss
	s.requireUnboundedLoss(loss, kept.Response.Decree+1)
	s.approveLoss(0, loss)
}

func TestArchiveRepairsABlockThatIsBadOnEveryCopy(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		manifest := s.getManifest()
		s.damageBlock(manifest.Files[1], 10)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		require.Same(s.t, manifest, s.getManifest())
		s.verifyLosslessRecovery()
	})
}

func TestArchiveSalvagesABlockOfATableThatItLacks(t *testing.T) {
	variants := map[string]func(*scenario){
		"not uploaded": func(*scenario) {},
		"corrupt object": func(s *scenario) {
			older := s.listObjects(".table")[0]
			require.NoError(s.t, s.SyncArchive())
			for _, name := range s.listObjects(".table") {
				if name != older {
					clear(s.Store.GetContent(name))
				}
			}
		},
		"store returns late": func(s *scenario) {
			end := s.Now() + 6*time.Second
			s.setStoreFate(sim.StoreFails, 0, func(sim.StoreRequest) bool { return s.Now() < end })
		},
	}
	runVariants(t, donorOptions, variants, func(s *scenario, disturb func(*scenario)) {
		s.writeArchivedHistory()
		file := s.getManifest().Files[0]
		disturb(s)
		s.damageBlock(file, 0)
		s.runTask(wire.TaskScrub)
		s.waitUntil("the table is replaced", func() bool { return !slices.Contains(s.getManifest().Files, file) })
		s.verifySalvage(s.c)
	})
}

// The store is unreadable until the operator has approved the block.
func TestApprovedBlockIsSalvagedBeforeItsDeletion(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.setStoreFate(sim.StoreFails, 0, isStoreRead)
		s.damageBlock(s.getManifest().Files[0], 2)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.Run(20 * time.Second)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(quietPeriod)
		s.Store.Filter = nil
		s.waitForSalvage(s.c)
		require.Empty(s.t, s.GetRecord(0).Deletions)
		s.verifyRecovery(0)
	})
}

func TestArchiveRepairsAnEntryThatIsBadOnEveryCopy(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		damaged := s.writeKey()
		s.waitUntilRestorable(damaged)
		s.writeKeys(3)
		s.killNodes(s.Nodes...)
		for _, node := range s.Nodes {
			s.damageFrame(node, damaged, fault.ModeZero)
		}
		s.startNodes(s.Nodes...)
		s.verifyLosslessRecovery()
		require.True(s.t, slices.ContainsFunc(s.getLastSeal().Evidence, func(survivor api.Survivor) bool { return survivor.Node == model.ArchiveName }))
	})
}

// replacementVariants continue after every copy is wiped, in a cluster of six nodes.
var replacementVariants = map[string]func(*scenario){
	"nodes return empty": func(s *scenario) { s.startNodes(s.a, s.b, s.c) },
	"nodes stay down":    func(*scenario) {},
	"new leader": func(s *scenario) {
		s.ElectLeader()
		s.Run(observationPeriod)
	},
}

func TestArchiveRestoresASealedPartitionWithoutAnApproval(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 6, Configure: configureDonor}, replacementVariants, func(s *scenario, resume func(*scenario)) {
		last := s.writeArchivedHistory()
		s.sealAndWipeReplicas()
		var readers []*sim.Node
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool {
			if isStoreRead(request) && strings.HasSuffix(request.Name, ".table") && !slices.Contains(readers, request.Node) {
				readers = append(readers, request.Node)
			}
			return false
		})
		resume(s)
		s.verifyLosslessRecovery()
		require.Len(s.t, readers, 1, "one copy reads the store")
		require.Equal(s.t, last.Response.Decree, s.getManifest().Position.Decree, "no copy awaits a table that only the log names")
	})
}

func TestApprovalWithoutAWitnessLosesOnlyTheLagOfTheArchive(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 6, Configure: configureDonor}, replacementVariants, func(s *scenario, resume func(*scenario)) {
		last := s.writeArchivedHistory()
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.writeKeys(2)
		s.wipeReplicas()
		s.Store.Filter = nil
		resume(s)
		s.approveFromArchive(last)
		s.verifyRecovery(2)
	})
}

// The archive has every write, and nothing proves that.
func TestArchiveIsNeverAWitness(t *testing.T) {
	runScript(t, sim.Options{Configure: func(settings *config.Settings) {
		configureDonor(settings)
		disableMarks(settings)
	}}, func(s *scenario) {
		last := s.writeKey()
		s.waitUntilRestorable(last)
		s.cutPower(s.Nodes...)
		s.startNodes(s.a)
		diagnosis := s.requireUnproven(s.b, s.c)
		require.Equal(s.t, api.Survivor{
			Node: model.ArchiveName, Ballot: last.Response.Ballot, Committed: last.Response.Decree, Prepared: last.Response.Decree,
		}, diagnosis.Survivors[1])
	})
}

func TestArchiveExtendsAStaleCopy(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeTable(10)
		s.dropReplica(s.c)
		s.writeTable(40)
		last := s.writeKey()
		s.waitUntilRestorable(last)
		s.a.Wipe()
		s.b.Wipe()
		s.startNodes(s.Nodes...)
		s.approveFromArchive(last)
		s.verifyRecovery(0)
	})
}

func TestReportWithoutTheArchiveSaysSoAndExpiresWithItsReturn(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		last := s.writeArchivedHistory()
		s.wipeReplicas()
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		diagnosis := s.diagnosePartition(0)
		require.Contains(s.t, diagnosis.Reason, "the archive could NOT be read")
		s.Store.Filter = nil
		_, err := s.Approve(0, diagnosis.Loss.Token)
		require.ErrorContains(s.t, err, "the token does not match")
		s.approveFromArchive(last)
		s.verifyRecovery(0)
	})
}

// The objects with the last write disappear between the approval and the restore.
func TestArchiveThatShrinksDuringARestoreGetsAnotherReport(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		kept := s.writeArchivedHistory()
		names := s.Store.ListNames()
		last := s.writeKey()
		s.waitUntilRestorable(last)
		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		_, err := s.SetRebuild(api.RebuildChange{Paused: new(true)})
		require.NoError(s.t, err)
		s.approveFromArchive(last)
		s.requireNever(observationPeriod, "the restore ignores the pause", func() bool { return s.getServer() != nil })
		require.NoError(s.t, s.Store.Delete(slices.DeleteFunc(s.Store.ListNames(), func(name string) bool { return slices.Contains(names, name) })))
		_, err = s.SetRebuild(api.RebuildChange{Paused: new(false)})
		require.NoError(s.t, err)
		s.Run(5 * time.Second)
		loss := s.diagnosePartition(0).Loss
		recovered, err := s.Recover()
		require.NoError(s.t, err)
		require.Zero(s.t, recovered.InProgress)
		s.requireLossRange(loss, kept.Response.Decree+1, last.Response.Decree, recovery.SourceSeal)
		s.approveLoss(0, loss)
		s.verifyRecovery(1)
	})
}

// The newest archived table has a corrupt block, whose keys the archive also has as entries.
func TestRestoreSalvagesACorruptBlockOfTheArchive(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.Store.GetContent(s.listObjects(".table")[0])[50_000]++
		s.sealAndWipeReplicas()
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		s.verifySalvage(s.c)
	})
}

func TestInterruptedRestoreContinues(t *testing.T) {
	variants := map[string]func(*scenario, *sim.Node){
		"power cut": func(s *scenario, node *sim.Node) {
			s.cutPower(node)
			s.startNodes(node)
		},
		"node stays down": func(_ *scenario, node *sim.Node) { node.Kill() },
		"new leader":      func(s *scenario, _ *sim.Node) { s.ElectLeader() },
		"node loses the store": func(s *scenario, node *sim.Node) {
			s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node == node && s.GetRecord(0).Sealed })
			s.Run(5 * time.Second)
			s.waitUntilHealthy() // The alarm of a failed upload lasts until its next attempt, about 1 s after the store has returned.
		},
	}
	runVariants(t, sim.Options{Nodes: 6, Configure: configureDonor}, variants, func(s *scenario, interrupt func(*scenario, *sim.Node)) {
		s.writeArchivedHistory()
		s.sealAndWipeReplicas()
		var restorer *sim.Node
		s.setStoreFate(sim.StoreIsSlow, 20*time.Millisecond, func(request sim.StoreRequest) bool {
			if isStoreRead(request) && strings.HasSuffix(request.Name, ".table") {
				restorer = request.Node
			}
			return true
		})
		s.startNodes(s.a, s.b, s.c)
		s.waitUntil("a node reads the archived table", func() bool { return restorer != nil })
		s.Run(time.Duration(s.seed%4) * 30 * time.Millisecond)
		interrupt(s, restorer)
		s.Run(5 * time.Second)
		s.verifyLosslessRecovery()
	})
}

// The archive still has the keys of a block whose loss was approved while the store was unreachable.
func TestApprovedKeyDoesNotReturnFromTheArchive(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(60)
		last := s.writeKey()
		s.waitUntilRestorable(last)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.loseBlock(12)
		s.approveLostBlocks()
		absent := writes[slices.IndexFunc(writes, func(write *sim.Call) bool { return !s.Get(write.Key).Response.Found })]
		require.NoError(s.t, s.SetSettings("memory_table_size=64KiB")) // The restore then flushes before it reaches that write.
		s.wipeReplicas()
		s.Store.Filter = nil
		s.startNodes(s.Nodes...)
		s.approveFromArchive(last)
		s.waitUntilHealthy()
		for range 10 {
			require.False(s.t, s.Get(absent.Key).Response.Found)
			s.Run(time.Second)
		}
		s.requireValues(writes[len(writes)-1], last)
	})
}

func TestRestoredClusterSalvagesACorruptBlockFromItsSource(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		older := s.listObjects(".table")
		writes = append(writes, s.writeTable(40)...) // The flush merges both tables.
		require.NoError(s.t, s.SyncArchive())
		for _, name := range s.listObjects(".table") {
			if !slices.Contains(older, name) {
				s.Store.GetContent(name)[0]++
			}
		}
		target := s.restoreToTime(archive.Latest)
		target.waitForSalvage(target.getServer())
		target.requireValues(writes...)
	})
}
