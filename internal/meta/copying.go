package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/rebuild"
)

const (
	demandInterval = 100 * time.Millisecond
	// rateTimeConstant smooths the measured rates.
	rateTimeConstant = time.Second
	// balanceDelay is how long no record must change before copies and primaries are balanced.
	balanceDelay = 30 * time.Second
)

// copyingState is the leader's view of the rebuild. Nodes report what they lack, so a new leader loses nothing.
type copyingState struct {
	// demand is nil while no node has a copy to rebuild.
	demand       rebuild.Demand
	nextDemandAt time.Duration
	// peakRate is the highest bytes per second of one node in the last rebuild.
	peakRate float64

	nodes         []rebuild.Node
	nodesExpireAt time.Duration
	// balanceAt is 0 if nothing has changed since the last balancing.
	balanceAt time.Duration
}

func (p *RebuildPolicy) getDeadline() time.Duration {
	return cmp.Or(p.Deadline, rebuild.DefaultDeadline)
}

func (p *RebuildPolicy) getLatencyFactor() float64 {
	return cmp.Or(p.LatencyFactor, rebuild.DefaultLatencyFactor)
}

func (l *Leader) handlePolicyChanged() {
	for partition := range l.partitions {
		if l.partitions[partition].heldCount > 0 {
			l.markDirty(proto.PartitionID(partition))
		}
	}
	l.copying.nextDemandAt = 0
	l.updateDemand()
	l.scheduleBalancing()
	l.scheduleBudgets()
}

func (l *Leader) scheduleBudgets() {
	for _, session := range l.sessions {
		if session.live {
			l.scheduleAssignment(session)
		}
	}
}

func (l *Leader) handleRebuildReport(session *session, report *proto.RebuildReport) {
	for _, size := range report.Sizes {
		if int(size.Partition) < len(l.partitions) {
			l.partitions[size.Partition].size = size.Bytes
		}
	}
	if last := session.report; last != nil {
		elapsed := (l.now - session.reportedAt).Seconds()
		smooth := func(rate float64, byteCount int64) float64 {
			return (rate*rateTimeConstant.Seconds() + float64(byteCount)) / (rateTimeConstant.Seconds() + elapsed)
		}
		session.receiveRate = smooth(session.receiveRate, report.BytesReceived-last.BytesReceived)
		session.sendRate = smooth(session.sendRate, report.BytesSent-last.BytesSent)
		l.copying.peakRate = max(l.copying.peakRate, session.receiveRate, session.sendRate)
	}
	session.report, session.reportedAt = report, l.now
}

// stampCopying starts next's rebuild deadline with its first learner or assembler, and ends it with the last. It
// marks the first live assembler that was no member as the second copy.
func (l *Leader) stampCopying(next *proto.Record) {
	hasSecond := false
	for index := range next.Copies {
		holder := &next.Copies[index]
		holder.Second = !hasSecond && holder.Role == proto.RoleAssembler &&
			l.holdsRole(holder) && !slices.Contains(next.WriteSet, holder.GetMember())
		hasSecond = hasSecond || holder.Second
	}
	if !slices.ContainsFunc(next.Copies, func(holder proto.Copy) bool {
		return (holder.Role == proto.RoleLearner || holder.Role == proto.RoleAssembler) && l.holdsRole(&holder)
	}) {
		next.CopyingSince = 0
	} else if next.CopyingSince == 0 {
		next.CopyingSince = l.driver.GetWallTime()
	}
}

// updateDemand spreads the bytes that the new copies lack over their targets and sources.
func (l *Leader) updateDemand() {
	state := &l.copying
	if l.now < state.nextDemandAt {
		return
	}
	wasActive, wallTime := state.demand != nil, l.driver.GetWallTime()
	state.demand, state.nextDemandAt = nil, l.now+demandInterval
	var sources []proto.NodeID
	for _, session := range l.sessions {
		if !session.live || session.report == nil {
			continue
		}
		for _, pending := range session.report.Copies {
			if int(pending.Partition) >= len(l.partitions) {
				continue
			}
			if state.demand == nil {
				state.demand = make(rebuild.Demand, len(l.sessions))
			}
			record := l.getRecord(pending.Partition)
			sources = l.appendSources(sources[:0], record)
			elapsed := time.Duration(max(0, wallTime-max(cmp.Or(record.CopyingSince, wallTime), l.state.Policy.RestartedAt)))
			state.demand.AddCopy(session.node, sources, pending.Bytes, l.state.Policy.getDeadline(), elapsed)
		}
	}
	if state.demand != nil && !wasActive {
		state.peakRate = 0
		l.scheduleBudgets()
	}
}

// appendSources appends the live nodes that hold all of record's partition.
func (l *Leader) appendSources(sources []proto.NodeID, record *proto.Record) []proto.NodeID {
	for index := range record.Copies {
		holder := &record.Copies[index]
		isComplete := holder.Role.IsMember() || holder.Role == proto.RoleReader ||
			l.partitions[record.Partition].findRequest(proto.ChangeAssembled, holder) != nil
		if isComplete && l.holdsRole(holder) {
			sources = append(sources, holder.Node)
		}
	}
	return sources
}

func (l *Leader) getBudget(node proto.NodeID) proto.Budget {
	policy, demand := &l.state.Policy, l.copying.demand
	budget := proto.Budget{
		Active: demand != nil, Paused: policy.Paused, FixedRate: policy.FixedRate, LatencyFactor: policy.getLatencyFactor(),
	}
	if int(node) < len(demand) && policy.FixedRate == 0 {
		budget.Floor = demand[node].GetFloor()
	}
	return budget
}

func (l *Leader) scheduleBalancing() { l.copying.balanceAt = l.now + balanceDelay }

// planBalance gives the nodes of a quiet, healthy cluster their share of copies, and after that of primaries.
func (l *Leader) planBalance() {
	if l.copying.balanceAt == 0 || l.now < l.copying.balanceAt || len(l.dirty) > 0 {
		return
	}
	l.copying.balanceAt = 0
	partitions := make([]rebuild.Partition, len(l.partitions))
	for index := range partitions {
		id, state := proto.PartitionID(index), &l.partitions[index]
		partitions[index] = rebuild.Partition{Holders: l.listStaying(l.getRecord(id)), Size: state.size}
		if l.state.Policy.Paused || state.proposed || l.GetPartitionState(id) != proto.StateHealthy ||
			len(l.getRecord(id).Copies) != proto.ReplicaCount || len(partitions[index].Holders) != proto.ReplicaCount {
			return
		}
	}
	moves := rebuild.BalanceCopies(l.getSchedulerNodes(), partitions)
	movesCopies := len(moves) > 0
	if !movesCopies {
		moves = rebuild.BalancePrimaries(l.getSchedulerNodes(), partitions)
	}
	for _, move := range moves[:min(len(moves), maxPlanCount)] {
		next := newEpoch(l.getRecord(proto.PartitionID(move.Partition)))
		from := next.FindCopy(move.From)
		switch {
		case !movesCopies:
			to := next.FindCopy(move.To)
			*from, *to = *to, *from
		case from.Role == proto.RoleBackup:
			from.Leaving = true
			l.addCopy(next, move.To)
		default:
			continue // The copy is the primary until a handoff, which schedules another balancing.
		}
		l.proposeRecord(next, nil)
	}
}
