package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

func TestOneOutageCountsAsOneTimeoutOfAHolder(t *testing.T) {
	image, manifest := buildImage(t, testBlockSize, generateEntries(16, 100, 1))
	c := cloneCluster(t, image, 3)
	defer c.close()
	for _, n := range c.nodes[:2] {
		n.damageBlock(manifest.Files[0], 0)
		n.damageBlock(manifest.Files[0], 2)
	}
	// Node 1 reports block 2 as damaged late, so the two requests that node 2 loses expire in different ticks.
	var delayed *proto.BlockReply
	c.filter = func(from, to proto.NodeID, message proto.Message) bool {
		if reply, isReply := message.(*proto.BlockReply); isReply && from == 1 && to == 0 && reply.First == 2 {
			delayed = reply
			return false
		}
		request, isRequest := message.(*proto.BlockRequest)
		return !isRequest || to != 2 || request.Count == 0
	}
	finished := false
	scrub := c.nodes[0].Scrub(func(proto.PartitionID) *proto.Manifest { return manifest },
		[]proto.PartitionID{testPartition}, false, func() { finished = true })
	c.runFor(3 * tickInterval)
	c.nodes[0].HandleMessage(1, delayed)
	c.runFor(0)
	c.filter = nil
	// The second request is still unanswered when node 2 has supplied the block of the first.
	c.runUntil(func() bool { return finished })
	require.Zero(t, scrub.GetCounts().Unrepairable)
}

func TestScrubAsksAHolderThatARunningRepairGivesUpOn(t *testing.T) {
	entries := generateEntries(16, 100, 1)
	image, manifest := buildImage(t, testBlockSize, entries)
	c := cloneCluster(t, image, 2)
	defer c.close()
	c.nodes[0].damageBlock(manifest.Files[0], 0)
	c.nodes[1].isolated = true
	c.nodes[0].Get(testPartition, manifest, entries[0].Key, func([]byte, bool, error) {})
	c.runFor(urgentSilenceTimeout - tickInterval)
	c.nodes[1].isolated = false
	require.Zero(t, c.nodes[0].scrubManifest(manifest, false).Unrepairable)
}
