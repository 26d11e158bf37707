package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// requireReturnWithoutAStop starts nodes, of which the first has the covered writes in lost.
func (s *scenario) requireReturnWithoutAStop(lost []*sim.Call, nodes ...*sim.Node) {
	s.t.Helper()
	approvalCount := len(s.GetLeader().GetHistory(0).Approvals)
	s.startNodes(nodes...)
	s.requireNever(10*time.Second, "the partition stopped again", func() bool { return s.IsHalted() || s.GetRecord(0).IsStopped() })
	require.Len(s.t, s.GetLeader().GetHistory(0).Approvals, approvalCount)
	require.Equal(s.t, triage.MatchNone, s.matchReceipt(s.putKey(s.newKey(0)), time.Time{}))
	var quarantinedKeys []string
	for _, item := range s.listQuarantine() {
		quarantinedKeys = append(quarantinedKeys, s.exportKeys(item)...)
	}
	for _, write := range lost {
		require.Equal(s.t, triage.MatchReceipt, s.matchReceipt(write, time.Time{}))
		require.Contains(s.t, quarantinedKeys, write.Key)
	}
	s.cutPower(nodes[0])
	s.startNodes(nodes[0])
	s.Run(time.Second)
	require.Regexp(s.t, getName(nodes[0])+"[^\n]*is in quarantine", strings.Join(s.listAlarms(), "\n"))
}

func TestWritesUnderReplacedMembersMatchTheReportWhateverTheClocksRead(t *testing.T) {
	offsets := map[string]time.Duration{"correct clocks": 0, "slow primary": -time.Hour, "fast primary": time.Hour}
	runVariants(t, sim.Options{Nodes: 5}, offsets, func(s *scenario, offset time.Duration) {
		s.a.ShiftWallClock(offset)
		rebuilt, lost := s.forkAfterApproval(true)
		s.switchMetadata(rebuilt, s.listNodesExcept(s.a, s.b)...)
		s.requireReturnWithoutAStop(lost, s.a, s.b)
	})
}

func TestGoneNodeThatReturnsAfterTheApprovalKeepsItsAlarm(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		s.dropReplica(s.c)
		lost := s.writeKeys(3)
		s.approveAndWrite(s.rebuildWithout(s.a, s.b))
		s.requireReturnWithoutAStop(lost, s.a, s.b)
		require.Nil(s.t, s.GetState().GetNode(s.a.ID).ForeignRevision)
	})
}

func TestForeignDiskStartsANewGenerationAndItsCopyGoesToQuarantine(t *testing.T) {
	variants := map[string]func(*scenario){"one election": func(*scenario) {}, "higher ballots": (*scenario).raiseBallots}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, holdElections func(*scenario)) {
		original := s.rebuildWithoutTwoMembers()
		kept := s.approveAndWrite(s.diagnosePartition(0).Loss)
		rebuilt := s.switchMetadata(original)
		holdElections(s)
		lost := s.writeWithTwoMembers()
		s.switchMetadata(rebuilt, s.listNodesExcept(s.a, s.b)...)
		s.requireReturnWithoutAStop(lost, s.a, s.b)
		require.NotNil(s.t, s.GetState().GetNode(s.a.ID).ForeignRevision)
		s.waitForAlarm("on a branch that `salvor meta rebuild` did not keep")
		s.requireValues(kept)
	})
}

func TestRebuildsOfDisjointNodesAtOneClockReadingIssueDifferentReceipts(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		s.LeaveFaultModel()
		startedAt := s.Now()
		first := s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.a, s.b)...))
		s.ShiftAllWallClocks(startedAt - s.Now())
		second := s.approveAndWrite(s.rebuildWithout(s.a, s.b))
		require.NotEqual(s.t, first.Response.Ballot, second.Response.Ballot)
		require.Equal(s.t, triage.MatchReceipt, s.matchReceipt(first, time.Time{}))
		require.Equal(s.t, triage.MatchNone, s.matchReceipt(second, time.Time{}))
	})
}

