package mergequeue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestFreeSlotGoesToTheHighestPriorityThatTakesIt(t *testing.T) {
	var queue Queue
	var resumed []model.PartitionID
	for range maxRunningCount {
		require.True(t, queue.Admit(0, Merge{Kind: Full}, nil))
		queue.AcquireSlot(Full)
	}
	for _, partition := range []model.PartitionID{2, 4, 1, 3, 3} {
		require.False(t, queue.Admit(partition, Merge{Full, float64(partition)}, func() {
			if resumed = append(resumed, partition); partition != 3 {
				queue.AcquireSlot(Full)
			}
		}))
	}
	require.True(t, queue.Admit(5, Merge{Kind: Tier}, nil))
	queue.RemovePartition(4)
	queue.ReleaseSlot(Full)
	require.Equal(t, []model.PartitionID{3, 2}, resumed)
}

// newLoadedQueue returns a queue whose 100 partitions have backlog, after a minute of writes at 1 MB/s.
func newLoadedQueue(backlog Backlog) *Queue {
	queue := &Queue{}
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		queue.AddWrite(1000, now)
	}
	for partition := range model.PartitionID(100) {
		queue.SetBacklog(partition, Backlog{Size: 1, Space: SpaceExhausted})
		queue.SetBacklog(partition, backlog)
	}
	return queue
}

func TestRateFollowsTheWritesAndTheBacklog(t *testing.T) {
	for _, test := range []struct {
		backlog            Backlog
		tierRate, fullRate float64
	}{
		{Backlog{Size: 125, NewerSize: 25, GarbageSize: 20}, 5e6, 2e6},
		{Backlog{Size: 131, NewerSize: 31}, 5e6, 16e6},
		{Backlog{Size: 125, ExcessRunCount: 2}, 10e6, 2e6},
		{Backlog{Size: 130, GarbageSize: 10, Space: SpaceLow}, 5e6, 24e6},
		{Backlog{Size: 100, GarbageSize: 2, Space: SpaceCritical}, 5e6, 16e6},
		{Backlog{Size: 100, GarbageSize: 100}, 5e6, maxRate},
		{Backlog{Size: 100, Space: SpaceExhausted}, maxRate, maxRate},
	} {
		queue := newLoadedQueue(test.backlog)
		require.InEpsilon(t, test.tierRate, queue.GetRate(Tier, time.Minute), 0.03, "%+v", test.backlog)
		require.InEpsilon(t, test.fullRate, queue.GetRate(Full, time.Minute), 0.03, "%+v", test.backlog)
	}
	require.EqualValues(t, minRate, newLoadedQueue(Backlog{}).GetRate(Full, time.Hour))
}

func TestWritesFollowFullMergesOnlyWhereGarbageFillsTheDisk(t *testing.T) {
	for backlog, isLimited := range map[Backlog]bool{
		{Size: 100, GarbageSize: 13, Space: SpaceLow}:      true,
		{Size: 100, GarbageSize: 12, Space: SpaceLow}:      false,
		{Size: 100, GarbageSize: 5, Space: SpaceExhausted}: true,
		{Size: 100, GarbageSize: 50}:                       false,
	} {
		queue := newLoadedQueue(backlog)
		queue.AddWrite(maxWriteCredit+1000, time.Minute)
		require.True(t, queue.AdmitsWrites(0, time.Minute), "no merge is running")
		queue.AddProgress(Full, 0, time.Minute)
		require.Equal(t, !isLimited, queue.AdmitsWrites(0, time.Minute), "%+v", backlog)
		require.True(t, queue.AdmitsWrites(100, time.Minute), "the partition has other disks")
		require.True(t, queue.AdmitsWrites(0, time.Minute+progressTimeout), "the merge has stalled")
		queue.AddProgress(Full, backlog.Space.GetGarbageWeight()*3000, time.Minute)
		require.True(t, queue.AdmitsWrites(0, time.Minute))
	}
}

func TestLevelKeepsTheGarbageBelowTheSlack(t *testing.T) {
	for slackSize, expectedWeight := range map[int64]int64{500: 3, 84: 3, 83: 4, 50: 6, 32: 8, 20: 13, 0: 16, -100: 16} {
		require.Equal(t, expectedWeight, GetLowSpace(1000, slackSize).GetGarbageWeight(), "slack of %d bytes", slackSize)
	}
}

func TestShippingRateFollowsFullMergesWhereSpaceIsLow(t *testing.T) {
	require.Zero(t, newLoadedQueue(Backlog{Size: 131, NewerSize: 31}).GetShippingRate(time.Minute))
	require.InEpsilon(t, 4*24e6, newLoadedQueue(Backlog{Size: 130, GarbageSize: 10, Space: SpaceLow}).GetShippingRate(time.Minute), 0.03)
	var idle Queue
	idle.SetBacklog(0, Backlog{Size: 100, GarbageSize: 100, Space: SpaceLow})
	require.Zero(t, idle.GetShippingRate(time.Minute))
}
