package meta

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/planning"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// failOverPartitions stops the primary of partitionCount partitions, and returns the leader once it has proposed their seals.
func failOverPartitions(partitionCount model.PartitionID, massRecoveryCount int) *Leader {
	l, _ := newTestLeader()
	for partition := model.PartitionID(1); partition < partitionCount; partition++ {
		record := *l.GetRecord(0)
		record.Partition, record.Copies = partition, slices.Clone(record.Copies)
		storeRecord(l.State, record)
	}
	l.MassRecoveryCount = massRecoveryCount
	l.BecomeLeader(3, 0)
	l = l.GetLeader()
	receiveHeartbeats(l, nil, 0, 1, 2)
	l.nodes.MarkStopped(l.nodes.GetSession(0))
	l.Flush()
	for node := model.NodeID(1); node <= 2; node++ {
		reply := &wire.FenceReply{Run: testRun}
		for partition := range partitionCount {
			reply.Evidence = append(reply.Evidence, model.Evidence{
				Partition: partition, Epoch: 1, Member: model.Member{Node: node, Generation: 1}, Run: testRun,
				Promised: l.partitions.GetEntry(partition).Round.Ballot, Tail: model.TailVerified,
			})
		}
		l.HandleNodeMessage(getTestConnection(node), reply)
	}
	l.Flush()
	return l
}

func TestParallelPlanningEqualsSerialPlanning(t *testing.T) {
	const partitionCount = 10*planning.ChunkLength + 1
	serial, parallel := failOverPartitions(partitionCount, math.MaxInt), failOverPartitions(partitionCount, 1)
	require.Zero(t, serial.Driver.(*testDriver).lastChunkCount)
	require.Equal(t, 11, parallel.Driver.(*testDriver).lastChunkCount)
	require.Len(t, serial.proposals.ListInFlight()[0].Changes, partitionCount)
	require.Equal(t, metastate.EncodeVersioned(serial.proposals.ListInFlight()[0]), metastate.EncodeVersioned(parallel.proposals.ListInFlight()[0]))
	require.Equal(t, serial.GetRoutes(), parallel.GetRoutes())
	require.Equal(t, serial.partitions.GetStateCounts(), parallel.partitions.GetStateCounts())
	require.Equal(t, serial.partitions.GetAdvancingCount(), parallel.partitions.GetAdvancingCount())
}

// planOrderDriver counts the renewals that precede each parallel planning.
type planOrderDriver struct {
	*testDriver
	renewalCounts []int
}

func (d *planOrderDriver) RunParallel(count int, work func(int)) {
	d.renewalCounts = append(d.renewalCounts, d.renewalCount)
	d.testDriver.RunParallel(count, work)
}

func TestRenewalDoesNotWaitForThePlanningOfAMassRecovery(t *testing.T) {
	l := failOverPartitions(planning.ChunkLength, 1)
	driver := &planOrderDriver{testDriver: l.Driver.(*testDriver)}
	l.Driver = driver
	l.HandleRenewalGranted(1, 1)
	l.partitions.MarkDirty(0)
	l.Flush()
	require.Equal(t, []int{1}, driver.renewalCounts)
}
