package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestScrubPassOutlivesARestart(t *testing.T) {
	const day = 24 * time.Hour
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(200)
		s.Run(time.Minute)
		s.dropReplica(s.b)
		s.b.Start()
		s.b.ShiftWallClock(4 * day)
		s.Run(time.Minute) // The scrub that follows the catch-up has ended.
		sector := s.listSectors(s.b, "tables/")[0]
		original := s.readFile(s.b, sector.File)
		s.damageSector(s.b, sector, fault.ModeFlip)
		isRepaired := func() bool { return slices.Equal(original, s.readFile(s.b, sector.File)) }
		s.Run(time.Minute)
		require.False(s.t, isRepaired())
		s.b.ShiftWallClock(4 * day)
		s.waitUntil("the weekly pass has repaired the sector", isRepaired)
	})
}
