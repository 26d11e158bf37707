package server

import (
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/platform/metrics"
	"github.com/pinecrest-freight/salvor/internal/wire"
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
	if leader == nil || errors.Is(leader.CheckReady(nil), meta.ErrNodesUnheard) {
		return
	}
	status, counts := leader.GetStatus(), leader.CountRecoveries()
	for state, count := range map[wire.PartitionState]int{
		wire.StateHealthy: status.Partitions.Healthy, wire.StateDegraded: status.Partitions.Degraded,
		wire.StateReadOnly: status.Partitions.ReadOnly, wire.StateDead: status.Partitions.Dead,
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
	failures := leader.GetFailureCounts()
	snapshot.Add(metrics.NodeFailures, float64(failures.Down), "down")
	snapshot.Add(metrics.NodeFailures, float64(failures.Impaired), "impaired")
	snapshot.Add(metrics.LostBlockPartitions, float64(counts.LostBlocks))
	snapshot.Add(metrics.RecoveringPartitions, float64(counts.Recovering))
	snapshot.Add(metrics.RecoveredPartitions, float64(counts.Recovered))
	snapshot.Add(metrics.BytesRemaining, float64(status.Rebuild.BytesRemaining))
	snapshot.Add(metrics.BytesCopied, float64(status.Rebuild.BytesCopied))
	snapshot.Add(metrics.WriteLatency, status.Rebuild.LiveP99Milliseconds/1000)
	snapshot.Add(metrics.Alarms, float64(len(status.Alarms)))
	addConditionMetrics(snapshot, status.Conditions)
}

func addConditionMetrics(snapshot *metrics.Snapshot, conditions []api.Condition) {
	kindCounts, alarmCounts := map[api.ConditionKind]int{}, map[api.Severity]int{api.SeverityCritical: 0, api.SeverityWarning: 0}
	for _, condition := range conditions {
		kindCounts[condition.Kind]++
		if condition.IsAlarm() {
			alarmCounts[condition.Severity]++
		}
	}
	for _, rule := range api.ConditionRules {
		snapshot.Add(metrics.Conditions, float64(kindCounts[rule.Kind]), string(rule.Kind))
	}
	for severity, count := range alarmCounts {
		snapshot.Add(metrics.AlarmsBySeverity, float64(count), string(severity))
	}
}

func (s *metaServer) listConditions() []api.Condition {
	if s.member.GetLeader() != "" {
		return nil
	}
	cause := fmt.Sprintf("the member knows no metadata leader, and its data directory is %s", s.member.GetDisk())
	return []api.Condition{api.NewCondition(api.ConditionNoQuorum, s.name, cause)}
}
