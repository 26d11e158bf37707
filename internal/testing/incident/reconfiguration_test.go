package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// handoffTimeout is the simulated time within which the primary role returns to the preferred replica.
const handoffTimeout = 2 * time.Minute

// failOverAndRejoin makes a, the preferred primary, a backup. The leader later plans a handoff to it.
func (s *scenario) failOverAndRejoin() {
	s.t.Helper()
	s.dropReplica(s.a)
	s.startNodes(s.a)
	s.waitUntilHealthy()
	require.Equal(s.t, model.RoleBackup, getRole(s.a))
}

// The probes of its peers may get the primary fenced before it asks to drop them.
func TestIncident18FencedPrimaryIgnoresLateAcks(t *testing.T) {
	runInBothVersions(t, func(s *scenario) {
		lastWrite := s.writeKey()
		acks := interceptMessages(s, anyAddress, s.a.Address(), sim.Hold, func(batch *wire.Replication) bool {
			return hasAck(batch) && batch.Acks[0].Prepared > lastWrite.Response.Decree
		})
		pending := s.sendWrite(s.a)
		s.waitUntil("both backups have prepared the write", func() bool { return len(acks.matches) == 2 })
		// The primary asks to drop both backups, so the leader fences it. It does not learn the seal yet.
		interceptMessages(s, sim.Meta, s.a.Address(), sim.Drop, func(*wire.Assignment) bool {
			return s.GetRecord(0).Ballot > lastWrite.Response.Ballot
		})
		s.waitForSeal()
		require.Equal(s.t, model.RoleNone, getRole(s.a))

		acks.fate = sim.Deliver
		s.Release()
		s.requireNever(quietPeriod, "the fenced primary acknowledged the write", pending.IsOK)
		require.Equal(s.t, wire.StatusUnknown, pending.Response.Status)
		require.Equal(s.t, lastWrite.Response.Decree, s.a.GetReplica(0).GetCommitted().Decree)

		s.restoreNetwork()
		s.waitUntilHealthy()
		s.requireSealAt(recovery.RuleVerifiedTail, lastWrite)
		s.requireAbsent(pending)
		s.requireDiscardedAtFailover(s.b, pending)
		s.verifyLosslessRecovery()
	})
}

func TestIncident19EvidenceExpiresWithItsEpoch(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.failOverAndRejoin()
		handoffEvidence := interceptMessages(s, s.c.Address(), sim.Meta, sim.Deliver, isRecoveryEvidence)
		require.True(s.t, s.RunUntil(handoffTimeout, func() bool { return getRole(s.a) == model.RolePrimary }))
		s.waitUntilHealthy()
		require.Contains(s.t, s.getLastSeal().Reason, "planned handoff")
		s.waitUntil("the backup has answered the handoff", handoffEvidence.hasMatched)
		staleReply := handoffEvidence.matches[0]
		write := s.writeKey()
		require.Equal(s.t, model.TailVerified, staleReply.Evidence[0].Tail)
		require.Less(s.t, staleReply.Evidence[0].GetPrepared().Decree, write.Response.Decree)

		// The only answer that reaches the next recovery is a duplicate of the same run's answer to the handoff.
		freshEvidence := interceptMessages(s, s.c.Address(), sim.Meta, sim.Drop, func(reply *wire.FenceReply) bool {
			return reply.Evidence[0].Epoch != staleReply.Evidence[0].Epoch
		})
		s.cutPower(s.a, s.b)
		s.waitUntil("the survivor is fenced", freshEvidence.hasMatched)
		s.c.SendToLeader(staleReply)
		s.requireStaysDead()

		s.restoreNetwork()
		s.waitForReader(s.c)
		s.requireSealAt(recovery.RuleVerifiedTail, write)
		s.startNodes(s.a, s.b)
		s.verifyLosslessRecovery()
	})
}

func TestIncident20PrimaryAwaitsLearnerWhileAdditionMayCommit(t *testing.T) {
	runInBothVersions(t, func(s *scenario) {
		s.dropReplica(s.b)
		lastWrite := s.writeKey()
		addition := interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, selectChange(wire.ChangePromote))
		s.b.Start()
		s.waitUntil("the primary asks to add the learner", addition.hasMatched)
		s.waitUntil("the addition is proposed", func() bool { return len(s.GetProposedRecord(0).WriteSet) == 3 })
		s.HoldCommits(true)

		// The learner stalls until the primary's timeout, which must not end the wait for it.
		interceptMessages(s, s.a.Address(), s.b.Address(), sim.Drop, hasPreparedEntries)
		removal := interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, selectChange(wire.ChangeDrop))
		pending := s.sendWrite(s.a)
		s.waitUntil("the primary gives up on the learner", removal.hasMatched)
		s.requireNever(observationPeriod, "the write was answered", func() bool { return pending.Answered })
		require.Equal(s.t, lastWrite.Response.Decree+1, s.c.GetReplica(0).GetPrepared())
		require.Len(s.t, s.getWriteSet(), 2)

		s.HoldCommits(false)
		require.Contains(s.t, s.getWriteSet(), s.b)
		s.cutPower(s.a, s.c)
		s.ElectLeader() // The request to drop the learner is lost with the old leader.
		s.restoreNetwork()
		s.waitForReader(s.b)
		s.requireSealAt(recovery.RuleVerifiedTail, lastWrite)
		require.False(s.t, pending.Answered)
		s.startNodes(s.a, s.c)
		s.verifyLosslessRecovery()
		s.requireDiscardedAtFailover(s.c, pending)
	})
}

