package incident

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestDamagedNoticeOfAContradictionStopsThePartition(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		lost := s.loseWritesOnTwoDisks()
		reports := interceptMessages(s, s.c.Address(), sim.Meta, sim.Drop, func(sent *wire.Heartbeat) bool { return len(sent.Contradictions) > 0 })
		s.startNodes(s.c)
		s.waitUntil("c has found the contradiction", reports.hasMatched)
		s.waitForWriteSet(s.a, s.b, s.c)
		s.stopNodes(s.c)
		tree, damagedCount := s.readTree(s.c), 0
		for name, content := range tree {
			if strings.HasSuffix(name, ".notice") {
				tree[name], damagedCount = bytes.Repeat([]byte{0xa5}, len(content)), damagedCount+1
			}
		}
		require.Equal(s.t, 1, damagedCount)
		s.writeTree(s.c, tree)
		s.restoreNetwork()
		s.startNodes(s.c)
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.waitForWriteSet(s.a, s.b, s.c)
		loss := s.diagnosePartition(0).Loss
		for _, write := range lost {
			require.True(s.t, loss.HasReceipt(write.Response.Ballot, write.Response.Decree))
		}
		require.False(s.t, loss.HasAllKeys)
		s.approveLoss(0, loss)
		s.waitUntilHealthy()
		s.writeKey()
	})
}
