package rereplication

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// demandInterval is the period at which the leader derives the nodes' floors.
const demandInterval = 100 * time.Millisecond

// budgetState is the work of the running and the queued copies.
type budgetState struct {
	// demand is nil while no copy runs or can start. startedAt is when it last stopped being nil.
	demand                  Demand
	startedAt, nextDemandAt time.Duration
	// unreportedBytes counts the copies that no node is fetching yet.
	unreportedBytes int64
	// isRepairing is set while a partition with fewer than three copies is getting one.
	isRepairing bool
}

// GetDeadline returns the time in which a partition is to have three copies again.
func (s *Scheduler) GetDeadline() time.Duration {
	return cmp.Or(s.state.Policy.Deadline, DefaultDeadline)
}

func (s *Scheduler) getLatencyFactor() float64 {
	return cmp.Or(s.state.Policy.LatencyFactor, DefaultLatencyFactor)
}

// HandlePolicyChanged applies the stored settings of the rebuild.
func (s *Scheduler) HandlePolicyChanged() {
	if s.budget.nextDemandAt = 0; s.budget.demand != nil {
		s.restartMeasurement()
	}
	s.UpdateDemand()
	s.ScheduleBalancing()
	s.outbox.ScheduleLiveNodes()
}

// StampCopying starts next's rebuild deadline with its first learner or assembler, and ends it with the last. It
// marks each live assembler that was no member as a second copy.
func (s *Scheduler) StampCopying(next *model.Record) {
	for index := range next.Copies {
		holder := &next.Copies[index]
		holder.Second = holder.Role == model.RoleAssembler && s.runs.HoldsRole(holder) && !slices.Contains(next.WriteSet, holder.GetMember())
	}
	if !slices.ContainsFunc(next.Copies, func(holder model.Copy) bool {
		return (holder.Role == model.RoleLearner || holder.Role == model.RoleAssembler) && s.runs.HoldsRole(&holder)
	}) {
		next.CopyingSince = 0
	} else if next.CopyingSince == 0 {
		next.CopyingSince = s.leader.Driver.GetWallTime()
	}
}

// getRebuildAge returns how much of its deadline partition has used.
func (s *Scheduler) getRebuildAge(partition model.PartitionID, wallTime int64) time.Duration {
	since := min(cmp.Or(s.partitions[partition].dueAt, wallTime), cmp.Or(s.leader.GetRecord(partition).CopyingSince, wallTime))
	return time.Duration(max(0, wallTime-max(since, s.state.Policy.RestartedAt)))
}

// UpdateDemand spreads the bytes that the running and the queued copies lack over their targets and sources.
func (s *Scheduler) UpdateDemand() {
	state := &s.budget
	if s.leader.Now() < state.nextDemandAt {
		return
	}
	s.tickProgress()
	s.pruneQueue()
	wasActive, wallTime := state.demand != nil, s.leader.Driver.GetWallTime()
	getRate := func(partition model.PartitionID, size int64) float64 {
		return GetDeadlineRate(size, s.GetDeadline(), s.getRebuildAge(partition, wallTime))
	}
	// The running copies have advanced, which may leave room for others.
	state.demand, state.nextDemandAt, s.hasChanged = make(Demand, len(s.nodes)), s.leader.Now()+demandInterval, true
	state.unreportedBytes, state.isRepairing = 0, false
	var sources, available []model.NodeID
	addCopy := func(partition model.PartitionID, target model.NodeID, size int64) {
		rate := getRate(partition, size)
		if sources = s.appendSources(sources[:0], s.leader.GetRecord(partition)); len(sources) > 0 {
			state.demand.AddInbound([]model.NodeID{target}, size, rate)
			state.demand.AddOutbound(sources, size, rate)
		}
	}
	for _, known := range s.nodes {
		if s.runs.MayBeTarget(known.node) {
			available = append(available, known.node)
		}
		if !s.runs.GetSession(known.node).IsLive() || known.report == nil {
			continue
		}
		for _, pending := range known.report.Copies {
			if int(pending.Partition) < len(s.partitions) {
				addCopy(pending.Partition, known.node, pending.Bytes)
			}
		}
	}
	// A third copy that is due is requested only after the second. Its sources and its target are not known yet.
	var laterBytes int64
	var laterRate float64
	addLaterCopy := func(partition model.PartitionID) {
		if later := &s.partitions[partition]; later.isThirdDue && s.leader.GetRecord(partition).Sealed {
			laterBytes, laterRate = laterBytes+later.size, laterRate+getRate(partition, later.size)
		}
	}
	for _, partition := range s.active {
		for _, progress := range s.partitions[partition].copies {
			if progress.phase != copyFilling {
				continue
			}
			if addLaterCopy(partition); !progress.isReported {
				addCopy(partition, progress.node, progress.remainingBytes)
				state.unreportedBytes += progress.remainingBytes
			}
			state.isRepairing = state.isRepairing || progress.rank.Kind != MovedCopy
		}
	}
	state.demand.AddRequests(s.queue, available, func(request *Request) float64 {
		if request.Kind == MovedCopy {
			return 0 // The deadline of a move starts with its admission.
		}
		return getRate(request.Partition, request.Size)
	})
	for _, request := range s.queue {
		if state.unreportedBytes += request.Size; !request.IsBlocked() {
			addLaterCopy(request.Partition)
		}
	}
	state.demand.AddInbound(available, laterBytes, laterRate)
	state.demand.AddOutbound(available, laterBytes, laterRate)
	state.unreportedBytes += laterBytes
	if !state.isRepairing && !slices.ContainsFunc(state.demand, func(demand NodeDemand) bool { return demand.GetBytes() > 0 }) {
		state.demand = nil
	} else if !wasActive {
		s.restartMeasurement()
		s.outbox.ScheduleLiveNodes()
	}
}

// GetBudget returns the limits of node's rebuild traffic.
func (s *Scheduler) GetBudget(node model.NodeID) wire.Budget {
	policy, demand := &s.state.Policy, s.budget.demand
	budget := wire.Budget{
		Active: demand != nil, Paused: policy.Paused, FixedRate: policy.FixedRate, LatencyFactor: s.getLatencyFactor(),
	}
	if int(node) < len(demand) && policy.FixedRate == 0 {
		budget.Floor = demand[node].GetFloor()
	}
	return budget
}
