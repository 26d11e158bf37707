package engine_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// describeLostBlocks returns the deletion of the lost blocks of manifest, which are in one file.
func describeLostBlocks(n *enginetest.Node, manifest *model.Manifest) engine.MissedDeletion {
	n.ScrubManifest(manifest, false)
	missed := engine.MissedDeletion{Blocks: n.GetLostBlocks(enginetest.Partition, manifest), Through: 2000}
	n.Cluster.RunCall(func(finish func()) {
		readable := table.HideLostBlocks(manifest, missed.Blocks, table.GapDeleted)
		n.DescribeDeletedKeys(enginetest.Partition, readable, missed.Blocks, func(sets []model.DeletedKeySet) {
			if len(sets) > 0 {
				missed.Keys = &sets[0]
			}
			finish()
		})
	})
	return missed
}

func buildWithMissedDeletion(t *testing.T, n *enginetest.Node, request engine.BuildRequest, missed engine.MissedDeletion) (built *model.Manifest) {
	request.Missed, request.Readable, request.ID = []engine.MissedDeletion{missed}, cmp.Or(request.Readable, request.Base), n.Cluster.AllocateID()
	n.Cluster.RunCall(func(finish func()) {
		n.Build(enginetest.Partition, request, func(manifest *model.Manifest, err error) {
			require.NoError(t, err)
			built = manifest
			finish()
		})
	})
	return built
}

