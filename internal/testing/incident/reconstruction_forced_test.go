package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// forceRebuildWithout loses the metadata, and rebuilds it without a proof from every node except gone.
func (s *scenario) forceRebuildWithout(gone ...*sim.Node) {
	s.t.Helper()
	s.loseMetadata(gone...)
	result := s.runRebuild(api.MetaRebuildRequest{Gone: getNames(gone...), Force: true})
	require.False(s.t, result.Proven)
	require.Zero(s.t, result.Complete)
	s.Run(time.Second)
}

// hideHeldLogs makes every node list no snapshot and no entry.
func (s *scenario) hideHeldLogs() {
	s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
		if reply, isReply := message.(*wire.HeldLogReply); isReply && reply.Listing != nil {
			reply.Listing.Snapshots, reply.Listing.Entries = nil, nil
		}
		return sim.Deliver
	}
}

func TestForcedRebuildKeepsTheOperatorsDecisionsWithoutASnapshot(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		spare := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.decommissionNode(spare)
		_, err := s.SetRebuild(api.RebuildChange{Paused: new(true)})
		require.NoError(s.t, err)
		require.NoError(s.t, s.SetSettings("replace_after=77m"))
		s.Run(2 * time.Second)
		s.hideHeldLogs()
		s.forceRebuildWithout()
		state := s.GetState()
		require.True(s.t, state.GetNode(spare.ID).Decommissioned)
		require.True(s.t, state.Policy.Paused)
		require.Equal(s.t, 77*time.Minute, state.Definition.Settings.ReplaceAfter)
		require.Equal(s.t, getNames(s.a, s.b, s.c), state.Roster.ListNames())
	})
}

func TestRebuildBeforeTheUpgradeIsForcedAndReportsFromTheStart(t *testing.T) {
	runScript(t, sim.Options{Version: sim.VersionWithoutLineage}, func(s *scenario) {
		writes := s.writeKeys(3)
		s.loseMetadata()
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{})
		require.ErrorIs(s.t, err, api.ErrNoProof)
		s.requireNeedsApproval(s.runRebuild(api.MetaRebuildRequest{Force: true}))
		require.Equal(s.t, model.MinClusterVersion, s.GetState().Definition.Version)
		_, err = s.RunMetaRebuild(api.MetaRebuildRequest{})
		require.ErrorIs(s.t, err, api.ErrNoProof)

		s.forceRebuildWithout(s.c) // The second report must include the first.
		loss := s.diagnosePartition(0).Loss
		require.EqualValues(s.t, 1, loss.FirstDecree)
		s.startNodes(s.c)
		s.approveLoss(0, loss)
		s.waitUntilHealthy()
		s.requireValues(writes...)

		s.forceRebuildWithout(s.c)
		require.Greater(s.t, s.diagnosePartition(0).Loss.FirstDecree, writes[2].Response.Decree)
	})
}

func TestApprovalAfterAForcedRebuildWaitsOutAnUnheardPrimary(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		s.dropReplica(s.c)
		s.loseMetadata(s.a, s.b)
		startedAt := s.Now()
		s.runRebuild(api.MetaRebuildRequest{Gone: getNames(s.a, s.b), Force: true})
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the partition has a server", func() bool { return s.getServer() != nil })
		require.Greater(s.t, s.Now()-startedAt, s.Config.Settings.IsolationTimeout)
	})
}

// writeWithoutOtherNodes leaves only a and b running, and returns their writes after electionCount elections.
func (s *scenario) writeWithoutOtherNodes(electionCount int) []*sim.Call {
	s.Run(time.Second)
	s.cutPower(s.listNodesExcept(s.a, s.b)...)
	s.electLeaders(electionCount)
	s.killNodes(s.a)
	s.startNodes(s.a)
	s.waitForWriteSet(s.a, s.b)
	return s.writeKeys(3)
}

func TestRepeatedRebuildProvesTheLogOfTheReturnedNodes(t *testing.T) {
	type variant struct{ electionCount, forcedCount int }
	variants := map[string]variant{"same leadership": {0, 1}, "unheard elections": {3, 1}, "two forced rebuilds": {3, 2}}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, variant variant) {
		writes := s.writeWithoutOtherNodes(variant.electionCount)
		for range variant.forcedCount {
			s.forceRebuildWithout(s.a, s.b)
		}
		s.startNodes(s.a)
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{})
		require.ErrorContains(s.t, err, getName(s.b)+" did not answer")
		s.startNodes(s.b)
		s.requireStaysDead()

		require.Equal(s.t, api.MetaRebuild{Proven: true, Complete: 1}, s.runRebuild(api.MetaRebuildRequest{}))
		s.waitUntilHealthy()
		writes = append(writes, s.writeKey())
		s.requireValues(writes...)
		require.Empty(s.t, s.GetState().Lineage.ListForcedRebuilds())
		for _, write := range writes {
			require.True(s.t, s.GetState().Lineage.ContainsBallot(write.Response.Ballot))
			require.False(s.t, s.GetRecord(0).OmittedBallots.Contains(write.Response.Ballot))
		}

		s.loseMetadata()
		require.True(s.t, s.runRebuild(api.MetaRebuildRequest{}).Proven)
		s.waitUntilHealthy()
		s.requireValues(writes...)
	})
}

func TestRepeatedRebuildProvesWhatHasNotBeenApproved(t *testing.T) {
	runScript(t, sim.Options{Nodes: 3, Partitions: 2}, func(s *scenario) {
		unapproved := s.putKey(s.newKey(1))
		s.forceRebuildWithout(s.c)
		approved := s.approveAndWrite(s.diagnosePartition(0).Loss)
		s.startNodes(s.c)
		require.Equal(s.t, api.MetaRebuild{Proven: true, Complete: 2}, s.runRebuild(api.MetaRebuildRequest{}))
		s.waitUntilHealthy()
		s.requireValues(unapproved, approved)
		require.Zero(s.t, s.GetRecord(1).LostThrough)
	})
}

func TestRepeatedRebuildTakesNoReplacedDiskForAWitness(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9}, func(s *scenario) {
		s.dropReplica(s.c)
		s.writeKeys(3)
		s.forceRebuildWithout(s.a, s.b)
		s.a.Unmount()
		s.startNodes(s.a, s.b)
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{})
		require.ErrorContains(s.t, err, "lack two witnesses")
	})
}

func TestRepeatedForcedRebuildKeepsTheWritesOfAReturnedNode(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 5}, map[string]int{"same leadership": 0, "unheard elections": 3}, func(s *scenario, electionCount int) {
		writes := s.writeWithoutOtherNodes(electionCount)
		s.forceRebuildWithout(s.a, s.b)
		s.startNodes(s.a)
		s.requireNeedsApproval(s.runRebuild(api.MetaRebuildRequest{Gone: getNames(s.b), Force: true}))
		s.requireValues(append(writes, s.approveAndWrite(s.diagnosePartition(0).Loss))...)
	})
}
