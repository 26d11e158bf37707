package planning

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A mass recovery plans on several threads. A plan reads the leader and changes only its own partition's state, except
// in the two steps that use the rebuild. Those are left to the event loop.

// ChunkLength is the number of partitions that a thread takes at a time.
const ChunkLength = 32

// parallelPlan is what the plan of one partition leaves to the event loop.
type parallelPlan struct {
	actions        planner.Actions
	advancingDelta int
	// needsLoop has the partition planned again at once, and isDeferred at the end of the mass recovery.
	needsLoop, isDeferred bool
	// hasNewStatus is set if the partition's route or its counted state has changed.
	hasNewStatus bool
}

// planInParallel plans batch, and returns the partitions that have yet to be planned on the event loop.
func (l *Loop) planInParallel(batch []model.PartitionID) (remaining []model.PartitionID) {
	plans := slices.Grow(l.plans[:0], len(batch))[:len(batch)]
	l.plans = plans
	l.Driver.RunParallel((len(batch)+ChunkLength-1)/ChunkLength, func(chunk int) {
		start, end := chunk*ChunkLength, min((chunk+1)*ChunkLength, len(batch))
		l.planChunk(batch[start:end], plans[start:end])
	})
	for index, partition := range batch {
		plan := &plans[index]
		l.partitions.AddAdvancingCount(plan.advancingDelta)
		l.executor.QueueActions(partition, &plan.actions)
		if plan.isDeferred {
			l.partitions.DeferPlan(partition)
		}
		if plan.needsLoop {
			remaining = append(remaining, partition)
		} else if plan.hasNewStatus {
			l.routes.MarkRouteChanged(partition)
			l.partitions.CountState(partition)
		}
	}
	return remaining
}

// planChunk may run concurrently for other partitions.
func (l *Loop) planChunk(partitions []model.PartitionID, plans []parallelPlan) {
	worker := planner.Planner{Cluster: l.planner.Cluster}
	for index, partition := range partitions {
		record, state := l.GetRecord(partition), l.partitions.GetEntry(partition)
		plan := &plans[index]
		*plan = parallelPlan{needsLoop: l.approver.AwaitsApproval(partition) || l.prover.HasProof(partition)}
		if !state.IsProposed() && !plan.needsLoop {
			plan.advancingDelta = -state.CountAdvancing()
			state.StartPlanning(record)
			actions := worker.Plan(l.executor.GetPlannerView(record))
			if step := actions.Step; step != planner.StepNone {
				plan.needsLoop, plan.isDeferred, actions = step == planner.StepNewCopy, step == planner.StepLearners, worker.Resume(false)
			}
			plan.actions = actions.Detach()
			plan.advancingDelta += state.CountAdvancing()
		}
		if plan.needsLoop {
			plan.actions.Change = metastate.Change{}
		} else {
			state.MarkPlanned()
		}
		l.executor.CompleteChange(&plan.actions.Change)
		plan.hasNewStatus = l.routes.HasNewRoute(partition) || l.partitions.GetPartitionState(partition) != state.GetCountedState()
	}
}
