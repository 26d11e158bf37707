package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// FindFullMember returns the name of a node of Shared.FullNodes in the write set, or of Shared.LoneFullNodes in a write set of two, or "".
func (s *Scheduler) FindFullMember() string {
	if len(s.env.FullNodes) == 0 && len(s.env.LoneFullNodes) == 0 {
		return ""
	}
	record := s.replica.GetRecord()
	index := slices.IndexFunc(record.WriteSet, func(member model.Member) bool {
		return slices.Contains(s.env.FullNodes, member.Node) || record.NeedsAllMembers() && slices.Contains(s.env.LoneFullNodes, member.Node)
	})
	if index < 0 {
		return ""
	}
	return s.env.Identity.Definition.NodeNames[record.WriteSet[index].Node]
}

const (
	// mergeTurnTimeout is how long a merge that installs nothing delays those of the node's other primaries.
	mergeTurnTimeout = 10 * time.Second
	// nearlyFullDuration is how long merges still treat a disk as almost full. A reclamation of the log can lift a node just above its
	// reserve while the deletes that answer a refusal are being flushed.
	nearlyFullDuration = time.Minute
	// fullOfferTimeout is how long the output of a merge waits for a full follower, if a merge in steps is due instead.
	fullOfferTimeout = 5 * time.Second
	// declinedOfferTimeout is the wait for a follower that has no space for that output, and then the pause in which it can ship its own.
	declinedOfferTimeout = time.Second
)

// An EXPIRE or PERSIST writes the whole value again, and a delete the key. On a full disk, those may take 1/rewriteSizeDivisor of
// the tables, which is a third of the reserve, or minRewriteSize. Either makes a full merge due. Further ones wait for that merge.
const rewriteSizeDivisor, minRewriteSize = 24, 128 << 10

// rewriteState counts the values that were written again on a full disk.
type rewriteState struct {
	size       int64
	lastDecree model.Decree
	// exceededAt is when size first exceeded its share, or 0.
	exceededAt time.Duration
}

// getRewrittenSize returns the bytes of the values that were written again on a full disk since the last full merge.
func (s *Scheduler) getRewrittenSize() int64 {
	rewrites, merged := s.merges.rewrites, s.replica.GetManifest().Position.Decree
	if files := s.replica.GetManifest().Files; len(files) > 0 {
		merged = files[len(files)-1].Through.Decree
	}
	if merged >= rewrites.lastDecree {
		return 0
	}
	return rewrites.size
}

// getFlushedRewrittenSize is getRewrittenSize once a merge can free those bytes, and 0 before.
func (s *Scheduler) getFlushedRewrittenSize() int64 {
	if s.replica.GetManifest().Position.Decree < s.merges.rewrites.lastDecree {
		return 0
	}
	return s.getRewrittenSize()
}

// AdmitRewrite reports whether the next entry may repeat a stored value of size bytes, and if so counts it. On a full disk, the
// log records and tables of the unflushed rewrites must leave the space of the merge that frees them, on each member's disk.
func (s *Scheduler) AdmitRewrite(size int) bool {
	if s.FindFullMember() == "" {
		return true
	}
	unflushedSize := s.getRewrittenSize() - s.getFlushedRewrittenSize() + int64(size)
	lowestFreeBytes, _ := s.replica.GetLowestFreeBytes()
	if !s.env.Tables.HasSpaceForFullMerge(s.replica.GetManifest(), 2*unflushedSize, lowestFreeBytes) {
		s.startSpaceProbes()
		return false
	}
	return s.takeRewriteShare(size)
}

// takeRewriteShare counts size bytes, unless a full disk's share is used up.
func (s *Scheduler) takeRewriteShare(size int) bool {
	if s.FindFullMember() == "" {
		return true
	}
	state, maxSize := &s.merges.rewrites, max(s.replica.GetManifest().GetSize()/rewriteSizeDivisor, minRewriteSize)
	if s.getRewrittenSize() == 0 {
		*state = rewriteState{}
	}
	isAdmitted := state.size <= maxSize
	if isAdmitted {
		state.size, state.lastDecree = state.size+int64(size), s.replica.GetNextDecree()
	}
	if state.size > maxSize {
		state.exceededAt = cmp.Or(state.exceededAt, s.env.Now())
	}
	return isAdmitted
}

// minValueToKeyRatio is the ratio from which the deletes of all keys fit in the reserve.
const minValueToKeyRatio = 8

// maxDeleteWait is how long deletes wait for a merge, which a lost block or a lack of space may prevent.
const maxDeleteWait = 10 * time.Second

