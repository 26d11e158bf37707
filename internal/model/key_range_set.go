package model

import (
	"bytes"
	"slices"
	"sort"
)

//msgp:ignore KeyRangeSet

// KeyRangeSet is a union of key ranges. Its elements are in key order, have an End, and neither overlap nor adjoin. A partition can
// have tens of thousands of lost blocks, so the event loop must never compare each of their ranges with each of another list.
type KeyRangeSet []KeyRange

// JoinBlockKeys returns the keys of blocks.
func JoinBlockKeys(blocks []LostBlock) KeyRangeSet {
	ranges := make([]KeyRange, len(blocks))
	for index := range blocks {
		ranges[index] = blocks[index].Keys
	}
	return joinKeyRanges(ranges)
}

// JoinGapKeys returns the keys of gaps.
func JoinGapKeys(gaps []Gap) KeyRangeSet {
	ranges := make([]KeyRange, len(gaps))
	for index := range gaps {
		ranges[index] = gaps[index].Lost.Keys
	}
	return joinKeyRanges(ranges)
}

func joinKeyRanges(ranges []KeyRange) (set KeyRangeSet) {
	slices.SortFunc(ranges, func(a, b KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for _, keys := range ranges {
		keys = keys.AddUpperBound()
		// The key that follows End is End with a zero byte.
		if last := len(set) - 1; last < 0 || bytes.Compare(bytes.TrimSuffix(keys.Start, []byte{0}), set[last].End) > 0 {
			set = append(set, keys)
		} else if bytes.Compare(keys.End, set[last].End) > 0 {
			set[last].End = keys.End
		}
	}
	return set
}

// findFirstRange returns the first range that does not end before key, or nil.
func (s KeyRangeSet) findFirstRange(key []byte) *KeyRange {
	if index := sort.Search(len(s), func(index int) bool { return bytes.Compare(key, s[index].End) <= 0 }); index < len(s) {
		return &s[index]
	}
	return nil
}

// Contains reports whether key is in the set.
func (s KeyRangeSet) Contains(key []byte) bool {
	first := s.findFirstRange(key)
	return first != nil && first.Contains(key)
}

// IsWrittenBy reports whether an operation of entry has a key of the set.
func (s KeyRangeSet) IsWrittenBy(entry *Entry) bool {
	for _, operation := range entry.Operations() {
		if s.Contains(operation.Key) {
			return true
		}
	}
	return false
}

// ContainsRange reports whether each of keys is in the set.
func (s KeyRangeSet) ContainsRange(keys KeyRange) bool {
	first := s.findFirstRange(keys.Start)
	return first != nil && first.Contains(keys.Start) && first.Contains(keys.AddUpperBound().End)
}

// Overlaps reports whether one of keys is in the set.
func (s KeyRangeSet) Overlaps(keys KeyRange) bool {
	first := s.findFirstRange(keys.Start)
	return first != nil && first.Overlaps(keys)
}

// Intersect returns the keys that are in both sets.
func (s KeyRangeSet) Intersect(other KeyRangeSet) (common KeyRangeSet) {
	for len(s) > 0 && len(other) > 0 {
		if bytes.Compare(s[0].End, other[0].End) > 0 {
			s, other = other, s
		}
		if s[0].Overlaps(other[0]) {
			common = append(common, KeyRange{Start: slices.MaxFunc([][]byte{s[0].Start, other[0].Start}, bytes.Compare), End: s[0].End})
		}
		s = s[1:]
	}
	return common
}
