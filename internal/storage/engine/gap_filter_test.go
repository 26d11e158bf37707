package engine_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// generateSparseRuns returns 1,000 sets, and then updates of every twentieth key. One block of the updates spans hundreds of keys.
func generateSparseRuns() (older, updates []model.Entry) {
	for index, entry := range enginetest.GenerateEntries(1000, 256, 2) {
		if index%20 == 0 {
			updates = append(updates, entry)
		}
	}
	return numberEntries(0, enginetest.GenerateEntries(1000, 256, 1)), numberEntries(1000, updates)
}

func removeKeys(content map[string]string, keys []string) map[string]string {
	content = maps.Clone(content)
	for _, key := range keys {
		delete(content, key)
	}
	return content
}

func TestDeletionKeepsTheKeysThatTheFilterExcludes(t *testing.T) {
	n := newSalvageNode(t)
	older, updates := generateSparseRuns()
	manifest, content := n.BuildRuns(older, updates), enginetest.ComputeContent(older, updates)
	n.DamageBlock(manifest.Files[0], 0)
	damagedKeys := n.RequireValuesOrDamage(manifest, content)
	require.NotEmpty(t, damagedKeys)
	require.Less(t, len(damagedKeys), len(updates))

	lost, expected := n.GetLostBlocks(enginetest.Partition, manifest), removeKeys(content, damagedKeys)
	for _, result := range []*model.Manifest{table.HideLostBlocks(manifest, lost, table.GapDeleted), n.BuildManifest(manifest, nil, lost...)} {
		n.RequireContent(result, expected)
		for key := range content {
			value, _, err := n.GetValue(result, key)
			require.NoError(t, err)
			require.Equal(t, expected[key], value)
		}
	}
}

// The older table has a bad block in the approved range, which nobody has read yet.
func TestDeletionLeavesAnOlderLostBlockDamaged(t *testing.T) {
	n := newSalvageNode(t)
	older, updates := generateSparseRuns()
	manifest, content := n.BuildRuns(older, updates), enginetest.ComputeContent(older, updates)
	n.DamageBlock(manifest.Files[0], 0)
	expected := removeKeys(content, n.RequireValuesOrDamage(manifest, content))
	lost := n.GetLostBlocks(enginetest.Partition, manifest)
	n.DamageBlock(manifest.Files[1], 5)
	n = n.Restart()

	damagedKeys := n.RequireValuesOrDamage(n.BuildManifest(manifest, nil, lost...), expected)
	require.NotEmpty(t, damagedKeys)
	require.Less(t, len(damagedKeys), 40)
}

func TestDeletionLeavesAnOlderGapDamaged(t *testing.T) {
	n := newSalvageNode(t)
	older, updates := generateSparseRuns()
	manifest := n.BuildRuns(older, updates)
	n.DamageBlock(manifest.Files[0], 0)
	n.ScrubManifest(manifest, false)
	lost := n.GetLostBlocks(enginetest.Partition, manifest)
	manifest.Gaps = []model.Gap{{Lost: model.LostBlock{Keys: model.KeyRange{Start: older[1].Key, End: older[2].Key}}, Depth: 1}}
	_, _, err := n.GetValue(n.BuildManifest(manifest, nil, lost...), string(older[1].Key))
	require.ErrorIs(t, err, table.ErrDamaged)
}

func TestDeletionKeepsTheKeysBelowAnUnapprovedBlockOfItsFile(t *testing.T) {
	n := newSalvageNode(t)
	older, updates := generateSparseRuns()
	manifest, content := n.BuildRuns(older, updates), enginetest.ComputeContent(older, updates)
	n.DamageBlock(manifest.Files[0], 0)
	n.DamageBlock(manifest.Files[0], 2)
	readable := removeKeys(content, n.RequireValuesOrDamage(manifest, content))
	lost := n.GetLostBlocks(enginetest.Partition, manifest)
	require.Len(t, lost, 2)

	manifest = n.BuildManifest(manifest, nil, lost[0])
	require.Equal(t, lost[1:], n.GetLostBlocks(enginetest.Partition, manifest))
	require.Empty(t, n.RequireValuesOrDamage(manifest, readable))
}

func TestDeletionOfAFilterBlockDeletesNoKey(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(8000, 8, 1))
	manifest := n.BuildRuns(entries)
	lost := loseBlocks(n, manifest, manifest.Files[0].SSTableSize/manifest.Files[0].BlockSize+1)
	require.Len(t, lost, 1)
	n.RequireContent(n.BuildManifest(manifest, nil, lost...), enginetest.ComputeContent(entries))
}
