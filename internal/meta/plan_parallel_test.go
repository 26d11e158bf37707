package meta

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// failOverPartitions stops the primary of partitionCount partitions, and returns the leader once it has proposed their seals.
func failOverPartitions(partitionCount model.PartitionID, massRecoveryCount int) *Leader {
	l, _ := newTestLeader()
	for partition := model.PartitionID(1); partition < partitionCount; partition++ {
		record := *l.getRecord(0)
		record.Partition, record.Copies = partition, slices.Clone(record.Copies)
		storeRecord(l.state, record)
	}
	l.MassRecoveryCount = massRecoveryCount
	l.BecomeLeader(3, 0)
	l = l.GetLeader()
	receiveHeartbeats(l, nil, 0, 1, 2)
	l.updateHealth(l.getSession(0), eventLeft)
	l.Flush()
	for node := model.NodeID(1); node <= 2; node++ {
		reply := &wire.FenceReply{Run: testRun}
		for partition := range partitionCount {
			reply.Evidence = append(reply.Evidence, model.Evidence{
				Partition: partition, Epoch: 1, Member: model.Member{Node: node, Generation: 1}, Run: testRun,
				Promised: l.partitions[partition].Round.Ballot, Tail: model.TailVerified,
			})
		}
		l.HandleNodeMessage(getTestConnection(node), reply)
	}
	l.Flush()
	return l
}

func TestParallelPlanningEqualsSerialPlanning(t *testing.T) {
	const partitionCount = 10*planChunkLength + 1
	serial, parallel := failOverPartitions(partitionCount, math.MaxInt), failOverPartitions(partitionCount, 1)
	require.Len(t, parallel.massRecovery.plans, partitionCount)
	require.Len(t, serial.proposals[0].Changes, partitionCount)
	require.Equal(t, metastate.EncodeVersioned(serial.proposals[0]), metastate.EncodeVersioned(parallel.proposals[0]))
	require.Equal(t, serial.GetRoutes(), parallel.GetRoutes())
	require.Equal(t, serial.stateCounts, parallel.stateCounts)
	require.Equal(t, serial.advancingCount, parallel.advancingCount)
}
