package checkpoint

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxBacklogWait is how long values wait for a merge that installs nothing.
const maxBacklogWait = 10 * time.Second

// backlogState caches table.FullMerge.EstimateMergeGrowth for manifest, which has been the checkpoint since seenAt.
type backlogState struct {
	manifest *model.Manifest
	growth   int64
	seenAt   time.Duration
}

// IsMergeOutrun reports whether new values must wait for the running merge, because the space of a full merge has no room for
// them and for unflushedSize. The reserve covers that too, but takes effect only after a heartbeat and an assignment, in which a
// fast writer can fill a small disk.
func (s *Scheduler) IsMergeOutrun(unflushedSize int64) bool {
	if s.compaction == nil || !s.compaction.isOffered() && !s.env.Tables.IsMerging() {
		return false // A merge that is postponed for a lack of space frees none.
	}
	state, manifest := &s.merges.backlog, s.replica.GetManifest()
	if state.manifest != manifest {
		*state = backlogState{manifest, s.merges.unfinished.EstimateMergeGrowth(manifest), s.env.Now()}
	}
	// An entry takes its space once in its table, and again in the merge.
	return s.env.Now() < state.seenAt+maxBacklogWait && !s.env.Tables.HasSpaceForGrowth(state.growth+2*unflushedSize)
}
