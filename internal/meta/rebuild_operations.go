package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/rebuild"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// SetRebuild stores a change of the rebuild's settings. A new deadline counts from now, and so does the old one
// after a pause.
func (l *Leader) SetRebuild(change api.RebuildChange, done func(api.RebuildStatus, error)) {
	if err := change.Validate(); err != nil {
		done(api.RebuildStatus{}, err)
		return
	}
	policy := l.state.Policy
	for _, command := range l.listPendingCommands() {
		policy = *cmp.Or(command.Policy, &policy)
	}
	if change.Deadline != nil || policy.Paused || policy.FixedRate != 0 {
		policy.RestartedAt = l.driver.GetWallTime()
	}
	policy.Paused, policy.Deadline = *cmp.Or(change.Paused, &policy.Paused), *cmp.Or(change.Deadline, &policy.Deadline)
	policy.LatencyFactor = *cmp.Or(change.LatencyFactor, &policy.LatencyFactor)
	policy.FixedRate = *cmp.Or(change.FixedRate, &policy.FixedRate)
	l.command.Policy = &policy
	isStored := func() bool {
		return !slices.ContainsFunc(l.listPendingCommands(), func(command *metastate.Command) bool { return command.Policy != nil })
	}
	l.startOperation(storeTimeout, &operation{isComplete: isStored, finish: func(err error) {
		if err != nil || !isStored() || l.halted {
			done(api.RebuildStatus{}, ErrNotLeader)
		} else {
			done(l.GetStatus().Rebuild, nil)
		}
	}})
}

// describeRebuild completes status with the rebuild's settings, rates and estimate.
func (l *Leader) describeRebuild(status *api.Status) {
	result, policy := &status.Rebuild, &l.state.Policy
	result.Paused, result.FixedRate, result.ConflictNodes = policy.Paused, policy.FixedRate, []string{}
	result.DeadlineSeconds, result.LatencyFactor = l.getRebuildDeadline().Seconds(), l.getLatencyFactor()
	budget := &l.rebuild.budget
	result.BytesRemaining += budget.unreportedBytes
	isCopying := budget.demand != nil && !policy.Paused
	nodeRates := make([]float64, len(l.sessions))
	for _, session := range l.sessions {
		if !session.isLive() || session.report == nil {
			continue
		}
		result.LiveP99Milliseconds = max(result.LiveP99Milliseconds, float64(session.report.LiveP99)/float64(time.Millisecond))
		if isCopying {
			result.BytesPerSecond += int64(session.rebuild.receiveRate)
			nodeRates[session.node] = session.rebuild.estimateCapacity(session.report.Rate)
		}
		if isCopying && session.report.InConflict {
			result.ConflictNodes = append(result.ConflictNodes, l.GetNodeName(session.node))
		}
	}
	if result.BytesPerSecond > 0 {
		result.LimitingNode = l.GetNodeName(budget.demand.FindLimitingNode())
		result.EstimatedSeconds = budget.demand.EstimateSeconds(nodeRates)
	}
}

// EstimateRebuild schedules, without changing anything, the copies that the loss of the named nodes and of
// those that are down would call for.
func (l *Leader) EstimateRebuild(names []string) (api.RebuildEstimate, error) {
	estimate := api.RebuildEstimate{Dead: []model.PartitionID{}}
	lost, err := l.findNodes(names)
	if err != nil {
		return estimate, err
	}
	l.now, l.rebuild.viewExpiresAt = l.driver.Now(), 0
	nodes, policy := l.refreshView(), &l.state.Policy
	l.rebuild.view = nil // The estimate changes it.
	for _, node := range lost {
		nodes[node].Available = false
	}
	nodes.SetShares(len(l.partitions))
	demand := make(rebuild.Demand, len(nodes))
	for index := range l.partitions {
		record, size := l.getRecord(model.PartitionID(index)), l.partitions[index].rebuild.size
		sources := slices.DeleteFunc(l.appendSources(nil, record), func(node model.NodeID) bool { return slices.Contains(lost, node) })
		switch len(sources) {
		case 0:
			estimate.Dead = append(estimate.Dead, record.Partition)
			continue
		case 1:
			estimate.SingleCopyCount++
		}
		holders := slices.DeleteFunc(slices.Clone(sources), func(node model.NodeID) bool { return l.state.GetNode(node).Decommissioned })
		for len(holders) < model.ReplicaCount {
			request := &rebuild.Request{Rank: rebuild.NewRank(rebuild.ThirdCopy, 0, size), Size: size, Holders: holders, Excluded: holders}
			target, obstacle := nodes.PickTarget(request)
			if obstacle > rebuild.ObstacleBusy {
				estimate.UnplacedCount += model.ReplicaCount - len(holders)
				break
			}
			nodes.AssignTarget(request, target)
			rate := rebuild.GetDeadlineRate(size, l.getRebuildDeadline(), 0)
			demand.AddInbound([]model.NodeID{target}, size, rate)
			demand.AddOutbound(sources, size, rate)
			holders, sources = append(holders, target), append(sources, target)
			estimate.CopyCount++
			estimate.Bytes += size
		}
	}
	limiting := demand.FindLimitingNode()
	if demand[limiting].GetBytes() > 0 {
		estimate.LimitingNode, estimate.LimitingBytes = l.GetNodeName(limiting), demand[limiting].GetBytes()
	}
	switch floor := demand[limiting].GetFloor() + 1; {
	case policy.FixedRate > 0:
		estimate.SetRate(policy.FixedRate, "fixed")
	case l.getPeakRate() > floor:
		estimate.SetRate(l.getPeakRate(), "measured")
	default:
		estimate.SetRate(floor, "deadline")
	}
	return estimate, nil
}
