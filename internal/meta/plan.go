package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// handleChangeRequest keeps a request from a run that holds a role in the current record.
func (l *Leader) handleChangeRequest(session *session, request wire.ChangeRequest) {
	record, state := l.getRecord(request.Partition), &l.partitions[request.Partition]
	sender := record.FindCopy(session.node)
	if sender == nil {
		l.scheduleRecord(session, request.Partition) // The node has yet to learn that its copy is gone.
		return
	}
	if sender.Run != l.getRun(session.node) || request.Ballot != record.Ballot {
		return
	}
	switch request.Kind {
	case wire.ChangeLostBlocks:
		if state.LostBlocksUntil <= l.now {
			l.markDirty(request.Partition)
		}
		state.LostBlocksUntil, state.verification = l.now+l.cluster.Settings.Lease, verification{}
		l.anyLostBlocksUntil = max(l.anyLostBlocksUntil, state.LostBlocksUntil)
		return
	case wire.ChangeVerified:
		l.handleVerified(request.Partition, sender.Run, request.Since)
		return
	case wire.ChangeAssembled, wire.ChangeDeleted:
		request.Node = session.node
	case wire.ChangeDeletion:
		if request.Deletion == nil || len(request.Deletion.Blocks) == 0 {
			return
		}
		request.Node, request.Since = session.node, sender.Since
	case wire.ChangeApprovalEnded:
		if request.Deletion != nil && sender.Role.IsServer() {
			state.ApprovalEnd = new(request)
			l.markDirty(request.Partition)
		}
		return
	case wire.ChangeLimit:
		l.handleLimitRequest(record, sender, request)
		return
	case wire.ChangeNoRole:
		request.Node, request.Since = session.node, sender.Since
	}
	if known := state.FindRequest(request.Kind, &model.Copy{Node: request.Node, Since: request.Since}); known == nil {
		state.Requests = append(state.Requests, planner.Request{ChangeRequest: request, ReceivedAt: l.now})
	} else if request.Kind == wire.ChangeDeletion && request.IsLaterDeletionStep(&known.ChangeRequest) {
		known.ChangeRequest = request
	} else {
		return
	}
	l.markDirty(request.Partition)
}

// planPartition takes the next step that partition's record, its nodes and their requests call for.
func (l *Leader) planPartition(partition model.PartitionID) {
	record, state := l.getRecord(partition), &l.partitions[partition]
	if state.proposed {
		return
	}
	l.advancingCount -= state.countAdvancing()
	l.resetRebuildPlan(record)
	if state.StartPlanning(record); state.awaitsApproval() {
		l.planApproval(record)
	} else if !l.maybeRevokeArchiveWaiver(record) {
		l.executeActions(record, l.planner.Plan(l.getView(record)))
	}
	l.advancingCount += state.countAdvancing()
}

// findRunFailure returns why the run of member cannot stay in a write set, and since when, or "".
func (l *Leader) findRunFailure(member model.Copy) (cause string, since time.Duration) {
	session := l.getSession(member.Node)
	switch {
	case member.Run != l.getRun(member.Node):
		cause = "restarted"
	case session.health == healthStopped:
		cause = "stopped"
	case !l.holdsRole(&member):
		cause = "is down"
	case session.stats.LocalError != "":
		cause = "has a local error: " + session.stats.LocalError
	case session.stats.DiskUnusable:
		cause = "has a full or stalled disk"
	}
	return cause, session.unavailableSince
}

// holdsRole reports whether grant's run is the registered one, and is not known to be dead.
func (l *Leader) holdsRole(grant *model.Copy) bool {
	session := l.getSession(grant.Node)
	return grant.Role != model.RoleNone && grant.Run != 0 && grant.Run == l.getRun(grant.Node) && session.mayBeAlive()
}

// getActiveServer returns the primary or lone reader that serves partition now, or nil.
func (l *Leader) getActiveServer(partition model.PartitionID) *model.Copy {
	record := l.getRecord(partition)
	if record.IsStopped() {
		return nil
	}
	if server := record.FindServer(); server != nil && l.holdsRole(server) && (record.Sealed || l.partitions[partition].Round == nil) {
		return server
	}
	return nil
}

// isAdvancing reports whether partition lacks a primary and may get further without another node.
func (l *Leader) isAdvancing(partition model.PartitionID) bool {
	return l.partitions[partition].Phase.IsAdvancing() && l.mayHaveLiveNode() || l.partitions[partition].dirty || !l.settled
}

// mayHaveLiveNode reports whether any node is not known to be dead. Every phase needs one, if only to read the archive.
func (l *Leader) mayHaveLiveNode() bool {
	for index := range l.sessions {
		if l.sessions[index].mayBeAlive() {
			return true
		}
	}
	return false
}

// mayRecover reports whether a dead partition may be recovered now.
func (l *Leader) mayRecover(partition model.PartitionID) bool {
	return l.cluster.Recovery != config.RecoveryManual || l.operations.permitsRecovery(partition)
}

// grantRole gives role to each live copy that holds none, and reports whether there was one.
func (l *Leader) grantRole(next *model.Record, role model.Role) (granted bool) {
	for index := range next.Copies {
		holder := &next.Copies[index]
		switch session := l.getSession(holder.Node); {
		case !session.isLive() || l.holdsRole(holder) || role == model.RoleLearner && !l.mayBeLearner(next.Partition, holder.Node):
		case l.awaitsAdmission(next, holder.Node):
		case role == model.RoleLearner && session.heardAt <= session.droppedAt:
			l.awaitHeartbeat(session, next.Partition) // It was probably dropped because it is dead.
		default:
			l.state.AssignRole(next, holder, role)
			granted = true
		}
	}
	return granted
}

// mayBeLearner reports whether node may follow partition's primary. A decommissioned node may do so to salvage a lost block.
func (l *Leader) mayBeLearner(partition model.PartitionID, node model.NodeID) bool {
	return l.mayBeBackup(node) || l.hasLostBlocks(partition) && l.canStoreEntries(node) && !l.isDraining(node)
}

// hasLostBlocks reports whether a report of a lost block is current.
func (l *Leader) hasLostBlocks(partition model.PartitionID) bool {
	return l.now < l.partitions[partition].LostBlocksUntil
}

// proposeRecord stores next, the successor of the current record.
func (l *Leader) proposeRecord(next *model.Record, event *metastate.Event) {
	l.executeActions(l.getRecord(next.Partition), &planner.Actions{Change: metastate.Change{Record: next, Event: event}})
}

// completeChange adds what every change with a record stores. It changes nothing else.
func (l *Leader) completeChange(change *metastate.Change) {
	if next := change.Record; next != nil {
		record := l.getRecord(next.Partition)
		l.partitions[next.Partition].AddLeaseHolder(record, next)
		if change.Event != nil {
			change.Event.Complete(record, next, l.getCorrectedWallTime())
		}
		l.stampCopying(next)
		l.planner.PruneDiskProofs(next)
	}
}
