package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowSyncStaysRecentWithoutFurtherSamples(t *testing.T) {
	const delay = historyLength * windowLength
	c := newTestCluster(3)
	report := c.newReport(0)
	report.DiskDelay = delay
	c.AddReport(c.clock, testLease, 0, report)
	c.runFor(2 * delay)
	require.Equal(t, delay, c.GetRecentDelay(0))
	c.runFor(slowSyncFactor * delay)
	require.Less(t, c.GetRecentDelay(0), time.Second)
}
