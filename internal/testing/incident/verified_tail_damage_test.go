package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// The image a is the one lying disk, and b has the acknowledged write in a bad sector.
func TestVerifiedTailVoidsNoDamagedEntryOfTheOtherWitness(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		write := s.restoreImageWithMark()
		s.damageSector(s.b, s.findLogSectors(s.b, write.Key)[0], fault.ModeFlip)
		s.startNodes(s.a, s.b)
		s.requireRecoveryOnlyWith(s.c)
		s.requireValues(write)
	})
}

// b and c prove that the entry which only a has was never acknowledged.
func TestDamagedEntryOfOnlyTheVerifiedWitnessNeedsNoApproval(t *testing.T) {
	options := withoutRemoteMarks
	options.Manual = true
	runScript(t, options, func(s *scenario) {
		write := s.writeKey()
		s.CutFromNodes(s.a.Address(), true, false)
		pending := s.sendWrite(s.a)
		s.waitForIdleDisks()
		s.killNodes(s.a)
		s.cutPower(s.b, s.c)
		s.Heal()
		s.damageFrame(s.a, pending, fault.ModeFlip)
		s.requireStaysDead()
		s.startNodes(s.a, s.b, s.c)
		diagnosis := s.diagnosePartition(0)
		require.Equal(s.t, 1, s.findSurvivor(diagnosis.Survivors, s.a).DamagedEntries)
		require.Equal(s.t, recovery.VerdictProven, diagnosis.Verdict)
		require.Equal(s.t, getReceipt(write), *diagnosis.RecoveryPoint)
	})
}
