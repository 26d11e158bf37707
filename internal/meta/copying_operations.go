package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/rebuild"
)

// SetRebuild stores a change of the rebuild's settings. A new deadline counts from now, and so does the old one
// after a pause.
func (l *Leader) SetRebuild(change admin.RebuildChange, done func(admin.RebuildStatus, error)) {
	if err := change.Validate(); err != nil {
		done(admin.RebuildStatus{}, err)
		return
	}
	policy := l.state.Policy
	for _, command := range append(slices.Clip(l.proposals), &l.command) {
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
		return l.command.Policy == nil && !slices.ContainsFunc(l.proposals, func(command *Command) bool { return command.Policy != nil })
	}
	l.startOperation(storeTimeout, &operation{isComplete: isStored, finish: func(err error) {
		if err != nil || !isStored() || l.halted {
			done(admin.RebuildStatus{}, ErrNotLeader)
		} else {
			done(l.GetStatus().Rebuild, nil)
		}
	}})
}

// describeRebuild completes status with the rebuild's settings, rates and estimate.
func (l *Leader) describeRebuild(status *admin.Status) {
	result, policy := &status.Rebuild, &l.state.Policy
	result.Paused, result.FixedRate, result.ConflictNodes = policy.Paused, policy.FixedRate, []string{}
	result.DeadlineSeconds, result.LatencyFactor = policy.getDeadline().Seconds(), policy.getLatencyFactor()
	if policy.Paused {
		for index := range l.partitions {
			result.BytesRemaining += int64(l.partitions[index].heldCount) * l.partitions[index].size
		}
	}
	isCopying := l.copying.demand != nil && !policy.Paused
	for _, session := range l.sessions {
		if !session.live || session.report == nil {
			continue
		}
		result.LiveP99Milliseconds = max(result.LiveP99Milliseconds, float64(session.report.LiveP99)/float64(time.Millisecond))
		if isCopying {
			result.BytesPerSecond += int64(session.receiveRate)
		}
		if isCopying && session.report.InConflict {
			result.ConflictNodes = append(result.ConflictNodes, l.GetNodeName(session.node))
		}
	}
	if len(result.ConflictNodes) > 0 {
		alarm := fmt.Sprintf("the rebuild exceeds the latency budget on %d nodes, such as %s, to keep its deadline of %v",
			len(result.ConflictNodes), result.ConflictNodes[0], policy.getDeadline())
		status.Alarms = append(status.Alarms, alarm)
	}
	limiting, seconds := l.copying.demand.FindLimitingNode(func(node proto.NodeID) int64 {
		if session := l.getSession(node); session.report != nil {
			return session.report.Rate
		}
		return 0
	})
	if isCopying && seconds > 0 {
		result.LimitingNode, result.EstimatedSeconds = l.GetNodeName(limiting), seconds
	}
}

// EstimateRebuild schedules, without changing anything, the copies that the loss of the named nodes and of
// those that are down would call for.
func (l *Leader) EstimateRebuild(names []string) (admin.RebuildEstimate, error) {
	estimate := admin.RebuildEstimate{Dead: []proto.PartitionID{}}
	lost, err := l.findNodes(names)
	if err != nil {
		return estimate, err
	}
	l.now, l.copying.nodesExpireAt = l.driver.Now(), 0
	nodes, policy := slices.Clone(l.getSchedulerNodes()), &l.state.Policy
	for _, node := range lost {
		nodes[node].Available = false
	}
	demand := make(rebuild.Demand, len(nodes))
	for index := range l.partitions {
		record, size := l.getRecord(proto.PartitionID(index)), l.partitions[index].size
		sources := slices.DeleteFunc(l.appendSources(nil, record), func(node proto.NodeID) bool { return slices.Contains(lost, node) })
		switch len(sources) {
		case 0:
			estimate.Dead = append(estimate.Dead, record.Partition)
			continue
		case 1:
			estimate.SingleCopyCount++
		}
		holders := slices.DeleteFunc(slices.Clone(sources), func(node proto.NodeID) bool { return l.state.GetNode(node).Decommissioned })
		for len(holders) < proto.ReplicaCount {
			target, found := rebuild.PickTarget(nodes, holders, size, func(node proto.NodeID) bool {
				return slices.Contains(holders, node)
			})
			if !found {
				estimate.UnplacedCount += proto.ReplicaCount - len(holders)
				break
			}
			demand.AddCopy(target, sources, size, policy.getDeadline(), 0)
			holders, sources = append(holders, target), append(sources, target)
			estimate.CopyCount++
			estimate.Bytes += size
		}
	}
	limiting, seconds := demand.FindLimitingNode(func(proto.NodeID) int64 { return 1 })
	if seconds > 0 {
		estimate.LimitingNode, estimate.LimitingBytes = l.GetNodeName(limiting), demand[limiting].GetBytes()
	}
	switch floor := demand[limiting].GetFloor() + 1; {
	case policy.FixedRate > 0:
		estimate.SetRate(policy.FixedRate, "fixed")
	case int64(l.copying.peakRate) > floor:
		estimate.SetRate(int64(l.copying.peakRate), "measured")
	default:
		estimate.SetRate(floor, "deadline")
	}
	return estimate, nil
}
