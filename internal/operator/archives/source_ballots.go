package archives

import (
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxSourceBallotRangeCount bounds model.RestoreSource.Ballots, which each node stores. The oldest leaderships then count as unknown.
const maxSourceBallotRangeCount = 256

// listSourceBallots returns model.RestoreSource.Ballots for the archived records with revisions. If those are of several branches, it has
// only the ballots that they share.
func listSourceBallots(lineages []model.Lineage, revisions []model.Revision) model.BallotRanges {
	slices.SortFunc(lineages, func(a, b model.Lineage) int { return b.GetEpoch().Compare(a.GetEpoch()) })
	for index := range lineages {
		lineages[index].OpenLastLeadership()
	}
	all, isUsed := model.BallotRanges{{Last: math.MaxInt64}}, map[int]bool{}
	ballots := all
	for _, revision := range revisions {
		index := slices.IndexFunc(lineages, func(lineage model.Lineage) bool { return lineage.Contains(revision) })
		if revision.Epoch.IsZero() || isUsed[index] {
			continue
		}
		if isUsed[index] = true; index < 0 { // The object is damaged.
			ballots = nil
			break
		}
		issued := lineages[index].ListBallotRanges()
		for _, inherited := range lineages[index].SourceBallots {
			issued = issued.AddRange(inherited)
		}
		ballots = ballots.Subtract(all.Subtract(issued))
	}
	switch {
	case len(isUsed) == 0: // The archive precedes model.LineageVersion.
		return nil
	case len(ballots) == 0:
		return model.BallotRanges{{}}
	default:
		return ballots[max(0, len(ballots)-maxSourceBallotRangeCount):]
	}
}
