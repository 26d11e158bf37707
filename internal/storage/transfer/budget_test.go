package transfer_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRebuildKeepsItsInboundRateWhenAHolderStops(t *testing.T) {
	const rate = 128 << 10
	c := enginetest.NewMemoryCluster(t, 4<<10, 5)
	defer c.Close()
	manifest, target := c.Nodes[0].BuildRuns(enginetest.GenerateEntries(2000, 1000, 1)), c.Nodes[4]
	for _, holder := range c.Nodes[1:4] {
		require.NoError(t, holder.FetchManifest(manifest, 0, transfer.CatchUp))
	}
	for _, n := range c.Nodes {
		n.SetBudget(ioscheduler.Settings{Budget: wire.Budget{FixedRate: rate}})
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
		require.LessOrEqual(t, size, rate+2*ioscheduler.MinRequestSize, "at %v", second)
	}
	require.Less(t, c.Time-start, ioscheduler.GetTransferTime(manifest.GetSize(), rate)*3/2)
}

func TestMergedTablesWaitForTheSchedulerForABoundedTime(t *testing.T) {
	// Each reply takes its time on a link of this rate. The requests of a Checkpoint have no Priority.
	for rate, isPacedToTheEnd := range map[int64]bool{400e3: true, 100e3: false} {
		c := enginetest.NewMemoryCluster(t, 4<<10, 2)
		manifest := c.Nodes[0].BuildRuns(enginetest.GenerateEntries(2000, 1000, 1))
		var linkFreeAt, firstUnpacedAt time.Duration
		c.Filter = func(from, to model.NodeID, message wire.Message) bool {
			request, isRequest := message.(*wire.BlockRequest)
			if !isRequest || request.Count == 0 {
				return true
			}
			if request.Priority == 0 {
				firstUnpacedAt = cmp.Or(firstUnpacedAt, c.Time)
				return true
			}
			linkFreeAt = max(linkFreeAt, c.Time) + ioscheduler.GetTransferTime(request.Count*request.File.BlockSize, rate)
			c.Nodes[to].RunAfter(linkFreeAt-c.Time, func() { c.Nodes[to].HandleMessage(from, message) })
			return false
		}
		require.NoError(t, c.Nodes[1].FetchManifest(manifest, 0, transfer.MergedTables))
		if isPacedToTheEnd {
			require.Zero(t, firstUnpacedAt)
		} else {
			require.InEpsilon(t, 15*time.Second, firstUnpacedAt, 0.05)
			require.InEpsilon(t, 15*time.Second, c.Time, 0.2)
		}
		require.False(t, c.Nodes[0].Scheduler.IsCopying())
		require.Zero(t, c.Nodes[1].GetStats().BytesCopied)
		c.Close()
	}
}

func TestOnlyAFormerCopyBesideLiveWritesIsDeletedAtTheSchedulersPace(t *testing.T) {
	for name, variant := range map[string]struct{ hasLiveWrites, keepsATable, isPaced bool }{
		"former copy": {hasLiveWrites: true, isPaced: true}, "idle node": {}, "merged tables": {hasLiveWrites: true, keepsATable: true},
	} {
		c := enginetest.NewMemoryCluster(t, 4<<10, 1)
		n := c.Nodes[0]
		n.BuildRuns(enginetest.GenerateEntries(2000, 1000, 1))
		keep := []*model.Manifest{nil}
		if variant.keepsATable {
			keep[0] = n.BuildRuns(enginetest.GenerateEntries(1, 1000, 1))
		}
		if variant.hasLiveWrites {
			n.Scheduler.AddWriteLatency(time.Millisecond)
		}
		n.Retain(enginetest.Partition, keep)
		c.RunFor(0)
		keptCount := len(transfer.ReplaceNil(keep[0]).Files)
		require.Equal(t, variant.isPaced, len(n.ListFiles()) > keptCount, name)
		c.RunFor(enginetest.TickInterval)
		require.Len(t, n.ListFiles(), keptCount, name)
		c.Close()
	}
}
