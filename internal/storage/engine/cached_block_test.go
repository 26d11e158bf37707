package engine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
)

func TestApprovalDeletesExactlyTheKeysThatFailAlthoughTheyWereCached(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, 4096, 1)
	t.Cleanup(c.Close)
	entries, _ := generateSparseRuns()
	n, content := c.Nodes[0], enginetest.ComputeContent(entries)
	manifest := n.BuildRuns(entries)
	require.Empty(t, n.RequireValuesOrDamage(manifest, content), "these reads fill the cache")

	n.DamageBlock(manifest.Files[0], 1)
	n.ScrubManifest(manifest, false)
	failingKeys := n.RequireValuesOrDamage(manifest, content)
	manifest = n.BuildManifest(manifest, nil, n.GetLostBlocks(enginetest.Partition, manifest)...)
	deletedKeys := slices.DeleteFunc(enginetest.GetSortedKeys(content), func(key string) bool {
		_, isFound, err := n.GetValue(manifest, key)
		require.NoError(t, err)
		return isFound
	})
	require.NotEmpty(t, deletedKeys)
	require.Equal(t, deletedKeys, failingKeys)
}
