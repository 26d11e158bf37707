package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/sim"
)

const prunedFailoverCount = 40

// leaveVoidEntriesAndFailOver stops a with entries that no other copy has. It then restarts b and c, with a write
// each time, until the record has pruned the seal that voids those entries.
func (s *scenario) leaveVoidEntriesAndFailOver() (voidWrites, laterWrites []*sim.Call) {
	s.t.Helper()
	s.Isolate(s.a.Address())
	voidWrites = []*sim.Call{s.sendWrite(s.a), s.sendWrite(s.a), s.sendWrite(s.a)}
	s.waitForIdleDisks()
	voidEnd := s.a.GetReplica(0).GetPrepared()
	require.EqualValues(s.t, initialWriteCount+len(voidWrites), voidEnd)
	ballot := s.GetRecord(0).Ballot
	s.a.Kill()
	s.waitForWriteSet(s.b, s.c)
	s.Heal()
	for range prunedFailoverCount {
		laterWrites = append(laterWrites, s.writeKey())
		s.killNodes(s.b, s.c)
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.b, s.c)
		require.LessOrEqual(s.t, len(s.GetRecord(0).Seals), 3)
	}
	require.False(s.t, s.GetRecord(0).IsVoid(proto.Position{Ballot: ballot, Decree: voidEnd}), "the seal is still stored")
	return voidWrites, laterWrites
}

func TestIncident58CopyThatMissedPrunedSealsRejoinsWithoutItsVoidEntries(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		voidWrites, laterWrites := s.leaveVoidEntriesAndFailOver()
		s.startNodes(s.a)
		s.waitUntilHealthy()
		s.requireQuarantine(s.a, voidWrites...)
		s.verifySoleCopy(s.a)
		s.requireAbsent(voidWrites...)
		s.requireValues(laterWrites...)
	})
}

func TestIncident58ApprovalKeepsNoEntryThatAPrunedSealVoided(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		voidWrites, laterWrites := s.leaveVoidEntriesAndFailOver()
		s.cutPower(s.b, s.c)
		s.startNodes(s.a)
		s.requireStaysDead()
		loss := s.diagnosePartition(0).Loss
		require.EqualValues(s.t, initialWriteCount+1, loss.FirstDecree)
		s.approveLoss(0, loss)
		s.waitForReader(s.a)
		s.requireAbsent(voidWrites...)
		s.verifyHistory(len(laterWrites))
	})
}

func TestIncident58NewCopyIsAssembledFromEntriesOfPrunedSeals(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		voidWrites, laterWrites := s.leaveVoidEntriesAndFailOver()
		s.killNodes(s.b, s.c)
		s.c.Wipe()
		s.startNodes(s.a, s.b, s.c)
		s.verifyLosslessRecovery()
		s.requireAbsent(voidWrites...)
		s.requireValues(laterWrites...)
	})
}
