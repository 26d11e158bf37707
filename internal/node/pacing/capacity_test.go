package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCapacityThatIsMostlyLiveTrafficIsHeldBrieflyAtFirst(t *testing.T) {
	const liveRate = 2 << 20
	for spareRate, expectedHoldTimes := range map[float64][]time.Duration{
		minRate:         {time.Second, 2 * time.Second, 4 * time.Second},
		2 * initialRate: {time.Second, 20 * time.Second, 40 * time.Second},
	} {
		var estimator capacityEstimator
		for _, expected := range expectedHoldTimes {
			estimator.startSearch(0)
			estimator.holdCapacity(0, liveRate+spareRate, liveRate, 0)
			require.Equal(t, expected, estimator.holdTime)
		}
	}
}
