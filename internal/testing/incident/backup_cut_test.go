package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestLastingCutBetweenTwoBackupsStallsWritesOnlyAtItsStart(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForHolderCount(2)
		s.Block(s.b.Address(), s.c.Address())
		s.Block(s.c.Address(), s.b.Address())
		findLongestWrite := func(duration time.Duration) (longest time.Duration) {
			for end := s.Now() + duration; s.Now() < end; s.Run(50 * time.Millisecond) {
				start := s.Now()
				s.writeKey()
				longest = max(longest, s.Now()-start)
			}
			return longest
		}
		findLongestWrite(5 * time.Second)
		require.LessOrEqual(s.t, findLongestWrite(20*time.Second), s.Config.Settings.Lease/4, "the backups hold each other's marks again, which stalls a write")
		s.Heal()
		s.waitForHolderCount(2)
	})
}
