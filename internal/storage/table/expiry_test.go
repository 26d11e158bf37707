package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// generateExpiringEntries makes the key of each index expire at the time index+1.
func generateExpiringEntries(keyCount int) []model.Entry {
	entries := generateEntries(0, keyCount, 1000, 2)
	for index := range entries {
		entries[index].ExpiresAt = model.ClusterTime(index + 1)
	}
	return entries
}

func TestExpiredRecordKeepsHidingOlderValues(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	manifest := flushEntries(t, store, &model.Manifest{}, generateEntries(0, 8, 10, 1), 1)
	entries := generateExpiringEntries(8)
	flush := store.NewFlush(testPartition, manifest, entries, nil, model.FileID{Sequence: 2})
	flush.Time = 5
	manifest = runMerge(t, flush, manifest)
	for _, entry := range entries {
		version, err := store.Lookup(testPartition, manifest, entry.Key)
		require.NoError(t, err)
		require.Equal(t, entry.ExpiresAt >= flush.Time, version.Exists)
		require.Equal(t, version.Exists, version.ExpiresAt == entry.ExpiresAt)
	}
}

func TestPageOmitsExpiredKeysAndNamesTheNextExpiry(t *testing.T) {
	store, entries := openStore(t, vfs.NewMemory(), Options{}), generateExpiringEntries(8)
	entries[0].ExpiresAt, entries[7].ExpiresAt = 100, 0
	manifest := flushEntries(t, store, &model.Manifest{}, entries[:4], 1)
	page, err := store.ListKeys(testPartition, manifest, entries[4:], KeyQuery{Limit: 10, Time: 7})
	require.NoError(t, err)
	require.Equal(t, KeyPage{Keys: [][]byte{formatKey(0), formatKey(6), formatKey(7)}, FirstExpiry: 7}, page)
}

func TestOneRunIsMergedInStepsOnceEnoughHasExpired(t *testing.T) {
	const keyCount, now = 4000, 3001
	store := openStore(t, vfs.NewMemory(), Options{})
	store.targetFileSize, store.minStepSize = 256<<10, 256<<10
	manifest := flushEntries(t, store, &model.Manifest{}, generateExpiringEntries(keyCount), 1)
	require.False(t, NeedsFullMerge(manifest, GetExpiredSize(manifest, keyCount/5)))
	require.True(t, NeedsFullMerge(manifest, GetExpiredSize(manifest, now)))
	require.InEpsilon(t, manifest.GetSize()*3/4, GetExpiredSize(manifest, now), 0.05)
	id := model.FileID{Sequence: 2}
	for full := store.StartFullMerge(manifest); full != nil; id.Sequence++ {
		step := store.NewStep(testPartition, manifest, full, id)
		step.Time = now
		manifest = runMerge(t, step, manifest)
		full = step.GetResult().GetUnfinishedMerge()
	}
	require.Greater(t, id.Sequence, uint64(10))
	require.Zero(t, GetExpiredSize(manifest, now))
	pairs, err := store.Scan(testPartition, manifest, nil, keyCount, false)
	require.NoError(t, err)
	require.Len(t, pairs, keyCount/4)
}
