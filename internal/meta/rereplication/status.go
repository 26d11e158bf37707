package rereplication

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// DescribeRebuild completes status with the rebuild's settings, rates and estimate.
func (s *Scheduler) DescribeRebuild(status *api.Status) {
	result, policy := &status.Rebuild, &s.state.Policy
	result.Paused, result.FixedRate, result.ConflictNodes = policy.Paused, policy.FixedRate, []string{}
	result.DeadlineSeconds, result.LatencyFactor = s.GetDeadline().Seconds(), s.getLatencyFactor()
	budget := &s.budget
	result.BytesRemaining += budget.unreportedBytes
	isCopying := budget.demand != nil && !policy.Paused
	nodeRates := make([]float64, len(s.nodes))
	for _, known := range s.nodes {
		if !s.runs.GetSession(known.node).IsLive() || known.report == nil {
			continue
		}
		result.LiveP99Milliseconds = max(result.LiveP99Milliseconds, float64(known.report.LiveP99)/float64(time.Millisecond))
		if isCopying {
			result.BytesPerSecond += int64(known.receiveRate)
			nodeRates[known.node] = known.estimateCapacity(known.report.Rate)
		}
		if isCopying && known.report.InConflict {
			result.ConflictNodes = append(result.ConflictNodes, s.leader.GetNodeName(known.node))
		}
	}
	if result.BytesPerSecond > 0 {
		result.LimitingNode = s.leader.GetNodeName(budget.demand.FindLimitingNode())
		result.EstimatedSeconds = budget.demand.EstimateSeconds(nodeRates)
	}
}

// EstimateRebuild schedules, without changing anything, the copies that the loss of the nodes in lost and of
// those that are down would call for.
func (s *Scheduler) EstimateRebuild(lost []model.NodeID) api.RebuildEstimate {
	estimate := api.RebuildEstimate{Dead: []model.PartitionID{}}
	s.viewExpiresAt = 0
	nodes, policy := s.refreshView(), &s.state.Policy
	s.view = nil // The estimate changes it.
	for _, node := range lost {
		nodes[node].Available = false
	}
	nodes.SetShares(len(s.partitions))
	demand := make(Demand, len(nodes))
	for index := range s.partitions {
		record, size := s.leader.GetRecord(model.PartitionID(index)), s.partitions[index].size
		sources := slices.DeleteFunc(s.appendSources(nil, record), func(node model.NodeID) bool { return slices.Contains(lost, node) })
		switch len(sources) {
		case 0:
			estimate.Dead = append(estimate.Dead, record.Partition)
			continue
		case 1:
			estimate.SingleCopyCount++
		}
		holders := slices.DeleteFunc(slices.Clone(sources), func(node model.NodeID) bool { return s.state.GetNode(node).Decommissioned })
		for len(holders) < model.ReplicaCount {
			request := &Request{Rank: NewRank(ThirdCopy, 0, size), Size: size, Holders: holders, Excluded: holders}
			target, obstacle := nodes.PickTarget(request)
			if obstacle > ObstacleBusy {
				estimate.UnplacedCount += model.ReplicaCount - len(holders)
				break
			}
			nodes.AssignTarget(request, target)
			rate := GetDeadlineRate(size, s.GetDeadline(), 0)
			demand.AddInbound([]model.NodeID{target}, size, rate)
			demand.AddOutbound(sources, size, rate)
			holders, sources = append(holders, target), append(sources, target)
			estimate.CopyCount++
			estimate.Bytes += size
		}
	}
	limiting := demand.FindLimitingNode()
	if demand[limiting].GetBytes() > 0 {
		estimate.LimitingNode, estimate.LimitingBytes = s.leader.GetNodeName(limiting), demand[limiting].GetBytes()
	}
	switch floor := demand[limiting].GetFloor() + 1; {
	case policy.FixedRate > 0:
		estimate.SetRate(policy.FixedRate, "fixed")
	case s.getPeakRate() > floor:
		estimate.SetRate(s.getPeakRate(), "measured")
	default:
		estimate.SetRate(floor, "deadline")
	}
	return estimate
}
