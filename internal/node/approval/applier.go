// Package approval turns the approved loss of table blocks into a deletion, or ends an approval that is no longer needed.
//
// A deletion only masks the records of its blocks: each copy that still has them moves them to quarantine, from which a replay
// restores them. So the last attempt before a deletion spares the operator that replay, and proves nothing.
package approval

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/checkpoint"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/deletion"
	"github.com/pinecrest-freight/salvor/internal/node/install"
	"github.com/pinecrest-freight/salvor/internal/node/salvage"
)

// approvalPhase is a primary's progress toward the deletion of the approved blocks.
type approvalPhase uint8

const (
	phaseIdle approvalPhase = iota
	// phaseRepairing asks the holders once more, since one may have returned after the approval.
	phaseRepairing
	// phaseRepaired awaits a last round of salvage attempts, and the archived tables.
	phaseRepaired
	// phaseReadingFilters finds the filter segments and the key sets that the deletion carries.
	phaseReadingFilters
	// phaseRequested lasts until the record has the deletion. The checkpoint that it names must not change meanwhile.
	phaseRequested
)

// Applier makes a last attempt to get the approved blocks, and then requests their deletion. It lasts for one primary role.
type Applier struct {
	env         *component.Shared
	partition   model.PartitionID
	replica     Replica
	installer   *install.Installer
	deletions   *deletion.Set
	approvals   *Tracker
	checkpoints *checkpoint.Scheduler
	salvager    *salvage.Salvager

	phase approvalPhase
	// check is set in phaseRepaired.
	check *archiveCheck
	// request is set in phaseRequested, and pages holds those of request.Paged.
	request *model.Deletion
	pages   []model.KeySetPage
	// suppliedAt is when the primary last had no pending install, or a source for its tables. It is 0 before the first tick.
	suppliedAt time.Duration
}

// NewApplier returns the applier of the replica of approvals, which has just become the primary.
func NewApplier(approvals *Tracker, checkpoints *checkpoint.Scheduler, salvager *salvage.Salvager) Applier {
	return Applier{
		env: approvals.env, partition: approvals.partition, replica: approvals.replica, installer: approvals.installer, deletions: approvals.deletions,
		approvals: approvals, checkpoints: checkpoints, salvager: salvager,
	}
}

// IsDeleting implements salvage.Approvals.
func (a *Applier) IsDeleting() bool { return a.phase >= phaseReadingFilters }

// GetRequestedDeletion returns the deletion that the record lacks, or nil.
func (a *Applier) GetRequestedDeletion() *model.Deletion { return a.request }

// FindUnstagedPage returns the first page of the requested deletion that the record does not count, or nil.
func (a *Applier) FindUnstagedPage() *model.KeySetPage {
	if len(a.pages) > 0 {
		if index := a.replica.GetRecord().CountStagedPages(a.pages[0].ID); index < len(a.pages) {
			return &a.pages[index]
		}
	}
	return nil
}

// listApprovedBlocks returns the checkpoint's lost blocks whose loss the record accepts. Before model.MaskVersion it returns none,
// because no replay could prove the keys of their deletion.
func (a *Applier) listApprovedBlocks() []model.LostBlock {
	if len(a.replica.GetRecord().AcceptedBlocks) == 0 || !a.env.Identity.Definition.HasVersion(model.MaskVersion) {
		return nil
	}
	lost, ended := a.env.Tables.GetLocatedBlocks(a.partition, a.replica.GetManifest()), a.approvals.ListEndedApprovals()
	return slices.DeleteFunc(lost, func(block model.LostBlock) bool { return !a.replica.GetRecord().IsAccepted(block) || block.IsIn(ended) })
}

// AdvanceApproval takes the next step of a primary without a flush or an uncommitted install. It reports whether an
// approval is in progress, which no other job may overtake.
func (a *Applier) AdvanceApproval(record *model.Record) bool {
	// Each Ack and each commit calls it, so the usual case reads nothing through the view.
	if a.phase == phaseIdle && len(record.AcceptedBlocks)+len(record.Deletions) == 0 && !a.installer.HasPending() {
		return false
	}
	return a.advancePhase()
}

