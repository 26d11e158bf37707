package table

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// buildOverwrittenRuns returns three runs of many files, and their live keys. The second overwrites every other key of
// the first, and the third deletes every third key.
func buildOverwrittenRuns(t *testing.T, store *Store, keyCount int) (*model.Manifest, []model.Entry) {
	live, newer := generateEntries(0, keyCount, 256, 1), generateEntries(0, keyCount, 256, 2)
	manifest := flushEntries(t, store, &model.Manifest{}, live, 1)
	var overwrites, deletes []model.Entry
	for index := range live {
		if index%2 == 0 {
			overwrites, live[index] = append(overwrites, newer[index]), newer[index]
		}
		if index%3 == 0 {
			live[index] = model.Entry{Kind: model.EntryDelete, Key: live[index].Key}
			deletes = append(deletes, live[index])
		}
	}
	manifest = flushEntries(t, store, flushEntries(t, store, manifest, overwrites, 2), deletes, 3)
	return manifest, slices.DeleteFunc(live, func(entry model.Entry) bool { return entry.Kind == model.EntryDelete })
}

// A new primary knows nothing of an unfinished merge, and starts another.
func TestEveryStepOfAFullMergeLeavesAValidManifest(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{MinStepSize: 32 << 10})
	store.targetFileSize = 32 << 10
	manifest, live := buildOverwrittenRuns(t, store, 1200)
	const interruptedStep = 4
	full, step := store.StartFullMerge(manifest), uint64(0)
	for ; full != nil; step++ {
		merge := store.NewStep(testPartition, manifest, full, model.FileID{Ballot: 1, Sequence: step})
		manifest = runMerge(t, merge, manifest)
		require.Less(t, sumSizes(merge.GetResult().Output), int64(96<<10))
		requireEntries(t, store, manifest, live)
		if full = merge.GetResult().GetUnfinishedMerge(); step == interruptedStep {
			require.Equal(t, 3, CountRuns(manifest))
			full = store.StartFullMerge(manifest)
		}
	}
	require.Greater(t, step, uint64(2*interruptedStep))
	require.Equal(t, 1, CountRuns(manifest))
}

func TestAscendingKeysAreMergedInBoundedSteps(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{MinStepSize: 32 << 10})
	store.targetFileSize = 32 << 10
	live := generateEntries(0, 4000, 256, 1)
	manifest := flushEntries(t, store, flushEntries(t, store, &model.Manifest{}, live[:500], 1), live[500:], 2)
	var deletes []model.Entry
	for index := 0; index < len(live); index += 3 {
		live[index].Kind, deletes = model.EntryDelete, append(deletes, model.Entry{Kind: model.EntryDelete, Key: live[index].Key})
	}
	manifest, live = flushEntries(t, store, manifest, deletes, 3), slices.DeleteFunc(live, func(entry model.Entry) bool { return entry.Kind == model.EntryDelete })
	for full, step := store.StartFullMerge(manifest), uint64(0); full != nil; step++ {
		merge := store.NewStep(testPartition, manifest, full, model.FileID{Ballot: 1, Sequence: step})
		manifest, full = runMerge(t, merge, manifest), merge.GetResult().GetUnfinishedMerge()
		require.Less(t, sumSizes(merge.GetResult().Output), int64(192<<10))
		requireEntries(t, store, manifest, live)
	}
	require.Equal(t, 1, CountRuns(manifest))
}

func TestStepDoesNotApplyAcrossAGap(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{MinStepSize: 32 << 10})
	store.targetFileSize = 32 << 10
	manifest, _ := buildOverwrittenRuns(t, store, 1200)
	merge := store.NewStep(testPartition, manifest, store.StartFullMerge(manifest), model.FileID{Ballot: 1})
	runMerge(t, merge, manifest)
	file := &manifest.Files[1]
	_, applies := merge.GetResult().Apply(HideLostBlocks(manifest, []model.LostBlock{{File: file.ID, Keys: GetFileKeys(file)}}, GapRangeDeleted))
	require.False(t, applies)
}

// loseRandomBlock makes a gap of a data block of manifest, and salvages some of the gaps that it does not accept.
func loseRandomBlock(t *testing.T, store *Store, manifest *model.Manifest, random *rand.Rand, sequence uint64) *model.Manifest {
	index := random.IntN(len(manifest.Files))
	file := &manifest.Files[index]
	lost := model.LostBlock{File: file.ID, Block: random.Int64N(file.DataSize) / file.BlockSize}
	ranges, err := store.FindKeyRanges(testPartition, file, []int64{lost.Block})
	require.NoError(t, err)
	lost.Keys = ranges[0]
	merge, kind := store.NewMerge(testPartition, manifest, manifest.Files[index:index+1], model.FileID{Ballot: 2, Sequence: sequence}), GapKind(random.IntN(3))
	merge.GapID = model.FileID{Ballot: 3, Sequence: sequence}
	merge.AddGap(lost, kind)
	result := runMerge(t, merge, manifest)
	if kind == GapDamaged && random.IntN(2) == 0 {
		merge = store.NewExtraction(testPartition, manifest, nil, model.KeyRangeSet{lost.Keys}, model.Position{}, model.FileID{Ballot: 4, Sequence: sequence})
		if finished, _ := merge.Advance(); finished {
			return FillGap(result, []model.Gap{{Lost: lost}}, merge.GetResult().Output)
		}
	}
	return result
}

