package transfer_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

func TestWorkSharesTheBudgetByUrgencyAndYieldsToARebuild(t *testing.T) {
	const unit, duration = 128 << 10, time.Minute
	steps := []transfer.WorkStep{
		{Kind: transfer.TierMergeWork, Rate: 6 * unit, Floor: 3 * unit},
		{Kind: transfer.VerificationWork, Rate: 20 * unit},
		{Kind: transfer.ScrubWork, Rate: 20 * unit, Floor: 2 * unit},
	}
	for isRebuilding, expectedRates := range map[bool][]int64{false: {6, 4, 2}, true: {3, 1, 2}} {
		c := enginetest.NewMemoryCluster(t, 4<<10, 2)
		source, target := c.Nodes[0], c.Nodes[1]
		source.SetBudget(transfer.Limits{Rate: 16 * unit, Floor: 16 * unit, WorkRate: 10 * unit})
		target.SetBudget(transfer.Limits{Rate: unit / 4, Floor: unit / 4})
		if isRebuilding {
			target.Fetch(enginetest.Partition, source.BuildRuns(enginetest.GenerateEntries(4000, 1000, 1)), 0, transfer.Rebuild, func(error) {})
		}
		sizes := make([]int64, len(steps))
		for index, step := range steps {
			var runStep func()
			runStep = func() {
				step.Size = 4 * unit
				sizes[index] += step.Size
				source.PaceWork(step, runStep)
			}
			runStep()
		}
		c.RunFor(duration)
		for index, rate := range expectedRates {
			require.InEpsilon(t, float64(rate*unit)*duration.Seconds(), sizes[index], 0.1, "step %+v, rebuild %t", steps[index], isRebuilding)
		}
		c.Close()
	}
}

func TestMergedTablesWaitForTheBudgetForABoundedTime(t *testing.T) {
	for rate, expected := range map[int64]time.Duration{400e3: 5 * time.Second, 20e3: 15 * time.Second} {
		c := enginetest.NewMemoryCluster(t, 4<<10, 2)
		manifest := c.Nodes[0].BuildRuns(enginetest.GenerateEntries(2000, 1000, 1))
		for _, n := range c.Nodes {
			n.SetBudget(transfer.Limits{Rate: rate, Floor: rate, Quantum: enginetest.TickInterval})
		}
		require.NoError(t, c.Nodes[1].FetchManifest(manifest, 0, transfer.MergedTables))
		require.InEpsilon(t, expected, c.Time, 0.2)
		require.False(t, c.Nodes[0].IsRebuilding())
		require.Zero(t, c.Nodes[1].GetStats().BytesCopied)
		c.Close()
	}
}

func TestPauseStopsPacedBlocksAndWork(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, 4<<10, 2)
	defer c.Close()
	manifest := c.Nodes[0].BuildRuns(enginetest.GenerateEntries(20, 1000, 1))
	for _, n := range c.Nodes {
		n.SetBudget(transfer.Limits{Rate: 1e9, Floor: 1e9, QuietUntil: 2 * time.Second})
	}
	var resumedAt time.Duration
	c.Nodes[0].PaceWork(transfer.WorkStep{Size: 1}, func() { resumedAt = c.Time })
	require.NoError(t, c.Nodes[1].FetchManifest(manifest, 0, transfer.Rebuild))
	require.InEpsilon(t, 2*time.Second, c.Time, 0.2)
	c.RunFor(time.Second)
	require.InEpsilon(t, 2*time.Second, resumedAt, 0.2)
}

func TestRequestedScrubStartsSlowlyOnlyBesideLiveWrites(t *testing.T) {
	const floor, rate = 1 << 20, 8 << 20
	// The expected sizes are the integrals of the rate over 3 s, and over the next 7 s.
	for hasLiveWrites, expectedSizes := range map[bool][2]float64{true: {7 / math.Ln2 * floor, 7 * rate}, false: {3 * rate, 7 * rate}} {
		c := enginetest.NewMemoryCluster(t, 4<<10, 1)
		c.Nodes[0].SetBudget(transfer.Limits{HasLiveWrites: hasLiveWrites})
		step, size := transfer.WorkStep{Kind: transfer.RequestedScrubWork, Size: floor, Rate: rate, Floor: floor}, int64(0)
		var runStep func()
		runStep = func() {
			size += step.Size
			c.Nodes[0].PaceWork(step, runStep)
		}
		runStep()
		for index, duration := range []time.Duration{3 * time.Second, 7 * time.Second} {
			c.RunFor(duration)
			require.InEpsilon(t, expectedSizes[index], size, 0.2)
			size = 0
		}
		c.Close()
	}
}
