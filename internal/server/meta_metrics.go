package server

import (
	"github.com/pinecrest-freight/salvor/internal/metrics"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

func (s *metaServer) getState() metrics.State {
	if !s.member.IsCurrent() {
		return metrics.StateWaiting
	}
	return metrics.StateReady
}

func (s *metaServer) collectMetrics(snapshot *metrics.Snapshot) {
	leader := s.service.GetLeader()
	snapshot.AddFlag(metrics.Leader, leader != nil)
	snapshot.Add(metrics.AppliedIndex, float64(s.service.GetState().Applied.Index))
	if leader == nil {
		return
	}
	status, counts := leader.GetStatus(), leader.CountRecoveries()
	for state, count := range map[proto.PartitionState]int{
		proto.StateHealthy: status.Partitions.Healthy, proto.StateDegraded: status.Partitions.Degraded,
		proto.StateReadOnly: status.Partitions.ReadOnly, proto.StateDead: status.Partitions.Dead,
	} {
		snapshot.Add(metrics.Partitions, float64(count), state.String())
	}
	nodeCounts := map[string]int{"alive": 0, "down": 0, "decommissioned": 0}
	for _, node := range status.Nodes {
		switch {
		case node.Decommissioned:
			nodeCounts["decommissioned"]++
		case node.Alive:
			nodeCounts["alive"]++
		default:
			nodeCounts["down"]++
		}
	}
	for state, count := range nodeCounts {
		snapshot.Add(metrics.Nodes, float64(count), state)
	}
	snapshot.Add(metrics.LostBlockPartitions, float64(counts.LostBlocks))
	snapshot.Add(metrics.RecoveringPartitions, float64(counts.Recovering))
	snapshot.Add(metrics.RecoveredPartitions, float64(counts.Recovered))
	snapshot.Add(metrics.BytesRemaining, float64(status.Rebuild.BytesRemaining))
	snapshot.Add(metrics.BytesCopied, float64(status.Rebuild.BytesCopied))
	snapshot.Add(metrics.WriteLatency, status.Rebuild.LiveP99Milliseconds/1000)
	snapshot.Add(metrics.Alarms, float64(len(status.Alarms)))
}
