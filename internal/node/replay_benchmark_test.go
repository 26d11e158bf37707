package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	// fullLogSize is twice the default log_size, which is the most that a log holds.
	fullLogSize        = 512 << 20
	replayReplicaCount = 360
	// checkpointEntryCount keeps the entries of all replicas at the default memory_table_size, on average.
	checkpointEntryCount = 1400
)

// writeFullLog stores writes of 256 bytes to random replicas, with their checkpoints, in group commits of frameRecordCount records.
func writeFullLog(b *testing.B, fileSystem vfs.FS, frameRecordCount int) {
	scan, err := wal.ScanLog(fileSystem, wal.ScanOptions{}, nil)
	require.NoError(b, err)
	log, err := scan.Open(wal.OpenOptions{MaxSize: fullLogSize})
	require.NoError(b, err)
	log.SetSpaceLimit(fullLogSize)
	random, value := rand.New(rand.NewPCG(1, 2)), make([]byte, 256)
	var positions [replayReplicaCount]model.Position
	for isFull := false; !isFull; _, isFull = log.GetReclaimCut() {
		for range frameRecordCount {
			partition := model.PartitionID(random.IntN(replayReplicaCount))
			last := &positions[partition]
			entry := model.Entry{
				Ballot: 1 << 33, Decree: last.Decree + 1, Time: 1 << 60, Kind: model.EntrySet, Key: fmt.Appendf(nil, "parcel:%017d", random.Uint32()),
				Value: value, Write: model.WriteID{Writer: random.Uint64(), Sequence: uint64(last.Decree)},
			}
			entry.Digest = entry.ComputeDigest(partition, last.Digest)
			header := model.EntryHeader{Partition: partition, Entry: entry, Committed: last.Decree}
			header.Entry.Value = nil
			log.Append(model.Append(nil, &model.LogHeader{Entry: &header}), value)
			if *last = entry.Position(); (int(last.Decree)+4*int(partition))%checkpointEntryCount == 0 {
				state := model.ReplicaState{Partition: partition, Manifest: &model.Manifest{Position: *last}, Committed: last.Decree}
				log.Append(model.Append(nil, &model.LogHeader{State: &state}), nil)
				log.Append(model.Append(nil, &model.LogHeader{Backlog: &model.BacklogHeader{Partition: partition, Last: *last}}), nil)
			}
		}
		for log.HasPending() {
			_, err := log.Sync()
			require.NoError(b, err)
		}
	}
	require.NoError(b, log.Close())
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkReplay replays a full log from the page cache into fresh memory. Run it with -cpu 1 for one core.
func BenchmarkReplay(b *testing.B) {
	for _, test := range []struct {
		frameRecordCount int
		archive          model.ArchiveURL
	}{{8, ""}, {256, ""}, {256, "store"}} {
		b.Run(fmt.Sprintf("frame=%d/archive=%s", test.frameRecordCount, test.archive), func(b *testing.B) {
			fileSystem, err := vfs.NewOS(b.TempDir())
			require.NoError(b, err)
			writeFullLog(b, fileSystem, test.frameRecordCount)
			defer debug.SetGCPercent(debug.SetGCPercent(200)) // A starting node has this percentage.
			var cpuTime time.Duration
			for b.Loop() {
				b.StopTimer()
				debug.FreeOSMemory()
				n := newNode(&steppedDriver{}, Options{
					Settings: config.DefaultSettings(), FS: fileSystem, HighWaterMark: absentMark{}, Logger: slog.New(slog.DiscardHandler),
					StartThreadCount: runtime.GOMAXPROCS(0),
				})
				var found diskFindings
				found.stored.Definition = &model.Definition{Version: model.MaxClusterVersion, Settings: model.Settings{Archive: test.archive}}
				cpuTime -= getCPUTime(b)
				b.StartTimer()
				_, err := n.loadFiles(&found)
				require.NoError(b, err)
				n.finishReplay(&found)
				cpuTime += getCPUTime(b)
				b.ReportMetric(float64(found.log.LastLSN), "records")
				require.Len(b, n.replicas, replayReplicaCount)
				require.NoError(b, n.store.Close())
			}
			b.ReportMetric(cpuTime.Seconds()/float64(b.N), "CPU-s/op")
		})
	}
}
