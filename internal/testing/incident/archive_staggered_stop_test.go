package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The nodes notice the signal at different times, so the primary can lose its role before its own stop.
func TestStaggeredCleanStopLeavesNoArchiveGap(t *testing.T) {
	delays := map[string]time.Duration{}
	for _, milliseconds := range []int{5, 20, 80, 150} {
		delays[fmt.Sprint(milliseconds, " ms")] = time.Duration(milliseconds) * time.Millisecond
	}
	runVariants(t, donorOptions, delays, func(s *scenario, delay time.Duration) {
		s.writeKey()
		writes := s.flushUnarchivedWrites()
		s.b.Stop()
		s.c.Stop()
		s.Run(delay)
		s.stopNodes(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		require.NoError(s.t, s.SyncArchive())
		require.Empty(s.t, s.verifyArchive(false).Gaps)
		s.restoreToTime(s.getArchivedTime(writes[0])).requireValues(writes[0])
	})
}
