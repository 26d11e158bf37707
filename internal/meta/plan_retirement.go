package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A former copy may hold the last intact version of data that is damaged, and unread, on every member. It is deleted
// or removed from the record only after each member has read its own copy from its device, in a verification that this leader
// requested once the former copy was surplus. A copy that never got a checkpoint or an entry can supply only blocks of its
// own files, so the members read only those.

// verification collects the members' answers to Record.Verification.
type verification struct {
	// epoch is the Record.Verification that this leader proposed, or 0. A report of a lost block resets it.
	epoch      model.Epoch
	verifiedBy []model.RunID
	// partialRuns is nil if the members read their whole copies. Otherwise they read the files of these runs' copies.
	partialRuns []model.RunID
}

// handleVerified counts the report that run has passed the verification of epoch.
func (l *Leader) handleVerified(partition model.PartitionID, run model.RunID, epoch model.Epoch) {
	if state := &l.partitions[partition].verification; state.epoch == epoch && !slices.Contains(state.verifiedBy, run) {
		state.verifiedBy = append(state.verifiedBy, run)
		l.markDirty(partition)
	}
}

// updateRetiredCopies removes the retired copies that are deleted. Any other loses its role unless isSurplus is set
// and its run is alive, because the verification would be out of date by its deletion. It reports whether it changed next.
func (l *Leader) updateRetiredCopies(next *model.Record, isSurplus bool) (changed bool) {
	for _, holder := range slices.Clone(next.Copies) {
		switch {
		case holder.Role != model.RoleRetired:
		case l.partitions[next.Partition].FindRequest(wire.ChangeDeleted, &holder) != nil:
			l.removeCopy(next, holder.Node)
			changed = true
		case !isSurplus && !l.isAbandoned(next.Partition, holder.Node) || !l.holdsRole(&holder):
			*next.FindCopy(holder.Node), changed = model.Copy{Node: holder.Node}, true
		}
	}
	return changed
}

// retireFormerCopies requests, awaits or ends the verification of next, whose former copies are surplus if isSurplus
// is set. It reports whether it changed next.
func (l *Leader) retireFormerCopies(next *model.Record, isSurplus bool) bool {
	state, requested := &l.partitions[next.Partition].verification, next.Verification
	former := slices.DeleteFunc(slices.Clone(next.Copies), func(holder model.Copy) bool {
		session := l.getSession(holder.Node)
		isGone := l.state.GetNode(holder.Node).Decommissioned && !session.mayBeAlive()
		return holder.Role != model.RoleNone || !session.isLive() && !isGone || !isSurplus && !l.isAbandoned(next.Partition, holder.Node)
	})
	isUnverified := func(holder model.Copy) bool {
		return holder.Role.IsMember() && !slices.Contains(state.verifiedBy, holder.Run)
	}
	partialRuns := l.listPartialRuns(next.Partition, former)
	isRunning := requested != 0 && requested == state.epoch && slices.Equal(state.partialRuns, partialRuns)
	if len(former) > 0 && isRunning && slices.ContainsFunc(next.Copies, isUnverified) {
		return false
	}
	next.Verification, next.VerificationFiles = 0, nil
	switch files, areReported := l.listPartialFiles(next, former); {
	case len(former) == 0:
	case isRunning || areReported && len(files) == 0:
		for _, holder := range former {
			if l.getSession(holder.Node).isLive() {
				l.state.AssignRole(next, next.FindCopy(holder.Node), model.RoleRetired)
			} else {
				l.removeCopy(next, holder.Node)
			}
		}
		return true
	case partialRuns == nil:
		next.Verification, *state = next.Epoch, verification{epoch: next.Epoch}
	case areReported:
		next.Verification, next.VerificationFiles, *state = next.Epoch, files, verification{epoch: next.Epoch, partialRuns: partialRuns}
	}
	return next.Verification != requested
}

// isAbandoned reports whether node has stopped a new copy for lack of disk space, which the copy's files would keep.
func (l *Leader) isAbandoned(partition model.PartitionID, node model.NodeID) bool {
	progress := l.partitions[partition].rebuild.findProgress(node)
	return progress != nil && progress.phase == copyAbandoned && l.lacksCopy(node, partition) && !l.hasLostBlocks(partition)
}

// listPartialRuns returns the runs of former if each is expected to report a wire.PartialCopy, and otherwise nil.
func (l *Leader) listPartialRuns(partition model.PartitionID, former []model.Copy) (runs []model.RunID) {
	for _, holder := range former {
		if !l.getSession(holder.Node).isLive() || !l.lacksCopy(holder.Node, partition) {
			return nil
		}
		runs = append(runs, l.getRun(holder.Node))
	}
	return runs
}

// listPartialFiles returns the sorted files of former, if each has reported them for the epoch that precedes next. A
// copy receives nothing within an epoch in which it has no role.
func (l *Leader) listPartialFiles(next *model.Record, former []model.Copy) (files []model.FileID, areReported bool) {
	for _, holder := range former {
		session := l.getSession(holder.Node)
		if !session.isLive() || session.report == nil {
			return nil, false
		}
		index := slices.IndexFunc(session.report.PartialCopies, func(partial wire.PartialCopy) bool {
			return partial.Partition == next.Partition && partial.Epoch == next.Epoch-1
		})
		if index < 0 {
			return nil, false
		}
		files = append(files, session.report.PartialCopies[index].Files...)
	}
	slices.SortFunc(files, model.FileID.Compare)
	return slices.Compact(files), true
}

// removeCopy removes node's copy from next.
func (l *Leader) removeCopy(next *model.Record, node model.NodeID) {
	next.Copies = slices.DeleteFunc(next.Copies, func(holder model.Copy) bool { return holder.Node == node })
	state := &l.partitions[next.Partition]
	state.removedNodes = append(state.removedNodes, node)
}

// finishCopyRemovals follows the record that removeCopy changed. Until that is applied, a node that returns must still
// be sent the partition's record with its first renewal.
func (l *Leader) finishCopyRemovals(record *model.Record) {
	state := &l.partitions[record.Partition]
	for _, node := range state.removedNodes {
		session := l.getSession(node)
		if index, found := slices.BinarySearch(session.partitions, record.Partition); found && record.FindCopy(node) == nil {
			session.partitions = slices.Delete(session.partitions, index, index+1)
		}
	}
	state.removedNodes = nil
}