// c is unheard, and has accepted a fence above every ballot of the rebuilt service.
func TestPromiseOfALostLeadershipIsVoid(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9}, func(s *scenario) {
		generation := s.getGeneration(s.c)
		s.waitForIdleDisks()
		s.DeposeLeader(0)
		state, promised := s.GetState(), model.Ballot(1<<50)
		s.c.ReceiveFromLeader(&wire.Fence{Run: state.GetNode(s.c.ID).Address.Run, Epoch: state.Applied.Epoch, Items: []wire.FenceItem{{Ballot: promised}}})
		require.Equal(s.t, promised, s.c.GetReplica(0).GetPromised())
		s.c.Pause()
		s.RollBack(0)
		s.ElectLeader()
		s.haltMetadata(restoreVariant{}, s.c)
		require.True(s.t, s.rebuildMetadata().Proven)
		s.c.Resume()
		s.waitForWriteSet(s.a, s.b, s.c)
		require.Equal(s.t, generation, s.getGeneration(s.c))
		s.verifyLosslessRecovery()
	})
}

func TestRunThatHasFollowedAnotherBranchIsRefused(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		s.LeaveFaultModel()
		s.DeposeLeader(0)
		common, others := s.SnapshotMeta(), s.listNodesExcept(s.a, s.b)
		s.switchMetadata(common, s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		kept := s.putKey(s.newKey(0))
		s.switchMetadata(common, others...)
		s.Run(time.Second)
		generation := s.getGeneration(s.c)
		s.haltMetadata(restoreVariant{})
		s.rebuildKeeping(s.a)
		s.waitUntil("the foreign run has ended", func() bool { return !s.c.IsRunning() })
		require.ErrorContains(s.t, s.c.ExitErr, "a rebuild has replaced")
		s.startNodes(s.c)
		require.Greater(s.t, s.getGeneration(s.c), generation)
		s.requireValues(kept, s.approveAndWrite(s.diagnosePartition(0).Loss))
	})
}

// rebuildKeeping forces a rebuild on the branch of kept.
func (s *scenario) rebuildKeeping(kept *sim.Node) {
	s.t.Helper()
	_, err := s.RunMetaRebuild(api.MetaRebuildRequest{Force: true, Keep: getName(kept), IgnoresArchiveErrors: s.ignoresArchiveErrors})
	require.NoError(s.t, err)
	s.Run(time.Second)
}

// a and b reopen the partition under the kept leadership, so their record is on the lineage, and the rebuild lacks it.
func TestApprovalDoesNotRestOnACopyThatItSendsToQuarantine(t *testing.T) {
	laterWriteCounts := map[string]int{"with writes of the omitted ballot": 3, "without such writes": 0}
	runVariants(t, sim.Options{Nodes: 5}, laterWriteCounts, func(s *scenario, laterWriteCount int) {
		s.waitForIdleDisks()
		s.cutPower(s.listNodesExcept(s.a, s.b)...)
		s.waitForWriteSet(s.a, s.b)
		earlier := s.writeKey()
		s.a.Kill()
		s.startNodes(s.a)
		s.waitUntil("the partition has reopened", func() bool { return !s.GetRecord(0).Sealed && s.GetRecord(0).Ballot > earlier.Response.Ballot })
		s.Run(time.Second)
		later := s.writeKeys(laterWriteCount)
		s.rebuildWithout(s.a, s.b)
		s.startNodes(s.a, s.b)
		s.Run(time.Second)
		s.requireValues(s.approveAndWrite(s.diagnosePartition(0).Loss))
		if laterWriteCount == 0 {
			s.requireValues(earlier)
			return
		}
		for _, write := range append(later, earlier) {
			require.Equal(s.t, triage.MatchReceipt, s.matchReceipt(write, time.Time{}))
		}
		require.Equal(s.t, replay.OutcomeApplied, s.findReplayOutcome(later[0].Key, 0))
	})
}
