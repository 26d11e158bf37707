package meta

import (
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// planLearners promotes, removes or appoints learners, and retires surplus copies. It reports whether it
// proposed a change.
func (l *Leader) planLearners(record *model.Record) bool {
	memberCount := l.countStayingMembers(record)
	switch {
	case memberCount >= model.ReplicaCount && !l.isRecoveringMany() && l.addUnlistedCopies(record):
		return true
	case memberCount == len(record.Copies) && memberCount == model.ReplicaCount && l.partitions[record.Partition].rebuild.move == nil:
		return false
	case l.isRecoveringMany():
		l.massRecovery.deferred = append(l.massRecovery.deferred, record.Partition)
		return false
	}

	next := metastate.NewEpoch(record)
	changed := l.cancelFailedMove(next) || l.preferReturningCopies(next) || memberCount == model.ReplicaCount && l.planMove(next)
	event, hasEndedLearner := l.endLearners(next)
	memberCount, changed = l.countStayingMembers(next), changed || hasEndedLearner
	// A surplus copy may hold the keys of a lost block, so it follows the primary instead of being deleted.
	hasLostBlocks := l.hasLostBlocks(record.Partition)
	areFormerCopiesSurplus := memberCount >= model.ReplicaCount && !hasLostBlocks
	changed = l.updateRetiredCopies(next, areFormerCopiesSurplus) || changed
	if memberCount < model.ReplicaCount {
		changed = l.planNewCopy(next) || changed
	}
	if !areFormerCopiesSurplus {
		changed = l.grantRole(next, model.RoleLearner) || changed
	}
	changed = l.retireFormerCopies(next, areFormerCopiesSurplus) || changed
	if changed {
		l.proposeRecord(next, event)
	}
	return changed
}

// endLearners promotes the learners of next that are current, and revokes the roles of those that have failed or are
// surplus. event is nil without a promotion.
func (l *Leader) endLearners(next *model.Record) (event *metastate.Event, changed bool) {
	state := &l.partitions[next.Partition]
	for index := range next.Copies {
		holder := &next.Copies[index]
		if holder.Role != model.RoleLearner {
			continue
		}
		// A spare learner follows only to salvage a lost block. As a member, it would be dropped at once.
		isSpare := l.countStayingMembers(next) >= model.ReplicaCount || l.isImpaired(holder.Node)
		isUseless := isSpare && !l.hasLostBlocks(next.Partition)
		if cause, _ := l.planner.FindFailure(&state.Progress, holder); cause != "" || isUseless || l.isDraining(holder.Node) {
			*holder, changed = model.Copy{Node: holder.Node}, true
		} else if !isSpare && state.FindRequest(wire.ChangePromote, holder) != nil {
			holder.Role, changed = model.RoleBackup, true
			metastate.SetWriteSet(next)
			event = &metastate.Event{Kind: metastate.EventAdd, Reason: "a learner holds every committed write"}
		}
	}
	return event, changed
}
