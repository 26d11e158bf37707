package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// requestDump returns the answer of node to the first step of a rebuild with epoch.
func (s *scenario) requestDump(node *sim.Node, epoch model.ServiceEpoch) (dump *wire.RecordDump) {
	s.t.Helper()
	s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
		if reply, isReply := message.(*wire.TaskReply); isReply && reply.Dump != nil {
			dump = reply.Dump
		}
		return sim.Hold
	}
	s.ElectLeader() // It only gives the node a connection.
	s.Run(quietPeriod)
	node.ReceiveFromLeader(&wire.Task{Kind: wire.TaskDumpRecords, Name: wire.DumpWithLineage, Epoch: epoch})
	s.waitUntil("the node has sent its dump", func() bool { return dump != nil })
	s.DeposeLeader(0)
	s.Filter = nil
	return dump
}

func TestNodeKeepsTheWholeLineageThroughReclamationsOfItsLog(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.cutPower(s.c)
		for range 5 {
			s.ElectLeader()
			s.Run(quietPeriod)
		}
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.SetValueSize(8 << 10)
		s.writeKeys(3 * int(s.Config.Settings.LogSize>>13))
		s.Run(time.Second)
		s.DeposeLeader(0)
		s.cutPower(s.c)
		s.c.Start()
		expected := s.GetState().Lineage
		stored := s.requestDump(s.c, model.ServiceEpoch{}).Lineage
		require.Equal(s.t, expected.Earlier, stored.Earlier)
		require.Equal(s.t, expected.ListBallotRanges(), stored.ListBallotRanges())
		require.True(s.t, stored.Contains(s.GetRecord(0).Revision))
	})
}

func TestSyncedServiceEpochSurvivesAPowerCutAndDisputesTheLowerService(t *testing.T) {
	variants := map[string]bool{"registered": false, "before the registration of an earlier run is complete": true}
	runVariants(t, sim.Options{}, variants, func(s *scenario, isRestarted bool) {
		if s.DeposeLeader(0); isRestarted {
			for range 2 {
				s.c.Kill()
				s.c.Start()
				s.Run(quietPeriod)
			}
		}
		epoch := model.NewServiceEpoch(s.GetState().Applied.Epoch, 1)
		require.Equal(s.t, epoch, s.requestDump(s.c, epoch).Disk.Epoch)
		s.cutPower(s.c)
		s.c.Start()
		require.Equal(s.t, epoch, s.requestDump(s.c, s.GetState().Applied.Epoch).Disk.Epoch)
		s.requestDump(s.b, epoch) // a alone is no confirmation quorum.
		s.ElectLeader()
		s.requireDispute("service epoch " + epoch.String())
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
	})
}

func TestNodeIgnoresTheMessagesOfALowerServiceEpoch(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.DeposeLeader(0)
		revision, run, held := s.GetState().Applied, s.GetState().GetNode(s.c.ID).Address.Run, s.c.GetReplica(0).GetRecord()
		s.requestDump(s.c, model.NewServiceEpoch(revision.Epoch, 1))
		next := *held
		revision.Index++
		next.Revision = revision
		s.c.ReceiveFromLeader(&wire.Assignment{Run: run, Revision: revision, Records: []*model.Record{&next}})
		s.c.ReceiveFromLeader(&wire.Fence{Run: run, Epoch: revision.Epoch, Items: []wire.FenceItem{{Ballot: held.Ballot + 1}}})
		require.Equal(s.t, held, s.c.GetReplica(0).GetRecord())
		require.Equal(s.t, held.Ballot, s.c.GetReplica(0).GetPromised())
	})
}

// A successor that lacks the leader's first entry can draw a lower base.
func TestLeaderIssuesNoBallotBeforeItsFirstEntryIsStored(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		promised := s.b.GetReplica(0).GetPromised()
		s.HoldCommits(true)
		s.ElectLeader()
		s.a.Kill()
		s.requireNever(3*time.Second, "a backup is fenced", func() bool { return s.b.GetReplica(0).GetPromised() != promised })
		s.HoldCommits(false)
		s.waitForWriteSet(s.b, s.c)
		require.Greater(s.t, s.GetRecord(0).Ballot, s.GetState().Lineage.Last.BallotBase)
	})
}

func TestBallotsStayOrderedAcrossTheUpgradeToALineage(t *testing.T) {
	runScript(t, sim.Options{Version: sim.VersionWithoutLineage}, func(s *scenario) {
		s.SkipTerms(1 << 20) // The ballots are above any random gap.
		writes, absent := []*sim.Call{s.writeKey(), s.failOverInNewTerm()}, s.listOtherReplicas(s.getServer())[0]
		generation := s.getGeneration(absent)
		s.stopNodes(absent)
		s.migrateMetadata()
		s.startNodes(absent)
		s.waitUntilHealthy()
		require.Equal(s.t, generation, s.getGeneration(absent))
		writes = append(writes, s.failOverInNewTerm(), s.failOverInNewTerm())
		for index, write := range writes {
			require.True(s.t, s.GetState().Lineage.ContainsBallot(write.Response.Ballot))
			require.True(s.t, index == 0 || write.Response.Ballot > writes[index-1].Response.Ballot)
		}
		s.verifyLosslessRecovery()
	})
}

// A copy of a member can give one term two leaders. Each continues the same log.
func TestNodeThatHasFollowedOneLeaderOfATermHaltsTheOther(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.LeaveFaultModel()
		s.DeposeLeader(0)
		common := s.SnapshotMeta()
		s.switchMetadata(common, s.a)
		first := s.GetState().Lineage.Last
		s.switchMetadata(common, s.b, s.c)
		s.waitForWriteSet(s.b, s.c)
		for s.GetState().Applied.Index <= first.LastIndex+1 { // Only the stamps distinguish the logs.
			require.NoError(s.t, s.SetSettings("replace_after=7m"))
		}
		second := s.GetState().Lineage.Last
		require.Equal(s.t, first.Term, second.Term)
		require.NotEqual(s.t, first.Stamp, second.Stamp)
		require.True(s.t, first.LastBallot < second.BallotBase || second.LastBallot < first.BallotBase)
		s.a.Start()
		s.waitUntil("the service has halted", s.IsHalted)
		require.False(s.t, s.a.HasLease())
	})
}