// AdmitDelete is AdmitRewrite for a delete. One that frees far more than it takes never waits: it shrinks a merge that has no room.
func (s *Scheduler) AdmitDelete(keySize, valueSize int) bool {
	return valueSize >= minValueToKeyRatio*keySize || s.takeRewriteShare(keySize) ||
		s.env.Now() > s.merges.rewrites.exceededAt+maxDeleteWait
}

// tickFullDisk flushes a full partition's deletes and expiries, and lets the merge of its garbage start.
func (s *Scheduler) tickFullDisk(now time.Duration) {
	if s.FindFullMember() == "" {
		return
	}
	s.merges.mayBeDue, s.merges.nearlyFullUntil = true, now+nearlyFullDuration
	if s.hasUnflushedWrites() {
		s.RequestFlush()
	}
	job := s.compaction
	if !job.isOffered() || now-job.offeredAt <= fullOfferTimeout {
		return
	}
	if s.mayBlockOtherMerge(job) {
		*s.turn = MergeTurn{expiresAt: now + mergeTurnTimeout}
		s.abandonCompaction()
	}
	switch unfinished := s.merges.unfinished; {
	case job.compaction.IsUsualStep() && len(s.replica.ListDecliners(job.offer.ID)) == 0:
	case !unfinished.AppliesTo(s.replica.GetManifest()):
		// An output that a follower has no room for would otherwise keep the later deletes from every merge.
		hasNewGarbage := s.GetGarbageSize()-s.merges.plannedGarbageSize > job.offer.Manifest.GetSize()/estimatedChangeDivisor
		if s.GetGarbageSize() > job.offer.Manifest.GetSize()/2 || hasNewGarbage && len(s.replica.ListDecliners(job.offer.ID)) > 0 {
			s.abandonCompaction()
		}
	case s.maybeRestartMerge():
		s.abandonCompaction()
	}
}

// maybeRestartMerge forgets the unfinished merge, whose step does not fit, if only a new one includes the newest deletes. A merge that has
// omitted runs is followed by one of all runs, since the estimate of their garbage may have come after its start.
func (s *Scheduler) maybeRestartMerge() bool {
	unfinished, manifest := s.merges.unfinished, s.replica.GetManifest()
	if !unfinished.AppliesTo(manifest) || !unfinished.PrecedesFlush(manifest) && !unfinished.OmitsRuns() {
		return false
	}
	s.merges.unfinished, s.merges.mustMergeAllRuns = nil, unfinished.OmitsRuns()
	return true
}

// maybeYieldMerge gives up an output that a follower with a lower ID has declined, if that follower may hold an output for which this disk
// has no room. Without it, both would wait until their garbage has filled the disks.
func (s *Scheduler) maybeYieldMerge(now time.Duration) {
	if job := s.compaction; job.isOffered() && now-job.offeredAt > declinedOfferTimeout && s.mayBlockOtherMerge(job) &&
		slices.ContainsFunc(s.replica.ListDecliners(job.offer.ID), func(node model.NodeID) bool { return node < s.env.Node }) {
		*s.turn = MergeTurn{expiresAt: now + declinedOfferTimeout}
		s.abandonCompaction()
	}
}

// mayBlockOtherMerge reports whether the output of job leaves no room for that of a member with a lower ID. Primaries that each
// hold an output would otherwise wait for each other forever.
func (s *Scheduler) mayBlockOtherMerge(job *tableJob) bool {
	return s.env.Tables.Store.GetCompleteBytes() > 2*s.replica.GetManifest().GetSize() && !s.env.Tables.HasSpaceForMerge(job.offer.Manifest.GetSize()) &&
		slices.ContainsFunc(s.replica.GetRecord().WriteSet, func(member model.Member) bool { return member.Node < s.env.Node })
}

// MergeTurn names the primary that last started a merge on this node. Without one, the turn is another node's.
type MergeTurn struct {
	scheduler *Scheduler
	expiresAt time.Duration
}

// mustAwaitOtherMerge reports whether the disk is too full for a further merge. A merge holds its output beside its
// inputs until it ends, so several that began together could each lack the space to finish.
func (s *Scheduler) mustAwaitOtherMerge() bool {
	turn := *s.turn
	if turn.scheduler == nil {
		return s.env.Now() < turn.expiresAt
	}
	return s.env.Now() < turn.expiresAt && turn.scheduler.isMerging() && !s.isMerging() && s.env.Tables.IsSpaceLow(s.replica.GetManifest())
}

func (s *Scheduler) isMerging() bool {
	return !s.isStopped && (s.compaction != nil || s.merges.unfinished.AppliesTo(s.replica.GetManifest()))
}
