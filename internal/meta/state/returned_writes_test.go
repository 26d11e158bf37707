package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestReturnedWritesExtendTheReportOfEachForcedRebuild(t *testing.T) {
	var partition Partition
	for index, last := range []model.Decree{UnknownDecreeLead, 2 * UnknownDecreeLead, 100} {
		loss := &StoredLoss{First: 1, Last: last, Source: recovery.SourceDecreeLimit, ToTime: 5, Keys: [][]byte{[]byte("b")}}
		partition.AppendEvent(&Event{Kind: EventApproval, Epoch: model.Epoch(index), Loss: loss})
	}
	snapshot, returned := partition, NewReturnEvent(&model.Contradiction{ToTime: 9, Keys: [][]byte{[]byte("c"), []byte("a"), []byte("c")}}, "n0")
	returned.Epoch = 3
	partition.AppendEvent(returned)
	events := partition.GetEvents()
	require.Equal(t, []int64{9, 9, 0}, []int64{events[0].Loss.ReturnedToTime, events[1].Loss.ReturnedToTime, events[2].Loss.ReturnedToTime})
	require.Equal(t, [][]byte{[]byte("a"), []byte("b"), []byte("c")}, events[1].Loss.Keys)
	require.Nil(t, events[3].Loss)
	require.Equal(t, int64(5), snapshot.GetEvents()[1].Loss.ToTime)
}