func TestStepsOfAFullMergeWithGapsChangeNoAnswer(t *testing.T) {
	const keyCount = 1200
	for seed := range uint64(40) {
		random, store := rand.New(rand.NewPCG(seed, 0)), openStore(t, vfs.NewMemory(), Options{MinStepSize: 64 << 10})
		store.targetFileSize = 32 << 10
		manifest, _ := buildOverwrittenRuns(t, store, keyCount)
		readKeys := func() (answers []string) {
			for index := range keyCount {
				value, _, err := store.Get(testPartition, manifest, formatKey(index))
				if err != nil {
					require.ErrorIs(t, err, ErrDamaged)
					value = []byte("damaged")
				}
				answers = append(answers, string(value))
			}
			return answers
		}
		id := model.FileID{Ballot: 1}
		for round := range uint64(4) { // Only the last merge is certain to finish.
			manifest = loseRandomBlock(t, store, manifest, random, round)
			expected := readKeys()
			for full := store.StartFullMerge(manifest); full != nil && (round == 3 || random.IntN(3) > 0); id.Sequence++ {
				merge := store.NewStep(testPartition, manifest, full, id)
				manifest, full = runMerge(t, merge, manifest), merge.GetResult().GetUnfinishedMerge()
				require.True(t, slices.Equal(expected, readKeys()), "seed %d, round %d", seed, round)
			}
		}
		require.Equal(t, 1, CountRuns(manifest), "seed %d", seed)
	}
}

func TestGarbageEstimateIsCloseToWhatAFullMergeFrees(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	manifest, _ := buildOverwrittenRuns(t, store, 100_000)
	estimate := store.EstimateGarbage(testPartition, manifest).ReplacedSize
	merged := runMerge(t, store.NewMerge(testPartition, manifest, manifest.Files, model.FileID{Ballot: 1}), manifest)
	require.InDelta(t, manifest.GetSize()-merged.GetSize(), estimate, float64(manifest.GetSize())/10)
	require.Zero(t, store.EstimateGarbage(testPartition, merged).ReplacedSize)
}

// A salvage of the first block of the last table puts a small file below the rest of that table.
func TestFullMergeHasStepsAfterASalvageOfTheLastTablesFirstKeys(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	manifest := &model.Manifest{Files: []model.TableFile{
		{SmallestKey: "a", LargestKey: "b", Size: minStepSize},
		{SmallestKey: "c", LargestKey: "d", Size: minStepSize},
		{SmallestKey: "g", LargestKey: "h", Size: minStepSize},
		{SmallestKey: "e", LargestKey: "f", Size: 4096},
	}}
	full := store.StartFullMerge(manifest)
	require.Equal(t, manifest.Files[:3], full.remaining)
	require.Less(t, full.EstimateStepSize(), int64(minStepSize+4096))
}

// A merge of the oldest runs may follow an abandoned one, whose output already has the records of the runs that it omits.
func TestMergesWithinLittleSpaceChangeNoAnswer(t *testing.T) {
	const keyCount, runCount = 600, 6
	for seed := range uint64(30) {
		random, store := rand.New(rand.NewPCG(seed, 0)), openStore(t, vfs.NewMemory(), Options{MinStepSize: 16 << 10})
		store.targetFileSize = 16 << 10
		manifest := &model.Manifest{}
		for run := range uint64(runCount) {
			entries := slices.DeleteFunc(generateEntries(0, keyCount, 256, byte(run)), func(model.Entry) bool { return random.IntN(2) == 0 })
			for index := range entries {
				if random.IntN(4) == 0 {
					entries[index] = model.Entry{Kind: model.EntryDelete, Key: entries[index].Key}
				}
			}
			manifest = flushEntries(t, store, manifest, entries, run+1)
		}
		readKeys := func() (answers []string) {
			for index := range keyCount {
				value, _, err := store.Get(testPartition, manifest, formatKey(index))
				if err != nil {
					require.ErrorIs(t, err, ErrDamaged)
					value = []byte("damaged")
				}
				answers = append(answers, string(value))
			}
			return answers
		}
		if seed%2 == 0 {
			manifest = loseRandomBlock(t, store, manifest, random, 0)
		}
		expected, id, partialCount := readKeys(), model.FileID{Ballot: 1}, 0
		for round := 0; CountRuns(manifest) > 1; round++ {
			require.Less(t, round, 4*runCount, "seed %d", seed)
			full, mayAbandon := store.StartMergeWithin(manifest, 0, random.Int64N(manifest.GetSize()/3)), round < 3 && round%2 == 0
			if mayAbandon {
				full = store.StartFullMerge(manifest)
			} else if len(full.ListFiles()) < len(manifest.Files) {
				partialCount++
			}
			for stepCount := 0; full != nil && (!mayAbandon || stepCount <= round); id.Sequence, stepCount = id.Sequence+1, stepCount+1 {
				merge := store.NewStep(testPartition, manifest, full, id)
				manifest, full = runMerge(t, merge, manifest), merge.GetResult().GetUnfinishedMerge()
				require.True(t, slices.Equal(expected, readKeys()), "seed %d, round %d", seed, round)
			}
		}
		require.Positive(t, partialCount, "seed %d", seed)
	}
}
