package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// requireLoneWitness requires that node, which lacks write, is the only witness and proves nothing.
func (s *scenario) requireLoneWitness(node *sim.Node, write *sim.Call, waitingFor ...*sim.Node) {
	s.t.Helper()
	diagnosis := s.requireUnproven(waitingFor...)
	require.Contains(s.t, diagnosis.Reason, getName(node)+" is the only witness")
	witness := s.findSurvivor(diagnosis.Survivors, node)
	require.True(s.t, witness.Witness)
	require.False(s.t, witness.TailVerified)
	require.Equal(s.t, write.Response.Decree-1, witness.Prepared)
	s.requireUnboundedLoss(diagnosis.Loss, write.Response.Decree)
}

func (s *scenario) hasMarks() bool { return s.Config.Settings.MarkHolders > 0 }

// requireSealBesideShortLogs requires a seal at write. Marks disqualify the lossy nodes, so the intact witness then needs its own.
func (s *scenario) requireSealBesideShortLogs(write *sim.Call, lossy ...*sim.Node) api.Event {
	s.t.Helper()
	rule := recovery.RuleTwoWitnesses
	if s.hasMarks() {
		rule = recovery.RuleRemoteMark
	}
	seal := s.requireSealAt(rule, write)
	for _, node := range lossy {
		require.Equal(s.t, !s.hasMarks(), s.findSurvivor(seal.Evidence, node).Witness)
	}
	return seal
}

// recoverBesideRejoinedNode requires a seal at write, while a and b run. lossy had rejoined just before write, perhaps still without a
// mark holder. If a mark disqualifies it, it may have lost the other's mark too, so c is started.
func (s *scenario) recoverBesideRejoinedNode(lossy *sim.Node, write *sim.Call) {
	s.t.Helper()
	if s.hasMarks() {
		s.Run(3 * time.Second)
	}
	if !slices.ContainsFunc(s.listAlarms(), lossy.HasMarkAlarm) {
		s.waitForWriteSet(s.a, s.b)
		s.requireSealAt(recovery.RuleTwoWitnesses, write)
		return
	}
	s.startNodes(s.c)
	s.waitUntilHealthy()
	seal := s.getLastSeal()
	require.Equal(s.t, getReceipt(write), *seal.RecoveryPoint)
	require.False(s.t, s.findSurvivor(seal.Evidence, lossy).Witness)
}

func TestIncident02LastReplicaWithLostTailTruncatesNobody(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"before the seal": false, "as the lone reader": true}, func(s *scenario, isSealed bool) {
		s.dropReplica(s.c)
		beforeWrites := s.waitForIdleDisks()
		writes := s.writeKeys(2)
		s.cutPower(s.b)
		if isSealed {
			s.waitForReader(s.a)
		} else {
			s.Run(quietPeriod)
		}
		s.loseWritesSince(s.a, beforeWrites)
		s.startNodes(s.a)

		if isSealed {
			s.requireLossRange(s.requireUnproven(s.b).Loss, writes[0].Response.Decree, writes[1].Response.Decree, recovery.SourceSeal)
		} else {
			s.requireLoneWitness(s.a, writes[0], s.b)
		}
		s.startNodes(s.c)
		s.requireUnproven(s.b)

		s.startNodes(s.b)
		s.waitUntilHealthy()
		require.Equal(s.t, getReceipt(writes[1]), *s.getLastSeal().RecoveryPoint)
		require.Empty(s.t, s.listQuarantine())
		s.verifyLosslessRecovery()
	})
}

func TestIncident15LossRangeEndsAtDecreeLimit(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.cutPowerWithLostWrite(s.a)
		s.startNodes(s.a)
		s.requireLoneWitness(s.a, write, s.b, s.c)

		loss := s.diagnosePartition(0).Loss
		s.approveLoss(0, loss)
		s.waitForReader(s.a)
		s.requireAbsent(write)
		s.startNodes(s.b, s.c)
		s.waitUntilHealthy()
		require.Equal(s.t, loss.LastDecree+1, s.writeKey().Response.Decree)
		s.verifyHistory(1)
	})
}

