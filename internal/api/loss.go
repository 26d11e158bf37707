package api

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ListDecreeRanges returns, in order, exactly the decrees through LastDecree that an approval gives up.
func (l *Loss) ListDecreeRanges() []model.DecreeRange {
	last := model.DecreeRange{First: max(1, l.FirstDecree), Last: l.LastDecree}
	if len(l.DamagedDecrees) > 0 {
		last.First = l.BestCopy.Decree + 1
	}
	if last.First > last.Last {
		return l.DamagedDecrees
	}
	return append(slices.Clip(l.DamagedDecrees), last)
}

// CountDecrees returns how many of ListDecreeRanges are at most through.
func (l *Loss) CountDecrees(through model.Decree) (count int64) {
	for _, decrees := range l.ListDecreeRanges() {
		if decrees.First <= through {
			count += int64(min(decrees.Last, through) - decrees.First + 1)
		}
	}
	return count
}

// HasReceipt reports whether an approval gives up the write with that receipt.
func (l *Loss) HasReceipt(ballot model.Ballot, decree model.Decree) bool {
	if l.IsUnlisted(ballot, decree) {
		return true
	}
	hasKeptDecrees := len(l.DamagedDecrees) > 0
	if l.LastDecreeSource == "decree_limit" && l.LastBallot == 0 && decree > l.CommittedThrough {
		// After a rebuild of the metadata, another ballot may have used the last decrees of the best copy.
		hasKeptDecrees = ballot <= l.BestCopy.Ballot && (l.RebuildBallot == 0 || ballot == l.BestCopy.Ballot)
	}
	isKept := hasKeptDecrees && decree <= l.BestCopy.Decree && !model.ContainsDecree(l.DamagedDecrees, decree)
	return max(1, l.FirstDecree) <= decree && decree <= l.LastDecree && !isKept && (l.LastBallot == 0 || ballot <= l.LastBallot)
}

// RestartsEmpty reports whether an approval keeps nothing of a partition that may have had writes.
func (l *Loss) RestartsEmpty() bool {
	return l.LastBallot == 0 && l.BestCopy.Decree == 0 && l.LastDecree != 0
}

// IsInLostBlock reports whether one of KeyRanges has key.
func (l *Loss) IsInLostBlock(key []byte) bool { return ContainsKey(l.KeyRanges, key) }

// ContainsKey reports whether one of ranges has key.
func ContainsKey(ranges []KeyRange, key []byte) bool {
	return slices.ContainsFunc(ranges, func(keys KeyRange) bool { return model.KeyRange{Start: keys.Start, End: keys.End}.Contains(key) })
}

// CompleteEstimate uses the proven bounds where the report has no estimate.
func (l *Loss) CompleteEstimate() {
	if l.Ballot == 0 {
		l.LikelyLastDecree = l.LastDecree
	}
	if l.LikelyToTime.IsZero() {
		l.LikelyToTime = l.ToTime
	}
}
