package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// An approval ends with its incident. Once the serving copy no longer needs an approved block that has not been deleted,
// or can read it again, the block leaves the record. A later loss of that block then has its own report.

// approvalEndState is the search of a primary or a lone reader for such blocks.
type approvalEndState struct {
	// ended lists the blocks that the record still accepts, in its order.
	ended      []model.LostBlock
	isChecking bool
	// unused holds the result of listUnusedApprovals for record and manifest.
	unused   []model.LostBlock
	record   *model.Record
	manifest *model.Manifest
	// unrecorded holds the blocks that manifest has applied, and of which record has no deletion.
	unrecorded []model.LostBlock
}

// listUnusedApprovals returns the approved blocks that neither a deletion nor the checkpoint has applied.
func (r *Replica) listUnusedApprovals() []model.LostBlock {
	state := &r.tables.approvalEnd
	if state.record != r.record || state.manifest != r.log.manifest {
		state.record, state.manifest = r.record, r.log.manifest
		state.unused, state.unrecorded = nil, nil
		for _, block := range r.record.ListApprovalsWithoutDeletion() {
			if block.IsIn(r.log.manifest.AcceptedBlocks) {
				state.unrecorded = append(state.unrecorded, block)
			} else {
				state.unused = append(state.unused, block)
			}
		}
		state.ended = slices.DeleteFunc(slices.Clone(state.ended), func(block model.LostBlock) bool { return !block.IsIn(state.unused) })
	}
	return state.unused
}

// listEndedApprovals returns the blocks that the record should no longer accept.
func (r *Replica) listEndedApprovals() []model.LostBlock {
	if len(r.tables.approvalEnd.ended) > 0 {
		r.listUnusedApprovals()
	}
	return r.tables.approvalEnd.ended
}

// mayEndApprovals reports whether the replica serves from a checkpoint that has every deletion, and has requested none.
func (r *Replica) mayEndApprovals() bool {
	return r.grant.Role.IsServer() && len(r.record.AcceptedBlocks) > 0 &&
		len(r.tables.installs) == 0 && len(r.listDeletions()) == 0 &&
		(r.primary == nil || r.primary.checkpoints.approval.phase < approvalReadingFilters)
}

// tickApprovalEnd reads the approved blocks that are not known to be lost from the device, and ends their approval.
func (r *Replica) tickApprovalEnd() {
	state, manifest := &r.tables.approvalEnd, r.log.manifest
	if state.isChecking || !r.mayEndApprovals() || len(r.listUnusedApprovals()) == 0 {
		return
	}
	removeLostBlocks := func(blocks []model.LostBlock) []model.LostBlock {
		lost := r.getLostBlocks()
		return slices.DeleteFunc(blocks, func(block model.LostBlock) bool { return block.IsIn(lost) && !block.IsIn(state.ended) })
	}
	blocks := removeLostBlocks(slices.Clone(state.unused))
	if len(blocks) == len(state.ended) {
		return
	}
	state.isChecking = true
	record := r.record
	r.env.Tables.VerifyListedBlocks(r.partition, manifest, blocks, func(err error) {
		if state.isChecking = false; err == nil && r.record.Epoch == record.Epoch && r.log.manifest == manifest && r.mayEndApprovals() {
			state.ended = removeLostBlocks(blocks)
			r.env.ScheduleChanges(r)
		}
	})
}
