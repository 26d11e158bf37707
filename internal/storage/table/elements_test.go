package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func newElementKey(owner string, incarnation model.Decree, index int) []byte {
	return fmt.Appendf(model.AppendElementPrefix(nil, []byte(owner), incarnation), "%04d", index)
}

func newHeaderEntry(owner string, incarnation model.Decree, expiresAt model.ClusterTime) model.Entry {
	header := model.CollectionHeader{Incarnation: incarnation}
	return model.NewOperationEntry(model.Operation{Key: []byte(owner), Value: header.Append(nil), Type: model.TypeHash, ExpiresAt: expiresAt})
}

// newCollection returns the header of owner and count elements of 100 incompressible bytes.
func newCollection(owner string, incarnation model.Decree, count int, expiresAt model.ClusterTime) []model.Entry {
	entries := []model.Entry{newHeaderEntry(owner, incarnation, expiresAt)}
	for index, generated := range generateEntries(0, count, 100, 0) {
		entries = append(entries, model.NewOperationEntry(model.Operation{Key: newElementKey(owner, incarnation, index), Value: generated.Value, Type: model.TypeElement}))
	}
	return entries
}

func listElementKeys(store *Store, manifest *model.Manifest, selected ElementRange) (keys []string, err error) {
	_, err = store.VisitElements(testPartition, manifest, selected, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	return keys, err
}

func TestElementRangesMatchAModelInBothDirections(t *testing.T) {
	const elementCount = 3000 // The index has two levels.
	store, random := openStore(t, vfs.NewMemory(), Options{}), rand.New(rand.NewPCG(1, 2))
	manifest, isLive := flushEntries(t, store, &model.Manifest{}, newCollection("a", 1, elementCount, 0), 1), map[string]bool{}
	for index := range elementCount {
		isLive[string(newElementKey("a", 1, index))] = true
	}
	for sequence := range uint64(3) {
		var entries []model.Entry
		for range 300 {
			operation := model.Operation{Key: newElementKey("a", 1, random.IntN(elementCount+50)), Type: model.TypeElement * model.ValueType(random.IntN(2))}
			entries, isLive[string(operation.Key)] = append(entries, model.NewOperationEntry(operation)), operation.Type != model.TypeNone
		}
		manifest = flushEntries(t, store, manifest, entries, 2+sequence)
	}
	sorted := slices.Sorted(maps.Keys(isLive))
	for range 300 {
		first := random.IntN(elementCount)
		selected := ElementRange{
			string(newElementKey("a", 1, first)), string(newElementKey("a", 1, first+random.IntN(1<<random.IntN(11)))) + "\x00"[:random.IntN(2)], random.IntN(2) == 0,
		}
		expected := slices.DeleteFunc(slices.Clone(sorted), func(key string) bool { return !isLive[key] || key < selected.Lower || key >= selected.Upper })
		if selected.IsReversed {
			slices.Reverse(expected)
		}
		keys, err := listElementKeys(store, manifest, selected)
		require.NoError(t, err)
		require.Equal(t, expected, append([]string{}, keys...), "%+v", selected)
	}
}

func TestReversedRangeReadsNoApprovedBlock(t *testing.T) {
	fileSystem := vfs.NewMemory()
	store := openStore(t, fileSystem, Options{})
	manifest := flushEntries(t, store, &model.Manifest{}, newCollection("a", 1, 400, 0), 1)
	file := &manifest.Files[0]
	ranges, err := store.FindKeyRanges(testPartition, file, []int64{4})
	require.NoError(t, err)
	stored, err := fileSystem.Open(GetKey(testPartition, file).GetPath(true))
	require.NoError(t, err)
	_, err = stored.WriteAt(make([]byte, file.BlockSize), 4*file.BlockSize)
	require.NoError(t, err)
	require.NoError(t, stored.Close())

	selected := ElementRange{Lower: "a", Upper: "b", IsReversed: true}
	_, err = listElementKeys(store, manifest, selected)
	require.NotNil(t, AsCorruption(err))
	readable := HideLostBlocks(manifest, []model.LostBlock{{File: file.ID, Block: 4, Keys: ranges[0]}}, GapDeleted)
	descending, err := listElementKeys(store, readable, selected)
	require.NoError(t, err)
	ascending, err := listElementKeys(store, readable, ElementRange{Lower: "a", Upper: "b"})
	require.NoError(t, err)
	slices.Reverse(descending)
	require.Equal(t, ascending, descending)
	require.InDelta(t, 340, len(ascending), 50)
}

func TestMergeDropsOnlyOrphans(t *testing.T) {
	const elementCount, now = 50, 10
	remove := model.Entry{Kind: model.EntryDelete, Key: []byte("a")}
	for name, test := range map[string]struct {
		expiresAt model.ClusterTime
		// The merge's input is the collection with merged. Its manifest also has newer.
		merged, newer, later []model.Entry
		isNewerLost, isKept  bool
	}{
		"live":                       {expiresAt: now, isKept: true},
		"deleted":                    {merged: []model.Entry{remove}},
		"created again":              {merged: []model.Entry{newHeaderEntry("a", 2, 0)}},
		"created again in the log":   {merged: []model.Entry{remove}, later: []model.Entry{newHeaderEntry("a", 2, 0)}},
		"expired":                    {expiresAt: now - 1},
		"extended in a newer table":  {expiresAt: now - 1, newer: []model.Entry{newHeaderEntry("a", 1, 0)}, isKept: true},
		"expired in a newer table":   {expiresAt: now - 2, newer: []model.Entry{newHeaderEntry("a", 1, now-1)}, isKept: true},
		"extended in the log":        {expiresAt: now - 1, later: []model.Entry{newHeaderEntry("a", 1, 0)}, isKept: true},
		"newer header is unreadable": {expiresAt: now - 1, newer: []model.Entry{remove}, isNewerLost: true, isKept: true},
		"other collection between":   {merged: []model.Entry{newHeaderEntry("a\x00", 3, 0)}, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, vfs.NewMemory(), Options{})
			entries := append(newCollection("a", 1, elementCount, test.expiresAt), test.merged...)
			countElements := func(merge *Merge, manifest *model.Manifest) int {
				merge.Time = now
				merge.DropOrphans(manifest, test.later)
				keys, err := listElementKeys(store, runMerge(t, merge, manifest), ElementRange{Lower: "a" + model.ReservedKeyPart, Upper: "b"})
				require.NoError(t, err)
				return len(keys)
			}
			expectedCount, empty := map[bool]int{true: elementCount}[test.isKept], &model.Manifest{}
			if test.newer == nil {
				require.Equal(t, expectedCount, countElements(store.NewFlush(testPartition, empty, entries, nil, model.FileID{Sequence: 1}), empty))
			}
			manifest := flushEntries(t, store, flushEntries(t, store, empty, entries, 2), test.newer, 3)
			if test.isNewerLost {
				store.Detach(GetKey(testPartition, &manifest.Files[0]))
				require.NoError(t, store.Purge(GetKey(testPartition, &manifest.Files[0])))
			}
			inputs := manifest.Files[len(manifest.Files)-1:]
			require.Equal(t, expectedCount, countElements(store.NewMerge(testPartition, manifest, inputs, model.FileID{Sequence: 4}), manifest))
		})
	}
}

