package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// fixture is the log, the node and the barrier of a pipeline.
type fixture struct {
	*Pipeline
	log              wal.Log
	syncRequestCount int
	releasedLSN      wal.LSN
	barrier          fixedBarrier
}

type fixedBarrier struct{ limit wal.LSN }

func (*fixedBarrier) AddRecord(wal.LSN)          {}
func (*fixedBarrier) HandleSynced()              {}
func (b *fixedBarrier) GetReleaseLimit() wal.LSN { return b.limit }

func newFixture(t require.TestingT) *fixture {
	f := &fixture{}
	f.Pipeline = NewPipeline(&f.log, Callbacks{
		RequestSync: func() { f.syncRequestCount++ },
		Release: func(lsn wal.LSN) {
			require.Greater(t, lsn, f.releasedLSN)
			f.releasedLSN = lsn
		},
	})
	return f
}

func TestOnlyAnAwaitedRecordRequestsASync(t *testing.T) {
	f := newFixture(t)
	f.Append(&model.LogHeader{}, nil, SyncLazily)
	f.RunWhenDurable(SyncLazily, func() {})
	f.Flush(0)
	require.Zero(t, f.syncRequestCount)
	require.False(t, f.Tick(time.Second))

	f.Append(&model.LogHeader{}, nil, SyncNow)
	f.Flush(time.Second)
	f.Flush(2 * time.Second)
	require.Equal(t, 1, f.syncRequestCount)
	require.True(t, f.Tick(time.Second))
	require.Equal(t, time.Second, f.GetStallDuration())

	f.HandleSynced(2, 4*time.Second)
	require.Equal(t, 3*time.Second, f.GetLastSyncWait())
	require.Zero(t, f.GetStallDuration())
}

func TestSyncOfARecordThatWasNotAppendedPanics(t *testing.T) {
	f := newFixture(t)
	lsn := f.Append(&model.LogHeader{}, nil, SyncNow)
	require.Panics(t, func() { f.HandleSynced(lsn+1, 0) })
	require.Zero(t, f.releasedLSN)
}

func TestReleaseFollowsTheSyncAndTheBarrier(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		f, hasBarrier := newFixture(t), rapid.Bool().Draw(t, "hasBarrier")
		if hasBarrier {
			f.SetBarrier(&f.barrier)
		}
		var syncedLSN wal.LSN
		var waitingLSNs []wal.LSN
		drawMode := func() SyncMode { return rapid.SampledFrom([]SyncMode{SyncNow, SyncLazily}).Draw(t, "mode") }
		t.Repeat(map[string]func(*rapid.T){
			"append": func(*rapid.T) { f.Append(&model.LogHeader{}, nil, drawMode()) },
			"flush":  func(*rapid.T) { f.Flush(0) },
			"wait": func(t *rapid.T) {
				lsn := f.GetAppendedLSN()
				waitingLSNs = append(waitingLSNs, lsn)
				f.RunWhenDurable(drawMode(), func() {
					require.LessOrEqual(t, lsn, syncedLSN)
					require.Equal(t, lsn, waitingLSNs[0], "callbacks run in LSN order")
					waitingLSNs = waitingLSNs[1:]
				})
			},
			"sync": func(t *rapid.T) {
				if syncedLSN < f.GetAppendedLSN() {
					syncedLSN = wal.LSN(rapid.Uint64Range(uint64(syncedLSN+1), uint64(f.GetAppendedLSN())).Draw(t, "lsn"))
					f.HandleSynced(syncedLSN, 0)
				}
			},
			"raise the barrier": func(t *rapid.T) {
				f.barrier.limit += wal.LSN(rapid.IntRange(0, 3).Draw(t, "increase"))
				f.ReleaseRecords()
			},
			"": func(t *rapid.T) {
				expectedLSN := syncedLSN
				if hasBarrier {
					expectedLSN = min(syncedLSN, f.barrier.limit)
				}
				require.Equal(t, expectedLSN, f.releasedLSN)
				require.True(t, len(waitingLSNs) == 0 || waitingLSNs[0] > syncedLSN, "no callback of a durable record waits")
			},
		})
	})
}
