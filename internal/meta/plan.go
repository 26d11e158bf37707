package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// receivedRequest is a replica's request, which holds for as long as the grant that it names.
type receivedRequest struct {
	proto.ChangeRequest
	receivedAt time.Duration
}

// handleChangeRequest keeps a request from a run that holds a role in the current record.
func (l *Leader) handleChangeRequest(session *session, request proto.ChangeRequest) {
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
	case proto.ChangeLostBlocks:
		if state.lostBlocksUntil <= l.now {
			l.markDirty(request.Partition)
		}
		state.lostBlocksUntil, state.verification = l.now+l.cluster.Settings.Lease, verification{}
		return
	case proto.ChangeVerified:
		l.handleVerified(request.Partition, sender.Run, request.Since)
		return
	case proto.ChangeAssembled, proto.ChangeDeleted, proto.ChangeWholeCopy:
		request.Node = session.node
	case proto.ChangeDeletion:
		if request.Deletion == nil || len(request.Deletion.Blocks) == 0 {
			return
		}
		request.Node, request.Since = session.node, sender.Since
	case proto.ChangeNoRole, proto.ChangeLimit:
		request.Node, request.Since = session.node, sender.Since
	}
	if known := state.findRequest(request.Kind, &proto.Copy{Node: request.Node, Since: request.Since}); known == nil {
		state.requests = append(state.requests, receivedRequest{request, l.now})
	} else if request.Decree > known.Decree || request.Kind == proto.ChangeDeletion && request.Deletion.Sequence > known.Deletion.Sequence {
		known.ChangeRequest = request
	} else {
		return
	}
	l.markDirty(request.Partition)
}

// findRequest returns the request of kind about grant, or nil.
func (s *partitionState) findRequest(kind proto.ChangeKind, grant *proto.Copy) *receivedRequest {
	for index := range s.requests {
		if request := &s.requests[index]; request.Kind == kind && request.Node == grant.Node && request.Since == grant.Since {
			return request
		}
	}
	return nil
}

// planPartition takes the next step that partition's record, its nodes and their requests call for.
func (l *Leader) planPartition(partition proto.PartitionID) {
	record, state := l.getRecord(partition), &l.partitions[partition]
	if state.proposed {
		return
	}
	state.requests = slices.DeleteFunc(state.requests, func(request receivedRequest) bool {
		grant := record.FindCopy(request.Node)
		return request.Ballot != record.Ballot || grant == nil || grant.Since != request.Since
	})
	state.advancing, state.heldCount = false, 0
	switch {
	case state.approval != nil && !state.approval.stored:
		l.planApproval(record)
	case record.Sealed:
		l.planSealed(record)
	default:
		l.planOpen(record)
	}
}

// holdsRole reports whether grant's run is the registered one, and is not known to be dead.
func (l *Leader) holdsRole(grant *proto.Copy) bool {
	session := l.getSession(grant.Node)
	return grant.Role != proto.RoleNone && grant.Run != 0 && grant.Run == l.getRun(grant.Node) && session.mayBeAlive()
}

// canStoreEntries reports whether node is alive and has disk space.
func (l *Leader) canStoreEntries(node proto.NodeID) bool {
	session := l.getSession(node)
	return session.mayBeAlive() && !session.stats.DiskUnusable
}

// getActiveServer returns the primary or lone reader that serves partition now, or nil.
func (l *Leader) getActiveServer(partition proto.PartitionID) *proto.Copy {
	record := l.getRecord(partition)
	if server := record.FindServer(); server != nil && l.holdsRole(server) && (record.Sealed || l.partitions[partition].round == nil) {
		return server
	}
	return nil
}

// isAdvancing reports whether partition lacks a primary and may get further without another node.
func (l *Leader) isAdvancing(partition proto.PartitionID) bool {
	return l.partitions[partition].advancing || l.partitions[partition].dirty || !l.settled
}

// mayRecover reports whether a dead partition may be recovered now.
func (l *Leader) mayRecover(partition proto.PartitionID) bool {
	return l.cluster.Recovery != config.RecoveryManual || l.operations.permitsRecovery(partition)
}

// getBallotBase returns a ballot above those of every earlier term, and below those of this one.
func (l *Leader) getBallotBase() proto.Ballot {
	return proto.Ballot((l.term + l.state.TermOffset) * proto.BallotsPerTerm)
}

