package transaction

import (
	"bytes"
	"slices"
)

// deletesPerRead makes a range count the run's deletes that it passes, which bounds the time of many ranges.
const deletesPerRead = 8

// listChanges returns the first selected.Limit elements that the run has put in selected, and counts its deletes before their end.
func (k *Key) listChanges(selected *Range) (changed []Element, deletedCount int) {
	for index := k.sortedChanges.Len(); index < len(k.changes); index++ {
		k.sortedChanges.Set(string(k.changes[index].Name), index)
	}
	visit := func(_ string, index int) bool {
		switch next := &k.changes[index]; {
		case !selected.Contains(next.Name):
			return selected.IsReversed && bytes.Equal(next.Name, selected.End) // Descend starts at End.
		case next.isDeleted:
			deletedCount++
		default:
			changed = append(changed, next.Element)
		}
		return len(changed) < selected.Limit
	}
	switch {
	case len(k.changes) == 0:
	case !selected.IsReversed:
		k.sortedChanges.Ascend(string(selected.Start), visit)
	case selected.End == nil:
		k.sortedChanges.Reverse(visit)
	default:
		k.sortedChanges.Descend(string(selected.End), visit)
	}
	return changed, deletedCount
}

// applyChanges takes the result of listChanges, and enough stored elements that selected.Limit remain, or all.
func (k *Key) applyChanges(stored, changed []Element, selected *Range) []Element {
	stored = slices.DeleteFunc(stored, func(element Element) bool { return k.findChange(element.Name) >= 0 })
	return MergeElements(changed, stored, selected)
}

// MergeElements takes two lists in the order of selected that share no name.
func MergeElements(a, b []Element, selected *Range) []Element {
	if len(a) == 0 {
		return b[:min(len(b), selected.Limit)]
	}
	merged := make([]Element, 0, min(len(a)+len(b), selected.Limit))
	for len(merged) < cap(merged) {
		if len(a) == 0 || len(b) > 0 && (bytes.Compare(b[0].Name, a[0].Name) < 0) != selected.IsReversed {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return merged
}
