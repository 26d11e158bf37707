package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/rebuild"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// demandInterval is the period at which the leader derives the nodes' floors.
const demandInterval = 100 * time.Millisecond

// budgetState is the work of the running and the queued copies.
type budgetState struct {
	// demand is nil while no copy runs or can start. startedAt is when it last stopped being nil.
	demand                  rebuild.Demand
	startedAt, nextDemandAt time.Duration
	// unreportedBytes counts the copies that no node is fetching yet.
	unreportedBytes int64
	// isRepairing is set while a partition with fewer than three copies is getting one.
	isRepairing bool
}

func (l *Leader) getRebuildDeadline() time.Duration {
	return cmp.Or(l.state.Policy.Deadline, rebuild.DefaultDeadline)
}

func (l *Leader) getLatencyFactor() float64 {
	return cmp.Or(l.state.Policy.LatencyFactor, rebuild.DefaultLatencyFactor)
}

func (l *Leader) handlePolicyChanged() {
	if l.rebuild.budget.nextDemandAt = 0; l.rebuild.budget.demand != nil {
		l.restartMeasurement()
	}
	l.updateDemand()
	l.scheduleBalancing()
	l.scheduleBudgets()
}

func (l *Leader) scheduleBudgets() {
	for _, session := range l.sessions {
		if session.isLive() {
			l.scheduleAssignment(session)
		}
	}
}

// stampCopying starts next's rebuild deadline with its first learner or assembler, and ends it with the last. It
// marks each live assembler that was no member as a second copy.
func (l *Leader) stampCopying(next *model.Record) {
	for index := range next.Copies {
		holder := &next.Copies[index]
		holder.Second = holder.Role == model.RoleAssembler && l.holdsRole(holder) && !slices.Contains(next.WriteSet, holder.GetMember())
	}
	if !slices.ContainsFunc(next.Copies, func(holder model.Copy) bool {
		return (holder.Role == model.RoleLearner || holder.Role == model.RoleAssembler) && l.holdsRole(&holder)
	}) {
		next.CopyingSince = 0
	} else if next.CopyingSince == 0 {
		next.CopyingSince = l.driver.GetWallTime()
	}
}

// getRebuildAge returns how much of its deadline partition has used.
func (l *Leader) getRebuildAge(partition model.PartitionID, wallTime int64) time.Duration {
	since := min(cmp.Or(l.partitions[partition].rebuild.dueAt, wallTime), cmp.Or(l.getRecord(partition).CopyingSince, wallTime))
	return time.Duration(max(0, wallTime-max(since, l.state.Policy.RestartedAt)))
}

// updateDemand spreads the bytes that the running and the queued copies lack over their targets and sources.
func (l *Leader) updateDemand() {
	state := &l.rebuild.budget
	if l.now < state.nextDemandAt {
		return
	}
	l.tickProgress()
	l.pruneQueue()
	wasActive, wallTime := state.demand != nil, l.driver.GetWallTime()
	getRate := func(partition model.PartitionID, size int64) float64 {
		return rebuild.GetDeadlineRate(size, l.getRebuildDeadline(), l.getRebuildAge(partition, wallTime))
	}
	// The running copies have advanced, which may leave room for others.
	state.demand, state.nextDemandAt, l.rebuild.hasChanged = make(rebuild.Demand, len(l.sessions)), l.now+demandInterval, true
	state.unreportedBytes, state.isRepairing = 0, false
	var sources, available []model.NodeID
	addCopy := func(partition model.PartitionID, target model.NodeID, size int64) {
		rate := getRate(partition, size)
		if sources = l.appendSources(sources[:0], l.getRecord(partition)); len(sources) > 0 {
			state.demand.AddInbound([]model.NodeID{target}, size, rate)
			state.demand.AddOutbound(sources, size, rate)
		}
	}
	for _, session := range l.sessions {
		if l.mayBeTarget(session.node) {
			available = append(available, session.node)
		}
		if !session.isLive() || session.report == nil {
			continue
		}
		for _, pending := range session.report.Copies {
			if int(pending.Partition) < len(l.partitions) {
				addCopy(pending.Partition, session.node, pending.Bytes)
			}
		}
	}
	// A third copy that is due is requested only after the second. Its sources and its target are not known yet.
	var laterBytes int64
	var laterRate float64
	addLaterCopy := func(partition model.PartitionID) {
		if later := &l.partitions[partition].rebuild; later.isThirdDue && l.getRecord(partition).Sealed {
			laterBytes, laterRate = laterBytes+later.size, laterRate+getRate(partition, later.size)
		}
	}
	for _, partition := range l.rebuild.active {
		for _, progress := range l.partitions[partition].rebuild.copies {
			if progress.phase != copyFilling {
				continue
			}
			if addLaterCopy(partition); !progress.isReported {
				addCopy(partition, progress.node, progress.remainingBytes)
				state.unreportedBytes += progress.remainingBytes
			}
			state.isRepairing = state.isRepairing || progress.rank.Kind != rebuild.MovedCopy
		}
	}
	state.demand.AddRequests(l.rebuild.queue, available, func(request *rebuild.Request) float64 {
		if request.Kind == rebuild.MovedCopy {
			return 0 // The deadline of a move starts with its admission.
		}
		return getRate(request.Partition, request.Size)
	})
	for _, request := range l.rebuild.queue {
		if state.unreportedBytes += request.Size; !request.IsBlocked() {
			addLaterCopy(request.Partition)
		}
	}
	state.demand.AddInbound(available, laterBytes, laterRate)
	state.demand.AddOutbound(available, laterBytes, laterRate)
	state.unreportedBytes += laterBytes
	if !state.isRepairing && !slices.ContainsFunc(state.demand, func(demand rebuild.NodeDemand) bool { return demand.GetBytes() > 0 }) {
		state.demand = nil
	} else if !wasActive {
		l.restartMeasurement()
		l.scheduleBudgets()
	}
}

func (l *Leader) getBudget(node model.NodeID) wire.Budget {
	policy, demand := &l.state.Policy, l.rebuild.budget.demand
	budget := wire.Budget{
		Active: demand != nil, Paused: policy.Paused, FixedRate: policy.FixedRate, LatencyFactor: l.getLatencyFactor(),
	}
	if int(node) < len(demand) && policy.FixedRate == 0 {
		budget.Floor = demand[node].GetFloor()
	}
	return budget
}
