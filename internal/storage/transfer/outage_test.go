package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestOneOutageCountsAsOneTimeoutOfAHolder(t *testing.T) {
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, enginetest.GenerateEntries(16, 100, 1))
	c := enginetest.CloneCluster(t, image, 3)
	defer c.Close()
	for _, n := range c.Nodes[:2] {
		n.DamageBlock(manifest.Files[0], 0)
		n.DamageBlock(manifest.Files[0], 2)
	}
	// Node 1 reports block 2 as damaged late, so the two requests that node 2 loses expire in different ticks.
	var delayed *wire.BlockReply
	c.Filter = func(from, to model.NodeID, message wire.Message) bool {
		if reply, isReply := message.(*wire.BlockReply); isReply && from == 1 && to == 0 && reply.First == 2 {
			delayed = reply
			return false
		}
		request, isRequest := message.(*wire.BlockRequest)
		return !isRequest || to != 2 || request.Count == 0
	}
	finished := false
	scrub := c.Nodes[0].Scrub(func(model.PartitionID) *model.Manifest { return manifest },
		[]model.PartitionID{enginetest.Partition}, false, func() { finished = true })
	c.RunFor(3 * enginetest.TickInterval)
	c.Nodes[0].HandleMessage(1, delayed)
	c.RunFor(0)
	c.Filter = nil
	// The second request is still unanswered when node 2 has supplied the block of the first.
	c.RunUntil(func() bool { return finished })
	require.Zero(t, scrub.GetCounts().Unrepairable)
}

func TestScrubAsksAHolderThatARunningRepairGivesUpOn(t *testing.T) {
	entries := enginetest.GenerateEntries(16, 100, 1)
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, entries)
	c := enginetest.CloneCluster(t, image, 2)
	defer c.Close()
	c.Nodes[0].DamageBlock(manifest.Files[0], 0)
	c.Nodes[1].Isolated = true
	c.Nodes[0].Lookup(enginetest.Partition, manifest, entries[0].Key, func(table.Version, error) {})
	c.RunFor(transfer.UrgentSilenceTimeout - enginetest.TickInterval)
	c.Nodes[1].Isolated = false
	require.Zero(t, c.Nodes[0].ScrubManifest(manifest, false).Unrepairable)
}
