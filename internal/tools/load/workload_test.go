package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstsKeepTheMeanRate(t *testing.T) {
	for factor, expectedBurstCount := range map[float64]int{0: 1400, 1: 1400, 5: 5000} {
		workload, burstCount := Workload{Rate: 14_000, BurstFactor: factor}, 0
		for index := range workload.Rate {
			require.Less(t, workload.getScheduleOffset(index), workload.getScheduleOffset(index+1))
			if workload.getScheduleOffset(index) < int64(100*time.Millisecond) {
				burstCount++
			}
		}
		require.InDelta(t, expectedBurstCount, burstCount, 1)
		require.EqualValues(t, time.Second, workload.getScheduleOffset(workload.Rate))
	}
}

func TestLargeValuesHaveTheirShare(t *testing.T) {
	const putCount = 100_000
	workload, totalSize := Workload{ValueSize: 100, LargeShare: 0.05, LargeValueSize: 10_000}, 0
	for number := range uint64(putCount) {
		totalSize += workload.getValueSize(number)
	}
	require.InEpsilon(t, workload.GetMeanValueSize(), totalSize/putCount, 0.05)
}
