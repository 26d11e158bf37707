package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

func TestTablesStayUntilRetainOmitsThem(t *testing.T) {
	c := newMemoryCluster(t, testBlockSize, 1)
	defer c.close()
	n, entries := c.nodes[0], generateEntries(20, 50, 1)
	committed := n.buildManifest(nil, entries)
	prepared := n.buildManifest(committed, generateEntries(40, 50, 2))
	require.NotContains(t, prepared.Files, committed.Files[0])

	n.Retain(testPartition, []*proto.Manifest{committed, prepared})
	n.Retain(testPartition+1, nil)
	require.Len(t, n.listFiles(), 2)
	n.Retain(testPartition, []*proto.Manifest{committed})
	require.False(t, n.HasFiles(testPartition, prepared))
	require.Len(t, n.listFiles(), 1)
	n.restart().requireContent(committed, computeContent(entries))
}

func TestRetainDefersFilesThatReadsUse(t *testing.T) {
	c := newMemoryCluster(t, testBlockSize, 1)
	defer c.close()
	n, entries := c.nodes[0], generateEntries(20, 50, 1)
	manifest := n.buildManifest(nil, entries)
	c.runCall(func(finish func()) {
		n.Get(testPartition, manifest, entries[0].Key, func(value []byte, _ bool, err error) {
			require.NoError(t, err)
			require.Equal(t, entries[0].Value, value)
			finish()
		})
		n.Retain(testPartition, nil)
	})
	require.Empty(t, n.listFiles())
	require.Zero(t, n.GetStats().TableBytes)
}

func TestRetainSparesRunningBuild(t *testing.T) {
	c := newMemoryCluster(t, testBlockSize, 1)
	defer c.close()
	n, older, newer := c.nodes[0], generateEntries(200, 50, 1), generateEntries(5, 50, 2)
	request := BuildRequest{
		Base: n.buildManifest(nil, older), Entries: newer, ID: c.allocateID(), Time: 9, Position: proto.Position{Decree: 5},
	}
	var manifest *proto.Manifest
	n.Build(testPartition, request, func(result *proto.Manifest, err error) {
		require.NoError(t, err)
		manifest = result
	})
	for manifest == nil {
		n.Retain(testPartition, nil)
		c.runStep()
	}
	require.Len(t, n.listFiles(), 2)
	require.Equal(t, proto.Manifest{Position: request.Position, Time: 9, Files: manifest.Files}, *manifest)
	n.requireContent(manifest, computeContent(older, newer))
}

func TestRetainDeletesPartialFiles(t *testing.T) {
	c, manifest := newLargeTable(t, 2)
	c.nodes[1].startFetch(manifest, CatchUp)
	c.nodes[1].runUntilCopied(manifest.Files[0].Size / 2)
	n := c.nodes[1].restart()
	require.Len(t, n.listFiles(), 1)
	n.Retain(testPartition, nil)
	require.Empty(t, n.listFiles())
}

func TestReadQueueIsBounded(t *testing.T) {
	c := newMemoryCluster(t, testBlockSize, 1)
	defer c.close()
	errorCounts := map[error]int{}
	for range 2 * maxQueuedTaskCount {
		c.nodes[0].Get(testPartition, nil, nil, func(_ []byte, _ bool, err error) { errorCounts[err]++ })
	}
	c.runFor(0)
	require.Positive(t, errorCounts[ErrOverloaded])
	require.Equal(t, 2*maxQueuedTaskCount, errorCounts[nil]+errorCounts[ErrOverloaded])
}
