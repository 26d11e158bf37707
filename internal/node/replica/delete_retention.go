package replica

import (
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// mayLoseDeletes reports whether the next checkpoint after base keeps its deletes for a copy outside the write set. An
// approval may continue from that copy, and the quarantine then needs a record of each delete that it has missed. The
// period ends after deleteRetention under one primary, and yields to a lack of space.
func (r *Replica) mayLoseDeletes(base *model.Manifest) bool {
	state, now := &r.primary.checkpoints, r.env.Now()
	if len(r.record.WriteSet) >= max(model.ReplicaCount, len(r.record.Copies)) {
		state.keepsDeletesUntil = 0
		return false
	}
	state.keepsDeletesUntil = cmp.Or(state.keepsDeletesUntil, now+deleteRetention)
	return now < state.keepsDeletesUntil && !r.env.Tables.IsSpaceLow(base)
}
