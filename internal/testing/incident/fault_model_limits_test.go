package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// U1. c has seen no entry after the members' backup, so it contradicts nothing.
func TestRestoredMembersWithOneNodeAcknowledgeNoWrite(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]int{"first holder": 0, "second holder": 1}, func(s *scenario, peerIndex int) {
		groups := s.sealStaleCopy()
		lost := s.ListCalls()[initialWriteCount]
		s.requireAbsent(lost)
		require.False(s.t, s.Put(s.newKey(0)).IsOK())

		groups.peers[peerIndex].Start()
		s.waitUntil("the service has halted", s.IsHalted)
		s.Run(2 * s.Config.Settings.Lease)
		require.Zero(s.t, s.restoreService())
		s.requireValues(lost)
	})
}

// U1. The spare has only held the entry that dropped c: it gets no assignment, and the power fails right after the write.
func TestAnyHolderOfALostEntryHaltsRestoredMembers(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 9, Configure: disableMarks}, map[string]int{"primary": 0, "backup": 1, "spare": 2}, func(s *scenario, holderIndex int) {
		spares := s.listNodesExcept(s.a, s.b, s.c)
		s.killNodes(spares[1:]...)
		length := s.backUpMetadata(restoreVariant{})
		s.killNodes(s.c)
		interceptMessages[*wire.Assignment](s, sim.Meta, spares[0].Address(), sim.Drop, nil)
		s.waitForWriteSet(s.a, s.b)
		write := s.writeKey()
		s.cutPower(s.Nodes...)

		s.restoreNetwork()
		s.RollBack(length)
		s.ElectLeader()
		s.c.Start()
		[]*sim.Node{s.a, s.b, spares[0]}[holderIndex].Start()
		s.waitUntil("the service has halted", s.IsHalted)
		s.Run(observationPeriod)
		s.requireRefusal(s.c, write.Key)
		require.Zero(s.t, s.restoreService())
		s.verifyRecovery(0)
	})
}

// U2. The drop of c is confirmed by a, b and one spare. The first two are rolled back within their runs, and the spare is gone.
func TestProofFromTwoRolledBackHoldersLastsUntilTheThirdReturns(t *testing.T) {
	options := sim.Options{Nodes: 9, Configure: disableMarks}
	runVariants(t, options, map[string]int{"one rebuild": 1, "three rebuilds": 3}, func(s *scenario, rebuildCount int) {
		suspects, spares := []*sim.Node{s.a, s.b}, s.listNodesExcept(s.a, s.b, s.c)
		s.Run(time.Second)
		images := snapshotDisks(suspects...)
		s.cutPower(append(spares[1:], s.c)...)
		lost := s.writeWithTwoMembers()
		s.restoreImages(suspects, images)
		s.LeaveFaultModel()
		for range rebuildCount {
			s.loseMetadata(spares[0])
			s.requireProvenRebuild(spares[0])
			s.waitUntilHealthy()
			s.requireAbsent(lost...)
			s.writeKeys(2 * len(lost))
		}

		s.haltMetadata(restoreVariant{})
		s.requireForcedRebuild()
		require.Equal(s.t, 1, s.restoreService())
	})
}

// U4. Only a logs the first attempt of a conditional write, whose retry then fails its condition. The seal that voids that attempt is
// lost with the metadata, b and c.
func TestRefusedWriteSurvivesOnlyAForcedRebuildThatReportsItsDecree(t *testing.T) {
	runVariants(t, withoutRemoteMarks, map[string]bool{"proven": true, "forced": false}, func(s *scenario, isProven bool) {
		earlier := s.writeKey()
		s.CutFromNodes(s.a.Address(), true, true)
		var write *sim.Call
		var gate *retryGate
		s.WithArguments(history.Arguments{Condition: history.IfAbsent}, func() {
			write, gate = s.startWrite(wire.OperationSet, s.newKey(0), longWriteTimeout, sim.ClientFate{})
		})
		decree := earlier.Response.Decree + 1
		s.waitUntil("a has prepared the write", func() bool { return s.a.GetReplica(0).GetPrepared() == decree })
		s.dropReplica(s.a)
		s.BreakStalledLinks()
		s.Heal()
		winner := s.putKey(write.Key)
		require.Equal(s.t, wire.VerdictFails, s.finishWrite(write, gate).Verdict)

		if s.killNodes(s.b, s.c); isProven {
			s.loseMetadata()
			s.requireProvenRebuild()
			s.verifyLosslessRecovery()
			s.requireValues(winner)
			return
		}
		s.haltMetadata(restoreVariant{isWiped: true}, s.b, s.c)
		s.requireForcedRebuild(s.b, s.c)
		loss := s.diagnosePartition(0).Loss
		require.LessOrEqual(s.t, loss.FirstDecree, decree)
		s.approveLoss(0, loss)
		s.waitForReader(s.a)
		s.requireValues(earlier, write)
		require.True(s.t, s.isLossApproved(winner))
	})
}
