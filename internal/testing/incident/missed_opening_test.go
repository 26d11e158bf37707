package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestAssemblerThatMissesTheOpeningKeepsItsCopy(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.writeKey()
		s.killNodes(s.b)
		s.waitForReader(s.a)
		donations := interceptMessages(s, anyAddress, s.c.Address(), sim.Drop, hasEntries)
		s.startNodes(s.c)
		s.waitUntil("c assembles", func() bool { return getRole(s.c) == model.RoleAssembler })
		s.cutFromMeta(s.c)
		s.startNodes(s.b)
		s.waitForWriteSet(s.a, s.b)
		s.writeKey()
		s.flushAllEntries()

		donations.fate = sim.Deliver
		s.requireNever(2*observationPeriod, "c has lost entries", func() bool { return s.c.GetReplica(0).GetLastDecree() < initialWriteCount })
		s.restoreNetwork()
		s.verifyLosslessRecovery()
		require.Empty(s.t, s.GetRecord(0).Contradictions)
		require.Empty(s.t, s.listQuarantine())
	})
}
