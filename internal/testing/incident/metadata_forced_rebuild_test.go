package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// No heard disk tells the images from current disks.
func TestImagesWhoseHeardPeersWereOffDoNotServeWithoutAnApproval(t *testing.T) {
	t.Parallel()
	for _, version := range []model.ClusterVersion{sim.VersionWithoutLineage, model.MaxClusterVersion} {
		options := connectedNodes
		options.Version = version
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			runScript(t, options, func(s *scenario) {
				gone := s.restoreImagesBesideStalePeers().peers
				s.loseMetadata(gone...)
				s.requireForcedRebuild(gone...)
				require.True(t, s.GetState().Definition.HasVersion(model.MinClusterVersion))
				s.Run(2 * s.Config.Settings.IsolationTimeout)
				s.requireStaysDead()
				require.Equal(t, s.Config.Partitions, s.restoreService(gone...))
				require.Zero(t, s.restoreService())
			})
		})
	}
}

func TestSecondRebuildWithoutTheImagesHidesNoLoss(t *testing.T) {
	runScript(t, connectedNodes, func(s *scenario) {
		gone := s.restoreImagesBesideStalePeers().peers[0]
		s.loseMetadata(gone)
		s.restoreService(gone)
		s.writeKeys(2 * initialWriteCount)
		s.loseMetadata(gone, s.a, s.b)
		s.requireForcedRebuild(gone, s.a, s.b)
		s.restoreService(s.a, s.b)
	})
}

// a has a void entry at the decree of a later write. The seal that voids it is lost with the metadata, b and c. The spares, if any,
// have seen later revisions than that seal's, so its ballot is on the kept lineage.
func TestReportAfterARebuildCoversTheDecreesThatALostSealHasReused(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 8} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			variants := map[string]bool{"intact log": false, "damaged entry": true}
			runVariants(t, sim.Options{Nodes: nodeCount, Configure: disableMarks}, variants, (*scenario).checkReportOfReusedDecrees)
		})
	}
}

func (s *scenario) checkReportOfReusedDecrees(hasDamage bool) {
	earlier := s.writeKeys(2)
	s.Run(observationPeriod)
	s.Isolate(s.a.Address())
	s.sendWrite(s.a)
	s.waitForWriteSet(s.b, s.c)
	write := s.writeKey()
	s.sendWrite(s.a)
	s.waitForIdleDisks()
	require.GreaterOrEqual(s.t, s.a.GetReplica(0).GetPrepared(), write.Response.Decree)
	s.killNodes(s.a, s.b, s.c)
	if s.BreakStalledLinks(); hasDamage {
		s.damageFrame(s.a, earlier[0], fault.ModeFlip)
	}
	s.Heal()
	s.haltMetadata(restoreVariant{isWiped: true}, s.b, s.c)
	s.requireForcedRebuild(s.b, s.c)

	loss := s.diagnosePartition(0).Loss
	require.True(s.t, loss.HasReceipt(write.Response.Ballot, write.Response.Decree), "the report %+v lacks the write", loss)
	_, answeredAt := write.GetWallTimes()
	require.WithinRange(s.t, answeredAt, loss.FromTime, loss.ToTime)
	require.False(s.t, loss.HasReceipt(earlier[1].Response.Ballot, earlier[1].Response.Decree))
	s.approveLoss(0, loss)
	s.waitForReader(s.a)
	s.requireValues(earlier[1])
}

// The heard spare knows every revision, and no record of the partition's move. a, b and c have the abandoned history.
func TestIncident59ReportCoversAMoveThatOnlyGoneNodesRecorded(t *testing.T) {
	runScript(t, sim.Options{Nodes: 7}, func(s *scenario) {
		kept := s.writeKey()
		successors, lost := s.relocatePartition()
		s.ElectLeader()
		s.Run(time.Second)
		s.loseMetadata(successors...)
		s.requireForcedRebuild(successors...)
		s.restoreService(successors...)
		require.True(s.t, s.isLossApproved(lost))
		before := s.Get(kept.Key).Value

		require.Zero(s.t, s.restoreService())
		s.Run(5 * time.Second)
		require.Equal(s.t, before, s.Get(kept.Key).Value)
		s.requireAbsent(lost)
		s.requireQuarantined(lost)
	})
}

