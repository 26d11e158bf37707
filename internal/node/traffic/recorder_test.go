package traffic

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var statusNames = []string{wire.StatusOK: "ok", wire.StatusTryAgain: "try_again"}

func (r *Recorder) recordRequest(request Request, now time.Duration) {
	r.AddRequest(request)
	r.Flush(func() time.Duration { return now })
}

func TestHistogramsCountSuccessfulRequestsByOperation(t *testing.T) {
	recorder := NewRecorder(slog.New(slog.DiscardHandler), statusNames)
	for _, latency := range []time.Duration{time.Millisecond, 2 * time.Millisecond, time.Minute} {
		recorder.recordRequest(Request{Operation: wire.OperationSet, ArrivedAt: time.Hour}, time.Hour+latency)
	}
	recorder.recordRequest(Request{Operation: wire.OperationGet, Status: wire.StatusTryAgain}, 0)
	recorder.recordRequest(Request{Operation: 255}, 0)
	histograms := recorder.ListHistograms()
	require.Len(t, histograms, 2)
	require.Contains(t, histograms, "other")
	count, sum, buckets := new(histograms["set"]).ComputeCumulative()
	require.InDelta(t, 60.003, sum, 1e-9)
	require.Equal(t, []uint64{0, 1, 2, 2, 3}, []uint64{buckets[0.0005], buckets[0.001], buckets[0.0025], buckets[5], count})
}

func TestSlowLogEscapesKeysAndLimitsItsRate(t *testing.T) {
	var log strings.Builder
	recorder := NewRecorder(slog.New(slog.NewJSONHandler(&log, nil)), statusNames)
	recorder.SlowLog.SetThreshold(model.SlowThreshold(time.Second))
	recorder.recordRequest(Request{Operation: wire.OperationGet}, time.Second-1)
	require.Empty(t, log.String())

	recorder.SlowLog.AddLogSync(800*time.Millisecond, 1500*time.Millisecond)
	recorder.SlowLog.AddLogSync(time.Millisecond, 1600*time.Millisecond)
	recorder.SlowLog.AddLogSync(250*time.Millisecond, 1900*time.Millisecond)
	for range 100 {
		recorder.recordRequest(Request{ArrivedAt: time.Second, Key: []byte("a\n\xff"), Partition: 7, Operation: wire.OperationSet}, 2*time.Second)
	}
	require.Equal(t, recordBurst, strings.Count(log.String(),
		`"operation":"set","partition":7,"key":"a\\n\\xff","status":"ok","seconds":1,"log_sync_seconds":0.75,"omitted":0}`))

	key := strings.Repeat("k", model.MaxKeySize)
	recorder.recordRequest(Request{ArrivedAt: 2 * time.Second, Key: []byte(key), Operation: wire.OperationSet, Status: wire.StatusTryAgain}, 3*time.Second)
	require.Contains(t, log.String(), `"key":"`+key[:maxLoggedKeySize]+`","status":"try_again","seconds":1,"omitted":90}`)
	require.EqualValues(t, 101, recorder.SlowLog.GetCount())
}

func TestWindowMeetsItsErrorBoundUnderSkewedLoads(t *testing.T) {
	const requestCount, partitionCount = 100_000, 8
	for seed := range uint64(4) {
		recorder := NewRecorder(slog.New(slog.DiscardHandler), statusNames)
		window, err := recorder.OpenWindow(time.Hour, true)
		require.NoError(t, err)
		zipf := rand.NewZipf(rand.New(rand.NewPCG(seed, 0)), 1.01+float64(seed)/10, 1, 1e6)
		keyCounts, partitionCounts := make(map[string]float64), make(map[model.PartitionID]float64)
		for index := range requestCount {
			rank := zipf.Uint64() + uint64(index/(requestCount/2))*1000 // The hot keys change once the window is full.
			request := Request{Key: strconv.AppendUint(nil, rank, 10), Partition: model.PartitionID(rank % partitionCount), Operation: wire.OperationGet}
			keyCounts[string(request.Key)]++
			partitionCounts[request.Partition]++
			recorder.recordRequest(request, 0)
		}
		recorder.recordRequest(Request{Partition: partitionCount, Status: wire.StatusWrongNode}, 0)
		recorder.CloseWindow(window)
		recorder.recordRequest(Request{Partition: partitionCount}, 0)

		top := window.ComputeRates(time.Hour + 2*time.Second)
		require.Len(t, top.Partitions, partitionCount)
		for _, rate := range top.Partitions {
			require.Equal(t, api.PartitionRate{ID: rate.ID, ReadsPerSecond: partitionCounts[rate.ID] / 2}, rate)
		}
		require.LessOrEqual(t, len(top.Keys), maxKeyCount)
		for _, rate := range top.Keys {
			keyCounts[string(rate.Key)] -= 2 * rate.OperationsPerSecond
		}
		for key, missedCount := range keyCounts {
			require.True(t, missedCount >= 0 && missedCount <= requestCount/maxKeyCount, "seed %d, key %s: %v", seed, key, missedCount)
		}
	}
}

func TestWindowTellsWritesFromReadsAndCountsNoKeyOfAScan(t *testing.T) {
	recorder := NewRecorder(slog.New(slog.DiscardHandler), statusNames)
	window, err := recorder.OpenWindow(0, true)
	require.NoError(t, err)
	for _, operation := range []wire.Operation{wire.OperationSet, wire.OperationDelete, wire.OperationExpire, wire.OperationGet, wire.OperationScan} {
		recorder.recordRequest(Request{Key: []byte("key"), Partition: 3, Operation: operation}, 0)
	}
	require.Equal(t, api.Top{
		Partitions: []api.PartitionRate{{ID: 3, ReadsPerSecond: 2, WritesPerSecond: 3}},
		Keys:       []api.KeyRate{{Key: api.Text("key"), Partition: 3, OperationsPerSecond: 4}},
	}, window.ComputeRates(time.Second))
}

func TestWindowsAreLimited(t *testing.T) {
	recorder := NewRecorder(slog.New(slog.DiscardHandler), statusNames)
	for range maxWindowCount {
		_, err := recorder.OpenWindow(0, false)
		require.NoError(t, err)
	}
	_, err := recorder.OpenWindow(0, false)
	require.ErrorContains(t, err, "limit of 4")
	recorder.CloseWindow(recorder.windows[0])
	_, err = recorder.OpenWindow(0, false)
	require.NoError(t, err)
}

// BenchmarkRequest records requests with a latency of 1 ms and distinct keys, which is the worst case of a Window.
func BenchmarkRequest(b *testing.B) {
	for _, mode := range []string{"idle", "partitions", "keys"} {
		b.Run(mode, func(b *testing.B) {
			recorder := NewRecorder(slog.New(slog.DiscardHandler), statusNames)
			if mode != "idle" {
				_, _ = recorder.OpenWindow(0, mode == "keys")
			}
			keys := make([][]byte, 1<<14)
			for index := range keys {
				keys[index] = []byte("parcel:" + strconv.Itoa(1e9+index))
			}
			for index := 0; b.Loop(); index++ {
				recorder.AddRequest(Request{Key: keys[index%len(keys)], Partition: model.PartitionID(index % 40), Operation: wire.OperationSet})
				if index%16 == 0 {
					recorder.Flush(func() time.Duration { return time.Millisecond })
				}
			}
		})
	}
}