// issueBallot returns a ballot above every one that any leader has issued for record's partition.
func (l *Leader) issueBallot(record *proto.Record) proto.Ballot {
	state := &l.partitions[record.Partition]
	state.lastBallot = max(state.lastBallot, record.Ballot, l.getBallotBase()) + 1
	if state.lastBallot%proto.BallotsPerTerm == 0 {
		panic("the term has no ballots left, so another member must lead")
	}
	return state.lastBallot
}

// newEpoch returns a copy of record to change and propose.
func newEpoch(record *proto.Record) *proto.Record {
	next := *record
	next.Epoch++
	next.Copies = slices.Clone(record.Copies)
	return &next
}

// revokeRoles leaves every copy of next without a role.
func revokeRoles(next *proto.Record) {
	next.Verification = 0
	for index, holder := range next.Copies {
		next.Copies[index] = proto.Copy{Node: holder.Node}
	}
}

// assignRole gives role to the registered run of holder's node.
func (l *Leader) assignRole(next *proto.Record, holder *proto.Copy, role proto.Role) {
	node := l.state.GetNode(holder.Node)
	*holder = proto.Copy{Node: holder.Node, Role: role, Run: node.Address.Run, Generation: node.Generation, Since: next.Epoch}
}

// grantRole gives role to each live copy that holds none, and reports whether there was one.
func (l *Leader) grantRole(next *proto.Record, role proto.Role) (granted bool) {
	for index := range next.Copies {
		holder := &next.Copies[index]
		switch session := l.getSession(holder.Node); {
		case !session.live || l.holdsRole(holder) || role == proto.RoleLearner && !l.mayBeLearner(next.Partition, holder.Node):
		case role == proto.RoleLearner && session.heardAt <= session.droppedAt:
			l.awaitHeartbeat(session, next.Partition) // It was probably dropped because it is dead.
		default:
			l.assignRole(next, holder, role)
			granted = true
		}
	}
	return granted
}

// mayBeLearner reports whether node may follow partition's primary. A decommissioned node may do so to salvage a lost block.
func (l *Leader) mayBeLearner(partition proto.PartitionID, node proto.NodeID) bool {
	return l.isAvailable(node) || l.hasLostBlocks(partition) && l.canStoreEntries(node) && !l.isDraining(node)
}

// hasLostBlocks reports whether a report of a lost block is current. If so, it has partition planned when that expires.
func (l *Leader) hasLostBlocks(partition proto.PartitionID) bool {
	return !l.hasPassed(partition, l.partitions[partition].lostBlocksUntil)
}

// proposeRecord stores next, the successor of the current record. A server that loses its role by it becomes a
// lease holder, unless it is fenced.
func (l *Leader) proposeRecord(next *proto.Record, event *Event) {
	record, state := l.getRecord(next.Partition), &l.partitions[next.Partition]
	server, nextServer := record.FindServer(), next.FindServer()
	losesRole := server != nil && server.Run != 0 && (nextServer == nil || nextServer.Run != server.Run)
	if losesRole && (record.Sealed || !state.round.hasAnswered(server.Run)) {
		holder := proto.LeaseHolder{
			Member: server.GetMember(), Run: server.Run, Unfenced: !record.Sealed && !state.round.hasMemberOf(record.WriteSet),
		}
		next.LeaseHolders = append(slices.Clip(next.LeaseHolders), holder)
	}
	if event != nil {
		event.Epoch, event.Ballot, event.Time = next.Epoch, next.Ballot, l.driver.GetWallTime()
		for _, member := range next.WriteSet {
			event.WriteSet = append(event.WriteSet, member.Node)
		}
		for _, member := range record.WriteSet {
			if !slices.Contains(event.WriteSet, member.Node) {
				event.Dropped = append(event.Dropped, member.Node)
			}
		}
		if nextServer != nil {
			event.Server = nextServer.Node
		}
	}
	l.stampCopying(next)
	state.proposed = true
	l.command.Changes = append(l.command.Changes, Change{next, event})
}

// setWriteSet makes next's write set its primary and backups.
func setWriteSet(next *proto.Record) {
	next.WriteSet = nil
	for index := range next.Copies {
		if holder := &next.Copies[index]; holder.Role.IsMember() {
			next.WriteSet = append(next.WriteSet, holder.GetMember())
		}
	}
}
