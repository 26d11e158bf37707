package replica

import (
	"cmp"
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
	// nearlyFullDuration is how long merges still treat a disk as full. A reclamation of the log can lift a node just above its
	// reserve while the deletes that answer a refusal are being flushed.
	nearlyFullDuration = time.Minute
	// fullOfferTimeout is how long the output of a merge waits for a full follower, if a merge in steps is due instead.
	fullOfferTimeout = 5 * time.Second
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
func (r *Replica) getRewrittenSize() int64 {
	rewrites, merged := r.primary.checkpoints.merges.rewrites, r.log.manifest.Position.Decree
	if files := r.log.manifest.Files; len(files) > 0 {
		merged = files[len(files)-1].Through.Decree
	}
	if merged >= rewrites.lastDecree {
		return 0
	}
	return rewrites.size
}

// getFlushedRewrittenSize is getRewrittenSize once a merge can free those bytes, and 0 before.
func (r *Replica) getFlushedRewrittenSize() int64 {
	if r.log.manifest.Position.Decree < r.primary.checkpoints.merges.rewrites.lastDecree {
		return 0
	}
	return r.getRewrittenSize()
}

// admitRewrite reports whether the next entry may repeat a stored value of size bytes, and if so counts it.
func (r *Replica) admitRewrite(size int) bool {
	if r.FindFullMember() == "" {
		return true
	}
	state, maxSize := &r.primary.checkpoints.merges.rewrites, max(r.log.manifest.GetSize()/rewriteSizeDivisor, minRewriteSize)
	if r.getRewrittenSize() == 0 {
		*state = rewriteState{}
	}
	isAdmitted := state.size <= maxSize
	if isAdmitted {
		state.size, state.lastDecree = state.size+int64(size), r.getNextDecree()
	}
	if state.size > maxSize {
		state.exceededAt = cmp.Or(state.exceededAt, r.env.Now())
	}
	return isAdmitted
}

// minValueToKeyRatio is the ratio from which the deletes of all keys fit in the reserve.
const minValueToKeyRatio = 8

// maxDeleteWait is how long deletes wait for a merge, which a lost block or a lack of space may prevent.
const maxDeleteWait = 10 * time.Second

// admitDelete is admitRewrite for a delete. One that frees far more than it takes never waits: it shrinks a merge that has no room.
func (r *Replica) admitDelete(keySize, valueSize int) bool {
	return valueSize >= minValueToKeyRatio*keySize || r.admitRewrite(keySize) ||
		r.env.Now() > r.primary.checkpoints.merges.rewrites.exceededAt+maxDeleteWait
}

// tickFullDisk flushes a full partition's deletes and expiries, and lets the merge of its garbage start.
func (r *Replica) tickFullDisk(now time.Duration) {
	if r.FindFullMember() == "" {
		return
	}
	state := &r.primary.checkpoints
	state.merges.mayBeDue, state.merges.nearlyFullUntil = true, now+nearlyFullDuration
	if r.HasUnflushedWrites(r.committed) {
		r.RequestCheckpoint()
	}
	job := state.compaction
	if !job.isOffered() || now-job.offeredAt <= fullOfferTimeout {
		return
	}
	if r.mayBlockOtherMerge(job) {
		r.env.mergeTurn = mergeTurn{expiresAt: now + mergeTurnTimeout}
		r.abandonCompaction()
	}
	switch unfinished := state.merges.unfinished; {
	case job.compaction.GetUnfinishedMerge() != nil:
	case !unfinished.AppliesTo(r.log.manifest):
		if r.getGarbageSize() > job.offer.Manifest.GetSize()/2 {
			r.abandonCompaction()
		}
	case len(r.log.manifest.Files) > len(unfinished.ListFiles()):
		// The last step does not fit, and only a new merge includes the deletes that have been flushed since.
		state.merges.unfinished = nil
		r.abandonCompaction()
	}
}

// mayBlockOtherMerge reports whether the output of job leaves no room for that of a member with a lower ID. Primaries that each
// hold an output would otherwise wait for each other forever.
func (r *Replica) mayBlockOtherMerge(job *tableJob) bool {
	return r.env.Tables.Store.GetCompleteBytes() > 2*r.log.manifest.GetSize() && !r.env.Tables.HasSpaceForMerge(job.offer.Manifest.GetSize()) &&
		slices.ContainsFunc(r.record.WriteSet, func(member model.Member) bool { return member.Node < r.env.Node })
}

// mergeTurn names the primary that last started a merge on this node. Without one, the turn is another node's.
type mergeTurn struct {
	replica   *Replica
	expiresAt time.Duration
}

// mustAwaitOtherMerge reports whether the disk is too full for a further merge. A merge holds its output beside its
// inputs until it ends, so several that began together could each lack the space to finish.
func (r *Replica) mustAwaitOtherMerge() bool {
	turn := r.env.mergeTurn
	if turn.replica == nil {
		return r.env.Now() < turn.expiresAt
	}
	return r.env.Now() < turn.expiresAt && turn.replica.isMerging() && !r.isMerging() && r.env.Tables.IsSpaceLow(r.log.manifest)
}

func (r *Replica) isMerging() bool {
	return r.primary != nil && (r.primary.checkpoints.compaction != nil || r.primary.checkpoints.merges.unfinished.AppliesTo(r.log.manifest))
}
