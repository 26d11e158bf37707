package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestPartitionThatASplitKeepsFromWritingIsNotHealthy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 16}, func(s *scenario) {
		firstHalf := append(s.listNodesExcept(s.a, s.b, s.c)[:2], s.a)
		for _, first := range firstHalf {
			for _, second := range s.listNodesExcept(firstHalf...) {
				s.Block(first.Address(), second.Address())
				s.Block(second.Address(), first.Address())
			}
		}
		s.Run(10 * time.Second)
		require.True(s.t, new(s.diagnoseCluster()).HasNetworkSplit())
		counts, listed := s.GetLeader().GetStatus().Partitions, s.GetLeader().ListPartitions().Partitions
		expectedCounts := map[wire.PartitionState]int{}
		for partition := range model.PartitionID(s.Config.Partitions) {
			record, expected := s.GetRecord(partition), wire.StateDead
			isInFirstHalf := func(node model.NodeID) bool { return slices.Contains(firstHalf, s.Nodes[node]) }
			for _, member := range record.WriteSet {
				if isInFirstHalf(member.Node) == isInFirstHalf(record.FindServer().Node) {
					expected++ // Each member on the primary's side raises the state by one.
				}
			}
			expectedCounts[expected]++
			require.Equal(s.t, expected.String(), listed[partition].State, "partition %d", partition)
			require.Equal(s.t, expected.String(), s.diagnosePartition(partition).State, "partition %d", partition)
		}
		require.Less(s.t, counts.Healthy, s.Config.Partitions)
		require.Equal(s.t, api.PartitionCounts{
			Healthy: expectedCounts[wire.StateHealthy], Degraded: expectedCounts[wire.StateDegraded], ReadOnly: expectedCounts[wire.StateReadOnly],
		}, counts)
		for partition := range model.PartitionID(s.Config.Partitions) {
			if s.GetPartitionState(partition) == wire.StateHealthy {
				require.True(s.t, s.Request(s.GetRecord(partition).FindServer().Node, wire.OperationSet, s.newKey(partition)).IsOK(), "partition %d", partition)
			}
		}
		s.Heal()
		s.waitForNoCondition()
	})
}
