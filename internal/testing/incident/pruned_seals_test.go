package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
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
	require.False(s.t, s.GetRecord(0).IsVoid(model.Position{Ballot: ballot, Decree: voidEnd}), "the seal is still stored")
	return voidWrites, laterWrites
}

func TestIncident58CopyThatMissedPrunedSealsRejoinsWithoutItsVoidEntries(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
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
	runScript(t, withoutRemoteMarks, func(s *scenario) {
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
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		voidWrites, laterWrites := s.leaveVoidEntriesAndFailOver()
		s.killNodes(s.b, s.c)
		s.c.Wipe()
		s.startNodes(s.a, s.b, s.c)
		s.verifyLosslessRecovery()
		s.requireAbsent(voidWrites...)
		s.requireValues(laterWrites...)
	})
}

// Only the record's oldest seal shows that the last entry of c is valid, and the other copies need that entry.
func TestNewSealPrunesNoSealThatItsDecisionNeeds(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		damaged := s.writeKey()
		s.dropReplica(s.c)
		for range 3 {
			s.writeKey()
			s.killNodes(s.a, s.b)
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
		}
		later := s.writeKey()
		s.waitForIdleDisks()
		s.killNodes(s.a, s.b)
		s.damageFrame(s.a, damaged, fault.ModeFlip)
		s.damageFrame(s.b, damaged, fault.ModeFlip)
		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		s.requireValues(damaged, later)
		require.LessOrEqual(s.t, len(s.GetRecord(0).Seals), 3)
	})
}
