package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// dropDelay is how long after a backup's failure the other members must still be alive for it to be
// dropped. Members that fail together all stay witnesses.
const dropDelay = 25 * time.Millisecond

// planOpen keeps a partition with a primary at three members, or starts its recovery.
func (l *Leader) planOpen(record *proto.Record) {
	state, primary := &l.partitions[record.Partition], record.FindServer()
	var failed, healthy []*proto.Copy
	var failedAt time.Duration
	var reason string
	for index := range record.Copies {
		holder := &record.Copies[index]
		if holder.Role != proto.RoleBackup {
			continue
		}
		if cause, since := l.findFailure(state, holder); cause != "" {
			failed, failedAt, reason = append(failed, holder), max(failedAt, since), cause
		} else {
			healthy = append(healthy, holder)
		}
	}
	wholeIndex := slices.IndexFunc(record.Copies, func(holder proto.Copy) bool {
		isCurrent := holder.Role == proto.RoleBackup || state.findRequest(proto.ChangePromote, &holder) != nil
		return isCurrent && state.findRequest(proto.ChangeWholeCopy, &holder) != nil && l.holdsRole(&holder)
	})
	cause, _ := l.findFailure(state, primary)
	switch {
	case cause != "":
		l.planRecovery(record, "the primary "+cause)
	case state.round != nil:
		l.planRecovery(record, state.round.reason)
	case slices.ContainsFunc(state.requests, func(request receivedRequest) bool { return request.Kind == proto.ChangeNoRole }):
		l.planRecovery(record, "a replica was fenced by a recovery that did not finish")
	case len(healthy) == 0:
		if slices.ContainsFunc(failed, l.holdsRole) {
			state.avoidPrimary = primary.Run
		}
		l.planRecovery(record, "the last backup "+reason)
	case len(failed) > 0:
		if l.haveOutlived(record.Partition, append(healthy, primary), failedAt) {
			l.dropBackups(record, failed, "the backup "+reason)
		}
	case wholeIndex >= 0:
		state.preferPrimary = record.Copies[wholeIndex].Run
		l.planRecovery(record, "a replica holds the writes of a lost table block")
	default:
		l.planMaintenance(record, primary)
	}
}

// planMaintenance proposes the first change, if any, that an open partition without a failure needs.
func (l *Leader) planMaintenance(record *proto.Record, primary *proto.Copy) {
	proposed := l.planDeletion(record, primary) || l.planDrain(record) || l.planLearners(record) || l.planLimit(record, primary)
	isSalvaging := primary.Run == l.partitions[record.Partition].salvagingPrimary && l.hasLostBlocks(record.Partition)
	if !proposed && !isSalvaging && l.needsHandoff(record, primary) {
		l.planRecovery(record, "planned handoff to the preferred primary")
	}
}

// findFailure returns why a member of the write set must leave it, and since when, or "".
func (l *Leader) findFailure(state *partitionState, member *proto.Copy) (string, time.Duration) {
	session := l.getSession(member.Node)
	switch request := state.findRequest(proto.ChangeDrop, member); {
	case request != nil:
		return "stopped answering the primary", request.receivedAt
	case member.Run != l.getRun(member.Node):
		return "restarted", session.unavailableSince
	case session.left:
		return "stopped", session.unavailableSince
	case !l.holdsRole(member):
		return "is down", session.unavailableSince
	case session.stats.LocalError != "":
		return "has a local error: " + session.stats.LocalError, session.unavailableSince
	case session.stats.DiskUnusable:
		return "has a full or stalled disk", session.unavailableSince
	default:
		return "", 0
	}
}

// haveOutlived reports whether each member has been heard from since dropDelay after failedAt, and probes
// those that have not.
func (l *Leader) haveOutlived(partition proto.PartitionID, members []*proto.Copy, failedAt time.Duration) bool {
	if !l.hasPassed(partition, failedAt+dropDelay) {
		return false
	}
	outlived := true
	for _, member := range members {
		if session := l.getSession(member.Node); session.heardAt < failedAt+dropDelay {
			outlived, session.probe = false, true
			l.scheduleAssignment(session)
			l.awaitHeartbeat(session, partition)
		}
	}
	return outlived
}

func (l *Leader) dropBackups(record *proto.Record, backups []*proto.Copy, reason string) {
	next := newEpoch(record)
	for _, backup := range backups {
		*next.FindCopy(backup.Node) = proto.Copy{Node: backup.Node}
		if l.holdsRole(backup) {
			l.getSession(backup.Node).droppedAt = l.now
		}
	}
	setWriteSet(next)
	l.proposeRecord(next, &Event{Kind: EventDrop, Reason: reason})
}

// planLearners promotes, removes or appoints learners, and retires surplus copies. It reports whether it
// proposed a change.
func (l *Leader) planLearners(record *proto.Record) bool {
	state := &l.partitions[record.Partition]
	memberCount := 0
	var leaving []*proto.Copy
	for index := range record.Copies {
		switch holder := &record.Copies[index]; {
		case !holder.Role.IsMember():
		case !l.isLeaving(holder):
			memberCount++
		case holder.Role == proto.RoleBackup:
			leaving = append(leaving, holder)
		}
	}
	if memberCount >= proto.ReplicaCount && len(leaving) > 0 {
		reason := "the backup was decommissioned"
		if leaving[0].Leaving {
			reason = "the backup was moved to a less loaded node"
		}
		l.dropBackups(record, leaving, reason)
		return true
	}
	if memberCount == len(record.Copies) && memberCount == proto.ReplicaCount {
		return false
	}
	if l.isRecoveringMany() {
		l.deferred = append(l.deferred, record.Partition)
		return false
	}

	next, changed := newEpoch(record), false
	var event *Event
	// A surplus copy may hold the keys of a lost block, so it follows the primary instead of being deleted.
	hasLostBlocks := l.hasLostBlocks(record.Partition)
	for index := range next.Copies {
		holder := &next.Copies[index]
		if holder.Role != proto.RoleLearner {
			continue
		}
		isSurplus := memberCount >= proto.ReplicaCount
		if cause, _ := l.findFailure(state, holder); cause != "" || isSurplus && !hasLostBlocks || l.isDraining(holder.Node) {
			*holder, changed = proto.Copy{Node: holder.Node}, true
		} else if !isSurplus && state.findRequest(proto.ChangePromote, holder) != nil {
			holder.Role, changed = proto.RoleBackup, true
			memberCount++
			setWriteSet(next)
			event = &Event{Kind: EventAdd, Reason: "a learner holds every committed write"}
		}
	}
	areFormerCopiesSurplus := memberCount >= proto.ReplicaCount && !hasLostBlocks
	changed = l.settleRetiredCopies(next, areFormerCopiesSurplus) || changed
	if memberCount < proto.ReplicaCount {
		changed = l.addReplacements(next) || changed
	}
	if !areFormerCopiesSurplus {
		changed = l.grantRole(next, proto.RoleLearner) || changed
	}
	changed = l.retireFormerCopies(next, areFormerCopiesSurplus) || changed
	if changed {
		l.proposeRecord(next, event)
	}
	return changed
}

// planLimit raises the decree limit as the primary asks, and reports whether it did.
func (l *Leader) planLimit(record *proto.Record, primary *proto.Copy) bool {
	state := &l.partitions[record.Partition]
	request := state.findRequest(proto.ChangeLimit, primary)
	if request == nil || request.Decree <= record.DecreeLimit {
		return false
	}
	state.proposed = true
	l.command.Limits = append(l.command.Limits, LimitChange{record.Partition, record.Epoch, request.Decree})
	return true
}
