package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The log still has the truncation record of the item, whose tables the release has deleted. A further lost block would keep it for good.
func TestReleasedItemStaysRemovedAfterARestart(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.missCheckpoints()
		s.loseBlock(0)
		s.startNodes(s.c)
		s.verifySalvage(s.c)
		s.loseBlock(0)
		s.dropReplica(s.c)
		s.startNodes(s.c)
		s.Run(2 * observationPeriod)
		require.Empty(s.t, s.listQuarantine())
	})
}

func TestItemOfAContradictionIsUnreportedUntilTheRecordHasIt(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.loseWritesOnTwoDisks()
		reports := interceptMessages(s, s.c.Address(), sim.Meta, sim.Drop, func(sent *wire.Heartbeat) bool { return len(sent.Contradictions) > 0 })
		s.startNodes(s.c)
		s.waitUntil("c has found the contradiction", reports.hasMatched)
		s.waitForWriteSet(s.a, s.b, s.c)
		require.False(s.t, s.GetRecord(0).IsStopped())
		require.True(s.t, s.listItemsOf(s.c)[0].IsUnreported)
		s.restoreNetwork()
		s.waitUntil("c has the stop", func() bool { return s.c.GetReplica(0).GetRecord().IsStopped() })
		require.False(s.t, s.listItemsOf(s.c)[0].IsUnreported)
	})
}