// requireQuarantined requires that some node's quarantine has the key of each of writes.
func (s *scenario) requireQuarantined(writes ...*sim.Call) {
	s.t.Helper()
	var keys []string
	for _, item := range s.listQuarantine() {
		for _, entry := range s.exportFirstPage(item).Writes {
			keys = append(keys, string(entry.Key))
		}
	}
	for _, write := range writes {
		require.Contains(s.t, keys, write.Key)
	}
}

func TestForcedRebuildKeepsTheNamedBranchAndQuarantinesTheOther(t *testing.T) {
	runVariants(t, quickReplacement, map[string]bool{"lost branch": true, "restored branch": false}, func(s *scenario, keepsLostBranch bool) {
		s.writeOnTwoBranches()
		writes := s.ListCalls()[initialWriteCount:]
		keeper, kept, abandoned := s.a, writes[5:], writes[:5]
		if keepsLostBranch {
			keeper, kept, abandoned = s.c, abandoned, kept
		}
		s.haltMetadata(restoreVariant{isWiped: s.seed/2%2 == 1})
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{Force: true, Keep: getName(keeper)})
		require.NoError(s.t, err)
		require.Equal(s.t, 1, s.restoreService())
		s.Run(5 * time.Second)
		s.requireValues(kept...)
		s.requireAbsent(abandoned...)
		s.requireQuarantined(abandoned...)
	})
}

// No node that the last rebuild hears has seen the earlier ones.
func TestReportCoversTheWritesAfterAnUnheardRebuild(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 6}, map[string]int{"one": 1, "two": 2}, func(s *scenario, unheardRebuildCount int) {
		s.LeaveFaultModel()
		var lost *sim.Call
		for range unheardRebuildCount {
			lost = s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.a, s.b)...))
		}
		later := s.approveAndWrite(s.rebuildWithout(s.a, s.b))
		require.True(s.t, s.isLossApproved(lost))
		for range 40 {
			s.ElectLeader()
			s.Run(quietPeriod)
		}
		s.repeatLoggedRuns(1, s.getServer())
		latest := s.writeKey()
		require.Greater(s.t, latest.Response.Ballot, later.Response.Ballot)
		stored := s.GetLeader().GetHistory(0).Approvals[0].Loss
		require.True(s.t, stored.HasReceipt(lost.Response.Ballot, lost.Response.Decree))
		for _, write := range []*sim.Call{later, latest} {
			require.False(s.t, stored.HasReceipt(write.Response.Ballot, write.Response.Decree))
		}
		s.restoreService() // If a and b have the higher epoch, their branch must not replace the later writes without an approval.
	})
}

func TestNodeThatMissedARebuildCausesNoFurtherReport(t *testing.T) {
	runScript(t, connectedNodes, func(s *scenario) {
		stale := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.loseMetadata(stale)
		s.restoreService(stale)
		s.stopNodes(s.a)
		images := snapshotDisks(s.a)
		s.startNodes(s.a)
		s.Run(5 * time.Second)
		writes := s.writeKeys(3)
		s.restoreImages([]*sim.Node{s.a}, images)
		s.loseMetadata()
		s.requireForcedRebuild()
		require.Greater(s.t, s.diagnosePartition(0).Loss.FirstDecree, writes[0].Response.Decree)
		require.Equal(s.t, s.Config.Partitions, s.restoreService())
		s.requireValues(writes...)
	})
}

