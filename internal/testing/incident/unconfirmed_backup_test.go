package incident

import (
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Each further write makes the backup answer again, and no answer may have the first.
func TestRepeatedAnswersOfAnUnconfirmedBackupAcknowledgeNothing(t *testing.T) {
	options := requireEveryHolder
	options.Nodes = 4
	runScript(t, options, func(s *scenario) {
		outsider := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.killNodes(s.c, outsider)
		s.waitForWriteSet(s.a, s.b)
		s.Run(time.Second)
		assignments := interceptMessages[*wire.Assignment](s, sim.Meta, s.b.Address(), sim.Drop, nil)
		confirmation := interceptMessages(s, sim.Meta, s.a.Address(), sim.Deliver, func(assignment *wire.Assignment) bool { return !assignment.IsUnconfirmed })
		outsider.Start()
		s.waitUntil("the primary is confirmed", confirmation.hasMatched)
		s.Run(100 * time.Millisecond)
		write := s.sendWrite(s.a)
		for range 10 {
			s.sendWrite(s.a)
			s.requireNever(100*time.Millisecond, "the write is acknowledged", write.IsOK)
		}
		assignments.fate = sim.Deliver
		s.waitUntil("the write is acknowledged", write.IsOK)
	})
}
