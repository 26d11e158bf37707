package ioscheduler

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// testNode is a Scheduler with a write in each millisecond, if hasLiveWrites.
type testNode struct {
	testClock
	*Scheduler
	hasLiveWrites bool
	// onTick, if not nil, runs after each write.
	onTick func()
}

func newTestNode(budget wire.Budget, hasLiveWrites bool) *testNode {
	n := &testNode{hasLiveWrites: hasLiveWrites}
	n.Scheduler = New(n)
	var tick func()
	tick = func() {
		n.RunAfter(time.Millisecond, tick)
		if n.Configure(Settings{Budget: budget, WallTime: int64(n.now)}); n.hasLiveWrites {
			n.AddWriteLatency(testLatency)
		}
		if n.onTick != nil {
			n.onTick()
		}
	}
	tick()
	return n
}

// repeatStep returns the total size of the steps so far.
func (n *testNode) repeatStep(step WorkStep) (size *int64) {
	size = new(int64)
	var runStep func()
	runStep = func() {
		*size += step.Size
		n.PaceWork(step, runStep)
	}
	runStep()
	return size
}

func TestWorkSharesTheLimitByUrgencyAndYieldsToARebuild(t *testing.T) {
	const unit, duration = 128 << 10, time.Minute
	steps := []WorkStep{
		{Kind: TierMergeWork, Size: 4 * unit, Rate: 6 * unit, Floor: 3 * unit},
		{Kind: VerificationWork, Size: 4 * unit, Rate: 20 * unit},
		{Kind: ScrubWork, Size: 4 * unit, Rate: 20 * unit, Floor: 2 * unit},
	}
	for isRebuilding, expectedRates := range map[bool][]int64{false: {6, 4, 2}, true: {3, 1, 2}} {
		n := newTestNode(wire.Budget{FixedRate: 16 * unit}, true)
		n.onTick = func() {
			if n.latency.limit, n.latency.isRamping = 10*unit, false; isRebuilding {
				n.Outbound.NoteRequest(CopyPriority)
			}
		}
		n.onTick()
		var sizes []*int64
		for _, step := range steps {
			sizes = append(sizes, n.repeatStep(step))
		}
		n.runFor(duration)
		for index, rate := range expectedRates {
			require.InEpsilon(t, float64(rate*unit)*duration.Seconds(), *sizes[index], 0.1, "step %+v, rebuild %t", steps[index], isRebuilding)
		}
	}
}

func TestPauseStopsWorkAndAllButTheUrgentBlocks(t *testing.T) {
	n := newTestNode(wire.Budget{LatencyFactor: latencyFactor}, true)
	n.latency.isPaused = true
	var resumedAt time.Duration
	n.PaceWork(WorkStep{Size: 1}, func() { resumedAt = n.now })
	for priority, expectedDelay := range map[Priority]time.Duration{
		CopyPriority: slotDuration, MergePriority: slotDuration, SecondCopyPriority: 0, CheckpointPriority: 0,
	} {
		require.Equal(t, expectedDelay, n.Inbound.GetDelay(priority, 0), "priority %d", priority)
	}
	n.runFor(time.Second)
	require.Equal(t, slotDuration, resumedAt)
}

func TestRequestedScrubStartsSlowlyOnlyBesideLiveWrites(t *testing.T) {
	const floor, rate = 1 << 20, 8 * initialLimit
	// The limit needs six slots to reach the rate.
	rampSize := initialLimit * slotDuration.Seconds() * (math.Pow(rampFactor, 6) - 1) / (rampFactor - 1)
	for hasLiveWrites, expectedSizes := range map[bool][2]float64{true: {rampSize, 7 * rate}, false: {1.5 * rate, 7 * rate}} {
		n := newTestNode(wire.Budget{LatencyFactor: latencyFactor}, hasLiveWrites)
		size := n.repeatStep(WorkStep{Kind: RequestedScrubWork, Size: floor / 2, Rate: rate, Floor: floor})
		for index, duration := range []time.Duration{6 * slotDuration, 7 * time.Second} {
			n.runFor(duration)
			require.InEpsilon(t, expectedSizes[index], *size, 0.2)
			*size = 0
		}
	}
}

func TestOutputOfMergesGetsTheRateThatLowSpaceNeeds(t *testing.T) {
	for shippingRate, expectedRate := range map[int64]int64{0: minShippingRate, 3 * minShippingRate: 3 * minShippingRate} {
		n := newTestNode(wire.Budget{}, true)
		n.Configure(Settings{ShippingRate: shippingRate})
		n.Outbound.NoteRequest(MergePriority)
		require.Equal(t, expectedRate, n.getQuota(MergePriority))
	}
}

// The live bytes of each second come in its first tenth.
func TestBlocksYieldToBurstsOfLiveBytesAndKeepTheirFloor(t *testing.T) {
	const floor, duration = 2 * initialRate, 20 * time.Second
	for _, liveRate := range []int64{floor / 8, floor / 2, 3 * floor} {
		n := newTestNode(wire.Budget{Floor: floor}, false)
		var size, sizeInBursts int64
		n.onTick = func() {
			isBurst := n.now%time.Second < time.Second/10
			if isBurst {
				n.Outbound.ChargeLive(liveRate / 100)
			}
			for n.Outbound.GetDelay(CopyPriority, n.Outbound.GetBurstTime()) <= 0 {
				n.Outbound.OccupyLink(MinRequestSize)
				if size += MinRequestSize; isBurst {
					sizeInBursts += MinRequestSize
				}
			}
		}
		n.runFor(duration)
		require.Greater(t, float64(size), 0.95*floor*duration.Seconds(), "live rate %d", liveRate)
		require.Less(t, sizeInBursts, size/100, "live rate %d", liveRate)
	}
}
