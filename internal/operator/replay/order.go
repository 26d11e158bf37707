package replay

import (
	"bytes"
	"cmp"
	"slices"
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

// selectNewest orders the lost writes of one key: its versions in checkpoints, and its entries, which are sorted newest
// first. It returns the newest if that is one of versions, and marks the entries that are not.
func (r *lossReplay) selectNewest(checkpoints []*lostCheckpoint, versions, entries []*candidate) *candidate {
	writes := slices.Clone(versions)
	for _, entry := range entries {
		if !isUnproven(entry) {
			writes = append(writes, entry)
		} else if slices.ContainsFunc(checkpoints, func(c *lostCheckpoint) bool { return r.includesWrite(c, entry) }) {
			entry.outcome = OutcomeSuperseded // The checkpoint has it unless it was void.
		}
	}
	if len(versions) == 0 {
		return nil
	}
	slices.SortStableFunc(writes, func(a, b *candidate) int { return r.compareAge(b, a) })
	newest := r.resolveOrder(writes)
	newest.versions = writes
	for _, write := range writes {
		if write != newest {
			write.outcome = OutcomeSuperseded
		}
	}
	if hasConflictingOrder(writes) {
		newest.outcome = OutcomeUndecidable
	}
	if newest.checkpoint == nil {
		return nil
	}
	return newest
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
