package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// Without its catalog, the log of c may have lost records, so its committed point proves nothing.
func TestIncident65DoubtfulLossKeepsAnAlarmAcrossRestarts(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		lost := s.loseWritesOnTwoDisks()
		for _, sector := range s.listSectors(s.c, "log/catalog") {
			s.damageSector(s.c, sector, fault.ModeFlip)
		}
		for range 2 {
			s.startNodes(s.c)
			s.waitUntilHealthy()
			s.Run(observationPeriod)
			require.Regexp(s.t, "may be wrong about that; the excess is in quarantine", s.listAlarms())
			s.requireQuarantine(s.c, lost...)
			s.requireValues(s.writeKey())
			s.cutPower(s.c)
		}
	})
}
