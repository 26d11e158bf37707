package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// raiseBallots holds elections until the ballot base is above that of any few leaderships or forced rebuilds of another branch.
func (s *scenario) raiseBallots() {
	s.SkipBallots(1 << 49)
	for minBase := s.GetState().Lineage.Last.BallotBase + 1<<39; s.GetState().Lineage.Last.BallotBase < minBase; s.Run(quietPeriod) {
		s.ElectLeader()
	}
	s.Run(time.Second)
}

// runBelowArchivedBallots calls script with a write of an archived history, and one of the cluster's, which has lower ballots.
// The store has failed since before the rebuild that separates them. The seeds give either history the higher epoch.
func runBelowArchivedBallots(t *testing.T, script func(s *scenario, archived, later *sim.Call)) {
	offsets := map[string]time.Duration{"correct clocks": 0, "slow clocks": -2 * time.Hour}
	runVariants(t, sim.Options{Nodes: 6, Configure: configureDonor}, offsets, func(s *scenario, offset time.Duration) {
		s.LeaveFaultModel()
		s.rebuildWithout(s.listNodesExcept(s.a, s.b)...)
		s.raiseBallots()
		archived := s.approveAndWrite(s.diagnosePartition(0).Loss)
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.ignoresArchiveErrors = true
		loss := s.rebuildWithout(s.a, s.b)
		s.ShiftAllWallClocks(offset)
		later := s.approveAndWrite(loss)
		s.ShiftAllWallClocks(-offset)
		require.Less(s.t, later.Response.Ballot, archived.Response.Ballot)
		s.decommissionNode(s.a)
		s.decommissionNode(s.b)
		script(s, archived, later)
	})
}

func TestArchiveRefusesASecondHistoryWithAnAlarm(t *testing.T) {
	runBelowArchivedBallots(t, func(s *scenario, archived, later *sim.Call) {
		s.Store.Filter = nil
		s.Run(time.Minute)
		s.requireValues(later)
		require.False(s.t, s.verifyArchive(false).IsIntact())
		request, gaps, err := s.openArchive().PlanRestore(archive.Latest)
		require.NoError(s.t, err)
		require.Len(s.t, gaps, 1)
		require.Equal(s.t, archive.ErrForked.Error(), gaps[0].Cause)

		target := s.newEmptyCluster()
		require.NoError(s.t, target.RestoreArchive(s.Cluster, request))
		target.waitUntilHealthy()
		target.requireValues(archived)

		require.ErrorContains(s.t, s.SyncArchive(), archive.ErrForked.Error())
		require.Contains(s.t, fmt.Sprint(s.ListArchiveConditions()), archive.ErrForked.Error())
	})
}

func TestSyncOfAForkedArchiveFailsBeforeItsTimeout(t *testing.T) {
	runBelowArchivedBallots(t, func(s *scenario, _, _ *sim.Call) {
		s.Store.Filter = nil
		s.Run(time.Minute)
		startedAt := s.Now()
		require.ErrorContains(s.t, s.SyncArchive(), archive.ErrForked.Error())
		require.Less(s.t, s.Now()-startedAt, time.Second)
	})
}

func TestNewStoreReplacesAForkedArchive(t *testing.T) {
	runBelowArchivedBallots(t, func(s *scenario, _, later *sim.Call) {
		s.Store.Filter = nil
		require.ErrorContains(s.t, s.SyncArchive(), archive.ErrForked.Error())
		require.NoError(s.t, s.SetSettings("archive=none"))
		s.Run(time.Second)
		require.NoError(s.t, s.Store.Delete(s.Store.ListNames())) // Every URL of the simulation has the same store.
		require.NoError(s.t, s.SetSettings("archive="+string(sim.ArchiveURL)))
		require.NoError(s.t, s.SyncArchive())
		s.restoreToTime(archive.Latest).requireValues(later)
	})
}

func TestArchiveOfAnotherHistoryIsNoSurvivor(t *testing.T) {
	for name, hasMarker := range map[string]bool{"with a fork marker": true, "without a fork marker": false} {
		t.Run(name, func(t *testing.T) {
			runBelowArchivedBallots(t, func(s *scenario, _, later *sim.Call) {
				s.waitUntilHealthy()
				if hasMarker {
					s.Store.Filter = nil
					s.Run(time.Minute)
				}
				nodes := s.listNodesExcept(s.a, s.b)
				s.cutPower(nodes...)
				for _, node := range nodes {
					node.Wipe()
				}
				s.Store.Filter = nil
				s.startNodes(nodes...)
				s.Run(10 * time.Second)
				diagnosis := s.diagnosePartition(0)
				require.True(s.t, diagnosis.Loss.HasReceipt(later.Response.Ballot, later.Response.Decree), "%+v", diagnosis.Loss)
				require.Contains(s.t, diagnosis.Reason, archive.ErrForked.Error())
				s.requireValues(s.approveAndWrite(diagnosis.Loss))
			})
		})
	}
}

