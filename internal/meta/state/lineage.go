package state

import (
	"cmp"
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
	return mayHaveHadSeal(later, earlier.LastSeal())
}

func isSameSeal(a, b model.Seal) bool {
	return a.Fence == b.Fence && a.Position == b.Position && a.Time == b.Time
}

// MayFollowSeal is mayHaveHadSeal, and also compares the wall times, which a clock jump can reverse.
func MayFollowSeal(record *model.Record, seal model.Seal) bool {
	isRetained := slices.ContainsFunc(record.Seals, func(held model.Seal) bool { return isSameSeal(held, seal) })
	return isRetained || mayHaveHadSeal(record, seal) && seal.Time <= record.LastSeal().Time
}

// mayHaveHadSeal reports whether record has seal, or can have subsumed or pruned it.
func mayHaveHadSeal(record *model.Record, seal model.Seal) bool {
	index := slices.IndexFunc(record.Seals, func(next model.Seal) bool { return next.Fence >= seal.Fence })
	if index < 0 {
		return false
	}
	next := record.Seals[index]
	isGivenUp := next.Approved && next.Position.Decree <= seal.Position.Decree
	isRemoved := next.Fence > seal.Fence && (next.Position == seal.Position || next.Pruned != model.PrunedNone)
	return isSameSeal(next, seal) || isGivenUp || isRemoved
}

// ExcludesWithoutApproval reports whether the history of record lacks the entry at position, and no approval covers that.
func ExcludesWithoutApproval(record *model.Record, position model.Position) bool {
	return (record.IsVoid(position) || record.ConflictsWithSeal(position)) && !record.MayBeApprovedLoss(position)
}

// FollowsApproval reports whether an approved seal of record excludes the entry at position, although entryTime, its wall time, is
// after the approval. The operator cannot have known of that write.
func FollowsApproval(record *model.Record, position model.Position, entryTime int64) bool {
	_, seal := record.GetDecreeBound(position.Ballot)
	return (record.IsVoid(position) || record.ConflictsWithSeal(position)) && seal.Approved && entryTime > getApprovalTime(*seal)
}

func getApprovalTime(seal model.Seal) int64 { return cmp.Or(seal.ApprovalTime, seal.Time) }

// IsVoidedByLaterSeal reports whether earlier already has the approval in the seal of record that bounds ballot, and that seal keeps the
// decrees through committed. The seal has then inherited the approval, and voids the uncommitted entries of ballot as any proof does.
func IsVoidedByLaterSeal(record, earlier *model.Record, ballot model.Ballot, committed model.Decree) bool {
	bound, seal := record.GetDecreeBound(ballot)
	return seal != nil && committed <= bound && slices.ContainsFunc(earlier.Seals, func(held model.Seal) bool {
		return held.Approved && getApprovalTime(held) == getApprovalTime(*seal)
	})
}

// CoversEntry reports whether the entry at position, which is in the history of other, is also in that of record or in one
// of its approved losses. The records are on different branches. isOtherRestored tells that other's is the later one.
func CoversEntry(record, other *model.Record, position model.Position, isOtherRestored bool) bool {
	isSealed := slices.ContainsFunc(record.Seals, func(seal model.Seal) bool { return seal.Position == position })
	switch {
	case position.Decree == 0 || isSealed || record.IsVoid(position) && record.MayBeApprovedLoss(position) && !isOpenedAfterSeal(record, other, position.Ballot):
		return true
	case !sharesBallot(record, other, position.Ballot, isOtherRestored) || record.IsVoid(position) || record.ConflictsWithSeal(position):
		return false
	}
	// One ballot follows each seal, and two branches may have opened the same sealed record.
	if _, next := record.GetDecreeBound(position.Ballot); next != nil {
		return position.Ballot == next.Position.Ballot || next.Pruned != model.PrunedNone
	}
	return position.Ballot == record.Ballot
}

// isOpenedAfterSeal reports whether other opened ballot at a later wall time than that of the seal of record that bounds it, which must
// exist. An approval covers no write that follows its report.
func isOpenedAfterSeal(record, other *model.Record, ballot model.Ballot) bool {
	_, bound := record.GetDecreeBound(ballot)
	return slices.ContainsFunc(other.Seals, func(seal model.Seal) bool { return seal.Fence < ballot && seal.Time > bound.Time })
}

// sharesBallot reports whether record follows the seal from which other opened ballot. Two branches can issue the same ballot.
func sharesBallot(record, other *model.Record, ballot model.Ballot, isOtherRestored bool) bool {
	// A seal that only the later branch has is newer than all of the earlier one, so only that one's pruning hides none.
	isOtherLater := isOtherRestored || other.LastSeal().Time > record.LastSeal().Time
	for _, seal := range slices.Backward(other.Seals) {
		if seal.Fence < ballot {
			return slices.ContainsFunc(record.Seals, func(held model.Seal) bool { return isSameSeal(held, seal) }) ||
				isOtherLater && MayFollowSeal(record, seal)
		}
	}
	return isOtherLater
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
