package triage

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// maxTimelineGap is the longest pause between the events of one row of a timeline.
const maxTimelineGap = 2 * time.Second

// BuildTimeline merges the groups of one kind and rule that are close in time, and orders the result by time.
func BuildTimeline(groups []api.EventGroup) []api.EventGroup {
	return mergeGroups(groups, func(earlier, later *api.EventGroup) bool { return later.First.Sub(earlier.Last) <= maxTimelineGap })
}

// CountDecisions returns one group for each rule that decided a seal without an approval.
func CountDecisions(groups []api.EventGroup) []api.EventGroup {
	seals := slices.DeleteFunc(slices.Clone(groups), func(group api.EventGroup) bool { return group.Kind != "seal" })
	return mergeGroups(seals, func(_, _ *api.EventGroup) bool { return true })
}

func mergeGroups(groups []api.EventGroup, mayMerge func(earlier, later *api.EventGroup) bool) []api.EventGroup {
	merged, lastIndexes := []api.EventGroup{}, map[[2]string]int{}
	for _, group := range slices.SortedFunc(slices.Values(groups), func(a, b api.EventGroup) int {
		return cmp.Or(a.First.Compare(b.First), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Rule, b.Rule))
	}) {
		key := [2]string{group.Kind, group.Rule}
		index, exists := lastIndexes[key]
		if !exists || !mayMerge(&merged[index], &group) {
			index, merged = len(merged), append(merged, api.EventGroup{})
			lastIndexes[key] = index
		}
		merged[index].Add(group)
	}
	for _, group := range merged {
		slices.SortFunc(group.Dropped, CompareNames)
	}
	return merged
}
