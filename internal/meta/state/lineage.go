package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// MayPrecede reports whether earlier is later, or can be one of its predecessors in one metadata log.
func MayPrecede(earlier, later *model.Record) bool {
	isOtherLeadership := earlier.Revision.Term == later.Revision.Term && earlier.Revision.Stamp != later.Revision.Stamp
	switch {
	case isOtherLeadership || earlier.Revision.IsAfter(later.Revision) || earlier.Epoch > later.Epoch || earlier.Ballot > later.Ballot:
		return false
	case earlier.Epoch == later.Epoch && (earlier.Ballot != later.Ballot || !slices.Equal(earlier.Copies, later.Copies)):
		return false
	}
	for _, grant := range later.Copies {
		// A grant is in every record from its epoch on.
		if held := earlier.FindCopy(grant.Node); grant.Run != 0 && grant.Since <= earlier.Epoch && (held == nil || held.Run != grant.Run) {
			return false
		}
	}
	return MayFollowSeal(later, earlier.LastSeal())
}

func isSameSeal(a, b model.Seal) bool {
	return a.Fence == b.Fence && a.Position == b.Position && a.Time == b.Time
}

// MayFollowSeal reports whether record has seal, or can have subsumed or pruned it.
func MayFollowSeal(record *model.Record, seal model.Seal) bool {
	index := slices.IndexFunc(record.Seals, func(next model.Seal) bool { return next.Fence >= seal.Fence })
	if index < 0 {
		return false
	}
	next := record.Seals[index]
	isGivenUp := next.Approved && next.Position.Decree <= seal.Position.Decree
	isRemoved := next.Fence > seal.Fence && (next.Position == seal.Position || next.Pruned != model.PrunedNone)
	return isSameSeal(next, seal) || (isGivenUp || isRemoved) && seal.Time <= record.LastSeal().Time
}

// ExcludesWithoutApproval reports whether the history of record lacks the entry at position, and no approval covers that.
func ExcludesWithoutApproval(record *model.Record, position model.Position) bool {
	return (record.IsVoid(position) || record.ConflictsWithSeal(position)) && !record.MayBeApprovedLoss(position)
}

// CoversEntry reports whether the entry at position, which is in the history of other, is also in that of record or in one
// of its approved losses. Two branches can issue the same ballot, so a ballot counts only if its preceding seals are common.
func CoversEntry(record, other *model.Record, position model.Position) bool {
	followsForeignSeal := slices.ContainsFunc(other.Seals, func(seal model.Seal) bool {
		return seal.Fence < position.Ballot && !MayFollowSeal(record, seal)
	})
	switch {
	case position.Decree == 0 || record.IsVoid(position) && record.MayBeApprovedLoss(position):
		return true
	case followsForeignSeal || record.IsVoid(position) || record.ConflictsWithSeal(position):
		return false
	default:
		return position.Ballot < record.LastSeal().Fence || position.Ballot == record.Ballot
	}
}

// FindCommonDecree returns the newest sealed decree that the histories of both records are known to share, or 0.
func FindCommonDecree(record, other *model.Record) model.Decree {
	for _, seal := range slices.Backward(record.Seals) {
		if slices.ContainsFunc(other.Seals, func(held model.Seal) bool { return held.Position == seal.Position }) {
			return seal.Position.Decree
		}
	}
	return 0
}