func TestKeySetDeletesTheSameKeysFromOtherTables(t *testing.T) {
	n := newSalvageNode(t)
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		older, updates := generateSparseRuns()
		manifest, entries := n.BuildRuns(older, updates), slices.Concat(older, updates)
		file := manifest.Files[seed%2]
		n.DamageBlock(file, 0)
		for range random.IntN(6) { // These may hold the index or the filter.
			n.DamageBlock(file, 1+random.Int64N(enginetest.GetLayout(file).BlockCount-1))
		}
		missed := describeLostBlocks(n, manifest)
		require.NotNil(t, missed.Keys, "seed %d", seed)
		expected, err := n.ScanPairs(n.BuildManifest(manifest, nil, missed.Blocks...), "", len(entries))
		require.NoError(t, err)

		flushedCount := len(entries) - random.IntN(2*len(updates))
		stale := buildWithMissedDeletion(t, n, engine.BuildRequest{Base: n.BuildRuns(entries[:flushedCount]), Entries: entries[flushedCount:]}, missed)
		actual, err := n.ScanPairs(stale, "", len(entries))
		require.NoError(t, err)
		require.Equal(t, len(expected), len(actual), "seed %d", seed)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

// The key was written again after the first deletion, and the second has no key set.
func TestMissedDeletionDoesNotHideALaterLostRange(t *testing.T) {
	n := newSalvageNode(t)
	older, updates := generateSparseRuns()
	manifest, stale := n.BuildRuns(older, updates), n.BuildRuns(older)
	n.DamageBlock(manifest.Files[0], 0)
	missed := describeLostBlocks(n, manifest)
	request := engine.BuildRequest{Base: stale, Readable: stale, Entries: numberEntries(3000, slices.Clone(updates[:1]))}
	request.LoseRanges(engine.MissedDeletion{Blocks: missed.Blocks, Through: 4000})
	_, _, err := n.GetValue(buildWithMissedDeletion(t, n, request, missed), string(updates[0].Key))
	require.ErrorIs(t, err, table.ErrDamaged)
}

// The primary has lost blocks in both tables, and deletes those of one.
func TestKeySetBesideAnotherLostBlockKeepsEveryIntactKey(t *testing.T) {
	n := newSalvageNode(t)
	for seed := range 12 {
		older, updates := generateSparseRuns()
		manifest, entries := n.BuildRuns(older, updates), slices.Concat(older, updates)
		n.DamageBlock(manifest.Files[0], 0)
		n.DamageBlock(manifest.Files[1], int64(1+seed/2))
		n.ScrubManifest(manifest, false)
		missed := engine.MissedDeletion{Through: 2000, Blocks: slices.DeleteFunc(n.GetLostBlocks(enginetest.Partition, manifest),
			func(lost model.LostBlock) bool { return lost.File != manifest.Files[seed%2].ID })}
		readable := table.HideLostBlocks(manifest, missed.Blocks, table.GapDeleted)
		n.Cluster.RunCall(func(finish func()) {
			n.DescribeDeletedKeys(enginetest.Partition, readable, missed.Blocks, func(sets []model.DeletedKeySet) {
				require.Len(t, sets, 1)
				missed.Keys = &sets[0]
				finish()
			})
		})
		require.NotEmpty(t, missed.Keys.UndecidedRanges, "seed %d", seed)

		flushedCount := []int{len(entries), len(older), 1}[seed%3]
		stale := buildWithMissedDeletion(t, n, engine.BuildRequest{Base: n.BuildRuns(entries[:flushedCount]), Entries: entries[flushedCount:]}, missed)
		newestValues := make(map[string]string)
		for _, entry := range entries {
			newestValues[string(entry.Key)] = string(entry.Value)
		}
		for _, entry := range older {
			key := string(entry.Key)
			_, isIntact, primaryErr := n.GetValue(readable, key)
			value, isFound, err := n.GetValue(stale, key)
			switch {
			case isIntact || isFound:
				require.Equal(t, newestValues[key], value, "seed %d, key %s", seed, key)
				require.True(t, isIntact || primaryErr != nil, "seed %d: the deleted key %s has a value", seed, key)
			case primaryErr != nil:
				require.ErrorIs(t, err, table.ErrDamaged, "seed %d: the key %s is deleted without an approval", seed, key)
			}
		}
	}
}

func TestMissedDeletionOverTheCopysOwnLostBlock(t *testing.T) {
	n := newSalvageNode(t)
	for seed := range 24 {
		older, updates := generateSparseRuns()
		manifest := n.BuildRuns(older, updates)
		stale := n.BuildRuns([][][]model.Entry{{older}, {older, updates}, {older, updates[:5], updates[5:]}}[seed%3]...)
		n.DamageBlock(manifest.Files[0], 0)
		missed := describeLostBlocks(n, manifest)
		approved := n.BuildManifest(manifest, nil, missed.Blocks...)
		file, block := stale.Files[seed/3%2*(len(stale.Files)-1)], int64(seed/6)
		n.DamageBlock(file, block)
		built := buildWithMissedDeletion(t, n, engine.BuildRequest{Base: stale}, missed)

		checkKeys := func() (damagedCount int) {
			for _, entry := range older {
				key := string(entry.Key)
				_, isSpared, err := n.GetValue(approved, key)
				require.NoError(t, err)
				expected, _, staleErr := n.GetValue(stale, key)
				value, isFound, err := n.GetValue(built, key)
				if err != nil {
					require.ErrorIs(t, err, table.ErrDamaged)
					require.Error(t, staleErr, "seed %d: the intact key %s answers DAMAGED", seed, key)
					damagedCount++
				} else if require.Equal(t, isSpared, isFound, "seed %d, key %s", seed, key); isFound {
					require.Equal(t, expected, value, "seed %d, key %s", seed, key)
				}
			}
			return damagedCount
		}
		if damagedCount := checkKeys(); block == 0 {
			require.Positive(t, damagedCount, "seed %d", seed)
		}

		// An intact table with the same records stands for a repair of the block.
		repaired := *built
		repaired.Files = slices.Clone(built.Files)
		if index := slices.Index(built.Files, file); index >= 0 {
			repaired.Files[index] = n.BuildRuns(older).Files[0]
		}
		for _, entry := range older {
			_, isSpared, _ := n.GetValue(approved, string(entry.Key))
			_, isFound, _ := n.GetValue(&repaired, string(entry.Key))
			require.True(t, isSpared || !isFound, "seed %d: a repair restores the deleted key %s", seed, entry.Key)
		}
	}
}

// buildWithSparedKeys applies a deletion of keyCount keys of keySize bytes that spares each hundredth, and checks a sample.
func buildWithSparedKeys(t *testing.T, keyCount, keySize int, undecidedRanges []model.KeyRange, expectedErr error) {
	n := newSalvageNode(t)
	entries, keys := make([]model.Entry, keyCount), &model.DeletedKeySet{UndecidedRanges: undecidedRanges}
	for index := range entries {
		entries[index] = model.Entry{Kind: model.EntrySet, Key: fmt.Appendf(nil, "%0*d", keySize, index), Value: []byte("value")}
		if index%100 == 0 {
			keys.SparedHashes = append(keys.SparedHashes, table.HashKey(entries[index].Key))
		}
	}
	slices.Sort(keys.SparedHashes)
	entries = numberEntries(1, entries)
	missed := engine.MissedDeletion{Blocks: []model.LostBlock{{Keys: model.KeyRange{End: []byte("9")}}}, Keys: keys, Through: model.Decree(2 * keyCount)}
	built := buildWithMissedDeletion(t, n, engine.BuildRequest{Base: n.BuildRuns(entries[:keyCount-200]), Entries: entries[keyCount-200:]}, missed)
	require.Len(t, built.Gaps, len(undecidedRanges))
	for index, entry := range slices.Concat(entries[:400], entries[keyCount-400:]) {
		value, isFound, err := n.GetValue(built, string(entry.Key))
		if index%100 == 0 {
			require.NoError(t, err)
			require.Equal(t, "value", value)
		} else {
			require.ErrorIs(t, err, expectedErr)
			require.False(t, isFound)
		}
	}
}

func TestMissedDeletionWithMoreUndecidedKeysThanAManifestHolds(t *testing.T) {
	buildWithSparedKeys(t, 10_000, 20, []model.KeyRange{{End: []byte("9")}}, table.ErrDamaged)
}

func TestMissedDeletionOfMoreThanAMillionKeys(t *testing.T) {
	buildWithSparedKeys(t, 1_320_000, 8, nil, nil)
}
