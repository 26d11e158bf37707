package rebuild

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// getSteepRateDelay puts the p99 at its budget at a tenth of the capacity.
func getSteepRateDelay(rate int64) time.Duration {
	return time.Duration(10 * float64(rate) / testCapacity * (DefaultLatencyFactor - 1) * float64(testLatency))
}

func TestThirdCopyOverTheLatencyBudgetKeepsItsLowestRateAndReportsIt(t *testing.T) {
	link := (&testLink{getRateDelay: getSteepRateDelay}).run()
	require.Less(t, link.getMeanRate(40*time.Second, testDuration), minBackstopShare*testCapacity)
	require.True(t, link.controller.IsInConflict())
}

func TestSecondCopyOverTheLatencyBudgetReportsIt(t *testing.T) {
	require.True(t, (&testLink{getRateDelay: getSteepRateDelay, hasSecondCopy: true}).run().controller.IsInConflict())
	require.False(t, (&testLink{hasSecondCopy: true}).run().controller.IsInConflict())
}
