// Package planning runs the planner over the partitions that need it, on several threads during a mass recovery.
package planning

import (
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/lossapproval"
	"github.com/pinecrest-freight/salvor/internal/meta/markproof"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/reconfiguration"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	"github.com/pinecrest-freight/salvor/internal/meta/routing"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Loop plans the dirty partitions at each flush.
type Loop struct {
	*leadership.View
	routes     *routing.Publisher
	partitions *partitions.Table
	scheduler  *rereplication.Scheduler
	planner    *planner.Planner
	executor   *reconfiguration.Executor
	approver   *lossapproval.Approver
	prover     *markproof.Prover

	// plans is the buffer of planInParallel.
	plans []parallelPlan
}

func NewLoop(
	view *leadership.View, routes *routing.Publisher, partitions *partitions.Table, scheduler *rereplication.Scheduler,
	planner *planner.Planner, executor *reconfiguration.Executor, approver *lossapproval.Approver, prover *markproof.Prover,
) *Loop {
	return &Loop{
		View: view, routes: routes, partitions: partitions, scheduler: scheduler, planner: planner, executor: executor, approver: approver,
		prover: prover,
	}
}

func (l *Loop) PlanDirty() {
	l.partitions.UpdateMassRecovery()
	batch := l.partitions.TakeDirty()
	if len(batch) > 0 && l.partitions.IsRecoveringMany() {
		batch = l.planInParallel(batch)
		l.partitions.UpdateMassRecovery()
	}
	for _, partition := range batch {
		l.partitions.GetEntry(partition).MarkPlanned()
		l.planPartition(partition)
		l.partitions.UpdateMassRecovery()
		if l.routes.HasNewRoute(partition) {
			l.routes.MarkRouteChanged(partition)
		}
		l.partitions.CountState(partition)
	}
}

// planPartition takes the next step that partition's record, its nodes and their requests call for.
func (l *Loop) planPartition(partition model.PartitionID) {
	record, state := l.GetRecord(partition), l.partitions.GetEntry(partition)
	if state.IsProposed() {
		return
	}
	previousCount := state.CountAdvancing()
	l.scheduler.StartPlanning(record)
	if state.StartPlanning(record); l.approver.AwaitsApproval(partition) {
		l.approver.PlanApproval(record)
	} else if !l.prover.PlanSeal(record) && !l.addCopiesOfDeadPartition(record) {
		actions := l.planner.Plan(l.executor.GetPlannerView(record))
		switch actions.Step {
		case planner.StepLearners:
			actions = l.planner.Resume(l.executor.PlanLearners(record))
		case planner.StepNewCopy:
			actions = l.planner.Resume(l.scheduler.PlanNewCopy(actions.Draft))
		}
		l.executor.ExecuteActions(record, actions)
	}
	l.partitions.AddAdvancingCount(state.CountAdvancing() - previousCount)
}

// addCopiesOfDeadPartition proposes record with the copies that it no longer lists, if the partition has no server, and reports whether it
// did. A recovery and a loss report use only listed copies. The record of a forced rebuild or of a pending restore stays as it is.
func (l *Loop) addCopiesOfDeadPartition(record *model.Record) bool {
	return l.partitions.GetActiveServer(record.Partition) == nil && !record.Rebuilt && !record.IsStopped() && !l.GetDefinition().AwaitsRestore &&
		!l.partitions.IsRecoveringMany() && l.scheduler.AddUnlistedCopies(record)
}
