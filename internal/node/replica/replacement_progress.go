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
	if p := r.primary; p != nil && (p.salvager.IsRoundDue(count) || !p.salvager.IsIdle() || p.checkpoints.IsFlushing()) {
		return true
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
	if p := r.primary; p != nil && (p.salvager.HasDonation() || p.checkpoints.IsFlushing() && hasFewerLostBlocks(p.checkpoints.GetFlushBase())) {
		return true
	}
	return slices.ContainsFunc(r.installer.ListPending(), hasFewerLostBlocks)
}
