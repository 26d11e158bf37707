package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestJumpOfTheStoresClockStopsNoSweepAndExpiresNothing(t *testing.T) {
	runScript(t, sim.Options{Configure: configureLongRetention}, func(s *scenario) {
		writeForSeconds := func(count int) {
			for range count {
				s.writeKey()
				s.Run(time.Second)
			}
		}
		writeForSeconds(5)
		s.Store.ClockError = 24 * time.Hour
		writeForSeconds(3)
		s.Store.ClockError = 0
		writeForSeconds(3)
		batches := s.listObjects(".batch")
		writeForSeconds(40)
		for _, name := range batches {
			require.False(s.t, s.hasObject(name), name)
		}

		// The simulation's monitor fails if a deletion removes a position within the retention.
		s.ShiftAllWallClocks(2 * time.Hour)
		for range 5 {
			s.writeTable(3)
			require.NoError(s.t, s.SyncArchive())
			s.Run(3 * time.Second)
		}
	})
}