func TestRestoreGivesTheKeptHistoryAndTheReportCoversTheWritesOfReplacedMembers(t *testing.T) {
	forkWithNewBallot := func(hasCheckpoint bool, afterSwitch func(*scenario)) func(*scenario) (sim.MetaImage, []*sim.Call) {
		return func(s *scenario) (sim.MetaImage, []*sim.Call) {
			if hasCheckpoint {
				s.runTask(wire.TaskCheckpoint)
			}
			original := s.rebuildWithoutTwoMembers()
			s.approveAndWrite(s.diagnosePartition(0).Loss)
			require.NoError(s.t, s.SyncArchive())
			rebuilt := s.switchMetadata(original)
			afterSwitch(s)
			return rebuilt, s.writeWithTwoMembers()
		}
	}
	slowClocks := func(s *scenario) { s.ShiftAllWallClocks(-time.Hour) }
	variants := map[string]func(*scenario) (sim.MetaImage, []*sim.Call){
		"the server keeps its role":  func(s *scenario) (sim.MetaImage, []*sim.Call) { return s.forkAfterApproval(true) },
		"slow clocks":                forkWithNewBallot(false, slowClocks),
		"slow clocks, checkpoint":    forkWithNewBallot(true, slowClocks),
		"higher ballots":             forkWithNewBallot(false, (*scenario).raiseBallots),
		"higher ballots, checkpoint": forkWithNewBallot(true, (*scenario).raiseBallots),
	}
	runVariants(t, sim.Options{Nodes: 5, Configure: configureDonor}, variants, func(s *scenario, forkHistory func(*scenario) (sim.MetaImage, []*sim.Call)) {
		rebuilt, omitted := forkHistory(s)
		s.requireNoForkMarker()
		require.ErrorContains(s.t, s.SyncArchive(), archive.ErrHigherBallot.Error())
		calls := s.ListCalls()
		kept := calls[slices.IndexFunc(calls, func(call *sim.Call) bool { return call.Response.Decree > metastate.UnknownDecreeLead })]
		target := s.restoreToTime(archive.Latest)
		target.requireValues(kept)
		s.switchMetadata(rebuilt, s.listNodesExcept(s.a, s.b)...)
		for _, write := range omitted {
			require.False(s.t, target.Get(write.Key).Response.Found)
			require.Equal(s.t, triage.MatchReceipt, s.matchReceipt(write, time.Time{}))
		}
		require.NoError(s.t, s.SyncArchive())
	})
}

func TestDeposedPrimaryStoresNoForkMarker(t *testing.T) {
	runScript(t, sim.Options{Configure: configureShortRetention}, func(s *scenario) {
		s.writeKey()
		s.Block(s.a.Address(), sim.Meta)
		s.Block(sim.Meta, s.a.Address())
		s.CutFromNodes(s.a.Address(), true, true)
		s.Run(time.Minute)
		s.Heal()
		s.waitUntilHealthy()
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.restoreToTime(archive.Latest).requireValues(write)
	})
}

func TestDeposedPrimaryThatCommitsAfterAConflictStoresNoForkMarker(t *testing.T) {
	runScript(t, sim.Options{Configure: configureShortRetention}, func(s *scenario) {
		s.Run(time.Second)
		committed := s.a.GetReplica(0).GetCommitted().Decree
		s.Filter = func(_, to sim.Address, _ wire.Message) sim.Fate {
			if to == s.a.Address() {
				return sim.Hold
			}
			return sim.Deliver
		}
		s.Block(s.a.Address(), sim.Meta)
		s.Block(sim.Meta, s.a.Address())
		s.sendWrite(s.a)
		s.Run(time.Minute)
		s.Filter = nil
		s.Release()
		s.waitUntil("the deposed primary commits", func() bool { return s.a.GetReplica(0).GetCommitted().Decree > committed })
		s.requireNoForkMarker()
	})
}

func TestRebuildAdoptsNoArchiveOfAnotherHistory(t *testing.T) {
	runBelowArchivedBallots(t, func(s *scenario, _, later *sim.Call) {
		s.waitUntilHealthy()
		s.runTask(wire.TaskCheckpoint)
		gone := s.listNodesExcept(s.getWriteSet()...)
		s.loseMetadata(gone...)
		s.Store.Filter = nil
		require.False(s.t, s.rebuildMetadata(gone...).Proven)
		s.Run(time.Second)
		last := s.approveAndWrite(s.diagnosePartition(0).Loss)
		s.requireValues(later, last)
		require.NoError(s.t, s.SyncArchive(), "the rebuild has passed the archived epoch and ballots")
		s.restoreToTime(archive.Latest).requireValues(later, last)
	})
}

// requireNoForkMarker gives the running servers the time to store a marker.
func (s *scenario) requireNoForkMarker() {
	s.t.Helper()
	s.Run(time.Minute)
	for _, name := range s.Store.ListNames() {
		require.NotContains(s.t, name, ".fork")
	}
}

