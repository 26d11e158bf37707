package table

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestLookupTakesTwoReadsIfOnlyTheNewerFiltersFit(t *testing.T) {
	const keyCount, lookupCount = 200_000, 5000
	memory := vfs.NewMemory()
	writable := openStore(t, memory, Options{})
	writable.targetFileSize = 8 << 20
	manifest := buildTieredRuns(t, writable, keyCount, 256)
	counting, random := &sectorCountingFS{FS: memory}, rand.New(rand.NewPCG(1, 1))
	store := openStore(t, counting, Options{CacheSize: manifest.GetSize() / 420}) // This is 8 GiB for 3.6 TB.
	for range 2 {
		counting.readCount, counting.sectorCount = 0, 0
		for range lookupCount {
			index := random.IntN(keyCount * 3 / 2)
			_, found, err := store.Get(testPartition, manifest, formatScatteredKey(index))
			require.NoError(t, err)
			require.Equal(t, index < keyCount, found)
		}
	}
	require.Less(t, float64(counting.readCount)/lookupCount, 2.1)
	require.Less(t, float64(counting.sectorCount)/lookupCount, 4.2)
}

// replaceTableBytes lets change modify the stored bytes of file.
func replaceTableBytes(t *testing.T, disk vfs.FS, file *model.TableFile, change func(data []byte)) {
	path := GetKey(testPartition, file).GetPath(true)
	data, err := vfs.ReadFile(disk, path)
	require.NoError(t, err)
	change(data)
	require.NoError(t, vfs.WriteAtomic(disk, path, data))
}

func TestLookupRefusesStaleAndMisdirectedBlocks(t *testing.T) {
	image, entries := vfs.NewMemory(), generateEntries(0, 5000, 256, 1)
	writable := openStore(t, image, Options{})
	former := flushEntries(t, writable, &model.Manifest{}, generateEntries(0, 5000, 256, 2), 1)
	stale, err := vfs.ReadFile(image, GetKey(testPartition, &former.Files[0]).GetPath(true))
	require.NoError(t, err)
	manifest := flushEntries(t, writable, &model.Manifest{}, entries, 2)
	file := &manifest.Files[0]
	dataEnd := file.DataSize / file.BlockSize * file.BlockSize // The next block starts the index, and has a mirror.
	for name, change := range map[string]func(data []byte){
		"stale":       func(data []byte) { copy(data[:dataEnd], stale) }, // Each sstable block has a valid CRC.
		"misdirected": func(data []byte) { copy(data[:dataEnd], data[file.BlockSize:]) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := image.Clone()
			replaceTableBytes(t, disk, file, change)
			// A store remembers damage, so each batch starts with a new one.
			for batch := range slices.Chunk(entries[:len(entries)-20], 100) { // The last block has a mirror.
				store := openStore(t, disk, Options{})
				for _, entry := range batch {
					_, _, err := store.Get(testPartition, manifest, entry.Key)
					require.NotNil(t, AsCorruption(err), "key %s", entry.Key)
				}
			}
		})
	}
}

func TestKeysBelowALostPageFailOnceItIsKnown(t *testing.T) {
	disk := vfs.NewMemory()
	manifest := flushEntries(t, openStore(t, disk, Options{}), &model.Manifest{}, generateEntries(0, 5000, 256, 1), 1)
	file := &manifest.Files[0]
	layout := computeLayout(file)
	page, _ := layout.getParent(0)
	replaceTableBytes(t, disk, file, func(data []byte) {
		for _, offset := range layout.GetOffsets(page) {
			data[offset]++
		}
		data[50*file.BlockSize]++ // The blocks below the page no longer determine it.
	})
	store := openStore(t, disk, Options{})
	_, _, err := store.Get(testPartition, manifest, formatKey(0))
	require.NoError(t, err)
	bad, _, err := store.FindBadBlocks(testPartition, file)
	require.NoError(t, err)
	require.Equal(t, []int64{page}, bad)
	_, _, err = store.Get(testPartition, manifest, formatKey(0))
	require.Equal(t, &CorruptionError{Partition: testPartition, File: *file, Block: page}, AsCorruption(err))
}