func TestEstimatesCountTheElementsOfRemovedCollections(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	manifest := flushEntries(t, store, &model.Manifest{}, slices.Concat(newCollection("a", 1, 500, 5), newCollection("b", 2, 500, 0)), 1)
	size := float64(manifest.GetSize())
	require.InDelta(t, size/2, GetExpiredSize(manifest, 6), size/4)
	estimate := store.EstimateGarbage(testPartition, manifest)
	require.Zero(t, estimate.ReplacedSize)
	require.Zero(t, estimate.GetExpiredSize(4))
	require.InDelta(t, size/2, estimate.GetExpiredSize(6), size/4)
	manifest = flushEntries(t, store, manifest, []model.Entry{{Kind: model.EntryDelete, Key: []byte("b")}}, 2)
	require.InDelta(t, size/2, store.EstimateGarbage(testPartition, manifest).ReplacedSize, size/4)
}

func TestKeyPageSkipsTheRestOfALargeCollection(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	manifest := flushEntries(t, store, &model.Manifest{}, slices.Concat(newCollection("a", 1, 9999, 0), newCollection("a\x01", 2, 1, 0)), 1)
	first, err := store.ListKeys(testPartition, manifest, nil, KeyQuery{Limit: 10})
	require.NoError(t, err)
	second, err := store.ListKeys(testPartition, manifest, nil, KeyQuery{Start: first.Next, Limit: 10})
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("a"), []byte("a\x01")}, append(first.Keys, second.Keys...))
	require.Nil(t, second.Next)
}
