package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestMergesKeepTheDecreeBoundOfARecordOfFormat1(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{WritesFormat1: true})
	manifest := flushEntries(t, store, &model.Manifest{Position: model.Position{Decree: 10}}, generateEntries(0, 1, 10, 1), 1)
	store.writesFormat1 = false
	for sequence := uint64(2); sequence < 5; sequence++ {
		manifest.Position.Decree += 100
		flush := store.NewFlush(testPartition, manifest, generateEntries(1, 1, 10, 2), manifest.Files, model.FileID{Sequence: sequence})
		manifest = runMerge(t, flush, manifest)
		version, err := store.Lookup(testPartition, manifest, formatKey(0))
		require.NoError(t, err)
		require.True(t, version.IsDecreeBound)
		require.EqualValues(t, 10, version.Decree)
	}
	entries, _, err := store.ExportKeys(testPartition, manifest, nil, model.KeyRange{})
	require.NoError(t, err)
	require.Zero(t, entries[0].Decree, "a bound is not exported as a decree")
}