func TestIncident16NewGenerationIsNoSecondWitness(t *testing.T) {
	replacements := map[string]func(*sim.Node, fault.Image){
		"wiped":                      func(node *sim.Node, _ fault.Image) { node.Wipe() },
		"restored from an older run": (*sim.Node).Restore,
	}
	runVariantsWithAndWithoutMarks(t, sim.Options{}, replacements, func(s *scenario, replaceDisk func(*sim.Node, fault.Image)) {
		s.dropReplica(s.b)
		image := s.b.Disk.Snapshot()
		s.startNodes(s.b)
		s.waitUntilHealthy()
		generation := s.getGeneration(s.b)
		write := s.cutPowerWithLostWrite(s.a)
		replaceDisk(s.b, image)
		// The second run on the replaced disk registers with proof of continuity.
		s.startNodes(s.b)
		s.stopNodes(s.b)
		s.startNodes(s.b, s.a)

		require.Equal(s.t, generation+1, s.getGeneration(s.b))
		s.requireLoneWitness(s.a, write, s.c)

		s.startNodes(s.c)
		s.waitUntilHealthy()
		require.False(s.t, s.findSurvivor(s.requireSealBesideShortLogs(write, s.a).Evidence, s.b).Witness)
		s.verifyLosslessRecovery()
	})
}

func TestIncident24TailStaysUnverifiedAcrossRestarts(t *testing.T) {
	runVariantsWithAndWithoutMarks(t, sim.Options{}, verifiedShutdowns, func(s *scenario, shutDown shutdown) {
		write := s.cutPowerWithLostWrite(s.a)
		s.startNodes(s.a)
		for range 2 {
			s.Run(quietPeriod)
			shutDown(s, s.a)
			s.startNodes(s.a)
			s.requireLoneWitness(s.a, write, s.b, s.c)
		}

		s.startNodes(s.b)
		s.waitForWriteSet(s.a, s.b)
		s.requireSealBesideShortLogs(write, s.a)
		// The assembly has verified the tail again.
		s.verifySoleCopy(s.a)
	})
}

func TestIncident25SealVoidsEntriesOfLostTruncation(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
		s.Isolate(s.a.Address())
		voidWrites := []*sim.Call{s.sendWrite(s.a), s.sendWrite(s.a), s.sendWrite(s.a)}
		beforeTruncation := s.waitForIdleDisks()
		voidEnd := s.a.GetReplica(0).GetLastDecree()
		require.EqualValues(s.t, initialWriteCount+len(voidWrites), voidEnd)
		s.waitForWriteSet(s.b, s.c)
		s.Heal()
		s.waitUntilHealthy()
		require.EqualValues(s.t, initialWriteCount, s.a.GetReplica(0).GetLastDecree())
		write := s.writeKey()
		require.Less(s.t, write.Response.Decree, voidEnd)
		s.loseWritesSince(s.a, beforeTruncation)
		s.cutPower(s.b, s.c)
		s.a.Start()
		require.Equal(s.t, voidEnd, s.a.GetReplica(0).GetLastDecree())

		s.startNodes(s.a)
		s.requireLoneWitness(s.a, write, s.b, s.c)
		s.startNodes(s.b)
		s.recoverBesideRejoinedNode(s.a, write)
		s.requireAbsent(voidWrites...)
		s.requireDiscardedAtFailover(s.a, voidWrites...)
		s.verifySoleCopy(s.a)
	})
}

func TestIncident32LongestWitnessWins(t *testing.T) {
	// Manual mode delays the recovery until all three have registered.
	variants := map[string]bool{"answering first": false, "answering last": true}
	runVariantsWithAndWithoutMarks(t, sim.Options{Manual: true}, variants, func(s *scenario, answersLast bool) {
		write := s.cutPowerWithLostWrite(s.a, s.b)
		s.requireStaysDead()
		s.startNodes(s.a, s.b, s.c)
		delayed := []*sim.Node{s.a, s.b}
		if answersLast {
			delayed = []*sim.Node{s.c}
		}
		for _, node := range delayed {
			interceptMessages(s, node.Address(), sim.Meta, sim.Hold, isRecoveryEvidence)
		}
		evidence := interceptMessages(s, anyAddress, sim.Meta, sim.Deliver, isRecoveryEvidence)
		tool := s.startTool("")
		s.waitUntil("all three have sent their evidence", func() bool { return len(evidence.matches) == 3 })
		s.requireNever(quietPeriod, "a seal without the delayed evidence", s.watchForSeal())
		s.restoreNetwork()

		s.waitForTool(tool)
		seal := s.requireSealBesideShortLogs(write, s.a, s.b)
		for _, lossyNode := range []*sim.Node{s.a, s.b} {
			require.Equal(s.t, write.Response.Decree-1, s.findSurvivor(seal.Evidence, lossyNode).Prepared)
		}
		require.Empty(s.t, s.listQuarantine())
		s.verifyLosslessRecovery()
	})
}