func TestIncident26DeposedPrimaryCannotCatchUpMember(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, hasMarks bool) {
		s.dropReplica(s.c)
		lastWrite := s.writeKey()
		catchUp := interceptMessages(s, s.a.Address(), s.c.Address(), sim.Hold, hasPreparedEntries)
		s.startNodes(s.c)
		s.waitUntil("the primary catches the learner up", catchUp.hasMatched)
		s.cutFromMeta(s.a)
		s.Block(s.a.Address(), s.b.Address())
		pending := s.sendWrite(s.a)
		s.waitForWriteSet(s.b, s.c)
		require.Equal(s.t, model.RolePrimary, getRole(s.a))
		require.Equal(s.t, lastWrite.Response.Decree+1, s.a.GetReplica(0).GetLastDecree())
		if !hasMarks { // Otherwise the entry awaits the mark holder b.
			require.Equal(s.t, lastWrite.Response.Decree+1, s.a.GetReplica(0).GetPrepared())
		}
		require.GreaterOrEqual(s.t, len(catchUp.matches), 2)

		// The held entries continue the member's log exactly, so only its role can refuse them.
		catchUp.fate = sim.Deliver
		acks := interceptMessages(s, s.c.Address(), s.a.Address(), sim.Deliver, hasAck)
		s.Release()
		s.requireNever(time.Second, "the member followed the deposed primary", func() bool {
			return acks.hasMatched() || s.c.GetReplica(0).GetLastDecree() != lastWrite.Response.Decree
		})
		require.Equal(s.t, lastWrite.Response.Decree+1, s.writeKey().Response.Decree)

		s.restoreNetwork()
		s.waitUntilHealthy()
		require.False(s.t, pending.IsOK())
		s.requireAbsent(pending)
		s.requireDiscardedAtFailover(s.a, pending)
		s.verifySoleCopy(s.c)
	})
}

func TestIncident30NewLeaderFinishesAbandonedFence(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.failOverAndRejoin()
		write, primary, epoch := s.writeKey(), s.getServer(), s.GetRecord(0).Epoch
		for _, backup := range s.listOtherReplicas(primary) {
			interceptMessages[*wire.Fence](s, sim.Meta, backup.Address(), sim.Drop, nil)
		}
		require.True(s.t, s.RunUntil(handoffTimeout, func() bool { return getRole(primary) == model.RoleNone }))
		s.ElectLeader()
		s.restoreNetwork()
		require.Equal(s.t, epoch, s.GetRecord(0).Epoch)

		s.waitForSeal()
		s.waitUntilHealthy()
		require.Contains(s.t, s.requireSealAt(recovery.RuleVerifiedTail, write).Reason, "a recovery that did not finish")
		s.verifyLosslessRecovery()
	})
}

func TestIncident34LearnerJoinsOnlyWithEveryCommittedWrite(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		learner := s.c
		s.dropReplica(learner)
		acks := interceptMessages(s, learner.Address(), s.a.Address(), sim.Hold, hasAck)
		interceptMessages(s, s.a.Address(), learner.Address(), sim.Drop, hasPreparedEntries)
		s.startNodes(learner)
		s.waitUntil("the learner reports that it is current", acks.hasMatched)
		require.Equal(s.t, s.a.GetReplica(0).GetCommitted().Decree, acks.matches[0].Acks[0].Prepared)
		write := s.writeKey()
		acks.fate = sim.Deliver
		s.Release()
		s.Run(quietPeriod)

		pending := s.sendWrite(s.a)
		s.requireNever(time.Second, "the primary does not wait for the learner", func() bool { return pending.Answered })
		require.NotContains(s.t, s.getWriteSet(), learner)
		s.cutPower(s.a, s.b)
		s.restoreNetwork()
		diagnosis := s.requireUnproven(s.a, s.b)
		require.False(s.t, s.findSurvivor(diagnosis.Survivors, learner).Witness)
		s.requireUnboundedLoss(diagnosis.Loss, write.Response.Decree)

		s.startNodes(s.a, s.b)
		s.verifyLosslessRecovery()
	})
}
