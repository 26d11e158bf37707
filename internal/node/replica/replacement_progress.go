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

// HasDataForLostBlocks reports whether the replica is receiving, writing or installing data that may replace a lost block. That
// excludes the wait for a donor's first answer, and an offer, which a backup may keep although it is never installed.
func (r *Replica) HasDataForLostBlocks() bool {
	count := r.countLostBlocks()
	if count == 0 {
		return false
	}
	hasFewerLostBlocks := func(manifest *model.Manifest) bool {
		return r.env.Tables.CountLostBlocks(r.partition, manifest) < count
	}
	if r.primary != nil {
		salvage, flush := &r.primary.checkpoints.salvage, r.primary.checkpoints.flush
		if salvage.phase != salvageIdle && salvage.end.Decree > 0 || flush != nil && hasFewerLostBlocks(flush.base) {
			return true
		}
	}
	return slices.ContainsFunc(r.tables.installs, func(pending install) bool { return hasFewerLostBlocks(pending.manifest) })
}
