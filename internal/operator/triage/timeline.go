package triage

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// maxTimelineGap is the longest pause between the events of one row of a timeline.
const maxTimelineGap = 2 * time.Second

// BuildTimeline merges the groups of one kind and rule that are close in time, and orders the result by time.
func BuildTimeline(groups []admin.EventGroup) []admin.EventGroup {
	return mergeGroups(groups, func(earlier, later *admin.EventGroup) bool { return later.First.Sub(earlier.Last) <= maxTimelineGap })
}

// CountDecisions returns one group for each rule that decided a seal without an approval.
func CountDecisions(groups []admin.EventGroup) []admin.EventGroup {
	seals := slices.DeleteFunc(slices.Clone(groups), func(group admin.EventGroup) bool { return group.Kind != "seal" })
	return mergeGroups(seals, func(_, _ *admin.EventGroup) bool { return true })
}

func mergeGroups(groups []admin.EventGroup, mayMerge func(earlier, later *admin.EventGroup) bool) []admin.EventGroup {
	merged, lastIndexes := []admin.EventGroup{}, map[[2]string]int{}
	for _, group := range slices.SortedFunc(slices.Values(groups), func(a, b admin.EventGroup) int {
		return cmp.Or(a.First.Compare(b.First), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Rule, b.Rule))
	}) {
		key := [2]string{group.Kind, group.Rule}
		index, exists := lastIndexes[key]
		if !exists || !mayMerge(&merged[index], &group) {
			index, merged = len(merged), append(merged, admin.EventGroup{})
			lastIndexes[key] = index
		}
		merged[index].Add(group)
	}
	for _, group := range merged {
		slices.SortFunc(group.Dropped, CompareNames)
	}
	return merged
}
