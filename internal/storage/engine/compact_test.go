package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

func TestCompactionLeavesAFileWithLostRecordsAlone(t *testing.T) {
	deletion := []model.Entry{{Kind: model.EntryDelete, Key: []byte("key00000001")}}
	runs := [][]model.Entry{enginetest.GenerateEntries(80, 20, 1), enginetest.GenerateEntries(80, 60, 2), enginetest.GenerateEntries(1, 10, 3), deletion}
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, runs...)
	c := enginetest.CloneCluster(t, image, 2)
	defer c.Close()
	n, content := c.Nodes[0], enginetest.ComputeContent(runs...)
	for _, holder := range c.Nodes {
		holder.DamageBlock(manifest.Files[2], 0)
	}
	require.True(t, engine.CompactionRequest{Manifest: manifest}.IsDue())

	c.Nodes[1].Isolated = true
	_, applied := n.CompactManifest(manifest).Apply(manifest)
	require.False(t, applied)
	require.Len(t, n.ListFiles(), len(manifest.Files))
	lost := n.GetLostBlocks(enginetest.Partition, manifest)
	require.Len(t, lost, 1)

	c.Nodes[1].Isolated = false
	c.RunFor(2 * transfer.LostRetryInterval)
	_, applied = n.CompactManifest(manifest).Apply(manifest)
	require.False(t, applied)
	require.Len(t, n.ListFiles(), len(manifest.Files))

	n = n.Restart()
	require.EqualValues(t, 1, n.ScrubManifest(manifest, false).Unrepairable)
	require.Equal(t, lost, n.GetLostBlocks(enginetest.Partition, manifest))
	damagedKeys := n.RequireValuesOrDamage(manifest, content)
	require.Equal(t, "key00000002", damagedKeys[0], "newer writes inside the range are served")
	_, found, err := n.GetValue(manifest, "key00000001")
	require.NoError(t, err)
	require.False(t, found)
	pairs, err := n.ScanPairs(manifest, string(lost[0].Keys.End)+"\x00", 1000)
	require.NoError(t, err)
	require.Len(t, pairs, len(content)-len(damagedKeys)-1)

	manifest = n.BuildManifest(manifest, nil, lost...)
	for _, key := range damagedKeys {
		delete(content, key)
	}
	n.RequireContent(manifest, content)
	manifest, _ = n.CompactManifest(manifest).Apply(manifest)
	n.RequireContent(manifest, content)
	require.Empty(t, manifest.Gaps)
}

func TestCompactionRepairsInputsInline(t *testing.T) {
	runs := [][]model.Entry{enginetest.GenerateEntries(80, 60, 1), enginetest.GenerateEntries(80, 60, 2)}
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, runs...)
	c := enginetest.CloneCluster(t, image, 2)
	defer c.Close()
	n := c.Nodes[0]
	for block := range int64(10) {
		n.DamageBlock(manifest.Files[block%2], 2*block)
	}
	manifest, applied := n.CompactManifest(manifest).Apply(manifest)
	require.True(t, applied)
	require.EqualValues(t, 10*enginetest.BlockSize, n.GetStats().BytesCopied)
	n.RequireContent(manifest, enginetest.ComputeContent(runs...))
}
