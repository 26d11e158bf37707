package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

func TestTablesStayUntilRetainOmitsThem(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 1)
	defer c.Close()
	n, entries := c.Nodes[0], enginetest.GenerateEntries(20, 50, 1)
	committed := n.BuildManifest(nil, entries)
	prepared := n.BuildManifest(committed, enginetest.GenerateEntries(40, 50, 2))
	require.NotContains(t, prepared.Files, committed.Files[0])

	n.Retain(enginetest.Partition, []*model.Manifest{committed, prepared})
	n.Retain(enginetest.Partition+1, nil)
	require.Len(t, n.ListFiles(), 2)
	n.Retain(enginetest.Partition, []*model.Manifest{committed})
	require.False(t, n.HasFiles(enginetest.Partition, prepared))
	require.Len(t, n.ListFiles(), 1)
	n.Restart().RequireContent(committed, enginetest.ComputeContent(entries))
}

func TestRetainDefersFilesThatReadsUse(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 1)
	defer c.Close()
	n, entries := c.Nodes[0], enginetest.GenerateEntries(20, 50, 1)
	manifest := n.BuildManifest(nil, entries)
	c.RunCall(func(finish func()) {
		n.Lookup(enginetest.Partition, manifest, entries[0].Key, func(version table.Version, err error) {
			require.NoError(t, err)
			require.Equal(t, entries[0].Value, version.Value)
			finish()
		})
		n.Retain(enginetest.Partition, nil)
	})
	require.Empty(t, n.ListFiles())
	require.Zero(t, n.GetStats().TableBytes)
}

func TestRetainSparesRunningBuild(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 1)
	defer c.Close()
	n, older, newer := c.Nodes[0], enginetest.GenerateEntries(200, 50, 1), enginetest.GenerateEntries(5, 50, 2)
	request := engine.BuildRequest{
		Base: n.BuildManifest(nil, older), Entries: newer, ID: c.AllocateID(), Time: 9, Position: model.Position{Decree: 5},
	}
	var manifest *model.Manifest
	n.Build(enginetest.Partition, request, func(result *model.Manifest, err error) {
		require.NoError(t, err)
		manifest = result
	})
	for manifest == nil {
		n.Retain(enginetest.Partition, nil)
		c.RunStep()
	}
	require.Len(t, n.ListFiles(), 2)
	require.Equal(t, model.Manifest{Position: request.Position, Time: 9, Files: manifest.Files, ErasedBelow: 1}, *manifest)
	n.RequireContent(manifest, enginetest.ComputeContent(older, newer))
}

func TestRetainDeletesPartialFiles(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 2)
	startFetch(c.Nodes[1], manifest, transfer.CatchUp)
	runUntilCopied(c.Nodes[1], manifest.Files[0].Size/2)
	n := c.Nodes[1].Restart()
	require.Len(t, n.ListFiles(), 1)
	n.Retain(enginetest.Partition, nil)
	require.Empty(t, n.ListFiles())
}

func TestReadQueueIsBounded(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 1)
	defer c.Close()
	errorCounts := map[error]int{}
	for range 2 * transfer.MaxQueuedTaskCount {
		c.Nodes[0].Lookup(enginetest.Partition, nil, nil, func(_ table.Version, err error) { errorCounts[err]++ })
	}
	c.RunFor(0)
	require.Positive(t, errorCounts[engine.ErrOverloaded])
	require.Equal(t, 2*transfer.MaxQueuedTaskCount, errorCounts[nil]+errorCounts[engine.ErrOverloaded])
}

func TestAbandonedFetchLeavesOnlyTheFilesThatAreKept(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 2)
	defer c.Close()
	var manifests [4]*model.Manifest
	for index := range manifests {
		manifests[index] = c.Nodes[0].BuildManifest(nil, enginetest.GenerateEntries(1000, 1000, byte(index)))
	}
	n, finished, pending, abandoned := c.Nodes[1], manifests[0], manifests[1], &model.Manifest{}
	for _, manifest := range manifests {
		abandoned.Files = append(abandoned.Files, manifest.Files...)
	}
	require.NoError(t, n.FetchManifest(finished, 0, transfer.CatchUp))
	cancel := n.Fetch(enginetest.Partition, abandoned, 0, transfer.CatchUp, func(error) { require.Fail(t, "the fetch has finished") })
	c.RunUntil(func() bool { return len(n.Store.ListFiles(enginetest.Partition)) == len(manifests) })
	cancel()
	n.DeleteAbandonedFiles(enginetest.Partition, []*model.Manifest{pending})
	require.Len(t, n.ListFiles(), 2)
	n.DeleteAbandonedFiles(enginetest.Partition, nil)
	require.Len(t, n.ListFiles(), 1)
	require.True(t, n.HasFiles(enginetest.Partition, finished))
}
