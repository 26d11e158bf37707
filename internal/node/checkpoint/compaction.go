package checkpoint

import (
	"cmp"
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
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
	// plannedGarbageSize is the estimate with which the last compaction started.
	plannedGarbageSize int64
	// mustMergeAllRuns is set from the end of a merge of the oldest runs that did not fit, until the next step.
	mustMergeAllRuns bool
	garbage          garbageState
	rewrites         rewriteState
	backlog          backlogState
	pins             []pin
	// awaitsSpaceUntil is the end of AwaitsSpace.
	awaitsSpaceUntil time.Duration
	// nearlyFullUntil is nearlyFullDuration after a member was last full.
	nearlyFullUntil time.Duration
	// lowSpaceUntil is when a follower's last report of low space expires.
	lowSpaceUntil time.Duration
	// followerSpace is the highest level that a follower has reported within lowSpaceTimeout before followerSpaceUntil.
	followerSpace      mergequeue.Space
	followerSpaceUntil time.Duration
}

// HasLowSpace reports whether a disk in the write set has low space.
func (s *Scheduler) HasLowSpace() bool { return s.getSpace() != mergequeue.SpaceSufficient }

// getSpace returns the state of the fullest disk in the write set.
func (s *Scheduler) getSpace() mergequeue.Space {
	now, space := s.env.Now(), s.env.Tables.GetSpace(s.replica.GetManifest())
	if s.FindFullMember() != "" {
		return mergequeue.SpaceExhausted
	}
	if now < s.merges.nearlyFullUntil {
		space = max(space, mergequeue.SpaceCritical)
	}
	if now < s.merges.lowSpaceUntil {
		space = max(space, mergequeue.SpaceLow)
	}
	if now < s.merges.followerSpaceUntil {
		space = max(space, s.merges.followerSpace)
	}
	return space
}

// NoteSpaceLevel takes a follower's wire.Ack.SpaceLevel.
func (s *Scheduler) NoteSpaceLevel(level uint8) {
	state, space := &s.merges, min(mergequeue.Space(level), mergequeue.SpaceMinimal)
	if now := s.env.Now(); space >= state.followerSpace || now >= state.followerSpaceUntil {
		state.followerSpace, state.followerSpaceUntil = space, now+lowSpaceTimeout
	}
}

// reportBacklog updates the node's merge queue, and returns the request of the next merge without its ID and Pinned.
func (s *Scheduler) reportBacklog() engine.CompactionRequest {
	request := engine.CompactionRequest{
		Manifest: s.replica.GetManifest(), GarbageSize: max(s.GetGarbageSize(), s.getFlushedRewrittenSize()), Space: s.getSpace(),
		Unfinished: s.merges.unfinished, ClusterTime: s.env.CommittedTime, IsCancelled: s.IsStopped,
	}
	s.env.Tables.Merges.SetBacklog(s.partition, request.GetBacklog())
	return request
}

func (s *Scheduler) resumeMerges() {
	s.merges.mayBeDue = true
	s.AdvanceJobs()
}

// maybeStartCompaction starts the merge that is due, if any, or queues it.
func (s *Scheduler) maybeStartCompaction() {
	s.endExcessivePins()
	request := s.reportBacklog()
	request.Pinned = s.listPinnedFiles()
	if !s.merges.mustMergeAllRuns {
		request.FreeSize, _ = s.replica.GetLowestFreeBytes()
	}
	if !s.env.Tables.AdmitCompaction(s.partition, &request, s.resumeMerges) {
		return
	}
	if s.mustAwaitOtherMerge() {
		s.merges.isPostponed = true
		return
	}
	*s.turn = MergeTurn{s, s.env.Now() + mergeTurnTimeout}
	s.compaction, request.ID = s.newJob()
	s.merges.plannedGarbageSize = request.GarbageSize
	request.LaterEntries = s.replica.GetEntriesThrough(s.replica.GetLastDecree())
	s.env.Tables.Compact(s.partition, request, func(compaction table.Compaction, err error) {
		if errors.Is(err, engine.ErrNoMergeSpace) {
			s.compaction, s.merges.mayBeDue = nil, true
			if s.merges.mustMergeAllRuns = false; s.FindFullMember() != "" {
				s.maybeRestartMerge()
			}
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
		s.merges.mustMergeAllRuns = false
		s.noteMergedExpiries(manifest)
		s.merges.garbage.freedSize += base.GetSize() - manifest.GetSize()
	}
}

func (s *Scheduler) abandonCompaction() {
	s.compaction, s.merges.mayBeDue = nil, true
	s.replica.MaybeReleaseTables()
}
