package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The store is unreachable at the approval, and has the entry intact.
func TestRestoreOmitsAnEntryWhoseLossWasApproved(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		damaged, later := s.writeKey(), s.writeKeys(5)
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.cutPower(s.Nodes...)
		for _, node := range s.Nodes {
			s.damageFrame(node, damaged, fault.ModeFlip)
		}
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		s.Store.Filter = nil
		require.NoError(s.t, s.SyncArchive())
		s.requireAbsent(damaged)

		target := s.restoreToTime(archive.Latest)
		target.requireAbsent(damaged)
		target.requireValues(later...)
	})
}

// restoreTermLead bounds the number of terms that a restore skips, which depends on the wall clock.
const restoreTermLead = 1<<32 + 1<<25

// writeAtHigherBallot overwrites the keys of writes at a ballot above those of a cluster that was restored before.
func (s *scenario) writeAtHigherBallot(writes []*sim.Call) {
	s.SkipTerms(restoreTermLead)
	for range 6 {
		s.DeposeLeader(0)
		s.ElectLeader()
		s.Run(quietPeriod)
	}
	s.dropReplica(s.getServer())
	for _, write := range writes {
		s.putKey(write.Key)
	}
	s.runTask(wire.TaskCheckpoint)
	require.NoError(s.t, s.SyncArchive())
}

func TestRestoreIgnoresWhatItsSourceWritesLater(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeKeys(5)
		require.NoError(s.t, s.SyncArchive())
		request := s.planRestore(archive.Latest)
		s.writeAtHigherBallot(writes)

		target := s.newEmptyCluster()
		require.NoError(s.t, target.RestoreArchive(s.Cluster, request))
		require.Greater(s.t, s.GetRecord(0).Ballot, target.GetRecord(0).Ballot)
		target.waitUntilHealthy()
		target.requireValues(writes...)
	})
}

// The source has deleted every older object, so only a checkpoint after the restore point has the keys of the block.
func TestSalvageIgnoresWhatTheSourceWritesLater(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		target := s.restoreToTime(archive.Latest)
		require.NoError(s.t, target.SetSettings("archive=none"))
		restoredFile := target.getManifest().Files[0]
		target.SetValueSize(8)
		target.writeKeys(60) // Its checkpoint is beyond that of the source.
		target.runTask(wire.TaskCheckpoint)

		expired := slices.Concat(s.listObjects(".checkpoint"), s.listObjects(".table"))
		s.writeKeys(20) // The flush merges both tables.
		s.writeAtHigherBallot(writes)
		require.Greater(s.t, s.GetRecord(0).Ballot, target.GetRecord(0).Ballot)
		require.NoError(s.t, s.Store.Delete(slices.Concat(expired, s.listObjects(".segment"), s.listObjects(".batch"))))
		target.deleteArchive(s)
		for _, name := range s.Store.ListNames() {
			target.Store.SetContent(name, s.Store.GetContent(name))
		}
		target.damageBlock(restoredFile, 0)
		require.Positive(s.t, target.runTask(wire.TaskScrub).BlocksUnrepairable)
		target.Run(2 * observationPeriod)
		require.NotNil(s.t, target.diagnosePartition(0).Loss)
	})
}

// deleteArchive deletes the objects of owner from the scenario's store.
func (s *scenario) deleteArchive(owner *scenario) {
	require.NoError(s.t, s.Store.Delete(slices.DeleteFunc(s.Store.ListNames(), func(name string) bool {
		return !strings.HasPrefix(name, owner.GetArchiveName()+"/")
	})))
}

func TestRestoredPartitionRecoversFromEitherArchive(t *testing.T) {
	variants := map[string]func(source, target *scenario){
		"source deleted": func(source, target *scenario) { target.deleteArchive(source) },
		"source unreadable": func(source, target *scenario) {
			target.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool {
				return strings.HasPrefix(request.Name, source.GetArchiveName()+"/")
			})
		},
		"own archive incomplete": func(_, target *scenario) { target.deleteArchive(target) },
	}
	runVariants(t, donorOptions, variants, func(s *scenario, removeOne func(source, target *scenario)) {
		writes := s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		target := s.restoreToTime(archive.Latest)
		require.NoError(s.t, target.SyncArchive())
		for _, node := range target.Nodes {
			node.Wipe()
		}
		removeOne(s, target)
		target.startNodes(target.Nodes...)
		target.requireStaysDead()
		loss := target.diagnosePartition(0).Loss
		require.Greater(s.t, loss.FirstDecree, writes[len(writes)-1].Response.Decree)
		target.approveLoss(0, loss)
		target.waitUntilHealthy()
		target.requireValues(writes...)
	})
}

func TestRestoreReportsACorruptLastSegmentAsAGap(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		kept := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		require.NoError(s.t, s.Store.Delete(s.listObjects(".batch")))
		s.CorruptObject(s.listObjects(".segment")[1])

		request, gaps, err := s.openArchive().PlanRestore(archive.Latest)
		require.NoError(s.t, err)
		require.Equal(s.t, kept.Response.Decree, request.Partitions[0].Position.Decree)
		require.Len(s.t, gaps, 1)
	})
}

func TestRestoreRefusesAClusterThatHasLostItsWrites(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		target.writeKey()
		for _, node := range target.Nodes {
			node.Wipe()
		}
		target.startNodes(target.Nodes...)
		target.requireStaysDead()
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)), "needs a new cluster")
	})
}

func TestWrongWallClockDoesNotMoveTheRestorePoint(t *testing.T) {
	variants := map[string]time.Duration{"ahead": time.Hour, "behind": -time.Hour}
	runVariants(t, donorOptions, variants, func(s *scenario, offset time.Duration) {
		s.Run(observationPeriod) // The wall clocks agree.
		s.a.ShiftWallClock(offset)
		early := s.writeKeys(1)
		s.a.ShiftWallClock(-offset)
		s.Run(observationPeriod)
		early = append(early, s.writeKey())
		s.Run(observationPeriod)
		s.a.ShiftWallClock(offset)
		late := s.writeTable(1)
		require.NoError(s.t, s.SyncArchive())

		target := s.restoreToTime(s.getArchivedTime(early[1]))
		target.requireValues(early...)
		target.requireAbsent(late...)
	})
}
