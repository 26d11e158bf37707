package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A mass recovery plans on several threads. A plan reads the leader and changes only its own partition's state, except
// in the two steps that use the rebuild. Those are left to the event loop.

// planChunkLength is the number of partitions that a thread takes at a time.
const planChunkLength = 32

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
func (l *Leader) planInParallel(batch []model.PartitionID) (remaining []model.PartitionID) {
	plans := slices.Grow(l.massRecovery.plans[:0], len(batch))[:len(batch)]
	l.massRecovery.plans = plans
	l.driver.RunParallel((len(batch)+planChunkLength-1)/planChunkLength, func(chunk int) {
		start, end := chunk*planChunkLength, min((chunk+1)*planChunkLength, len(batch))
		l.planChunk(batch[start:end], plans[start:end])
	})
	for index, partition := range batch {
		plan := &plans[index]
		l.advancingCount += plan.advancingDelta
		l.queueActions(partition, &plan.actions)
		if plan.isDeferred {
			l.massRecovery.deferred = append(l.massRecovery.deferred, partition)
		}
		if plan.needsLoop {
			remaining = append(remaining, partition)
		} else if plan.hasNewStatus {
			l.routes.markChanged(partition)
			l.countState(partition)
		}
	}
	return remaining
}

// planChunk may run concurrently for other partitions.
func (l *Leader) planChunk(partitions []model.PartitionID, plans []parallelPlan) {
	var plan *parallelPlan
	worker := planner.Planner{Cluster: l.planner.Cluster}
	worker.PlanNewCopy = func(*model.Record) bool { plan.needsLoop = true; return false }
	worker.PlanLearners = func(*model.Record) bool { plan.isDeferred = true; return false }
	for index, partition := range partitions {
		record, state := l.getRecord(partition), &l.partitions[partition]
		plan = &plans[index]
		*plan = parallelPlan{needsLoop: state.awaitsApproval()}
		if !state.proposed && !plan.needsLoop {
			plan.advancingDelta = -state.countAdvancing()
			state.StartPlanning(record)
			plan.actions = worker.Plan(l.getView(record)).Detach()
			plan.advancingDelta += state.countAdvancing()
		}
		if state.dirty = plan.needsLoop; plan.needsLoop {
			plan.actions.Change = metastate.Change{}
		}
		l.completeChange(&plan.actions.Change)
		plan.hasNewStatus = l.hasNewRoute(partition) || l.GetPartitionState(partition) != state.counted
	}
}
