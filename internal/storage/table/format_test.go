package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// sectorCountingFS counts the reads of existing files, and the sectors that they touch.
type sectorCountingFS struct {
	vfs.FS
	readCount, sectorCount int64
}

type sectorCountedFile struct {
	vfs.File
	fs *sectorCountingFS
}

func (f *sectorCountingFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	return sectorCountedFile{file, f}, err
}

func (f sectorCountedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readCount++
	f.fs.sectorCount += divideRoundingUp(offset+int64(len(buffer)), vfs.SectorSize) - offset/vfs.SectorSize
	return f.File.ReadAt(buffer, offset)
}

func TestColdLookupOfAnAbsentKeyReadsOneSectorOfEachRun(t *testing.T) {
	const keyCount, lookupCount = 100_000, 200
	memory := vfs.NewMemory()
	manifest := buildInterleavedRuns(t, openStore(t, memory, Options{}), keyCount)
	falsePositiveCount := 0
	for index := range lookupCount {
		counting := &sectorCountingFS{FS: memory}
		key := append(formatKey(interleavedRunCount+index*keyCount/lookupCount), 'x')
		_, found, err := openStore(t, counting, Options{CacheSize: 1 << 20}).Get(testPartition, manifest, key)
		require.NoError(t, err)
		require.False(t, found)
		if counting.sectorCount != interleavedRunCount {
			falsePositiveCount++
		}
	}
	require.LessOrEqual(t, falsePositiveCount, 2)
}

func TestDamagedFilterNeverHidesAKey(t *testing.T) {
	image, entries := vfs.NewMemory(), generateEntries(0, 2000, 10, 1)
	manifest := flushEntries(t, openStore(t, image, Options{}), &model.Manifest{}, entries, 1)
	file := &manifest.Files[0]
	path := GetKey(testPartition, file).GetPath(true)
	offset, _ := getFilterExtent(file)
	for name, damage := range map[string]func(filter []byte){
		"zeroed":      func(filter []byte) { clear(filter[:filterSegmentSize]) },
		"misdirected": func(filter []byte) { copy(filter[:filterSegmentSize], filter[filterSegmentSize:]) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := image.Clone()
			data, err := vfs.ReadFile(disk, path)
			require.NoError(t, err)
			damage(data[offset:])
			require.NoError(t, vfs.WriteAtomic(disk, path, data))
			requireEntries(t, openStore(t, disk, Options{}), manifest, entries)
		})
	}
}

func TestManifestWithBothFormatsIsReadable(t *testing.T) {
	store, entries := openStore(t, vfs.NewMemory(), Options{WritesFormat1: true}), generateEntries(0, 300, 100, 1)
	manifest := flushEntries(t, store, &model.Manifest{}, entries[:100], 1)
	manifest = flushEntries(t, store, manifest, entries[100:200], 2)
	for _, file := range manifest.Files {
		require.EqualValues(t, formatWithoutHeaders, file.Format)
		require.Zero(t, uint64(file.SSTableSize|file.RecordCount)|file.FilterSeed)
	}
	store.writesFormat1 = false
	manifest = flushEntries(t, store, manifest, entries[200:], 3)
	require.EqualValues(t, formatWithHeaders, manifest.Files[0].Format)
	requireEntries(t, store, manifest, entries)
	var unlisted []model.Entry
	for _, key := range store.ListCompleteFiles() {
		require.NoError(t, store.ReadUnlistedFile(key, func(entry model.Entry) error {
			unlisted = append(unlisted, entry)
			return nil
		}))
	}
	require.Equal(t, entries, unlisted)
}

