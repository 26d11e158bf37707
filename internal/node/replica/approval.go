package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// maxDeletionSize bounds the encoding of one deletion, which stays in the record, and maxKeySetSize that of its key sets.
const maxDeletionSize, maxKeySetSize = 256 << 10, 128 << 10

// approvalPhase is a primary's progress toward the deletion of the approved blocks.
type approvalPhase uint8

const (
	approvalIdle approvalPhase = iota
	// approvalRepairing asks the holders once more, since one may have returned after the approval.
	approvalRepairing
	// approvalRepaired awaits a last round of salvage attempts, and the archived tables.
	approvalRepaired
	// approvalReadingFilters finds the filter segments and the key sets that the deletion carries.
	approvalReadingFilters
	// approvalRequested lasts until the record has the deletion. The checkpoint that it names must not change meanwhile.
	approvalRequested
)

// approvalState is the state of a primary that applies approvals.
type approvalState struct {
	phase approvalPhase
	// check is set in approvalRepaired.
	check *archiveCheck
	// inherited lists the blocks that were approved before the role began.
	inherited []model.LostBlock
	// request is set in approvalRequested.
	request *model.Deletion
	// suppliedAt is when the primary last had no pending install, or a source for its tables. It is 0 before the first tick.
	suppliedAt time.Duration
}

// listApprovedBlocks returns the checkpoint's lost blocks whose loss the record accepts.
func (r *Replica) listApprovedBlocks() []model.LostBlock {
	if len(r.record.AcceptedBlocks) == 0 {
		return nil
	}
	lost, ended := r.env.Tables.GetLocatedBlocks(r.partition, r.log.manifest), r.listEndedApprovals()
	return slices.DeleteFunc(lost, func(block model.LostBlock) bool { return !r.record.IsAccepted(block) || block.IsIn(ended) })
}

// advanceApproval takes the next step of a primary without a flush or an uncommitted install. It reports whether an
// approval is in progress, which no other job may overtake.
func (r *Replica) advanceApproval() bool {
	primary, state := r.primary, &r.primary.checkpoints.approval
	r.finishDeletionRequest()
	if state.phase >= approvalReadingFilters {
		return true
	}
	hasDeletions, approved := len(r.listDeletions()) > 0, r.listApprovedBlocks()
	switch {
	case !hasDeletions && len(approved) == 0:
		if state.phase == approvalRepaired {
			state.phase = approvalIdle
		}
		return false
	case r.env.Now() < primary.checkpoints.retryAt || r.isSwitching():
	case hasDeletions && !r.hasInapplicableDeletion():
		r.startFlush(r.log.manifest)
	case hasDeletions || len(r.tables.installs) > 0:
		// The tables of the pending install are better than a flush, which supersedes them.
		if len(r.tables.installs) == 0 || state.suppliedAt != 0 && r.env.Now() >= state.suppliedAt+r.env.IsolationTimeout {
			r.startFlush(r.log.manifest)
		}
	case state.phase == approvalIdle:
		state.phase = approvalRepairing
		r.env.Tables.RetryLostBlocks(r.partition, r.log.manifest, func() {
			state.phase, state.check = approvalRepaired, &archiveCheck{blocks: approved}
			if r.primary == primary {
				r.startSalvageRound()
				r.advanceCheckpoints()
			}
		})
	case state.phase == approvalRepaired:
		r.advanceArchiveCheck(approved)
		return state.phase != approvalRepaired || !r.admitJobsDuringLastAttempt()
	case state.phase == approvalRepairing:
		return !r.admitJobsDuringLastAttempt()
	}
	return true
}

// requestDeletion asks for the deletion of approved, unless they or the checkpoint change while it reads their filters.
func (r *Replica) requestDeletion(approved []model.LostBlock) {
	primary, state, manifest := r.primary, &r.primary.checkpoints.approval, r.log.manifest
	state.phase = approvalReadingFilters
	r.prepareDeletion(approved, func(deletion *model.Deletion, err error) {
		if state.phase = approvalIdle; r.primary != primary {
			return
		}
		current := r.listApprovedBlocks()
		isObsolete := func(block model.LostBlock) bool {
			index, found := slices.BinarySearchFunc(current, block, model.LostBlock.Compare)
			return !found || !bytes.Equal(current[index].Keys.Start, block.Keys.Start) || !bytes.Equal(current[index].Keys.End, block.Keys.End)
		}
		if err != nil {
			r.env.ReportError(r.partition, fmt.Errorf("read the filters of approved blocks: %w", err))
			primary.checkpoints.retryAt = r.env.Now() + jobRetryInterval
		} else if deletion != nil && r.log.manifest == manifest && !slices.ContainsFunc(deletion.Blocks, isObsolete) {
			state.phase, state.request = approvalRequested, deletion
			r.env.ScheduleChanges(r)
		}
	})
}

