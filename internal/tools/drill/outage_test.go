package drill

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

func TestPreloadKeysGiveEachPartitionItsSize(t *testing.T) {
	sizes := (&preloadStep{PartitionSize: 1 << 20, Sigma: 1, ValueSize: 256}).drawSizes(rand.New(rand.NewPCG(1, 0)), 100)
	require.Greater(t, slices.Max(sizes), 10*slices.Min(sizes))
	keys := slices.Concat(slices.Collect(generatePreloadKeys(model.KeyMap{PartitionCount: len(sizes)}, sizes, 256, strconv.Itoa))...)
	require.InEpsilon(t, 100<<20, len(keys)*256, 0.01)
	actual := make([]int64, len(sizes))
	for _, key := range keys {
		actual[model.KeyMap{PartitionCount: len(sizes)}.FindPartition([]byte(key))] += 256
	}
	require.Equal(t, sizes, actual)
}

func TestOutageCountsRefusedWritesBesideTheirMinimum(t *testing.T) {
	period := &outagePeriod{endTime: int64(10 * time.Second), bandwidth: 100, survivors: [][]string{{}, {"a"}, {"a"}, {"a", "b"}}}
	probes := newProber(nil, model.KeyMap{PartitionCount: 4}, listPartitionIDs(4)).probes
	var operations []history.Operation
	addOperations := func(partition, count int, operation history.Operation) {
		operation.Key = string(probes[partition].key)
		operations = append(operations, slices.Repeat([]history.Operation{operation}, count)...)
	}
	addOperations(0, 7, history.Operation{Kind: history.Put, Outcome: history.Failed})
	addOperations(1, 20, history.Operation{Kind: history.Put, Outcome: history.Failed})
	addOperations(2, 10, history.Operation{Kind: history.Put, Outcome: history.OK})
	addOperations(3, 1, history.Operation{Kind: history.Delete, Outcome: history.Unknown})
	addOperations(3, 5, history.Operation{Kind: history.Get, Outcome: history.Failed})
	addOperations(3, 5, history.Operation{Kind: history.Put, Outcome: history.Failed, Call: period.endTime})
	// Partition 2 refuses 1 write/s for 1 s, and partition 1 refuses 2 writes/s for 1 + 4 s.
	expected := &Outage{
		Seconds: 10, WriteCount: 38, LoneCount: 2, LoneBytes: 500, RefusedWithoutCopy: 7, RefusedWithCopy: 21, MinRefusedWithCopy: 11,
	}
	require.Equal(t, expected, period.countWrites(operations, model.KeyMap{PartitionCount: 4}, []int64{900, 400, 100, 900}))
}
