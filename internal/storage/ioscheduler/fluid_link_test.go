package ioscheduler

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	testCapacity, testLatency = 100e6, 3 * time.Millisecond
	testTransit               = 200 * time.Microsecond
	testWarmUp, testDuration  = 5 * time.Second, time.Minute
)

// testClock runs its timers in order when it advances.
type testClock struct {
	now    time.Duration
	timers []testTimer
}

type testTimer struct {
	dueAt    time.Duration
	callback func()
}

func (c *testClock) Now() time.Duration { return c.now }

func (c *testClock) RunAfter(delay time.Duration, callback func()) {
	index, _ := slices.BinarySearchFunc(c.timers, c.now+delay+1, func(timer testTimer, dueAt time.Duration) int { return cmp.Compare(timer.dueAt, dueAt) })
	c.timers = slices.Insert(c.timers, index, testTimer{c.now + delay, callback})
}

func (c *testClock) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.timers) > 0 && c.timers[0].dueAt <= end {
		timer := c.timers[0]
		c.timers, c.now = c.timers[1:], timer.dueAt
		timer.callback()
	}
	c.now = end
}

// testLink is a link with one live write each millisecond, and a sender that uses its whole rate.
type testLink struct {
	testClock
	scheduler     *Scheduler
	floor         int64
	hasSecondCopy bool
	// getRateDelay, which may be nil, is a cost of the rate that delays every tenth write and forms no queue.
	getRateDelay func(rate int64) time.Duration
	// getWriteDelay, which may be nil, delays writes but no transfer.
	getWriteDelay func(time.Duration) time.Duration
	// getCapacity and getOtherDelay take the time since the start of the rebuild. They may be nil.
	getCapacity   func(time.Duration) float64
	getOtherDelay func(time.Duration) time.Duration

	// rates has the rate of each millisecond, and delayedCount counts the writes that met a queue.
	rates        []int64
	delayedCount int
}

func (l *testLink) run() *testLink {
	l.scheduler = New(l)
	link, priority := &l.scheduler.Inbound, CopyPriority
	if l.hasSecondCopy {
		priority = SecondCopyPriority
	}
	var rate int64
	var backlog float64
	for elapsed := -testWarmUp; elapsed < testDuration; elapsed += time.Millisecond {
		capacity, latency := testCapacity, testLatency
		if l.getCapacity != nil {
			capacity = l.getCapacity(elapsed)
		}
		if l.getOtherDelay != nil && elapsed >= 0 {
			latency += l.getOtherDelay(elapsed)
		}
		if l.getRateDelay != nil && elapsed >= 0 && elapsed.Milliseconds()%10 == 0 {
			latency += l.getRateDelay(rate)
		}
		if elapsed >= 0 {
			backlog += float64(rate) / 1000
			l.rates = append(l.rates, rate)
		}
		carried := min(backlog, capacity/1000)
		// The transfer's windows bound the queue.
		backlog = min(backlog-carried, capacity/50)
		queueDelay := time.Duration(backlog / capacity * float64(time.Second))
		if queueDelay > testLatency/4 {
			l.delayedCount++
		}
		var writeDelay time.Duration
		if l.getWriteDelay != nil && elapsed >= 0 {
			writeDelay = l.getWriteDelay(elapsed)
		}
		if l.now = elapsed + testWarmUp; l.now%(100*time.Millisecond) == 0 {
			l.scheduler.Configure(Settings{Budget: wire.Budget{Active: elapsed >= 0, Floor: l.floor, LatencyFactor: latencyFactor}, WallTime: int64(l.now)})
		}
		l.scheduler.AddWriteLatency(latency + queueDelay + writeDelay)
		if link.CountBlocks(priority, int64(carried)); carried > 0 {
			link.NoteRequest(priority)
			link.AddTransit(latency+queueDelay-testLatency+testTransit, int64(carried))
		}
		if rate = min(link.getRate(), cmp.Or(l.scheduler.getQuota(priority), maxRate)); link.GetDelay(priority, 0) > 0 {
			rate = 0
		}
	}
	return l
}

func (l *testLink) getMeanRate(start, end time.Duration) (mean float64) {
	rates := l.rates[start.Milliseconds():end.Milliseconds()]
	for _, rate := range rates {
		mean += float64(rate) / float64(len(rates))
	}
	return mean
}

func TestControllerStaysNearTheCapacityAndDelaysFewWrites(t *testing.T) {
	link := (&testLink{floor: 1e6}).run()
	require.InEpsilon(t, 0.92*testCapacity, link.getMeanRate(3*time.Second, testDuration), 0.07)
	require.Less(t, link.delayedCount, len(link.rates)/100)
	require.False(t, link.scheduler.IsInConflict())
}

func TestControllerFollowsAChangeOfTheCapacity(t *testing.T) {
	for _, factor := range []float64{0.5, 2} {
		link := (&testLink{floor: 1e6, getCapacity: func(elapsed time.Duration) float64 {
			if elapsed < 10*time.Second {
				return testCapacity
			}
			return factor * testCapacity
		}}).run()
		require.InEpsilon(t, 0.9*factor*testCapacity, link.getMeanRate(40*time.Second, testDuration), 0.1, "factor %v", factor)
	}
}