// prepareDeletion calls done with a deletion of blocks from the present checkpoint. It may be nil if that checkpoint changes meanwhile.
func (r *Replica) prepareDeletion(blocks []model.LostBlock, done func(*model.Deletion, error)) {
	manifest := r.log.manifest
	r.env.Tables.ReadLostFilterSegments(r.partition, manifest, blocks, func(segments []model.FilterSegment, err error) {
		if err != nil || r.log.manifest != manifest {
			done(nil, err)
			return
		}
		deletion := r.newDeletion(blocks, segments)
		readable := table.HideLostBlocks(manifest, deletion.Blocks, getGapKind(deletion), deletion.FilterSegments...)
		maxSize := min(maxKeySetSize, maxDeletionSize-len(model.Append(nil, deletion)))
		r.env.Tables.DescribeDeletedKeys(r.partition, readable, deletion.Blocks, maxSize, func(sets []model.DeletedKeySet) {
			deletion.KeySets = sets
			done(deletion, nil)
		})
	})
}

// isSwitching reports whether the replica needs only its own disk to apply its pending install.
func (r *Replica) isSwitching() bool {
	fetch := r.tables.installing
	return r.tables.damage.isStale || fetch != nil && r.env.Tables.IsFetched(r.partition, fetch.manifest)
}

// newDeletion returns the deletion of as many of blocks as one can hold.
func (r *Replica) newDeletion(blocks []model.LostBlock, segments []model.FilterSegment) *model.Deletion {
	deletion := &model.Deletion{
		Sequence: r.record.GetNextDeletionSequence(), Blocks: blocks, Checkpoint: r.log.manifest.GetDigest(), Through: r.log.getBase(),
		UsesFilter: true, FilterSegments: segments,
	}
	for len(model.Append(nil, deletion)) > maxDeletionSize {
		blocks = blocks[:len(blocks)/2]
		deletion.Blocks = blocks
	}
	deletion.AppliesByFile = !slices.ContainsFunc(blocks, r.isBelowGap)
	return deletion
}

// maybeRecordEarlierApprovals requests a deletion of the blocks that cluster version 1 has deleted without one. Only the record
// binds a copy that has missed them, once a loss of decrees has removed their install entry.
func (r *Replica) maybeRecordEarlierApprovals() {
	state := &r.primary.checkpoints.approval
	// A summary no longer names its blocks.
	if state.phase != approvalIdle || !r.mayEndApprovals() || slices.ContainsFunc(r.record.Deletions, model.Deletion.IsSummary) {
		return
	}
	if r.listUnusedApprovals(); len(r.tables.approvalEnd.unrecorded) > 0 {
		state.phase, state.request = approvalRequested, r.newDeletion(r.tables.approvalEnd.unrecorded, nil)
		state.request.Checkpoint, state.request.UsesFilter, state.request.IsRetroactive = model.Digest{}, false, true
		r.env.ScheduleChanges(r)
	}
}

// finishDeletionRequest ends approvalRequested once the record has the deletion.
func (r *Replica) finishDeletionRequest() {
	if state := &r.primary.checkpoints.approval; state.phase == approvalRequested && state.request.Sequence < r.record.GetNextDeletionSequence() {
		state.phase, state.request = approvalIdle, nil
	}
}

// tickApproval records earlier approvals, and notes whether a primary's pending install has a source.
func (r *Replica) tickApproval(now time.Duration) {
	r.finishDeletionRequest()
	r.maybeRecordEarlierApprovals()
	state, fetch := &r.primary.checkpoints.approval, r.tables.installing
	isSupplied := r.isSwitching() || fetch != nil && r.env.Tables.HasSource(r.partition, fetch.manifest)
	if isSupplied || len(r.tables.installs) == 0 || state.suppliedAt == 0 {
		state.suppliedAt = now
	}
}
