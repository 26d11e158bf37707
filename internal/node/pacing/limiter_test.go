package pacing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// getSteepRateDelay puts the p99 at its budget at a tenth of the capacity.
func getSteepRateDelay(rate int64) time.Duration {
	return time.Duration(10 * float64(rate) / testCapacity * (latencyFactor - 1) * float64(testLatency))
}

func TestThirdCopyMeetsALatencyBudgetFarBelowTheCapacity(t *testing.T) {
	link := (&testLink{getRateDelay: getSteepRateDelay}).run()
	require.InEpsilon(t, 0.1*testCapacity, link.getMeanRate(5*time.Second, testDuration), 0.2)
	require.False(t, link.controller.IsInConflict())
}

func TestThirdCopyOverTheLatencyBudgetKeepsItsLowestRateAndReportsIt(t *testing.T) {
	link := (&testLink{getRateDelay: func(rate int64) time.Duration { return 10 * getSteepRateDelay(rate) }}).run()
	require.InEpsilon(t, minLimit, link.getMeanRate(40*time.Second, testDuration), 0.3)
	require.True(t, link.controller.IsInConflict())
}

// A cost that a small decrease does not lower is no noise, since it ends in a pause.
func TestCostWithAThresholdIsNotMistakenForNoise(t *testing.T) {
	link := (&testLink{getRateDelay: func(rate int64) time.Duration {
		return time.Duration(min(rate/(testCapacity/4), 1)) * 10 * testLatency
	}}).run()
	require.InEpsilon(t, 0.22*testCapacity, link.getMeanRate(5*time.Second, testDuration), 0.13)
}

func TestSecondCopyOverTheLatencyBudgetReportsIt(t *testing.T) {
	require.True(t, (&testLink{getRateDelay: getSteepRateDelay, hasSecondCopy: true}).run().controller.IsInConflict())
	require.False(t, (&testLink{hasSecondCopy: true}).run().controller.IsInConflict())
}

func TestStallsThatStartWithTheRebuildDoNotCollapseItsRate(t *testing.T) {
	const stallTime, seedCount = 30 * time.Millisecond, 4
	for _, stalledShare := range []float64{0.01, 0.03, 0.1, 0.3} {
		var meanRate float64
		for seed := range uint64(seedCount) {
			link := (&testLink{getWriteDelay: func(elapsed time.Duration) time.Duration {
				if rand.New(rand.NewPCG(seed, uint64(elapsed/stallTime))).Float64() < stalledShare {
					return stallTime - elapsed%stallTime
				}
				return 0
			}}).run()
			meanRate += link.getMeanRate(5*time.Second, testDuration) / seedCount
		}
		t.Logf("stalls for %g of the time leave %.2f of the capacity", stalledShare, meanRate/testCapacity)
		assert.Greater(t, meanRate, 0.65*testCapacity)
	}
}

func TestSlowPauseUndoesOnlyTheUnconfirmedDecreases(t *testing.T) {
	for fastPauseCount, expectedLimit := range map[int]float64{0: testCapacity, 10: 0.66 * testCapacity} {
		l := limiter{quietP99s: []time.Duration{testLatency, testLatency}}
		for range 3 {
			l.addVerdict(true, testCapacity, true)
		}
		for range fastPauseCount {
			l.addQuietP99(testLatency, latencyFactor)
		}
		l.addQuietP99(2*testLatency, latencyFactor)
		require.InEpsilon(t, expectedLimit, l.limit, 0.01)
	}
}

func TestLimitRecoversQuicklyOnlyFromItsMinimum(t *testing.T) {
	for rate, expectedFactor := range map[float64]float64{minLimit: rampFactor, 8 * minLimit: increaseFactor} {
		var l limiter
		for range 2 {
			l.addVerdict(true, rate, true)
		}
		limit := l.limit
		l.addVerdict(false, limit, true)
		require.InEpsilon(t, expectedFactor*limit, l.limit, 0.001)
	}
}

// A node with constant merges has no slot without work, and pauses only every 32 s.
func TestBaselineOfAPastOverloadYieldsToFasterWritesBesideWork(t *testing.T) {
	const latencyFactor = 1.5
	for busyLatency, expectedBaseline := range map[time.Duration]time.Duration{testLatency: testLatency, 8 * testLatency: 10 * testLatency} {
		l := limiter{quietP99s: slices.Repeat([]time.Duration{10 * testLatency}, maxQuietSlotCount)}
		for slot := range 2 * busySlotCount {
			for range minWindowSampleCount {
				l.addSample(busyLatency)
			}
			now := time.Duration(slot+1) * slotDuration
			l.update(usageMark{Usage{WorkBytes: int64(now), WallTime: int64(now)}, now}, latencyFactor, testCapacity, false)
		}
		require.False(t, l.exceedsBudget(expectedBaseline*14/10, latencyFactor))
		require.True(t, l.exceedsBudget(expectedBaseline*16/10, latencyFactor), "p99 beside work %v", busyLatency)
	}
}