// The approval gives up writes that only a and b have. They return after it.
func TestClocksThatJumpBackRepeatNoApproval(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		s.waitForIdleDisks()
		s.killNodes(s.c)
		abandoned := s.writeWithTwoMembers()
		s.loseMetadata(s.a, s.b)
		s.ShiftAllWallClocks(-time.Hour)
		s.requireForcedRebuild(s.a, s.b)
		kept := s.approveAndWrite(s.diagnosePartition(0).Loss)
		require.Zero(s.t, s.restoreService())
		s.Run(5 * time.Second)
		s.requireValues(kept)
		s.requireQuarantined(abandoned...)
	})
}

// prepareWriteAfterApproval cuts the primary a off from the metadata service, and names it as gone. a prepares a write after the approval
// has fenced b and c, and is then killed. It returns the acknowledged writes.
func (s *scenario) prepareWriteAfterApproval() []*sim.Call {
	writes := s.writeKeys(3)
	s.Run(time.Second)
	s.cutFromMeta(s.a)
	s.DeposeLeader(0)
	s.RollBack(0)
	s.ElectLeader()
	s.waitUntil("the service has halted", s.IsHalted)
	s.rebuildMetadata(s.a)
	s.waitUntil("the partition has a loss report", func() bool {
		diagnosis, err := s.Diagnose(0)
		return err == nil && diagnosis.Loss != nil
	})
	var voided *sim.Call
	var sendAfterApproval func()
	sendAfterApproval = func() {
		if s.GetRecord(0).LastSeal().Approved {
			voided = s.Send(s.a.ID, wire.OperationSet, writes[0].Key)
		} else {
			s.After(time.Millisecond, sendAfterApproval)
		}
	}
	sendAfterApproval()
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	require.Greater(s.t, s.a.GetReplica(0).GetPrepared(), s.GetRecord(0).LastSeal().Position.Decree)
	require.False(s.t, voided.IsOK())
	s.killNodes(s.a)
	s.Heal()
	return writes
}

func TestUnacknowledgedWriteOfAGonePrimaryNeedsNoSecondApproval(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 5}, map[string]bool{"return": false, "second rebuild": true}, func(s *scenario, isRebuilt bool) {
		writes := append(s.prepareWriteAfterApproval(), s.writeKey())
		if isRebuilt {
			s.loseMetadata()
			s.requireProvenRebuild()
		}
		require.Zero(s.t, s.restoreService())
		s.requireValues(writes...)
	})
}

// The spare starts on an empty disk, and is not restarted after the rebuild.
func TestUnheardNodeThatKeepsRunningIsAWitnessOfLaterWriteSets(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 4}, map[string]bool{"recovery": false, "second rebuild": true}, func(s *scenario, isRebuilt bool) {
		spare := s.listNodesExcept(s.a, s.b, s.c)[0]
		spare.Wipe()
		s.loseMetadata()
		s.restoreService()
		s.decommissionNode(s.c)
		s.waitForWriteSet(s.a, s.b, spare)
		s.Run(time.Second)
		writes := s.writeKeys(2)
		if isRebuilt {
			s.haltMetadata(restoreVariant{isWiped: true})
			s.requireProvenRebuild()
			s.waitUntilHealthy()
		} else {
			s.cutPower(s.a, s.b)
			s.waitForReader(spare)
		}
		s.requireValues(writes...)
	})
}

// The first rebuild keeps the branch of a and b, and reports from the fork. The second hears only those two.
func TestSecondForcedRebuildReportsFromTheForkOfTheFirst(t *testing.T) {
	runScript(t, quickReplacement, func(s *scenario) {
		gone := s.writeOnTwoBranches().peers
		s.haltMetadata(restoreVariant{})
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{Force: true, Keep: getName(s.a)})
		require.NoError(s.t, err)
		s.Run(time.Second)
		first := s.diagnosePartition(0).Loss
		require.LessOrEqual(s.t, first.FirstDecree, model.Decree(initialWriteCount+1))
		require.Equal(s.t, first.FirstDecree, s.rebuildWithout(gone...).FirstDecree)
		s.restoreService()
	})
}
