package replica

import "github.com/pinecrest-freight/salvor/internal/model"

// ReleasedEntries are the intact entries between two consecutive checkpoints of a replica.
type ReleasedEntries struct {
	Partition model.PartitionID
	After     model.Position
	// Entries is not empty, and never changes. Size is its memory.
	Entries []model.Entry
	Size    int64
}

// GetCommittedEntries returns the intact committed entries after the checkpoint. They never change.
func (r *Replica) GetCommittedEntries() []model.Entry {
	count := r.log.countThrough(min(r.committed, r.log.getIntactEnd()))
	return r.log.entries[:count:count]
}

// reportReleasedEntries precedes a switch to the checkpoint next.
func (r *Replica) reportReleasedEntries(next *model.Manifest) {
	if r.primary != nil {
		r.retainReleasedEntries(next)
	}
	count := r.log.countThrough(min(next.Position.Decree, r.log.getIntactEnd()))
	if r.env.OnRelease != nil && count > 0 && r.log.getPrefixPosition(count) == next.Position {
		r.env.OnRelease(ReleasedEntries{r.partition, r.log.manifest.Position, r.log.entries[:count:count], r.log.getPrefixSize(count) - r.log.start})
	}
}
