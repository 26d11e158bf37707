package reconfiguration

import (
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// PlanLearners promotes, removes or appoints learners, and retires surplus copies. It reports whether it
// proposed a change.
func (e *Executor) PlanLearners(record *model.Record) bool {
	memberCount := e.scheduler.CountStayingMembers(record)
	switch {
	case memberCount >= model.ReplicaCount && !e.partitions.IsRecoveringMany() && e.scheduler.AddUnlistedCopies(record):
		return true
	case memberCount == len(record.Copies) && memberCount == model.ReplicaCount && !e.scheduler.HasMove(record.Partition):
		return false
	case e.partitions.IsRecoveringMany():
		e.partitions.DeferPlan(record.Partition)
		return false
	}

	next := metastate.NewEpoch(record)
	changed := e.scheduler.CancelFailedMove(next) || e.scheduler.PreferReturningCopies(next) || memberCount == model.ReplicaCount && e.scheduler.PlanMove(next)
	event, hasEndedLearner := e.endLearners(next)
	memberCount, changed = e.scheduler.CountStayingMembers(next), changed || hasEndedLearner
	// A surplus copy may hold the keys of a lost block, so it follows the primary instead of being deleted.
	hasLostBlocks := e.partitions.HasLostBlocks(record.Partition)
	areFormerCopiesSurplus := memberCount >= model.ReplicaCount && !hasLostBlocks
	changed = e.updateRetiredCopies(next, areFormerCopiesSurplus) || changed
	if memberCount < model.ReplicaCount {
		changed = e.scheduler.PlanNewCopy(next) || changed
	}
	if !areFormerCopiesSurplus {
		changed = e.GrantRole(next, model.RoleLearner) || changed
	}
	changed = e.retireFormerCopies(next, areFormerCopiesSurplus) || changed
	if changed {
		e.ProposeRecord(next, event)
	}
	return changed
}

// endLearners promotes the learners of next that are current, and revokes the roles of those that have failed or are
// surplus. event is nil without a promotion.
func (e *Executor) endLearners(next *model.Record) (event *metastate.Event, changed bool) {
	state := e.partitions.GetEntry(next.Partition)
	for index := range next.Copies {
		holder := &next.Copies[index]
		if holder.Role != model.RoleLearner {
			continue
		}
		// A spare learner follows only to salvage a lost block. As a member, it would be dropped at once.
		isSpare := e.scheduler.CountStayingMembers(next) >= model.ReplicaCount || e.nodes.IsImpaired(holder.Node)
		isUseless := isSpare && !e.partitions.HasLostBlocks(next.Partition)
		if cause, _ := e.planner.FindFailure(&state.Progress, holder); cause != "" || isUseless || e.nodes.IsDraining(holder.Node) {
			*holder, changed = model.Copy{Node: holder.Node}, true
		} else if !isSpare && state.FindRequest(wire.ChangePromote, holder) != nil {
			holder.Role, changed = model.RoleBackup, true
			metastate.SetWriteSet(next)
			event = &metastate.Event{Kind: metastate.EventAdd, Reason: "a learner holds every committed write"}
		}
	}
	return event, changed
}

// GrantRole gives role to each live copy that holds none, and reports whether there was one.
func (e *Executor) GrantRole(next *model.Record, role model.Role) bool {
	granted, awaitedNodes := e.planner.GrantRole(next, role, role == model.RoleLearner && e.partitions.HasLostBlocks(next.Partition))
	for _, node := range awaitedNodes {
		e.nodes.AwaitHeartbeat(e.nodes.GetSession(node), next.Partition)
	}
	return granted
}
