package wal

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

var benchmarkHeader, benchmarkPayload = make([]byte, 60), make([]byte, 240)

func openBenchmarkLog(b *testing.B) (vfs.FS, *Log) {
	fs, err := vfs.NewOS(b.TempDir())
	require.NoError(b, err)
	log, _, err := Open(fs, Options{}, ignoreRecord)
	require.NoError(b, err)
	b.Cleanup(func() { _ = log.Close() })
	return fs, log
}

func commitBatch(b *testing.B, log *Log, batchSize int) {
	for range batchSize {
		log.Append(benchmarkHeader, benchmarkPayload)
	}
	if _, err := log.Sync(); err != nil {
		b.Fatal(err)
	}
	if log.NeedsPreallocation() {
		require.NoError(b, log.Preallocate())
	}
}

// BenchmarkCommit runs appends, syncs, preallocation and reclamation on one goroutine.
func BenchmarkCommit(b *testing.B) {
	for _, batchSize := range []int{1, 100, 5000} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			_, log := openBenchmarkLog(b)
			b.ReportAllocs()
			for b.Loop() {
				commitBatch(b, log, batchSize)
				if cut, needed := log.GetReclaimCut(); needed {
					require.NoError(b, log.Reclaim(cut, nil))
				}
			}
			b.ReportMetric(float64(b.N*batchSize)/b.Elapsed().Seconds(), "records/s")
		})
	}
}

// BenchmarkEncode is the CPU cost of a record, without system calls.
func BenchmarkEncode(b *testing.B) {
	const batchSize = 1000
	log, _, err := Open(vfs.NewMemory(), Options{MaxSize: 64 << 20}, ignoreRecord)
	require.NoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		commitBatch(b, log, batchSize)
		if cut, needed := log.GetReclaimCut(); needed {
			require.NoError(b, log.Reclaim(cut, nil))
		}
	}
	b.ReportMetric(float64(b.N*batchSize)/b.Elapsed().Seconds(), "records/s")
}

func BenchmarkOpen(b *testing.B) {
	for _, shape := range []struct {
		name                  string
		batchCount, batchSize int
	}{{"almost_empty", 3, 10}, {"full", 630, 1000}} {
		b.Run(shape.name, func(b *testing.B) {
			fs, log := openBenchmarkLog(b)
			for range shape.batchCount {
				commitBatch(b, log, shape.batchSize)
			}
			commitBatch(b, log, 0)
			b.SetBytes(convertToBytes(log.usedSectorCount))
			require.NoError(b, log.Close())
			for b.Loop() {
				reopened, _, err := Open(fs, Options{}, ignoreRecord)
				require.NoError(b, err)
				require.NoError(b, reopened.Close())
			}
			b.ReportMetric(float64(convertToBytes(log.usedSectorCount)>>10), "KiB")
		})
	}
}

// BenchmarkConcurrentCommit preallocates and reclaims on another goroutine, as a node does.
func BenchmarkConcurrentCommit(b *testing.B) {
	for _, batchSize := range []int{1, 100, 5000} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			_, log := openBenchmarkLog(b)
			signals, result := make(chan struct{}, 1), make(chan error)
			go func() {
				var err error
				for range signals {
					if cut, needed := log.GetReclaimCut(); needed {
						err = errors.Join(err, log.Reclaim(cut, nil))
					}
					err = errors.Join(err, log.Preallocate())
				}
				result <- err
			}()
			for b.Loop() {
				for range batchSize {
					log.Append(benchmarkHeader, benchmarkPayload)
				}
				_, err := log.Sync()
				require.NoError(b, err)
				if log.NeedsPreallocation() && len(signals) == 0 {
					signals <- struct{}{}
				}
			}
			close(signals)
			require.NoError(b, <-result)
			b.ReportMetric(float64(b.N*batchSize)/b.Elapsed().Seconds(), "records/s")
		})
	}
}