func TestMergePreservesRecordHeaders(t *testing.T) {
	store := openStore(t, vfs.NewMemory(), Options{})
	expiring := record{key: []byte("a"), value: []byte("v"), valueType: model.TypeString, decree: 7, expiresAt: 1_800_000_000_000}
	writer, err := store.newWriter(testPartition, model.FileID{Sequence: 1}, formatWithHeaders, true, 0)
	require.NoError(t, err)
	require.NoError(t, writer.addRecord(&expiring))
	file, err := writer.finish()
	require.NoError(t, err)
	entries := []model.Entry{{Kind: model.EntrySet, Decree: 9, Key: []byte("b"), Value: []byte("w")}}
	manifest := flushEntries(t, store, &model.Manifest{Files: []model.TableFile{file}}, entries, 2)
	manifest = runMerge(t, store.NewMerge(testPartition, manifest, manifest.Files, model.FileID{Sequence: 3}), manifest)
	expected := []record{expiring, {key: []byte("b"), value: []byte("w"), valueType: model.TypeString, decree: 9}}
	require.NoError(t, store.visitRecords(testPartition, manifest, nil, interval{}, func(actual *record, _ *mergingIterator) bool {
		require.Equal(t, expected[0], *actual)
		expected = expected[1:]
		return true
	}))
	require.Empty(t, expected)
}

func TestPageOfDeletedKeysReadsABoundedPartOfTheTables(t *testing.T) {
	const keyCount = 50_000
	memory, entries := vfs.NewMemory(), generateEntries(0, keyCount, 256, 1)
	writable := openStore(t, memory, Options{})
	manifest := flushEntries(t, writable, &model.Manifest{}, entries, 1)
	for index := range keyCount - 1 {
		entries[index] = model.Entry{Kind: model.EntryDelete, Key: entries[index].Key}
	}
	manifest = flushEntries(t, writable, manifest, entries[:keyCount/2], 2)
	counting := &sectorCountingFS{FS: memory}
	store := openStore(t, counting, Options{})
	var keys [][]byte
	for start := []byte{}; start != nil; counting.sectorCount = 0 {
		page, err := store.ListKeys(testPartition, manifest, entries[keyCount/2:], KeyQuery{Start: start, Limit: 10})
		require.NoError(t, err)
		require.Less(t, counting.sectorCount*vfs.SectorSize, int64(maxListReadSize))
		keys, start = append(keys, page.Keys...), page.Next
	}
	require.Equal(t, [][]byte{formatKey(keyCount - 1)}, keys)
}

func TestPagesListEachLiveKeyOnce(t *testing.T) {
	propertytest.Check(t, func(r *rapid.T) {
		store, err := Open(vfs.NewMemory(), Options{CacheSize: 1 << 20})
		require.NoError(r, err)
		defer store.Close()
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(r, "seed"), 0))
		keyCount, deletePercent := rapid.IntRange(1, 6000).Draw(r, "keyCount"), rapid.IntRange(0, 100).Draw(r, "deletePercent")
		manifest, live := &model.Manifest{}, map[string]bool{}
		var entries []model.Entry
		for sequence := range uint64(3) {
			manifest, entries = flushEntries(t, store, manifest, entries, sequence), nil
			for range random.IntN(6000) {
				// The keys differ before and after the abbreviation of sortWrites.
				number := random.IntN(keyCount)
				key, kind := fmt.Sprintf("%d-padding-%d", number%7, number), model.EntrySet
				if live[key] = true; random.IntN(100) < deletePercent {
					kind = model.EntryDelete
					delete(live, key)
				}
				entries = append(entries, model.Entry{Kind: kind, Key: []byte(key)})
			}
		}
		var keys []string
		for start := []byte{}; start != nil; {
			limit := 1 + random.IntN(1000)
			page, err := store.ListKeys(testPartition, manifest, entries, KeyQuery{Start: start, Limit: limit})
			require.NoError(r, err)
			require.LessOrEqual(r, len(page.Keys), limit)
			for _, key := range page.Keys {
				keys = append(keys, string(key))
			}
			start = page.Next
		}
		require.Equal(r, slices.Sorted(maps.Keys(live)), keys)
	})
}
