package incident

import (
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The seal includes a write that A has yet to sync when it gives its evidence, and that only A then holds.
func TestEvidenceOfAStalledDiskIsRepeatedOnceItHasSynced(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.dropReplica(s.c)
		s.waitForIdleDisks()
		s.a.StallDisk(10 * time.Second)
		s.cutFromMeta(s.a)
		s.sendWrite(s.a)
		s.waitForReader(s.b)
		s.b.Kill()
		s.Run(5 * time.Second)
		s.Heal()
		s.waitForReader(s.a)
	})
}
