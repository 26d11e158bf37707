package rebuild

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	testCapacity, testLatency = 100e6, 3 * time.Millisecond
	testWarmUp, testDuration  = 5 * time.Second, time.Minute
)

// testLink is a link with one live write each millisecond, and a sender that uses its whole rate.
type testLink struct {
	controller Controller
	floor      int64
	// getCapacity and getOtherDelay take the time since the start of the rebuild. They may be nil.
	getCapacity   func(time.Duration) float64
	getOtherDelay func(time.Duration) time.Duration

	// rates has the rate of each millisecond, and delayedCount counts the writes that met a queue.
	rates        []int64
	delayedCount int
}

func (l *testLink) run() *testLink {
	var usage Usage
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
		if elapsed >= 0 {
			backlog += float64(rate) / 1000
			l.rates = append(l.rates, rate)
		}
		carried := min(backlog, capacity/1000)
		// The transfer's windows bound the queue.
		backlog, usage.InboundBytes = min(backlog-carried, capacity/50), usage.InboundBytes+int64(carried)
		queueDelay := time.Duration(backlog / capacity * float64(time.Second))
		if queueDelay > testLatency/4 {
			l.delayedCount++
		}
		l.controller.AddSample(latency + queueDelay)
		if now := elapsed + testWarmUp; l.controller.IsUpdateDue(now) {
			rate = l.controller.UpdateRate(now, proto.Budget{Active: elapsed >= 0, Floor: l.floor, LatencyFactor: DefaultLatencyFactor}, usage)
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
	require.False(t, link.controller.IsInConflict())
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
	atFloor := slices.DeleteFunc(slices.Clone(link.rates), func(rate int64) bool { return rate < link.floor })
	require.Greater(t, len(atFloor), len(link.rates)*85/100, "only the probes run below the floor")
	require.True(t, link.controller.IsInConflict())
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
