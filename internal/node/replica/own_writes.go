package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A flush or a merge takes a decree too, so a position does not show whether a restored partition has had a client's write.

// hasOwnWrite reports whether the checkpoint or the first count entries have a write that follows the restore from source.
func (r *Replica) hasOwnWrite(source *model.RestoreSource, count int) bool {
	return r.log.manifest.OwnWriteFence == source.Fence || slices.ContainsFunc(r.log.entries[:count], func(entry model.Entry) bool {
		return entry.Ballot >= source.Fence && entry.Kind != model.EntryInstall
	})
}

// markOwnWrites returns the base of the checkpoint that replaces the first count entries.
func (r *Replica) markOwnWrites(base *model.Manifest, count int) *model.Manifest {
	source := r.env.Identity.Definition.GetRestoreSource()
	if source == nil || !source.TracksOwnWrites || base.OwnWriteFence == source.Fence || !r.hasOwnWrite(source, count) {
		return base
	}
	marked := *base
	marked.OwnWriteFence = source.Fence
	return &marked
}

func (r *Replica) hasOnlyRestoredWrites() bool {
	source := r.env.Identity.Definition.GetRestoreSource()
	return source != nil && source.TracksOwnWrites && !r.hasOwnWrite(source, len(r.log.entries))
}
