package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// mergeState is what a primary knows besides its checkpoint when it selects a merge.
type mergeState struct {
	// mayBeDue is set by each change that can make a merge due.
	mayBeDue bool
	// isPostponed makes the next tick set mayBeDue.
	isPostponed bool
	// unfinished is the last full merge that an installed step has left. It may no longer apply.
	unfinished  *table.FullMerge
	garbage     garbageState
	rewrites    rewriteState
	protections []protection
	// nearlyFullUntil is nearlyFullDuration after a member was last full.
	nearlyFullUntil time.Duration
	// lowSpaceUntil is when a follower's last report of low space expires.
	lowSpaceUntil time.Duration
}

// maybeStartCompaction starts the merge that is due, if any.
func (r *Replica) maybeStartCompaction() {
	primary, state := r.primary, &r.primary.checkpoints
	r.endExcessiveProtections()
	request := engine.CompactionRequest{
		Manifest: r.log.manifest, Protected: r.listProtectedFiles(),
		IsDiskFull:  r.FindFullMember() != "" || r.env.Now() < state.merges.nearlyFullUntil,
		GarbageSize: max(r.getGarbageSize(), r.getFlushedRewrittenSize()), Unfinished: state.merges.unfinished, ClusterTime: r.env.CommittedTime,
	}
	if !request.IsDue() {
		return
	}
	if r.mustAwaitOtherMerge() {
		state.merges.isPostponed = true
		return
	}
	r.env.mergeTurn = mergeTurn{r, r.env.Now() + mergeTurnTimeout}
	state.compaction, request.ID = r.newJob()
	r.env.Tables.Compact(r.partition, request, func(compaction table.Compaction, err error) {
		if errors.Is(err, engine.ErrNoMergeSpace) {
			state.compaction, state.merges.mayBeDue = nil, true
			return
		}
		state.compaction.compaction = compaction
		r.finishJob(primary, &state.compaction, &model.Manifest{Files: compaction.Output}, err)
	})
}

// installCompaction installs the output that every awaited follower has. It abandons a merge of tables that have been
// replaced or protected since it began.
func (r *Replica) installCompaction() {
	state, base := &r.primary.checkpoints, r.log.manifest
	result := state.compaction.compaction
	manifest, applies := result.Apply(base)
	r.endExcessiveProtections()
	switch {
	case !applies:
		state.compaction = nil
	case r.replacesProtectedFile(manifest):
		r.abandonCompaction()
	case r.installManifest(manifest):
		state.compaction, state.merges.unfinished = nil, cmp.Or(result.GetUnfinishedMerge(), state.merges.unfinished)
		state.merges.garbage.freedSize += base.GetSize() - manifest.GetSize()
	}
}

func (r *Replica) abandonCompaction() {
	state := &r.primary.checkpoints
	state.compaction, state.merges.mayBeDue = nil, true
	r.MaybeReleaseTables()
}