func (a *Applier) advancePhase() bool {
	a.finishDeletionRequest()
	if a.IsDeleting() {
		return true
	}
	hasDeletions, approved := a.deletions.HasPending(), a.listApprovedBlocks()
	switch {
	case !hasDeletions && len(approved) == 0:
		if a.phase == phaseRepaired {
			a.phase = phaseIdle
		}
		return false
	case a.checkpoints.IsInBackoff() || a.installer.IsSwitching() || a.deletions.IsFetching():
	case hasDeletions && !a.deletions.HasInapplicableDeletion():
		a.checkpoints.StartFlush(a.replica.GetManifest())
	case hasDeletions || a.installer.HasPending():
		// The tables of the pending install are better than a flush, which supersedes them.
		if !a.installer.HasPending() || a.suppliedAt != 0 && a.env.Now() >= a.suppliedAt+a.env.IsolationTimeout {
			a.checkpoints.StartFlush(a.replica.GetManifest())
		}
	case a.phase == phaseIdle && a.replica.IsAssignmentUnconfirmed():
		return false // The leader would postpone the deletion, and the node that completes its quorum may have the blocks.
	case a.phase == phaseIdle:
		a.phase = phaseRepairing
		a.env.Tables.RetryLostBlocks(a.partition, a.replica.GetManifest(), a.env.DownNodes, func() {
			a.phase, a.check = phaseRepaired, &archiveCheck{blocks: approved}
			if !a.checkpoints.IsStopped() {
				a.salvager.StartRound()
				a.checkpoints.AdvanceJobs()
			}
		})
	case a.phase == phaseRepaired:
		a.advanceArchiveCheck(approved)
		return a.phase != phaseRepaired || !a.admitJobsDuringLastAttempt()
	case a.phase == phaseRepairing:
		return !a.admitJobsDuringLastAttempt()
	}
	return true
}

// requestDeletion asks for the deletion of approved, unless they or the checkpoint change while it reads their filters.
func (a *Applier) requestDeletion(approved []model.LostBlock) {
	manifest := a.replica.GetManifest()
	a.phase = phaseReadingFilters
	a.deletions.PrepareDeletion(approved, func(deletion *model.Deletion, pages []model.KeySetPage, err error) {
		if a.phase = phaseIdle; a.checkpoints.IsStopped() {
			return
		}
		current := a.listApprovedBlocks()
		isObsolete := func(block model.LostBlock) bool {
			index, found := slices.BinarySearchFunc(current, block, model.LostBlock.Compare)
			return !found || !bytes.Equal(current[index].Keys.Start, block.Keys.Start) || !bytes.Equal(current[index].Keys.End, block.Keys.End)
		}
		if err != nil {
			a.env.ReportError(a.partition, fmt.Errorf("read the filters of approved blocks: %w", err))
			a.checkpoints.StartBackoff()
		} else if deletion != nil && a.replica.GetManifest() == manifest && !slices.ContainsFunc(deletion.Blocks, isObsolete) {
			a.phase, a.request, a.pages = phaseRequested, deletion, pages
			a.replica.ScheduleChanges()
		}
	})
}

// maybeRecordEarlierApprovals requests a deletion of the blocks that cluster version 1 has deleted without one. Only the record
// binds a copy that has missed them, once a loss of decrees has removed their install entry.
func (a *Applier) maybeRecordEarlierApprovals() {
	// A summary no longer names its blocks.
	if a.phase != phaseIdle || !a.approvals.mayEndApprovals() || slices.ContainsFunc(a.replica.GetRecord().Deletions, model.Deletion.IsSummary) {
		return
	}
	if a.approvals.listUnusedApprovals(); len(a.approvals.unrecorded) > 0 {
		a.phase, a.request = phaseRequested, a.deletions.NewRetroactiveDeletion(a.approvals.unrecorded)
		a.replica.ScheduleChanges()
	}
}

// finishDeletionRequest ends phaseRequested once the record has the deletion.
func (a *Applier) finishDeletionRequest() {
	if a.phase == phaseRequested && a.request.Sequence < a.replica.GetRecord().GetNextDeletionSequence() {
		a.phase, a.request, a.pages = phaseIdle, nil, nil
	}
}

// Tick records earlier approvals, and notes whether a primary's pending install has a source.
func (a *Applier) Tick(now time.Duration) {
	a.finishDeletionRequest()
	a.maybeRecordEarlierApprovals()
	if a.installer.IsSupplied() || !a.installer.HasPending() || a.suppliedAt == 0 {
		a.suppliedAt = now
	}
}