// writeAfterArchivedApproval returns writes that a and b acknowledge under the replaced members' disks. The partition has no checkpoint on them.
func (s *scenario) writeAfterArchivedApproval() []*sim.Call {
	original := s.rebuildWithoutTwoMembers()
	s.approveAndWrite(s.diagnosePartition(0).Loss)
	require.NoError(s.t, s.SyncArchive())
	s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
	s.switchMetadata(original)
	return s.writeWithTwoMembers()
}

func TestRebuildKeepsWritesThatFollowAnArchivedApproval(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Configure: configureDonor}, func(s *scenario) {
		writes, gone := s.writeAfterArchivedApproval(), s.listNodesExcept(s.a, s.b)
		s.loseMetadata(gone...)
		s.Store.Filter = nil
		s.rebuildMetadata(gone...)
		s.Run(time.Second)
		s.requireValues(append(writes, s.approveAndWrite(s.diagnosePartition(0).Loss))...)
	})
}

// The time of the last write of a follows the approval of its loss.
func TestDeposedPrimaryWithAFastClockStoresNoForkMarker(t *testing.T) {
	runScript(t, sim.Options{Configure: configureShortRetention}, func(s *scenario) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.LeaveFaultModel()
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.ShiftAllWallClocks(time.Hour)
		s.writeKey()
		s.ShiftAllWallClocks(-time.Hour)
		s.Block(s.a.Address(), sim.Meta)
		s.Block(sim.Meta, s.a.Address())
		s.CutFromNodes(s.a.Address(), true, true)
		s.cutPower(s.b, s.c)
		s.b.Wipe()
		s.c.Wipe()
		s.startNodes(s.b, s.c)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveAndWrite(s.diagnosePartition(0).Loss)
		s.Store.Filter = nil
		s.requireNoForkMarker()
	})
}

func TestRestoreAfterARebuildRefusesNoHeartbeat(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor}, func(s *scenario) {
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		target.LeaveFaultModel()
		target.loseMetadata()
		target.rebuildMetadata()
		target.Run(time.Minute)
		applied := target.GetState().Applied
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		// Each node's next heartbeat has a revision from before the restore, like one that a slow link has delayed.
		isDelayed := map[sim.Address]bool{}
		target.Filter = func(from, _ sim.Address, message wire.Message) sim.Fate {
			if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && !isDelayed[from] {
				heartbeat.Applied, isDelayed[from] = applied, true
			}
			return sim.Deliver
		}
		target.Run(time.Second)
		require.NotEmpty(s.t, isDelayed)
		target.Filter = nil
		target.Run(time.Minute)
		for _, node := range target.Nodes[:3] {
			require.True(s.t, node.IsRunning())
		}
		target.requireValues(write)
	})
}

// The unacknowledged entry of a precedes the approval, but has a later wall time.
func TestForcedRebuildUsesAnArchivedRecordOfItsLineageWhateverTheClocksRead(t *testing.T) {
	offsets := map[string]time.Duration{"correct clocks": 0, "fast clocks": time.Hour}
	runVariants(t, sim.Options{Nodes: 5, Configure: configureDonor}, offsets, func(s *scenario, offset time.Duration) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.LeaveFaultModel()
		s.ShiftAllWallClocks(offset)
		s.CutFromNodes(s.a.Address(), true, true)
		s.sendWrite(s.a)
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b, s.c)
		s.ShiftAllWallClocks(-offset)
		s.Heal()
		s.ElectLeader() // Only the archive will know of this leadership.
		s.b.Wipe()
		s.c.Wipe()
		s.startNodes(s.b, s.c)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		archived := s.approveAndWrite(s.diagnosePartition(0).Loss)
		require.NoError(s.t, s.SyncArchive())

		gone := s.listNodesExcept(s.a)
		s.loseMetadata(gone...)
		s.rebuildMetadata(gone...)
		s.Run(time.Second)
		loss := s.diagnosePartition(0).Loss
		require.GreaterOrEqual(s.t, loss.BestCopy.Decree, archived.Response.Decree)
		require.False(s.t, loss.HasReceipt(archived.Response.Ballot, archived.Response.Decree))
	})
}

func TestOutdatedLoneReaderStoresNoForkMarker(t *testing.T) {
	variants := map[string]bool{"idle": false, "with an unacknowledged entry": true}
	runVariants(t, sim.Options{Configure: configureDonor}, variants, func(s *scenario, hasUnacknowledgedEntry bool) {
		s.writeKeys(3)
		s.runTask(wire.TaskCheckpoint)
		require.NoError(s.t, s.SyncArchive())
		s.LeaveFaultModel()
		s.DeposeLeader(0)
		backup := s.SnapshotMeta()
		if hasUnacknowledgedEntry {
			s.CutFromNodes(s.a.Address(), true, true)
			s.sendWrite(s.a)
			s.waitForIdleDisks()
		}
		s.cutPower(s.a)
		s.Heal()
		s.ElectLeader()
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.putKey(s.newKey(0))
		require.NoError(s.t, s.SyncArchive())
		s.switchMetadata(backup, s.a)
		s.requireNoForkMarker()
	})
}
