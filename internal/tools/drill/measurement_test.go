package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// refusingClient refuses the first two writes to each partition.
type refusingClient struct{ attemptCounts []int }

func (c refusingClient) Submit(request client.Request, done func(client.Result)) {
	partition := model.KeyMap{PartitionCount: len(c.attemptCounts)}.FindPartition(request.Key)
	c.attemptCounts[partition]++
	if c.attemptCounts[partition] <= 2 {
		done(client.Result{Err: client.ErrUnavailable})
	} else {
		done(client.Result{})
	}
}

func TestProberWritesOnlyToItsPartitionsUntilTheyAcknowledge(t *testing.T) {
	refusing := refusingClient{make([]int, 48_000)}
	prober := newProber(refusing, model.KeyMap{PartitionCount: len(refusing.attemptCounts)}, listPartitionIDs(24_000))
	require.ErrorContains(t, describeUnwritable(prober.probes), "24000 partitions")
	prober.probeUntilWritable(t.Context())
	require.NoError(t, describeUnwritable(prober.probes))
	for partition, count := range refusing.attemptCounts {
		require.Equal(t, 3*(1-partition/24_000), count)
	}
}

func TestRecoveryTimesCountFromTheSecondUsableCopy(t *testing.T) {
	begin := time.Now()
	getTime := func(seconds int) time.Time { return begin.Add(time.Duration(seconds) * time.Second) }
	d := &drill{
		stopped:    []string{"down", "gone"},
		startTimes: map[string]time.Time{"first": getTime(0), "second": getTime(10), "third": getTime(20)},
		measurement: &measurement{
			beginTime: begin,
			prober:    newProber(refusingClient{make([]int, 3)}, model.KeyMap{PartitionCount: 3}, listPartitionIDs(3)),
			partitions: []api.Partition{
				{State: stateDead, Replicas: []string{"third", "first", "second"}},
				{State: stateReadOnly, Replicas: []string{"live"}, Copies: []string{"live", "first", "down"}},
				{State: stateDead, Replicas: []string{"first", "down", "gone"}},
			},
		},
	}
	probes := d.measurement.prober.probes
	probes[1].writeTime.Store(new(getTime(1)))
	require.Nil(t, d.summarizeRecovery(nil).Writable, "partition 0 has two copies and no write")

	probes[0].writeTime.Store(new(getTime(13)))
	require.Equal(t, &Recovery{
		DeadCount: 2, ReadOnlyCount: 1, RecoveredCount: 1, RecoveredShare: 0.5,
		Writable: &Writable{Time: 13, TimeFromLastWave: 3, PartitionP50: 3, PartitionP99: 3, PartitionMax: 3},
	}, d.summarizeRecovery(nil))
}
