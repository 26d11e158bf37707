package checkpoint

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
	unfinished *table.FullMerge
	garbage    garbageState
	rewrites   rewriteState
	pins       []pin
	// nearlyFullUntil is nearlyFullDuration after a member was last full.
	nearlyFullUntil time.Duration
	// lowSpaceUntil is when a follower's last report of low space expires.
	lowSpaceUntil time.Duration
}

// maybeStartCompaction starts the merge that is due, if any.
func (s *Scheduler) maybeStartCompaction() {
	s.endExcessivePins()
	request := engine.CompactionRequest{
		Manifest: s.replica.GetManifest(), Pinned: s.listPinnedFiles(),
		IsDiskFull:  s.FindFullMember() != "" || s.env.Now() < s.merges.nearlyFullUntil,
		GarbageSize: max(s.GetGarbageSize(), s.getFlushedRewrittenSize()), Unfinished: s.merges.unfinished, ClusterTime: s.env.CommittedTime,
	}
	if !request.IsDue() {
		return
	}
	if s.mustAwaitOtherMerge() {
		s.merges.isPostponed = true
		return
	}
	*s.turn = MergeTurn{s, s.env.Now() + mergeTurnTimeout}
	s.compaction, request.ID = s.newJob()
	s.env.Tables.Compact(s.partition, request, func(compaction table.Compaction, err error) {
		if errors.Is(err, engine.ErrNoMergeSpace) {
			s.compaction, s.merges.mayBeDue = nil, true
			return
		}
		s.compaction.compaction = compaction
		s.finishJob(&s.compaction, &model.Manifest{Files: compaction.Output}, err)
	})
}

// installCompaction installs the output that every awaited follower has. It abandons a merge of tables that have been
// replaced or pinned since it began.
func (s *Scheduler) installCompaction() {
	base := s.replica.GetManifest()
	result := s.compaction.compaction
	manifest, applies := result.Apply(base)
	s.endExcessivePins()
	switch {
	case !applies:
		s.compaction = nil
	case s.replacesPinnedFile(manifest):
		s.abandonCompaction()
	case s.installManifest(manifest):
		s.compaction, s.merges.unfinished = nil, cmp.Or(result.GetUnfinishedMerge(), s.merges.unfinished)
		s.merges.garbage.freedSize += base.GetSize() - manifest.GetSize()
	}
}

func (s *Scheduler) abandonCompaction() {
	s.compaction, s.merges.mayBeDue = nil, true
	s.replica.MaybeReleaseTables()
}
