package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

func TestCompactionCountsAgainstTheBudgetAndDoesNotWait(t *testing.T) {
	const keyCount, valueSize = 200, 1000
	c := newMemoryCluster(t, testBlockSize, 1)
	defer c.close()
	n := c.nodes[0]
	manifest := n.buildRuns(generateEntries(keyCount, valueSize, 1), generateEntries(keyCount, valueSize, 2))
	n.SetBudget(0, 0)
	inboundBefore, outboundBefore := n.GetBackgroundBytes()
	start := c.now

	_, applied := n.compactManifest(manifest).Apply(manifest)
	require.True(t, applied)
	require.Equal(t, start, c.now)
	inbound, outbound := n.GetBackgroundBytes()
	require.InEpsilon(t, keyCount*valueSize, inbound-inboundBefore, 0.2)
	require.InEpsilon(t, keyCount*valueSize, outbound-outboundBefore, 0.2)
}

func TestRebuildKeepsItsInboundRateWhenAHolderStops(t *testing.T) {
	const rate = 128 << 10
	c := newMemoryCluster(t, 4<<10, 5)
	defer c.close()
	manifest, target := c.nodes[0].buildRuns(generateEntries(2000, 1000, 1)), c.nodes[4]
	for _, holder := range c.nodes[1:4] {
		require.NoError(t, holder.fetchManifest(manifest, 0, CatchUp))
	}
	for _, n := range c.nodes {
		n.SetBudget(rate, rate/8)
	}
	start, sizeBySecond := c.now, map[time.Duration]int{}
	c.filter = func(_, _ proto.NodeID, message proto.Message) bool {
		if reply, isReply := message.(*proto.BlockReply); isReply {
			for _, extent := range reply.Extents {
				sizeBySecond[c.now.Truncate(time.Second)] += len(extent.Data)
			}
		}
		return true
	}
	// A holder that stops after it has answered a probe must not hold the budget.
	c.nodes[0].runAfter(time.Second, func() { c.nodes[1].isolated = true })

	require.NoError(t, target.fetchManifest(manifest, 0, Rebuild))
	for second, size := range sizeBySecond {
		require.LessOrEqual(t, size, rate+2*minRebuildRequestSize, "at %v", second)
	}
	require.Less(t, c.now-start, getTransferTime(manifest.GetSize(), rate)*3/2)
}
