package transfer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCompactionCountsAgainstTheRebuildRateAndDoesNotWaitForIt(t *testing.T) {
	const keyCount, valueSize = 200, 1000
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 1)
	defer c.Close()
	n := c.Nodes[0]
	manifest := n.BuildRuns(enginetest.GenerateEntries(keyCount, valueSize, 1), enginetest.GenerateEntries(keyCount, valueSize, 2))
	start := c.Time
	const rate = 10 * keyCount * valueSize
	for _, limits := range []transfer.Limits{{Rate: rate}, {}} {
		n.SetBudget(limits)
		mergeStart := c.Time
		_, applied := n.CompactManifest(manifest).Apply(manifest)
		require.True(t, applied)
		require.LessOrEqual(t, c.Time-mergeStart, enginetest.TickInterval, "the timer of the merge's own pace takes one tick")
	}
	require.InEpsilon(t, transfer.GetTransferTime(keyCount*valueSize, rate), n.GetRateTimes()[0]-start, 0.2)
	require.InEpsilon(t, transfer.GetTransferTime(keyCount*valueSize, rate), n.GetRateTimes()[1]-start, 0.2)
}

func TestRebuildKeepsItsInboundRateWhenAHolderStops(t *testing.T) {
	const rate = 128 << 10
	c := enginetest.NewMemoryCluster(t, 4<<10, 5)
	defer c.Close()
	manifest, target := c.Nodes[0].BuildRuns(enginetest.GenerateEntries(2000, 1000, 1)), c.Nodes[4]
	for _, holder := range c.Nodes[1:4] {
		require.NoError(t, holder.FetchManifest(manifest, 0, transfer.CatchUp))
	}
	for _, n := range c.Nodes {
		n.SetBudget(transfer.Limits{Rate: rate, Floor: rate / 8})
	}
	start, sizeBySecond := c.Time, map[time.Duration]int{}
	c.Filter = func(_, _ model.NodeID, message wire.Message) bool {
		if reply, isReply := message.(*wire.BlockReply); isReply {
			for _, extent := range reply.Extents {
				sizeBySecond[c.Time.Truncate(time.Second)] += len(extent.Data)
			}
		}
		return true
	}
	// A holder that stops after it has answered a probe must not hold the budget.
	c.Nodes[0].RunAfter(time.Second, func() { c.Nodes[1].Isolated = true })

	require.NoError(t, target.FetchManifest(manifest, 0, transfer.Rebuild))
	for second, size := range sizeBySecond {
		require.LessOrEqual(t, size, rate+2*transfer.MinRebuildRequestSize, "at %v", second)
	}
	require.Less(t, c.Time-start, transfer.GetTransferTime(manifest.GetSize(), rate)*3/2)
}

func TestRebuildTakesWhatLiveBytesLeaveAndAtLeastItsFloor(t *testing.T) {
	const rate, floor = 128 << 10, 32 << 10
	for liveRate, expectedRate := range map[int64]int64{0: rate, rate / 2: rate / 2, 3 * rate: floor} {
		for _, isInbound := range []bool{false, true} {
			c := enginetest.NewMemoryCluster(t, 4<<10, 2)
			source, target := c.Nodes[0], c.Nodes[1]
			manifest := source.BuildRuns(enginetest.GenerateEntries(2000, 1000, 1))
			for _, n := range c.Nodes {
				n.SetBudget(transfer.Limits{Rate: rate, Floor: floor, Quantum: enginetest.TickInterval / transfer.BurstQuantumCount})
			}
			var chargeLive func()
			chargeLive = func() {
				if size := liveRate / int64(time.Second/enginetest.TickInterval); isInbound {
					target.ChargeLive(size, 0)
				} else {
					source.ChargeLive(0, size)
				}
				source.RunAfter(0, chargeLive)
			}
			chargeLive()
			require.NoError(t, target.FetchManifest(manifest, 0, transfer.Rebuild))
			require.InEpsilon(t, transfer.GetTransferTime(manifest.GetSize(), expectedRate), c.Time, 0.3, "live rate %d, inbound %t", liveRate, isInbound)
			c.Close()
		}
	}
}
