package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// cutPowerOfSixNodes acknowledges a write in every tenth partition first, and returns the nodes and the writes.
func (s *scenario) cutPowerOfSixNodes() (nodes []*sim.Node, writes []*sim.Call) {
	for partition := 0; partition < s.Config.Partitions; partition += 10 {
		writes = append(writes, s.putKey(s.newKey(model.PartitionID(partition))))
	}
	nodes = s.Nodes[:6]
	s.cutPower(nodes...)
	s.Run(2 * observationPeriod)
	require.Positive(s.t, s.GetLeader().GetStatus().Partitions.Dead)
	return nodes, writes
}

func TestMassRecoveryLosesNoWriteAndRestoresThirdCopies(t *testing.T) {
	variants := map[string]func(*scenario){
		"undisturbed":     func(*scenario) {},
		"leader election": func(s *scenario) { s.ElectLeader() },
		"second power cut": func(s *scenario) {
			s.cutPower(s.Nodes[0])
			s.Nodes[0].Start()
		},
	}
	t.Parallel()
	for name, disturb := range variants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The leader defers third copies only among hundreds of partitions, which makes each seed slow.
			runScenario(t, sim.Options{Nodes: 9, Partitions: 720}, func(s *scenario) {
				nodes, writes := s.cutPowerOfSixNodes()
				for _, node := range nodes {
					node.Start()
					s.Run(time.Millisecond)
				}
				require.Less(s.t, s.GetLeader().GetStatus().Partitions.Healthy, s.Config.Partitions/2)
				disturb(s)
				s.verifyLosslessRecovery()
				s.requireValues(writes...)
			})
		})
	}
}

func TestHandoffsAfterMassRecoveryRunInBoundedBatches(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Partitions: 180}, func(s *scenario) {
		nodes, writes := s.cutPowerOfSixNodes()
		s.startNodes(nodes...)
		s.waitUntilHealthy()
		countMisplaced := func() (count int) {
			for partition := range model.PartitionID(s.Config.Partitions) {
				if s.GetRecord(partition).Copies[0].Role != model.RolePrimary {
					count++
				}
			}
			return count
		}
		batchSize := 2 * len(s.Nodes)
		require.Greater(s.t, countMisplaced(), 3*batchSize)
		maxStalledCount := 0
		require.True(s.t, s.RunUntil(handoffTimeout, func() bool {
			stalledCount := 0
			for partition := range model.PartitionID(s.Config.Partitions) {
				if s.GetRoute(partition).State != wire.RouteWritable {
					stalledCount++
				}
			}
			maxStalledCount = max(maxStalledCount, stalledCount)
			return countMisplaced() == 0
		}))
		require.Equal(s.t, batchSize, maxStalledCount)
		s.verifyLosslessRecovery()
		s.requireValues(writes...)
	})
}
