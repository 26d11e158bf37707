package table

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// formatScatteredKey returns distinct keys that are in no order.
func formatScatteredKey(index int) []byte {
	return hex.AppendEncode([]byte("parcel:"), binary.BigEndian.AppendUint64(nil, uint64(index)*0x9e3779b97f4a7c15))
}

// buildTieredRuns writes the runs of a partition between two full merges. The oldest has the keys below keyCount.
func buildTieredRuns(tb testing.TB, store *Store, keyCount, valueSize int) *model.Manifest {
	manifest := &model.Manifest{}
	for run, divisor := range []int{1, 8, 40, 40, 200, 200, 1000, 1000} {
		entries := generateEntries(0, keyCount/divisor, valueSize, byte(run))
		for index := range entries {
			entries[index].Key = formatScatteredKey((index + run*keyCount/8) % keyCount)
		}
		manifest = flushEntries(tb, store, manifest, entries, uint64(run))
	}
	return manifest
}

// BenchmarkRead reads eight runs from the page cache, through a cache of 4 MiB.
func BenchmarkRead(b *testing.B) {
	for _, valueSize := range []int{16, 256, 64 << 10} {
		b.Run(fmt.Sprint(valueSize, "B"), func(b *testing.B) {
			disk, err := vfs.NewOS(b.TempDir())
			require.NoError(b, err)
			keyCount := 400_000_000 / (valueSize + 150)
			manifest := buildTieredRuns(b, openStore(b, disk, Options{}), keyCount, valueSize)
			measure := func(name string, isCorrect func(store *Store, index int) bool) {
				b.Run(name, func(b *testing.B) {
					counting, random := &sectorCountingFS{FS: disk}, rand.New(rand.NewPCG(1, 1))
					store := openStore(b, counting, Options{CacheSize: 4 << 20})
					b.ReportAllocs()
					for b.Loop() {
						if index := random.IntN(keyCount); !isCorrect(store, index) {
							b.Fatalf("wrong result for the index %d", index)
						}
					}
					b.ReportMetric(float64(counting.readCount)/float64(b.N), "reads/op")
				})
			}
			hasValueOfSize := func(store *Store, index, size int) bool {
				value, _, err := store.Get(testPartition, manifest, formatScatteredKey(index))
				return err == nil && len(value) == size
			}
			measure("cached", func(store *Store, index int) bool { return hasValueOfSize(store, keyCount-1-index%10, valueSize) })
			measure("uncached", func(store *Store, index int) bool { return hasValueOfSize(store, index, valueSize) })
			measure("absent", func(store *Store, index int) bool { return hasValueOfSize(store, keyCount+index, 0) })
			unflushed := generateEntries(0, 900, 1, 1) // This is a partition's share of the memory table of a full node.
			for index := range unflushed {
				unflushed[index].Key = formatScatteredKey(index)
			}
			for _, limit := range []int{10, 1000} {
				var start []byte
				measure(fmt.Sprint("scan", limit), func(store *Store, _ int) bool {
					page, err := store.ListKeys(testPartition, manifest, unflushed, KeyQuery{Start: start, Limit: limit})
					start = page.Next
					return err == nil
				})
			}
		})
	}
}
