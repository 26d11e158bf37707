package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const testPartition = model.PartitionID(3)

func openStore(tb testing.TB, fileSystem vfs.FS, options Options) *Store {
	store, err := Open(fileSystem, options)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, store.Close()) })
	return store
}

// Get is Lookup for the value alone.
func (s *Store) Get(partition model.PartitionID, manifest *model.Manifest, key []byte) (value []byte, found bool, err error) {
	version, err := s.Lookup(partition, manifest, key)
	return version.Value, version.Exists, err
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "parcel:%012d", index) }

// generateEntries sets the keys from first on to incompressible values that depend on seed.
func generateEntries(first, keyCount, valueSize int, seed byte) []model.Entry {
	random := rand.NewChaCha8([32]byte{seed})
	entries := make([]model.Entry, keyCount)
	for index := range entries {
		entries[index] = model.Entry{Kind: model.EntrySet, Key: formatKey(first + index), Value: make([]byte, valueSize)}
		_, _ = random.Read(entries[index].Value)
	}
	return entries
}

func runMerge(tb testing.TB, merge *Merge, manifest *model.Manifest) *model.Manifest {
	for finished := false; !finished; {
		var err error
		finished, err = merge.Advance()
		require.NoError(tb, err)
	}
	manifest, applied := merge.GetResult().Apply(manifest)
	require.True(tb, applied)
	return manifest
}

func flushEntries(tb testing.TB, store *Store, manifest *model.Manifest, entries []model.Entry, sequence uint64) *model.Manifest {
	return runMerge(tb, store.NewFlush(testPartition, manifest, entries, nil, model.FileID{Sequence: sequence}), manifest)
}

func requireEntries(t *testing.T, store *Store, manifest *model.Manifest, entries []model.Entry) {
	pairs, err := store.Scan(testPartition, manifest, nil, len(entries)+1, true)
	require.NoError(t, err)
	require.Len(t, pairs, len(entries))
	for index, entry := range entries {
		require.Equal(t, Pair{Key: entry.Key, Value: entry.Value}, pairs[index])
		value, found, err := store.Get(testPartition, manifest, entry.Key)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, entry.Value, value)
	}
}

