package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// IsReplacingLostBlocks reports whether a salvage or a checkpoint that may replace a lost block is due or under way.
func (r *Replica) IsReplacingLostBlocks() bool {
	count := r.countLostBlocks()
	if count == 0 {
		return false
	}
	if r.primary != nil {
		state := &r.primary.checkpoints
		isRoundDue := state.salvage.interval == 0 || count != state.salvage.blockCount
		if isRoundDue || state.salvage.phase != salvageIdle || state.flush != nil {
			return true
		}
	}
	return r.mayHaveDivergedTables() || slices.ContainsFunc(r.listPendingManifests(), func(pending *model.Manifest) bool {
		return r.env.Tables.CountLostBlocks(r.partition, pending) < count
	})
}
