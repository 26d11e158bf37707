package checkpoint

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
)

// maxBacklogWait is how long values wait for a merge that installs nothing.
const maxBacklogWait = 10 * time.Second

// backlogState caches the size and table.FullMerge.EstimateMergeGrowth of manifest, which has been the checkpoint since seenAt.
type backlogState struct {
	manifest     *model.Manifest
	size, growth int64
	// garbageSize is what the merge frees meanwhile.
	garbageSize int64
	seenAt      time.Duration
	// listSize bounds the encoded size of manifest.Files.
	listSize int
}

func (s *Scheduler) updateBacklog() *backlogState {
	state, manifest := &s.merges.backlog, s.replica.GetManifest()
	if state.manifest != manifest {
		*state = backlogState{
			manifest: manifest, size: manifest.GetSize(), growth: s.merges.unfinished.EstimateMergeGrowth(manifest), garbageSize: s.GetGarbageSize(),
			seenAt: s.env.Now(), listSize: (&model.Manifest{Files: manifest.Files}).Msgsize(),
		}
	}
	return state
}

// GetTableListSize bounds the bytes that the checkpoint's tables take in its manifest. It is cheap enough for each write.
func (s *Scheduler) GetTableListSize() int { return s.updateBacklog().listSize }

// IsMergeOutrun reports whether new values must wait for a merge, because the space of a full merge has no room for them and for
// unflushedSize. The reserve covers that too, but takes effect only after a heartbeat and an assignment, in which a fast writer
// can fill a small disk. Like the reserve, it counts if two members lack the space, or one of only two. The primary alone counts while it merges.
func (s *Scheduler) IsMergeOutrun(unflushedSize int64) bool {
	state := s.updateBacklog()
	// An entry takes its space once in its table, and again in the merge.
	growth := state.growth + 2*unflushedSize
	lowestFreeBytes, freeBytes := s.replica.GetLowestFreeBytes()
	if s.replica.GetRecord().NeedsAllMembers() {
		freeBytes = lowestFreeBytes
	}
	isOutrun := freeBytes < engine.GetGrowthSpace(max(growth-state.garbageSize, 0), state.size)
	// A merge that is postponed for a lack of space frees none.
	if s.compaction != nil && (s.compaction.isOffered() || s.env.Tables.IsMerging()) {
		isOutrun = isOutrun || !s.env.Tables.HasSpaceForGrowth(growth, state.size)
	}
	if isOutrun = isOutrun && s.env.Now() < state.seenAt+maxBacklogWait; isOutrun {
		s.startSpaceProbes()
	}
	return isOutrun
}

func (s *Scheduler) startSpaceProbes() { s.merges.awaitsSpaceUntil = s.env.Now() + time.Second }

// AwaitsSpace reports whether IsMergeOutrun or AdmitRewrite has just refused a value. The followers then get no entry, and report their space only if they are probed.
func (s *Scheduler) AwaitsSpace(now time.Duration) bool { return now < s.merges.awaitsSpaceUntil }
