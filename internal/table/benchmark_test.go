package table

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

const benchmarkValueSize = 256

func openDiskStore(b *testing.B, options Options) *Store {
	fileSystem, err := vfs.NewOS(b.TempDir())
	require.NoError(b, err)
	return openStore(b, fileSystem, options)
}

func deleteFiles(b *testing.B, store *Store, manifest *proto.Manifest) {
	for index := range manifest.Files {
		key := GetKey(testPartition, &manifest.Files[index])
		store.Detach(key)
		require.NoError(b, store.Purge(key))
	}
}

// BenchmarkFlush sorts, writes and syncs 30,000 entries.
func BenchmarkFlush(b *testing.B) {
	store := openDiskStore(b, Options{})
	entries := generateEntries(0, 30_000, benchmarkValueSize, 1)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	b.SetBytes(int64(len(entries) * benchmarkValueSize))
	for b.Loop() {
		deleteFiles(b, store, flushEntries(b, store, &proto.Manifest{}, entries, 1))
	}
}

// buildInterleavedRuns writes four runs, each with every fourth key.
func buildInterleavedRuns(b *testing.B, store *Store, keyCount int) *proto.Manifest {
	manifest := &proto.Manifest{}
	for run := range tierWidth {
		entries := generateEntries(0, keyCount/tierWidth, benchmarkValueSize, byte(run))
		for index := range entries {
			entries[index].Key = formatKey(index*tierWidth + run)
		}
		manifest = flushEntries(b, store, manifest, entries, uint64(run))
	}
	return manifest
}

func BenchmarkMerge(b *testing.B) {
	store := openDiskStore(b, Options{})
	manifest := buildInterleavedRuns(b, store, 400_000)
	b.SetBytes(store.GetCompleteBytes())
	for b.Loop() {
		deleteFiles(b, store, runMerge(b, store.NewMerge(testPartition, manifest, manifest.Files, proto.FileID{Ballot: 1}), manifest))
	}
}

// BenchmarkGet reads 110 MB in four runs through a cache of 16 MB. The files are in the page cache.
func BenchmarkGet(b *testing.B) {
	store := openDiskStore(b, Options{CacheSize: 16 << 20})
	manifest := buildInterleavedRuns(b, store, 400_000)
	for name, keyCount := range map[string]int{"cached": 1000, "uncached": 400_000} {
		b.Run(name, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			for b.Loop() {
				if _, found, err := store.Get(testPartition, manifest, formatKey(random.IntN(keyCount))); !found {
					b.Fatalf("key not found, error %v", err)
				}
			}
		})
	}
}
