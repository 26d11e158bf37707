package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// rebuildWithout loses the metadata, rebuilds it without the nodes in gone, and returns the report of partition 0.
func (s *scenario) rebuildWithout(gone ...*sim.Node) *api.Loss {
	s.t.Helper()
	s.loseMetadata(gone...)
	s.rebuildMetadata(gone...)
	s.Run(time.Second)
	return s.diagnosePartition(0).Loss
}

// approveAndWrite approves loss, and returns a write of partition 0 that follows the approval.
func (s *scenario) approveAndWrite(loss *api.Loss) *sim.Call {
	s.t.Helper()
	s.approveLoss(0, loss)
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	return s.putKey(s.newKey(0))
}

// No node that the second rebuild hears has seen the first.
func TestSecondRebuildWithoutAWitnessOfTheFirst(t *testing.T) {
	commonRebuildCounts := map[string]int{"no earlier rebuild": 0, "both have heard an earlier rebuild": 1}
	runVariants(t, sim.Options{Nodes: 6}, commonRebuildCounts, func(s *scenario, commonRebuildCount int) {
		s.writeKeys(3)
		s.LeaveFaultModel()
		spares := s.listNodesExcept(s.a, s.b, s.c)
		for range commonRebuildCount {
			s.rebuildWithout(spares[0])
			s.startNodes(spares[0])
			s.waitUntilHealthy()
		}
		lost := s.approveAndWrite(s.rebuildWithout(append(spares, s.c)...))
		firstRevision := s.GetRecord(0).Revision

		loss := s.rebuildWithout(s.a, s.b)
		require.True(s.t, loss.HasReceipt(lost.Response.Ballot, lost.Response.Decree))
		require.Less(s.t, firstRevision.Term, s.GetState().TermOffset)
		later := s.approveAndWrite(loss)
		require.Greater(s.t, later.Response.Ballot, lost.Response.Ballot)
		require.False(s.t, loss.HasReceipt(later.Response.Ballot, later.Response.Decree))

		s.startNodes(s.a, s.b)
		s.Run(5 * time.Second)
		require.Empty(s.t, s.GetState().Rollback)
		require.False(s.t, s.GetRecord(0).IsStopped())
		s.requireValues(later)
		s.requireQuarantine(s.a, lost)
	})
}

func TestNodesOfAnUnseenRebuildReturnBeforeTheApproval(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeKeys(3)
		s.LeaveFaultModel()
		write := s.approveAndWrite(s.rebuildWithout(s.c))
		gone := s.listNodesExcept(s.c)
		s.rebuildWithout(gone...)
		s.startNodes(gone...)
		s.Run(5 * time.Second)
		require.Empty(s.t, s.GetState().Rollback)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

// writeAfterRebuildWithClockOffset returns a write that follows a rebuild from a and b, whose leader's clock is wrong by offset.
func (s *scenario) writeAfterRebuildWithClockOffset(offset time.Duration) *sim.Call {
	gone := s.listNodesExcept(s.a, s.b)
	s.loseMetadata(gone...)
	s.ShiftLeaderWallClock(offset)
	s.rebuildMetadata(gone...)
	s.ElectLeader()
	s.Run(2 * time.Second)
	return s.approveAndWrite(s.diagnosePartition(0).Loss)
}

// higherBranchVariants has ways in which a history without c and the spares gets terms above those of a later rebuild. Each
// returns a write of that history.
var higherBranchVariants = map[string]func(*scenario) *sim.Call{
	"clock an hour ahead": func(s *scenario) *sim.Call { return s.writeAfterRebuildWithClockOffset(time.Hour) },
	"clock a year ahead":  func(s *scenario) *sim.Call { return s.writeAfterRebuildWithClockOffset(365 * 24 * time.Hour) },
	"two unseen rebuilds": func(s *scenario) *sim.Call {
		s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.a, s.b)...))
		return s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.a, s.b)...))
	},
}

func TestReportCoversAnUnseenRebuildWithHigherTerms(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 6}, higherBranchVariants, func(s *scenario, writeHigherBranch func(*scenario) *sim.Call) {
		s.writeKeys(3)
		s.LeaveFaultModel()
		lost := writeHigherBranch(s).Response
		pending := s.rebuildWithout(s.a, s.b)
		require.Greater(s.t, lost.Decree, pending.LastDecree)
		later := s.approveAndWrite(pending).Response
		for _, loss := range []*api.Loss{pending, s.GetLeader().GetHistory(0).Approvals[0].Loss} {
			require.True(s.t, loss.HasReceipt(lost.Ballot, lost.Decree))
			require.False(s.t, loss.HasReceipt(later.Ballot, later.Decree))
		}

		for range 100 {
			s.ElectLeader()
			s.Run(quietPeriod)
		}
		s.cutPower(s.Nodes[s.GetRecord(0).FindServer().Node])
		s.Run(5 * time.Second)
		later = s.putKey(s.newKey(0)).Response
		require.False(s.t, s.GetLeader().GetHistory(0).Approvals[0].Loss.HasReceipt(later.Ballot, later.Decree))
	})
}

func TestArchiveWithHigherTermsCallsForAnotherRebuild(t *testing.T) {
	options := sim.Options{Nodes: 6, Configure: configureDonor}
	runVariants(t, options, higherBranchVariants, func(s *scenario, writeHigherBranch func(*scenario) *sim.Call) {
		s.writeKeys(3)
		s.LeaveFaultModel()
		archived := writeHigherBranch(s)
		require.NoError(s.t, s.SyncArchive())
		_, err := s.Approve(0, s.rebuildWithout(s.a, s.b).Token)
		require.ErrorIs(s.t, err, meta.ErrRolledBack)
		s.Run(time.Second)
		s.ElectLeader()
		s.Run(time.Second)
		s.rebuildMetadata(s.a, s.b)
		s.Run(time.Second)

		later := s.approveAndWrite(s.diagnosePartition(0).Loss)
		require.Greater(s.t, later.Response.Ballot, archived.Response.Ballot)
		s.waitUntilHealthy()
		s.requireValues(archived, later)
		require.NoError(s.t, s.SyncArchive())
		s.restoreToTime(archive.Latest).requireValues(archived, later)
	})
}

func TestRebuildsAtTheSameClockReadingShareTerms(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		s.LeaveFaultModel()
		var offsets []uint64
		startedAt := s.Now()
		for _, gone := range [][]*sim.Node{s.listNodesExcept(s.a, s.b), {s.a, s.b}} {
			s.loseMetadata(gone...)
			s.ShiftLeaderWallClock(startedAt - s.Now())
			s.rebuildMetadata(gone...)
			offsets = append(offsets, s.GetState().TermOffset)
		}
		knownbug.ExpectSymptom(s.t, 346, max(offsets[0], offsets[1])-min(offsets[0], offsets[1]) <= 1, "both rebuilds use the same terms")
	})
}
