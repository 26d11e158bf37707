package client_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func saveClusterFile(t testing.TB, cluster *routertest.Cluster) string {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	require.NoError(t, cluster.Config.Save(path))
	return path
}

func openClient(t testing.TB, cluster *routertest.Cluster) *client.Client {
	store, err := client.Open(t.Context(), saveClusterFile(t, cluster))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestOperationsRoundTrip(t *testing.T) {
	sockettest.Run(t, testOperationsRoundTrip)
}

func testOperationsRoundTrip(t *testing.T) {
	store, ctx := openClient(t, routertest.Start(t, 16)), t.Context()
	require.Equal(t, 16, store.PartitionCount())
	for index, pair := range [][2][]byte{
		{[]byte("key\x00\r\n"), []byte("value\xff")},
		{{}, {}},
		{bytes.Repeat([]byte("k"), client.MaxKeySize), bytes.Repeat([]byte("v"), client.MaxValueSize)},
	} {
		key, value := pair[0], pair[1]
		receipt, err := store.Put(ctx, key, value)
		require.NoError(t, err)
		partition := model.ComputeSlot(key) * 16 / model.SlotCount
		require.Equal(t, client.Receipt{Partition: partition, Ballot: routertest.Ballot, Decree: uint64(2*index + 1)}, receipt)

		actual, found, err := store.Get(ctx, key)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, string(value), string(actual))

		existed, deleteReceipt, err := store.Delete(ctx, key)
		require.NoError(t, err)
		require.True(t, existed)
		require.Equal(t, receipt.Decree+1, deleteReceipt.Decree)

		found, err = store.Exists(ctx, key)
		require.NoError(t, err)
		require.False(t, found)
	}
}

func TestInvalidRequestsReachNoNode(t *testing.T) {
	sockettest.Run(t, testInvalidRequestsReachNoNode)
}

func testInvalidRequestsReachNoNode(t *testing.T) {
	cluster := routertest.Start(t, 1)
	store := openClient(t, cluster)
	for _, request := range []client.Request{
		{},
		{Operation: client.Operation(wire.OperationScan)},
		{Operation: client.OperationGet, Key: make([]byte, client.MaxKeySize+1)},
		{Operation: client.OperationSet, Value: make([]byte, client.MaxValueSize+1)},
		{Operation: client.OperationDelete, Value: []byte("value")},
		{Operation: client.OperationGet, Timeout: -1},
	} {
		var err error
		store.Submit(request, func(result client.Result) { err = result.Err })
		require.ErrorIs(t, err, client.ErrInvalid)
		require.Regexp(t, "^ERR ", err.Error())
	}
	require.Zero(t, cluster.Nodes[0].RequestCount.Load())
}

func TestSubmitCopiesKeyAndValue(t *testing.T) {
	sockettest.Run(t, testSubmitCopiesKeyAndValue)
}

func testSubmitCopiesKeyAndValue(t *testing.T) {
	cluster := routertest.Start(t, 1)
	cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	store := openClient(t, cluster)
	buffer, results := []byte("keyvalue"), make(chan client.Result, 1)
	store.Submit(client.Request{Operation: client.OperationSet, Key: buffer[:3], Value: buffer[3:]},
		func(result client.Result) { results <- result })
	clear(buffer)
	cluster.SetRoute(0, wire.RouteWritable, 0)
	require.NoError(t, routertest.Receive(t, results).Err)
	value, _, err := store.Get(t.Context(), []byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
}

func TestScanYieldsEachKeyOnce(t *testing.T) {
	sockettest.Run(t, testScanYieldsEachKeyOnce)
}

func testScanYieldsEachKeyOnce(t *testing.T) {
	for _, size := range []struct{ partitionCount, keyCount int }{{2, 2500}, {300, 4000}, {10_000, 5}, {5, 0}} {
		store := openClient(t, routertest.Start(t, size.partitionCount))
		expected, actual := map[string]int{}, map[string]int{}
		for index := range size.keyCount {
			_, err := store.Put(t.Context(), fmt.Append(nil, index), nil)
			require.NoError(t, err)
			expected[fmt.Sprint(index)] = 1
		}
		for key, err := range store.Scan(t.Context()) {
			require.NoError(t, err)
			actual[string(key)]++
		}
		require.Equal(t, expected, actual)
	}
}

func TestScanStopsAtUnavailablePartition(t *testing.T) {
	sockettest.Run(t, testScanStopsAtUnavailablePartition)
}

func testScanStopsAtUnavailablePartition(t *testing.T) {
	cluster := routertest.Start(t, 8)
	cluster.SetRoute(4, wire.RouteUnavailable, 0)
	store := openClient(t, cluster)
	for _, partition := range []model.PartitionID{3, 5} {
		_, err := store.Put(t.Context(), cluster.FindKey(partition), nil)
		require.NoError(t, err)
	}
	var keys [][]byte
	var lastErr error
	for key, err := range store.Scan(t.Context()) {
		keys, lastErr = append(keys, key), err
	}
	require.Equal(t, [][]byte{cluster.FindKey(3), nil}, keys)
	require.ErrorIs(t, lastErr, client.ErrUnavailable)

	var skipped []int
	keys = nil
	for key, err := range store.ScanAvailable(t.Context(), func(partition int) { skipped = append(skipped, partition) }) {
		require.NoError(t, err)
		keys = append(keys, key)
	}
	require.Equal(t, [][]byte{cluster.FindKey(3), cluster.FindKey(5)}, keys)
	require.Equal(t, []int{4}, skipped)
}

func TestOpenReportsItsFailure(t *testing.T) {
	sockettest.Run(t, testOpenReportsItsFailure)
}

func testOpenReportsItsFailure(t *testing.T) {
	cluster := routertest.Start(t, 1)
	path := saveClusterFile(t, cluster)
	_, err := client.Open(t.Context(), path, client.WithPendingLimits(0, 1))
	require.ErrorContains(t, err, "must be positive")
	_, err = client.Open(t.Context(), path+".missing")
	require.ErrorContains(t, err, "cluster.yaml.missing")
	for _, member := range cluster.Members {
		member.Freeze()
	}
	_, err = client.Open(t.Context(), path, client.WithTimeout(20*time.Millisecond))
	require.ErrorIs(t, err, client.ErrTryAgain)
	require.ErrorContains(t, err, "no metadata member has sent routes")
}

// BenchmarkSubmit keeps 4,096 writes of 256 bytes pending. Its CPU time includes the fake nodes.
func BenchmarkSubmit(b *testing.B) {
	cluster := routertest.Start(b, 48_000)
	for _, node := range cluster.Nodes {
		response := &wire.Response{Ballot: routertest.Ballot, Decree: 1 << 20}
		node.Intercept(func(*wire.Request) *wire.Response { return response })
	}
	store := openClient(b, cluster)
	request := client.Request{Operation: client.OperationSet, Value: make([]byte, 256)}
	var pending sync.WaitGroup
	slots := make(chan struct{}, 4096)
	done := func(result client.Result) {
		if result.Err != nil {
			b.Error(result.Err)
		}
		<-slots
		pending.Done()
	}
	start := readCPUTime(b)
	for index := 0; b.Loop(); index++ {
		slots <- struct{}{}
		pending.Add(1)
		request.Key = strconv.AppendInt(append(request.Key[:0], "parcel:"...), int64(index), 10)
		store.Submit(request, done)
	}
	pending.Wait()
	b.ReportMetric(float64(readCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
