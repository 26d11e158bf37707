package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// A former copy may hold the last intact version of data that is damaged, and unread, on every member. It is deleted
// or forgotten only after each member has read its own copy from its device, in a verification that this leader
// requested once the former copy was surplus.

// verification collects the members' answers to Record.Verification.
type verification struct {
	// epoch is the Record.Verification that this leader proposed, or 0. A report of a lost block resets it.
	epoch      proto.Epoch
	verifiedBy []proto.RunID
}

// handleVerified counts the report that run has passed the verification of epoch.
func (l *Leader) handleVerified(partition proto.PartitionID, run proto.RunID, epoch proto.Epoch) {
	if state := &l.partitions[partition].verification; state.epoch == epoch && !slices.Contains(state.verifiedBy, run) {
		state.verifiedBy = append(state.verifiedBy, run)
		l.markDirty(partition)
	}
}

// settleRetiredCopies forgets the retired copies that are deleted. Any other loses its role unless isSurplus is set
// and its run is alive, because the verification would be out of date by its deletion. It reports whether it changed next.
func (l *Leader) settleRetiredCopies(next *proto.Record, isSurplus bool) (changed bool) {
	for _, holder := range slices.Clone(next.Copies) {
		switch {
		case holder.Role != proto.RoleRetired:
		case l.partitions[next.Partition].findRequest(proto.ChangeDeleted, &holder) != nil:
			l.forgetCopy(next, holder.Node)
			changed = true
		case !isSurplus || !l.holdsRole(&holder):
			*next.FindCopy(holder.Node), changed = proto.Copy{Node: holder.Node}, true
		}
	}
	return changed
}

// retireFormerCopies requests, awaits or ends the verification of next, whose former copies are surplus if isSurplus
// is set. It reports whether it changed next.
func (l *Leader) retireFormerCopies(next *proto.Record, isSurplus bool) bool {
	state, requested := &l.partitions[next.Partition].verification, next.Verification
	former := slices.DeleteFunc(slices.Clone(next.Copies), func(holder proto.Copy) bool {
		session := l.getSession(holder.Node)
		isGone := l.state.GetNode(holder.Node).Decommissioned && !session.mayBeAlive()
		return holder.Role != proto.RoleNone || !session.live && !isGone
	})
	isUnverified := func(holder proto.Copy) bool {
		return holder.Role.IsMember() && !slices.Contains(state.verifiedBy, holder.Run)
	}
	switch {
	case !isSurplus || len(former) == 0:
		next.Verification = 0
	case requested == 0 || requested != state.epoch:
		next.Verification, *state = next.Epoch, verification{epoch: next.Epoch}
	case !slices.ContainsFunc(next.Copies, isUnverified):
		next.Verification = 0
		for _, holder := range former {
			if l.getSession(holder.Node).live {
				l.assignRole(next, next.FindCopy(holder.Node), proto.RoleRetired)
			} else {
				l.forgetCopy(next, holder.Node)
			}
		}
	}
	return next.Verification != requested
}

// forgetCopy removes node's copy from next.
func (l *Leader) forgetCopy(next *proto.Record, node proto.NodeID) {
	next.Copies = slices.DeleteFunc(next.Copies, func(holder proto.Copy) bool { return holder.Node == node })
	state := &l.partitions[next.Partition]
	state.forgotten = append(state.forgotten, node)
}

// removeForgottenCopies follows the record that forgetCopy changed. Until that is applied, a node that returns must still
// be sent the partition's record with its first renewal.
func (l *Leader) removeForgottenCopies(record *proto.Record) {
	state := &l.partitions[record.Partition]
	for _, node := range state.forgotten {
		session := l.getSession(node)
		if index, found := slices.BinarySearch(session.partitions, record.Partition); found && record.FindCopy(node) == nil {
			session.partitions = slices.Delete(session.partitions, index, index+1)
		}
	}
	state.forgotten = nil
}
