package replica

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// FindFullMember returns the name of a node of Environment.FullNodes in a primary's write set, or "".
func (r *Replica) FindFullMember() string {
	if len(r.env.FullNodes) == 0 || r.primary == nil {
		return ""
	}
	index := slices.IndexFunc(r.record.WriteSet, func(member model.Member) bool { return slices.Contains(r.env.FullNodes, member.Node) })
	if index < 0 {
		return ""
	}
	return r.env.Identity.Definition.NodeNames[r.record.WriteSet[index].Node]
}

const (
	// mergeTurnTimeout is how long a merge that installs nothing delays those of the node's other primaries.
	mergeTurnTimeout = 10 * time.Second
	// fullOfferTimeout is how long the output of a merge waits for a full follower, if a merge in steps is due instead.
	fullOfferTimeout = 5 * time.Second
)

// tickFullDisk lets the merge of a full partition's garbage start.
func (r *Replica) tickFullDisk(now time.Duration) {
	if r.FindFullMember() == "" {
		return
	}
	state := &r.primary.checkpoints
	state.merges.mayBeDue = true
	job := state.compaction
	if job.isOffered() && now-job.offeredAt > fullOfferTimeout && job.compaction.GetUnfinishedMerge() == nil &&
		!state.merges.unfinished.AppliesTo(r.log.manifest) && r.getGarbageSize() > job.offer.Manifest.GetSize()/2 {
		r.abandonCompaction()
	}
}

// mergeTurn names the primary that last started a merge on this node.
type mergeTurn struct {
	replica   *Replica
	expiresAt time.Duration
}

// mustAwaitOtherMerge reports whether the disk is too full for a further merge. A merge holds its output beside its
// inputs until it ends, so several that began together could each lack the space to finish.
func (r *Replica) mustAwaitOtherMerge() bool {
	turn := r.env.mergeTurn
	return r.env.Now() < turn.expiresAt && turn.replica.isMerging() && !r.isMerging() && r.env.Tables.IsSpaceLow(r.log.manifest)
}

func (r *Replica) isMerging() bool {
	return r.primary != nil && (r.primary.checkpoints.compaction != nil || r.primary.checkpoints.merges.unfinished.AppliesTo(r.log.manifest))
}
