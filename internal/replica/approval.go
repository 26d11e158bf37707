package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/transfer"
)

// An approved lost block takes effect as a logged range deletion: an install entry that repeats the primary's checkpoint
// and lists the block. From its commit on, the keys that need the block in that checkpoint are absent, so they are
// absent on every copy of that history. The next flush writes the deletion to the tables.
//
// A replica with another checkpoint cannot tell which keys of the range those are. It refuses that range while it
// fetches the entry's checkpoint or a later one. If no copy supplies any, its flush makes the range a new lost block.

// deletion is a range deletion that the replica's checkpoint does not include.
type deletion struct {
	decree proto.Decree
	// base is the checkpoint from which blocks are deleted.
	base   *proto.Manifest
	blocks []proto.LostBlock
}

// approvalPhase is a primary's progress toward the deletion of the approved blocks.
type approvalPhase uint8

const (
	approvalIdle approvalPhase = iota
	// approvalRepairing asks the holders once more, since one may have returned after the approval.
	approvalRepairing
	approvalReady
)

// approvalState is the state of a primary that applies approvals.
type approvalState struct {
	phase approvalPhase
	// suppliedAt is when the primary last had no pending install, or a source for its tables. It is 0 before the first tick.
	suppliedAt time.Duration
}

// listDeletions returns the committed deletions that the checkpoint does not include.
func (r *Replica) listDeletions() (committed []deletion) {
	for _, pending := range r.tables.deletions {
		if pending.decree <= r.committed {
			committed = append(committed, pending)
		}
	}
	for _, pending := range slices.Backward(r.tables.installs) {
		if pending.decree <= r.committed {
			return r.appendUnloggedDeletions(committed, pending)
		}
	}
	return committed
}

// appendUnloggedDeletions adds the approvals that the install has applied without a deletion entry, as cluster
// version 1 did. Only the replica's own checkpoint can tell their keys.
func (r *Replica) appendUnloggedDeletions(deletions []deletion, pending install) []deletion {
	own := r.log.manifest
	for _, block := range own.ListMissedApprovals(pending.manifest) {
		if slices.ContainsFunc(deletions, func(logged deletion) bool { return table.ContainsBlock(logged.blocks, block) }) {
			continue
		}
		base := own
		if index := slices.IndexFunc(own.Gaps, func(gap proto.Gap) bool { return gap.Lost.Compare(block) == 0 && !gap.Accepted }); index >= 0 {
			block = own.Gaps[index].Lost
		} else if !slices.ContainsFunc(own.Files, func(file proto.TableFile) bool { return file.ID == block.File }) {
			base, block.Keys.End = pending.manifest, bytes.Repeat([]byte{0xff}, proto.MaxKeySize)
		}
		deletions = append(deletions, deletion{pending.decree, base, []proto.LostBlock{block}})
	}
	return deletions
}

// isApplicable reports whether the replica's checkpoint shows which keys pending deletes.
func (r *Replica) isApplicable(pending deletion) bool {
	return isSameManifest(pending.base, r.log.manifest)
}

// getReadManifest returns the tables that answer reads: the checkpoint without the deleted blocks.
func (r *Replica) getReadManifest() *proto.Manifest {
	manifest := r.log.manifest
	for _, pending := range r.listDeletions() {
		if r.isApplicable(pending) {
			manifest = table.HideLostBlocks(manifest, slices.DeleteFunc(slices.Clone(pending.blocks), hasUnknownKeys))
		}
	}
	return manifest
}

func hasUnknownKeys(block proto.LostBlock) bool { return len(block.Keys.End) == 0 }

// needsDeletedRange reports whether request reads a key of which the replica cannot tell whether a deletion covers it.
func (r *Replica) needsDeletedRange(request *proto.Request) bool {
	if request.Operation == proto.OperationSet {
		return false
	}
	for _, pending := range r.listDeletions() {
		for _, block := range pending.blocks {
			if hasUnknownKeys(block) {
				files := r.log.manifest.Files
				block.Keys = table.GetFileKeys(&files[slices.IndexFunc(files, func(file proto.TableFile) bool { return file.ID == block.File })])
			} else if r.isApplicable(pending) {
				continue
			}
			if block.Keys.Contains(request.Key) || request.Operation == proto.OperationScan && bytes.Compare(request.Key, block.Keys.End) <= 0 {
				return true
			}
		}
	}
	return false
}