// countingFS counts the opens and closes of existing files.
type countingFS struct {
	vfs.FS
	openCount, closeCount int
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (f *countingFS) Open(name string) (vfs.File, error) {
	f.openCount++
	file, err := f.FS.Open(name)
	return countedFile{file, f}, err
}

func (f countedFile) Close() error {
	f.fs.closeCount++
	return f.File.Close()
}

func TestReadOnlyStoreOpensFilesLazilyAndBoundsThem(t *testing.T) {
	memory := vfs.NewMemory()
	require.Empty(t, openStore(t, vfs.NewReadOnly(memory), Options{}).ListFiles(testPartition))
	writable := openStore(t, memory, Options{})
	writable.targetFileSize = 1
	entries := generateEntries(0, defaultMaxOpenFileCount+50, 10, 1)
	manifest := flushEntries(t, writable, &model.Manifest{}, entries, 1)
	require.Len(t, manifest.Files, len(entries))

	counting := &countingFS{FS: vfs.NewReadOnly(memory)}
	store := openStore(t, counting, Options{})
	require.Zero(t, counting.openCount)
	require.Equal(t, writable.GetCompleteBytes(), store.GetCompleteBytes())
	requireEntries(t, store, manifest, entries)
	require.Equal(t, defaultMaxOpenFileCount-maxTransientFileCount, counting.openCount-counting.closeCount)
	require.NoError(t, store.Close())
	require.Equal(t, counting.openCount, counting.closeCount)
	_, _, err := store.Get(testPartition, manifest, entries[0].Key)
	require.ErrorIs(t, err, errClosed)
}

func TestMergeSpansStepsAndFilesAtSizeLimits(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	store.targetFileSize = 12 << 20
	entries := generateEntries(0, mergeStepSize/model.MaxValueSize+3, model.MaxValueSize, 1)
	for index := range entries {
		entries[index].Key = append(entries[index].Key, make([]byte, model.MaxKeySize-len(entries[index].Key))...)
	}
	manifest := flushEntries(t, store, &model.Manifest{}, entries[:20], 1)
	manifest = flushEntries(t, store, manifest, entries[15:], 2)
	manifest = runMerge(t, store.NewMerge(testPartition, manifest, manifest.Files, model.FileID{Sequence: 3}), manifest)
	require.Len(t, manifest.Files, 3)
	requireEntries(t, store, manifest, entries)
}

func TestTombstonesAreDroppedOnlyFromOldestRun(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	deletion := []model.Entry{{Kind: model.EntryDelete, Key: formatKey(0)}}
	manifest := flushEntries(t, store, &model.Manifest{}, generateEntries(0, 1, 10, 1), 1)
	manifest = flushEntries(t, store, manifest, generateEntries(0, 1, 10, 2), 2)
	manifest = flushEntries(t, store, manifest, deletion, 3)
	upper := store.NewMerge(testPartition, manifest, manifest.Files[:2], model.FileID{Sequence: 4})
	manifest = runMerge(t, upper, manifest)
	require.Len(t, manifest.Files, 2)
	requireEntries(t, store, manifest, nil)
	_, applied := upper.GetResult().Apply(manifest)
	require.False(t, applied)
	manifest = runMerge(t, store.NewMerge(testPartition, manifest, manifest.Files, model.FileID{Sequence: 5}), manifest)
	require.Empty(t, manifest.Files)
}

func TestDigestsBindPartitionAndFile(t *testing.T) {
	memory := vfs.NewMemory()
	file := flushEntries(t, openStore(t, memory, Options{}), &model.Manifest{}, generateEntries(0, 1, 10, 1), 1).Files[0]
	data, err := vfs.ReadFile(memory, GetKey(testPartition, &file).GetPath(true))
	require.NoError(t, err)
	otherFile := file
	otherFile.ID.Part++
	store := openStore(t, vfs.NewMemory(), Options{})
	for _, test := range []struct {
		partition model.PartitionID
		file      model.TableFile
		expected  Verdict
	}{{testPartition + 1, file, BlockInvalid}, {testPartition, otherFile, BlockInvalid}, {testPartition, file, BlockStored}} {
		_, _, err := store.Get(test.partition, &model.Manifest{Files: []model.TableFile{test.file}}, formatKey(0))
		require.Equal(t, &CorruptionError{Partition: test.partition, File: test.file}, AsCorruption(err))
		verdicts, err := store.WriteExtent(test.partition, &test.file, wire.Extent{Data: data})
		require.NoError(t, err)
		require.Equal(t, []Verdict{test.expected}, verdicts)
	}
}

func TestOpenRejectsInvalidOptions(t *testing.T) {
	for _, options := range []Options{{BlockSize: 16}, {BlockSize: 100}, {BlockSize: 1 << 20}, {CacheSize: -1}} {
		_, err := Open(vfs.NewMemory(), options)
		require.Error(t, err, "options %+v", options)
	}
}

// The policy runs on sizes alone: 10 GB of distinct keys arrive in flushes of 1 MB.
func TestPolicyBoundsRunCountAndWriteAmplification(t *testing.T) {
	const flushSize, flushCount = 1 << 20, 10_000
	manifest := &model.Manifest{}
	var sequence uint64
	var writtenBytes int64
	createFile := func(size int64) model.TableFile {
		sequence, writtenBytes = sequence+1, writtenBytes+size
		return model.TableFile{ID: model.FileID{Sequence: sequence}, PayloadSize: size}
	}
	maxRunCount := 0
	for range flushCount {
		manifest.Files = slices.Insert(manifest.Files, 0, createFile(flushSize))
		for {
			inputs := PickCompaction(manifest, 0, func(*model.TableFile) bool { return false })
			if len(inputs) == 0 {
				break
			}
			var size int64
			for _, input := range inputs {
				size += input.PayloadSize
			}
			manifest, _ = Compaction{inputs: inputs, Output: []model.TableFile{createFile(size)}}.Apply(manifest)
		}
		maxRunCount = max(maxRunCount, len(manifest.Files))
	}
	amplification := float64(writtenBytes) / (flushSize * flushCount)
	t.Logf("at most %d runs, write amplification %.1f", maxRunCount, amplification)
	require.LessOrEqual(t, maxRunCount, MaxRunCount)
	require.Less(t, amplification, 9.0)
}

func TestFlushDoesNotMergeLargeFiles(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	entries := generateEntries(0, 8, model.MaxValueSize, 1)
	for size, expectedCount := range map[int64]int{minStepSize: 1, minStepSize + 1: 0} {
		manifest := &model.Manifest{Files: []model.TableFile{{PayloadSize: size}}}
		require.Len(t, store.PickFlushInputs(manifest, entries, nil, func(*model.TableFile) bool { return false }), expectedCount)
	}
}

// A merge of the oldest file drops tombstones, so a copy from before them must not fill a gap over the keys that it has passed.
func TestGapExcludesTheKeysThatAMergeHasPassed(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	older := flushEntries(t, store, &model.Manifest{Position: model.Position{Decree: 100}}, generateEntries(0, 100, 256, 1), 1)
	newer := flushEntries(t, store, &model.Manifest{Position: model.Position{Decree: 101}, Files: older.Files},
		[]model.Entry{{Kind: model.EntryDelete, Key: formatKey(50)}}, 2)
	lost := model.LostBlock{File: older.Files[0].ID, Keys: GetFileKeys(&older.Files[0])}

	ahead := store.NewMerge(testPartition, newer, newer.Files, model.FileID{Sequence: 3})
	ahead.AddGap(lost, GapDamaged)
	require.Equal(t, older.Position, runMerge(t, ahead, newer).Gaps[0].Through)

	behind := store.NewMerge(testPartition, newer, newer.Files, model.FileID{Sequence: 4})
	_, err := behind.Advance()
	require.NoError(t, err)
	behind.AddGap(lost, GapDamaged)
	require.Empty(t, runMerge(t, behind, newer).Gaps)
}
