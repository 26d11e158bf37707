package ioscheduler

import (
	"math/rand/v2"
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
	require.False(t, link.scheduler.IsInConflict())
}

func TestThirdCopyOverTheLatencyBudgetKeepsItsLowestRateAndReportsIt(t *testing.T) {
	link := (&testLink{getRateDelay: func(rate int64) time.Duration { return 10 * getSteepRateDelay(rate) }}).run()
	require.InEpsilon(t, minLimit, link.getMeanRate(40*time.Second, testDuration), 0.3)
	require.True(t, link.scheduler.IsInConflict())
}

// A cost that a small decrease does not lower is no noise, since it ends in a pause.
func TestCostWithAThresholdIsNotMistakenForNoise(t *testing.T) {
	link := (&testLink{getRateDelay: func(rate int64) time.Duration {
		return time.Duration(min(rate/(testCapacity/4), 1)) * 10 * testLatency
	}}).run()
	require.InEpsilon(t, 0.22*testCapacity, link.getMeanRate(5*time.Second, testDuration), 0.13)
}

func TestSecondCopyOverTheLatencyBudgetReportsIt(t *testing.T) {
	require.True(t, (&testLink{getRateDelay: getSteepRateDelay, hasSecondCopy: true}).run().scheduler.IsInConflict())
	require.False(t, (&testLink{hasSecondCopy: true}).run().scheduler.IsInConflict())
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

// endTestSlot ends a slot in which work ran at rate, and every write took latency.
func endTestSlot(l *latencyLoop, rate float64, latency time.Duration) {
	end := l.start
	end.now, end.hasLiveWrites, end.mayPause, end.latencyFactor = end.now+slotDuration, true, true, latencyFactor
	end.wallTime, end.backgroundBytes = end.now, end.backgroundBytes+int64(rate*slotDuration.Seconds())
	for range minSampleCount {
		l.addSample(end.now, latency)
	}
	l.endSlot(end)
	l.isPaused = false
}

func endTestPause(l *latencyLoop, latency time.Duration) {
	l.isPaused = true
	endTestSlot(l, 0, latency)
}

func TestSlowPauseUndoesOnlyTheUnconfirmedDecreases(t *testing.T) {
	for fastPauseCount, expectedLimit := range map[int]float64{0: testCapacity, 1: decreaseFactor * decreaseFactor * testCapacity} {
		l := latencyLoop{limit: testCapacity}
		endTestPause(&l, testLatency)
		for range 3 {
			endTestSlot(&l, l.limit, 2*testLatency)
		}
		for range fastPauseCount {
			endTestPause(&l, testLatency)
		}
		endTestPause(&l, 2*testLatency)
		require.InEpsilon(t, expectedLimit, l.limit, 0.01)
	}
}

func TestLimitRecoversQuicklyOnlyFromItsMinimum(t *testing.T) {
	for rate, expectedFactor := range map[float64]float64{minLimit: rampFactor, 8 * minLimit: increaseFactor} {
		l := latencyLoop{limit: rate}
		endTestPause(&l, testLatency)
		for range 2 {
			endTestSlot(&l, rate, 2*testLatency)
		}
		limit := l.limit
		endTestSlot(&l, limit, testLatency)
		require.InEpsilon(t, expectedFactor*limit, l.limit, 0.001)
	}
}

// A node with constant merges has no slot without work, and pauses only every 32 s.
func TestBaselineOfAPastOverloadYieldsToFasterWritesBesideWork(t *testing.T) {
	for _, busyLatency := range []time.Duration{testLatency, 8 * testLatency} {
		l := newLatencyLoop()
		for range quietSlotCount {
			endTestPause(&l, 10*testLatency)
		}
		for range recentSlotCount {
			endTestSlot(&l, testCapacity, busyLatency)
		}
		require.False(t, l.exceedsBudget(busyLatency*11/10, latencyFactor))
		require.True(t, l.exceedsBudget(busyLatency*13/10, latencyFactor), "p99 beside work %v", busyLatency)
	}
}

func TestUnusedLimitReturnsToItsInitialValue(t *testing.T) {
	l := latencyLoop{limit: testCapacity}
	for range time.Minute / slotDuration {
		endTestSlot(&l, 0, testLatency)
	}
	require.InEpsilon(t, initialLimit, l.limit, 0.05)
	require.True(t, l.isRamping)
}
