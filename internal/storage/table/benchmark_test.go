package table

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const benchmarkValueSize, interleavedRunCount = 256, 4

func openDiskStore(b *testing.B, options Options) *Store {
	fileSystem, err := vfs.NewOS(b.TempDir())
	require.NoError(b, err)
	return openStore(b, fileSystem, options)
}

func deleteFiles(b *testing.B, store *Store, manifest *model.Manifest) {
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
		deleteFiles(b, store, flushEntries(b, store, &model.Manifest{}, entries, 1))
	}
}

// buildInterleavedRuns writes four runs, each with every fourth key.
func buildInterleavedRuns(b testing.TB, store *Store, keyCount int) *model.Manifest {
	manifest := &model.Manifest{}
	for run := range interleavedRunCount {
		entries := generateEntries(0, keyCount/interleavedRunCount, benchmarkValueSize, byte(run))
		for index := range entries {
			entries[index].Key = formatKey(index*interleavedRunCount + run)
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
		deleteFiles(b, store, runMerge(b, store.NewMerge(testPartition, manifest, manifest.Files, model.FileID{Ballot: 1}), manifest))
	}
}

// BenchmarkColdAbsentGet reports the KiB of sectors that a lookup of an absent key reads through a new store, from 13
// runs of 600 MB in all.
func BenchmarkColdAbsentGet(b *testing.B) {
	const keyRange = 1 << 30
	disk, err := vfs.NewOS(b.TempDir())
	require.NoError(b, err)
	store, manifest, random := openStore(b, disk, Options{}), &model.Manifest{}, rand.New(rand.NewPCG(1, 1))
	for run := range 13 {
		entries := generateEntries(0, 1<<20>>run, benchmarkValueSize, byte(run))
		for index := range entries {
			entries[index].Key = formatKey(random.IntN(keyRange))
		}
		manifest = flushEntries(b, store, manifest, entries, uint64(run))
	}
	var sectorCounts []int64
	for b.Loop() {
		counting := &sectorCountingFS{FS: disk}
		cold, err := Open(counting, Options{})
		require.NoError(b, err)
		_, _, err = cold.Get(testPartition, manifest, append(formatKey(random.IntN(keyRange)), 'x'))
		require.NoError(b, errors.Join(err, cold.Close()))
		sectorCounts = append(sectorCounts, counting.sectorCount)
	}
	slices.Sort(sectorCounts)
	for name, percent := range map[string]int{"p50-KiB": 50, "p99-KiB": 99, "max-KiB": 100} {
		b.ReportMetric(float64(sectorCounts[(len(sectorCounts)-1)*percent/100]*vfs.SectorSize>>10), name)
	}
}
