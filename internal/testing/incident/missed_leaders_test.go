package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// approveOneAfterMissedLeaders returns a write of each of two partitions under a leader that c has missed. A forced rebuild hears
// only c, and partition 0 is approved.
func (s *scenario) approveOneAfterMissedLeaders(electionCount int) (lost, kept *sim.Call) {
	s.dropReplica(s.c)
	s.commitLeaderships(electionCount)
	s.stopNodes(s.a, s.b)
	s.startNodes(s.a, s.b)
	lost, kept = s.putKey(s.newKey(0)), s.putKey(s.newKey(1))
	s.forceRebuildWithout(s.a, s.b)
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	return lost, kept
}

// requireLostAndReported requires that write of partition 0 is absent, and that the stored report still has its receipt.
func (s *scenario) requireLostAndReported(write *sim.Call) {
	s.t.Helper()
	s.requireAbsent(write)
	require.True(s.t, slices.ContainsFunc(s.GetLeader().GetHistory(0).Approvals, func(approval api.Event) bool {
		return approval.Loss.HasReceipt(write.Response.Ballot, write.Response.Decree)
	}))
}

func TestRepeatedRebuildProvesTheCopiesOfAMissedLeaderAfterAnApproval(t *testing.T) {
	type variant struct {
		electionCount int
		// writesFirst lets the approved partition take a write before the repetition.
		writesFirst bool
	}
	variants := map[string]variant{"one election": {1, false}, "later write": {1, true}, "twenty elections": {20, true}}
	runVariants(t, sim.Options{Nodes: 3, Partitions: 2, Configure: disableMarks}, variants, func(s *scenario, variant variant) {
		lost, kept := s.approveOneAfterMissedLeaders(variant.electionCount)
		writes := []*sim.Call{kept}
		s.startNodes(s.a, s.b)
		if variant.writesFirst {
			s.waitUntilOpen(0)
			writes = append(writes, s.putKey(s.newKey(0)))
		}
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		s.waitUntilOpen(0)
		writes = append(writes, s.putKey(s.newKey(0)), s.putKey(s.newKey(1)))
		s.requireValues(writes...)
		s.requireLostAndReported(lost)

		s.loseMetadata()
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		s.requireValues(writes...)
		s.requireLostAndReported(lost)
	})
}

// b returns only after the lineage has taken the leadership of its record.
func TestApprovedPartitionKeepsOmittingAnInsertedLeadership(t *testing.T) {
	runScript(t, sim.Options{Nodes: 3, Partitions: 2, Configure: disableMarks}, func(s *scenario) {
		lost, kept := s.approveOneAfterMissedLeaders(3)
		s.startNodes(s.a)
		require.False(s.t, s.rebuildMetadata(s.b).Proven)
		require.True(s.t, s.GetState().Lineage.ContainsBallot(lost.Response.Ballot))
		require.Equal(s.t, 1, s.restoreService(s.b))
		s.waitUntilOpen(0)
		later := s.putKey(s.newKey(0))
		require.Zero(s.t, s.restoreService())
		s.waitUntilHealthy()
		s.killNodes(s.c)
		s.Run(time.Second)
		require.Zero(s.t, s.restoreService(s.c))
		s.requireValues(kept, later)
		s.requireLostAndReported(lost)
	})
}

// waitUntilOpen waits until partition is open, which may take the isolation timeout.
func (s *scenario) waitUntilOpen(partition model.PartitionID) {
	s.t.Helper()
	require.True(s.t, s.RunUntil(2*s.Config.Settings.IsolationTimeout, func() bool {
		return !s.GetRecord(partition).Sealed && len(s.GetRecord(partition).WriteSet) > 1
	}))
	s.Run(time.Second)
}

// commitLeaderships lets count leaders commit their first entries.
func (s *scenario) commitLeaderships(count int) {
	for range count {
		s.ElectLeader()
		s.waitUntil("the leader has committed an entry", func() bool { return s.GetState().Lineage.Last.Stamp == s.GetLeader().Stamp })
	}
}
