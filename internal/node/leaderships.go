package node

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// addLeadership returns the value of Identity.Leaderships for a disk that has also seen revision. It does not modify leaderships.
func addLeadership(leaderships []model.Revision, revision model.Revision) []model.Revision {
	isSuperseded := func(seen model.Revision) bool { return seen.HasSameLeadership(revision) && !revision.IsAfter(seen) }
	if revision.Term == 0 || slices.ContainsFunc(leaderships, isSuperseded) {
		return leaderships
	}
	added := slices.DeleteFunc(slices.Clone(leaderships), revision.HasSameLeadership)
	index := slices.IndexFunc(added, func(seen model.Revision) bool { return seen.IsAfter(revision) })
	if index < 0 {
		index = len(added)
	}
	added = slices.Insert(added, index, revision)
	return added[max(0, len(added)-model.MaxLeadershipCount):]
}