func TestBadBlockSparesTheKeysThatASkippedFilterExcludes(t *testing.T) {
	disk := vfs.NewMemory()
	manifest := flushEntries(t, openStore(t, disk, Options{}), &model.Manifest{}, generateEntries(0, 50_000, 16, 1), 1)
	replaceTableBytes(t, disk, &manifest.Files[0], func(data []byte) { data[0]++ })
	store := openStore(t, disk, Options{})
	_, found, err := store.Get(testPartition, manifest, formatKey(40_000))
	require.NoError(t, err)
	require.True(t, found)
	_, found, err = store.Get(testPartition, manifest, append(formatKey(0), 'x'))
	require.NoError(t, err)
	require.False(t, found)
}

func TestCachedLookupPerformsNoIO(t *testing.T) {
	memory, entries := vfs.NewMemory(), generateEntries(0, 5000, 256, 1)
	manifest := flushEntries(t, openStore(t, memory, Options{}), &model.Manifest{}, entries, 1)
	counting := &sectorCountingFS{FS: memory}
	store := openStore(t, counting, Options{})
	for attempt := range 3 { // The cache takes a block at its second read.
		readCount := counting.readCount
		version, isCached := store.LookupCached(testPartition, manifest, entries[7].Key)
		require.Equal(t, readCount, counting.readCount)
		if require.Equal(t, attempt == 2, isCached); isCached {
			require.Equal(t, entries[7].Value, version.Value)
		}
		_, err := store.Lookup(testPartition, manifest, entries[7].Key)
		require.NoError(t, err)
	}

	key := GetKey(testPartition, &manifest.Files[0])
	store.Detach(key)
	require.NoError(t, store.Purge(key))
	require.Zero(t, store.cache.lists[classSummary].size+store.cache.lists[classFilter].size)
}

func TestCacheNeverExceedsItsCapacity(t *testing.T) {
	const capacity = 16_000
	propertytest.Check(t, func(t *rapid.T) {
		c := newCache(capacity)
		for range 100 {
			class := cacheClass(rapid.IntRange(0, int(cacheClassCount)-1).Draw(t, "class"))
			c.add(class, cacheKey{offset: rapid.Int64Range(0, 30).Draw(t, "offset")}, make([]byte, rapid.IntRange(0, capacity/8).Draw(t, "size")))
			var size int64
			for _, list := range c.lists {
				for _, entry := range list.entries.Values() {
					size += entry.getSize()
				}
			}
			require.LessOrEqual(t, size, int64(capacity))
		}
	})
}

func TestReadsAgreeWithTheWritesAtAnySize(t *testing.T) {
	propertytest.Check(t, func(r *rapid.T) {
		store, err := Open(vfs.NewMemory(), Options{
			BlockSize: minBlockSize << rapid.IntRange(0, 6).Draw(r, "blockShift"), CacheSize: 1 << rapid.IntRange(0, 22).Draw(r, "cacheShift"),
			WritesFormat1: rapid.Bool().Draw(r, "writesFormat1"),
		})
		require.NoError(r, err)
		defer store.Close()
		valueSize := rapid.IntRange(1, 10_000).Draw(r, "valueSize")
		entries := generateEntries(0, rapid.IntRange(1, 200_000/(valueSize+300)).Draw(r, "keyCount"), valueSize, 1)
		if rapid.Bool().Draw(r, "isCompressible") {
			for _, entry := range entries {
				clear(entry.Value[1:])
			}
		}
		manifest := flushEntries(t, store, &model.Manifest{}, entries, 1)
		requireEntries(t, store, manifest, entries)
		for _, entry := range entries {
			if version, isCached := store.LookupCached(testPartition, manifest, entry.Key); isCached {
				require.Equal(r, entry.Value, version.Value)
			}
		}
	})
}