// listApprovedBlocks returns the checkpoint's lost blocks whose loss the record accepts.
func (r *Replica) listApprovedBlocks() []proto.LostBlock {
	if len(r.record.AcceptedBlocks) == 0 {
		return nil
	}
	lost := r.env.Tables.GetLocatedBlocks(r.partition, r.log.manifest)
	return slices.DeleteFunc(lost, func(block proto.LostBlock) bool { return !r.record.IsAccepted(block) })
}

// advanceApproval takes the next step of a primary without a flush or an uncommitted install. It reports whether an
// approval is in progress, which no other job may overtake.
func (r *Replica) advanceApproval() bool {
	primary, state := r.primary, &r.primary.checkpoints
	deletions, approved := r.listDeletions(), r.listApprovedBlocks()
	switch {
	case len(deletions) == 0 && len(approved) == 0:
		if state.approval.phase == approvalReady {
			state.approval.phase = approvalIdle
		}
		return false
	case r.env.Now() < state.retryAt || r.isSwitching():
	case len(deletions) > 0 && !slices.ContainsFunc(deletions, func(pending deletion) bool { return !r.isApplicable(pending) }):
		r.startFlush()
	case len(deletions) > 0 || len(r.tables.installs) > 0 && !r.tables.isHoldingBack:
		// The tables of the pending install are better than a flush, which supersedes them.
		suppliedAt := state.approval.suppliedAt
		if len(r.tables.installs) == 0 || suppliedAt != 0 && r.env.Now() >= suppliedAt+r.env.IsolationTimeout {
			r.startFlush()
		}
	case state.approval.phase == approvalIdle:
		state.approval.phase = approvalRepairing
		r.env.Tables.RetryLostBlocks(r.partition, r.log.manifest, func() {
			state.approval.phase = approvalReady
			if r.primary == primary {
				r.advanceCheckpoints()
			}
		})
	case state.approval.phase == approvalReady:
		r.logDeletion(approved)
	}
	return true
}

// isSwitching reports whether the replica needs only its own disk to apply its pending install.
func (r *Replica) isSwitching() bool {
	fetch := r.tables.installing
	return r.tables.damage.isStale || fetch != nil && r.env.Tables.IsFetched(r.partition, fetch.manifest)
}

// logDeletion appends the deletion of as many of blocks as one entry can hold.
func (r *Replica) logDeletion(blocks []proto.LostBlock) {
	manifest := *r.log.manifest
	manifest.Deletions = blocks
	for len(manifest.Deletions) > 1 && len(proto.Append(nil, &manifest)) > maxManifestSize {
		manifest.Deletions = manifest.Deletions[:len(manifest.Deletions)/2]
	}
	if r.installManifest(&manifest) {
		r.primary.checkpoints.approval.phase = approvalIdle
	}
}

// tickApproval notes whether a primary's pending install has a source.
func (r *Replica) tickApproval(now time.Duration) {
	state, fetch := &r.primary.checkpoints.approval, r.tables.installing
	isSupplied := r.isSwitching() || fetch != nil && r.env.Tables.HasSource(r.partition, fetch.manifest)
	if isSupplied || len(r.tables.installs) == 0 || state.suppliedAt == 0 {
		state.suppliedAt = now
	}
}

// applyDeletions makes the flush of request include the committed deletions. The range of one that is not applicable
// becomes a gap above everything that the deletion's checkpoint covers.
func (r *Replica) applyDeletions(request *transfer.BuildRequest) {
	for _, pending := range r.listDeletions() {
		if r.isApplicable(pending) {
			request.Accepted = append(request.Accepted, pending.blocks...)
			continue
		}
		request.Base = table.LoseRanges(request.Base, pending.blocks, request.GetUnusedID())
		request.Entries = slices.DeleteFunc(slices.Clone(request.Entries), func(entry proto.Entry) bool {
			return entry.Decree <= pending.base.Position.Decree &&
				slices.ContainsFunc(pending.blocks, func(block proto.LostBlock) bool { return block.Keys.Contains(entry.Key) })
		})
	}
}
