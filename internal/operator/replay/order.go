package replay

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// compareAge orders two lost writes, the older first. Decrees only rise, except that a contradiction's are used again.
func (r *lossReplay) compareAge(a, b *candidate) int {
	return cmp.Or(cmp.Compare(r.countContradictionsBefore(a), r.countContradictionsBefore(b)), cmp.Compare(a.order.Decree, b.order.Decree))
}

func (r *lossReplay) countContradictionsBefore(write *candidate) (count int) {
	for _, approval := range r.Approvals {
		if loss := approval.Loss; loss != nil && loss.LastBallot != 0 && loss.LastBallot < write.order.Ballot && loss.FirstDecree <= write.order.Decree {
			count++
		}
	}
	return count
}

func (c *candidate) hasSameEffect(other *candidate) bool {
	return c.Operation == other.Operation && c.ExpiresAt == other.ExpiresAt && bytes.Equal(c.Value, other.Value)
}

// isSameBranch reports whether no approval shows a fork or a contradiction between two points, so that their decrees are comparable.
func (r *lossReplay) isSameBranch(a, b api.Point) bool {
	if a.Decree > b.Decree {
		a, b = b, a
	}
	return a.Ballot == b.Ballot || r.findLoss(func(loss *api.Loss) bool {
		isDetached := func(point api.Point) bool {
			return loss.IsForeign(point.Ballot, point.Decree) ||
				loss.HasReceipt(point.Ballot, point.Decree) && point.Ballot < loss.BestCopy.Ballot && point.Decree > loss.BestCopy.Decree
		}
		if loss.LastBallot != 0 {
			return a.Decree >= loss.FirstDecree && (a.Ballot <= loss.LastBallot) != (b.Ballot <= loss.LastBallot)
		}
		return isDetached(a) || isDetached(b)
	}) == nil
}

// isSameWrite reports whether other, which may have lost its value, is a further copy of the record c.
func (r *lossReplay) isSameWrite(c, other *candidate) bool {
	return !c.isInferred && c.order.Decree == other.order.Decree &&
		(c.hasSameEffect(other) || other.Operation == api.OperationDamaged && c.loss == other.loss && r.isSameBranch(c.order, other.order))
}

// orderVersions orders the lost writes of one key: its versions in checkpoints, and its entries, which are sorted newest first.
// It marks all but the newest as superseded, and returns the versions that need an outcome.
func (r *lossReplay) orderVersions(checkpoints []*lostCheckpoint, versions, entries []*candidate) []*candidate {
	writes := slices.Clone(versions)
	for _, entry := range entries {
		if !isUnproven(entry) {
			writes = append(writes, entry)
		} else if slices.ContainsFunc(checkpoints, func(c *lostCheckpoint) bool { return !c.isKeyOmitted && r.includesWrite(c, entry) }) {
			entry.outcome = OutcomeSuperseded // The checkpoint has it unless it was void.
		}
	}
	if len(writes) == 0 {
		return nil
	}
	newest := writes[0]
	if len(versions) > 0 {
		slices.SortStableFunc(writes, func(a, b *candidate) int { return r.compareAge(b, a) })
		newest = r.resolveOrder(writes)
		r.linkVersions(writes)
		for _, write := range writes {
			if write != newest {
				write.outcome = OutcomeSuperseded
			}
		}
		if hasConflictingOrder(writes) {
			for _, write := range append(versions, newest) {
				write.outcome = OutcomeUndecidable
			}
		}
	}
	if r.mayHideLaterWrite(checkpoints, newest) {
		newest.isUncertain, newest.reviewReason = true, "a lost block of a checkpoint may have a later write of the key"
	}
	counted := []*candidate{newest}
	for _, write := range slices.Concat(versions, entries) {
		if write.isDuplicate = write != newest && slices.ContainsFunc(counted, func(other *candidate) bool { return r.isSameWrite(other, write) }); write.isDuplicate {
			write.outcome = OutcomeSuperseded
		} else if write != newest && write.checkpoint != nil && !write.isInferred {
			counted = append(counted, write)
		}
	}
	return slices.DeleteFunc(counted, func(write *candidate) bool { return write.checkpoint == nil })
}

// findSkippedWrite returns an older lost write that write may not supersede, or nil. A replay with the items of only some nodes has
// skipped it for a still older one, if write is what that replay has stored.
func (r *lossReplay) findSkippedWrite(write *candidate) *candidate {
	var skipped *candidate
	hasNewerWrite := map[string]bool{}
	for _, older := range write.versions {
		if older.isInferred || r.compareAge(older, write) >= 0 {
			continue
		}
		if skipped = cmp.Or(skipped, older); skipped.loss == write.loss || skipped.hasSameEffect(write) {
			return nil
		}
		for _, node := range older.nodes {
			if !hasNewerWrite[node] && older.loss != write.loss && older.hasSameEffect(write) {
				return skipped
			}
			hasNewerWrite[node] = true
		}
	}
	return nil
}

// hasConflictingOrder reports whether the first of writes, which are sorted by compareAge, is above its report's end, and a
// different write has a higher ballot. The decrees of an unheard rebuild are not comparable with those of another history.
func hasConflictingOrder(writes []*candidate) bool {
	first := writes[0]
	return first.loss.IsOpen() && first.order.Decree > first.loss.LastDecree &&
		slices.ContainsFunc(writes, func(other *candidate) bool {
			return other.order.Ballot > first.order.Ballot && !other.hasSameEffect(first)
		})
}

// resolveOrder returns the newest of writes, which are sorted by their decrees, the highest first.
//
// An inferred write has only an upper bound for its decree. It is newer than a write below that bound only if its
// checkpoint includes that write. Otherwise their order is unknown, and the result is uncertain.
func (r *lossReplay) resolveOrder(writes []*candidate) *candidate {
	newest := writes[0]
	if !newest.isInferred {
		return newest
	}
	for _, older := range writes[1:] {
		switch isIncluded, isSame := r.includesWrite(newest.checkpoint, older), newest.hasSameEffect(older); {
		case isSame && !older.isInferred && isIncluded:
			return older
		case isSame && !older.isInferred:
			return newest
		case isSame || isIncluded:
		case older.isUncertain:
			newest.isUncertain = true
			return newest
		default: // The operator can review the record of older.
			older.isUncertain, older.since = true, max(older.since, newest.since)
			return older
		}
	}
	return newest
}