func TestControllerKeepsItsRateThroughShortPauses(t *testing.T) {
	link := (&testLink{floor: 1e6, getOtherDelay: func(elapsed time.Duration) time.Duration {
		if elapsed%(3*time.Second) < 14*time.Millisecond {
			return 30 * time.Millisecond
		}
		return 0
	}}).run()
	require.Greater(t, link.getMeanRate(3*time.Second, testDuration), 0.85*testCapacity)
}

func TestControllerKeepsTheDeadlineAndReportsTheConflict(t *testing.T) {
	link := (&testLink{floor: 2 * testCapacity}).run()
	require.GreaterOrEqual(t, slices.Min(link.rates), link.floor)
	require.True(t, link.scheduler.IsInConflict())
}

func TestControllerIgnoresLatencyThatItDoesNotCause(t *testing.T) {
	link := (&testLink{floor: 1e6, getOtherDelay: func(time.Duration) time.Duration { return 2 * testLatency }}).run()
	require.Greater(t, link.getMeanRate(30*time.Second, testDuration), 0.8*testCapacity)
}

func TestControllerLeavesTheFloorDespiteJitterThatItDoesNotCause(t *testing.T) {
	link := (&testLink{floor: 10e6, getOtherDelay: func(elapsed time.Duration) time.Duration {
		if elapsed%(700*time.Millisecond) < 50*time.Millisecond {
			return testLatency / 3
		}
		return 0
	}}).run()
	require.Greater(t, link.getMeanRate(30*time.Second, testDuration), 0.8*testCapacity)
}

// newNoise returns delays that start with the rebuild: a shift, and a random extra that changes once in each period.
func newNoise(shift, meanExtra, period time.Duration, seed uint64) func(time.Duration) time.Duration {
	return func(elapsed time.Duration) time.Duration {
		return shift + time.Duration(float64(meanExtra)*rand.New(rand.NewPCG(seed, uint64(elapsed/period))).ExpFloat64())
	}
}

func TestNoLatencyOfAnotherCauseCollapsesTheRateOfASecondCopy(t *testing.T) {
	requireRate := func(t require.TestingT, shift, extra, period time.Duration, seed uint64) {
		link := (&testLink{hasSecondCopy: true, getOtherDelay: newNoise(shift, extra, period, seed)}).run()
		for start, minShare := range map[time.Duration]float64{5 * time.Second: 0.7, 50 * time.Second: 0.75} {
			require.Greater(t, link.getMeanRate(start, testDuration), minShare*testCapacity,
				"shift %v, extra %v, period %v, seed %d", shift, extra, period, seed)
		}
	}
	durations := []time.Duration{time.Millisecond, 16 * time.Millisecond, 128 * time.Millisecond, 512 * time.Millisecond}
	for index := range uint64(len(durations) * len(durations) * len(durations)) {
		requireRate(t, durations[index%4], durations[index/4%4]/4, durations[index/16], index)
	}
	// These two fail if a capacity that is measured without saturation is used for initialHoldTime.
	requireRate(t, 4*time.Millisecond, 16*time.Millisecond, 8*time.Millisecond, 9)
	requireRate(t, time.Millisecond, 4*time.Millisecond, 512*time.Millisecond, 8)
	propertytest.Check(t, func(t *rapid.T) {
		drawDuration := func(name string) time.Duration { return time.Millisecond << rapid.IntRange(0, 9).Draw(t, name) }
		requireRate(t, drawDuration("shift"), drawDuration("extra")/4, drawDuration("period"), rapid.Uint64Range(0, 9).Draw(t, "seed"))
	})
}

func TestSecondCopyKeepsHalfOfThePeakThroughput(t *testing.T) {
	link := (&testLink{hasSecondCopy: true, getOtherDelay: func(elapsed time.Duration) time.Duration {
		return time.Duration(max(0, elapsed.Seconds()-20) * float64(elapsed) / 100)
	}}).run()
	for start := 10 * time.Second; start < testDuration; start += 2 * time.Second {
		require.Greater(t, link.getMeanRate(start, start+2*time.Second), 0.4*testCapacity, "at %v", start)
	}
}

func TestLimiterSlowsOnlyThirdCopiesForACostThatFormsNoQueue(t *testing.T) {
	// The p99 is at its budget at half of the capacity.
	getRateDelay := func(rate int64) time.Duration {
		return time.Duration(2 * float64(rate) / testCapacity * (latencyFactor - 1) * float64(testLatency))
	}
	third := (&testLink{getRateDelay: getRateDelay}).run()
	require.InEpsilon(t, 0.5*testCapacity, third.getMeanRate(45*time.Second, testDuration), 0.15)
	second := (&testLink{getRateDelay: getRateDelay, hasSecondCopy: true}).run()
	require.Greater(t, second.getMeanRate(45*time.Second, testDuration), 0.8*testCapacity)
}

const latencyFactor = 1.2
