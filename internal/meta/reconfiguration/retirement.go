package reconfiguration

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
func (e *Executor) handleVerified(partition model.PartitionID, run model.RunID, epoch model.Epoch) {
	if state := e.verifications[partition]; state.epoch == epoch && !slices.Contains(state.verifiedBy, run) {
		state.verifiedBy = append(state.verifiedBy, run)
		e.verifications[partition] = state
		e.partitions.MarkDirty(partition)
	}
}

// updateRetiredCopies removes the retired copies that are deleted. Any other loses its role unless isSurplus is set
// and its run is alive, because the verification would be out of date by its deletion. It reports whether it changed next.
func (e *Executor) updateRetiredCopies(next *model.Record, isSurplus bool) (changed bool) {
	for _, holder := range slices.Clone(next.Copies) {
		switch {
		case holder.Role != model.RoleRetired:
		case e.partitions.GetEntry(next.Partition).FindRequest(wire.ChangeDeleted, &holder) != nil:
			e.removeCopy(next, holder.Node)
			changed = true
		case !isSurplus && !e.isAbandoned(next.Partition, holder.Node) || !e.nodes.HoldsRole(&holder):
			*next.FindCopy(holder.Node), changed = model.Copy{Node: holder.Node}, true
		}
	}
	return changed
}

// retireFormerCopies requests, awaits or ends the verification of next, whose former copies are surplus if isSurplus
// is set. It reports whether it changed next.
func (e *Executor) retireFormerCopies(next *model.Record, isSurplus bool) bool {
	state, requested := e.verifications[next.Partition], next.Verification
	former := slices.DeleteFunc(slices.Clone(next.Copies), func(holder model.Copy) bool {
		session := e.nodes.GetSession(holder.Node)
		isGone := e.State.GetNode(holder.Node).Decommissioned && !session.MayBeAlive()
		return holder.Role != model.RoleNone || !session.IsLive() && !isGone || !isSurplus && !e.isAbandoned(next.Partition, holder.Node)
	})
	isUnverified := func(holder model.Copy) bool {
		return holder.Role.IsMember() && !slices.Contains(state.verifiedBy, holder.Run)
	}
	partialRuns := e.listPartialRuns(next.Partition, former)
	isRunning := requested != 0 && requested == state.epoch && slices.Equal(state.partialRuns, partialRuns)
	if len(former) > 0 && isRunning && slices.ContainsFunc(next.Copies, isUnverified) {
		return false
	}
	next.Verification, next.VerificationFiles = 0, nil
	switch files, areReported := e.listPartialFiles(next, former); {
	case len(former) == 0:
	case isRunning || areReported && len(files) == 0:
		for _, holder := range former {
			if e.nodes.GetSession(holder.Node).IsLive() {
				e.State.AssignRole(next, next.FindCopy(holder.Node), model.RoleRetired)
			} else {
				e.removeCopy(next, holder.Node)
			}
		}
		return true
	case partialRuns == nil:
		next.Verification, e.verifications[next.Partition] = next.Epoch, verification{epoch: next.Epoch}
	case areReported:
		next.Verification, next.VerificationFiles = next.Epoch, files
		e.verifications[next.Partition] = verification{epoch: next.Epoch, partialRuns: partialRuns}
	}
	return next.Verification != requested
}

// isAbandoned reports whether node has stopped a new copy for lack of disk space, which the copy's files would keep.
func (e *Executor) isAbandoned(partition model.PartitionID, node model.NodeID) bool {
	return e.scheduler.IsAbandoned(partition, node) && e.scheduler.LacksCopy(node, partition) && !e.partitions.HasLostBlocks(partition)
}

// listPartialRuns returns the runs of former if each is expected to report a wire.PartialCopy, and otherwise nil.
func (e *Executor) listPartialRuns(partition model.PartitionID, former []model.Copy) (runs []model.RunID) {
	for _, holder := range former {
		if !e.nodes.GetSession(holder.Node).IsLive() || !e.scheduler.LacksCopy(holder.Node, partition) {
			return nil
		}
		runs = append(runs, e.GetRun(holder.Node))
	}
	return runs
}

// listPartialFiles returns the sorted files of former, if each has reported them for the epoch that precedes next. A
// copy receives nothing within an epoch in which it has no role.
func (e *Executor) listPartialFiles(next *model.Record, former []model.Copy) (files []model.FileID, areReported bool) {
	for _, holder := range former {
		session := e.nodes.GetSession(holder.Node)
		if !session.IsLive() || e.scheduler.GetReport(session.GetNode()) == nil {
			return nil, false
		}
		index := slices.IndexFunc(e.scheduler.GetReport(session.GetNode()).PartialCopies, func(partial wire.PartialCopy) bool {
			return partial.Partition == next.Partition && partial.Epoch == next.Epoch-1
		})
		if index < 0 {
			return nil, false
		}
		files = append(files, e.scheduler.GetReport(session.GetNode()).PartialCopies[index].Files...)
	}
	slices.SortFunc(files, model.FileID.Compare)
	return slices.Compact(files), true
}

// removeCopy removes node's copy from next.
func (e *Executor) removeCopy(next *model.Record, node model.NodeID) {
	next.Copies = slices.DeleteFunc(next.Copies, func(holder model.Copy) bool { return holder.Node == node })
	e.removedNodes[next.Partition] = append(e.removedNodes[next.Partition], node)
}

// FinishCopyRemovals follows the record that removeCopy changed. Until that is applied, a node that returns must still
// be sent the partition's record with its first renewal.
func (e *Executor) FinishCopyRemovals(record *model.Record) {
	for _, node := range e.removedNodes[record.Partition] {
		if record.FindCopy(node) == nil {
			e.nodes.GetSession(node).RemovePartition(record.Partition)
		}
	}
	delete(e.removedNodes, record.Partition)
}
