package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// a has a void entry at the decree of a later write. The seal that voids it is lost with the metadata, b and c.
func TestReportAfterARebuildCoversTheDecreesThatALostSealHasReused(t *testing.T) {
	variants := map[string]bool{"intact log": false, "damaged entry": true}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, hasDamage bool) {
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
		s.requireNeedsApproval(s.rebuildMetadata(s.b, s.c))

		loss := s.diagnosePartition(0).Loss
		require.True(s.t, loss.HasReceipt(write.Response.Ballot, write.Response.Decree), "the report %+v lacks the write", loss)
		_, answeredAt := write.GetWallTimes()
		require.WithinRange(s.t, answeredAt, loss.FromTime, loss.ToTime)
		require.False(s.t, loss.HasReceipt(earlier[1].Response.Ballot, earlier[1].Response.Decree))
		s.approveLoss(0, loss)
		s.waitForReader(s.a)
		s.requireValues(earlier[1])
	})
}

// The former primary a reaches the restored leader shortly before the nodes that contradict it.
func TestRestoredLeaderRenewsNoLeaseBeforeTheNodesCanContradictIt(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		key := s.writeKey().Key
		s.Isolate(s.a.Address())
		length := s.GetLogLength()
		s.waitForWriteSet(s.b, s.c)
		s.putKey(key)
		s.RollBack(length)
		s.BreakStalledLinks()
		s.Heal()
		s.CutFromNodes(s.a.Address(), true, true)
		s.Block(s.b.Address(), sim.Meta)
		s.Block(s.c.Address(), sim.Meta)
		s.ElectLeader()
		s.Run(150 * time.Millisecond)
		read := s.Send(s.a.ID, wire.OperationGet, key)
		s.requireNever(50*time.Millisecond, "a read of the overwritten value", read.IsOK)
		s.Heal()
		s.waitUntil("the service has halted", func() bool { return s.GetState().Rollback != "" })
	})
}

// a has joined a new write set with c, and its disk has none of that write set's records. The old write set is therefore whole.
func TestRebuildFindsNoSecondBranchInAMemberThatLacksItsNewRecord(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.dropReplica(s.c)
		s.writeKey()
		s.DeposeLeader(0)
		s.b.Kill()
		s.sendWrite(s.a)
		beforeSeal := s.waitForIdleDisks()
		s.c.Start()
		s.ElectLeader()
		s.waitForWriteSet(s.a, s.c)
		s.writeKey()
		s.loseWritesSince(s.a, beforeSeal)
		s.haltMetadata(restoreVariant{isWiped: true})
		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.verifyLosslessRecovery()
	})
}

// Two runs of b register, and end before they store a revision. Its disk then no longer names the run that the restored service knows.
func TestRebuildHearsADiskWhoseLaterRegistrationsWereLost(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.haltMetadata(restoreVariant{isWiped: true})
		interceptMessages(s, anyAddress, sim.Meta, sim.Drop, isRecoveryEvidence) // The rebuilt record names no run.
		s.rebuildMetadata()
		s.waitForIdleDisks()
		length := s.GetLogLength()
		interceptMessages[*wire.Assignment](s, sim.Meta, s.b.Address(), sim.Drop, nil)
		for range 2 {
			run := s.GetState().GetNode(s.b.ID).Address.Run
			s.b.Kill()
			s.b.Start()
			s.waitUntil("b has registered", func() bool { return s.GetState().GetNode(s.b.ID).Address.Run != run })
			s.waitForIdleDisks()
		}
		s.b.Kill()
		s.RollBack(length)
		s.restoreNetwork()
		s.ElectLeader()
		s.haltMetadata(restoreVariant{})
		require.Empty(s.t, s.rebuildMetadata().Unheard)
		s.verifyLosslessRecovery()
	})
}

func TestRebuildAsksANodeWhoseDuplicateHasEnded(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.haltMetadata(restoreVariant{isWiped: true})
		duplicate := s.StartCopy(s.b)
		s.Run(time.Second)
		duplicate.Kill()
		s.Run(time.Second)
		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.verifyLosslessRecovery()
	})
}

// The first approval has moved the decrees beyond the lead of a rebuild. The second rebuild hears no copy that knows of it.
func TestSecondRebuildReportsTheDecreesAboveTheFirstApproval(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		spare := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.a.Kill()
		s.haltMetadata(restoreVariant{isWiped: true}, s.a)
		s.requireNeedsApproval(s.rebuildMetadata(s.a))
		s.stopNodes(spare)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitForWriteSet(s.b, s.c)
		write := s.writeKey()

		s.killNodes(s.b, s.c)
		s.haltMetadata(restoreVariant{isWiped: true}, s.a, s.b, s.c)
		s.requireNeedsApproval(s.rebuildMetadata(s.a, s.b, s.c))
		loss := s.diagnosePartition(0).Loss
		require.True(s.t, loss.HasReceipt(write.Response.Ballot, write.Response.Decree), "the report %+v lacks the write", loss)
		require.LessOrEqual(s.t, write.Response.Decree, loss.LastDecree)
	})
}

func TestSecondRebuildRequestAwaitsTheCommitOfTheFirst(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.haltMetadata(restoreVariant{isWiped: true})
		s.HoldCommits(true)
		for range 2 {
			s.GetLeader().RestoreMetadata(api.MetaRebuildRequest{}, func(api.MetaRebuild, error) {})
			s.Run(quietPeriod)
		}
		require.Equal(s.t, 1, s.CountProposals())
		s.HoldCommits(false)
		s.verifyLosslessRecovery()
	})
}
