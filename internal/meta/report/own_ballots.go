package report

import (
	"slices"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// ballotSummary is what reports need of the lineage. It holds for one leadership, so many reports share it.
type ballotSummary struct {
	// leadership is the last revision of the lineage, with the index of its leadership's first entry.
	leadership model.Revision
	// issued has the committed ballots of each leadership, and every ballot of the last.
	issued model.BallotRanges
	// own also has every ballot up to the earliest revision from which a rebuild has reported. A disk with an earlier fork
	// halts the service, and the next rebuild reports from there. It lacks the ballots after a fork that precede
	// model.LineageVersion, because each branch has issued the same ones.
	own model.BallotRanges
	// unrecorded has the ballots of the model.LeadershipUnrecorded, which may be of several branches.
	unrecorded model.BallotRanges
	// rebuildBallots has the first ballot after each forced rebuild, in order.
	rebuildBallots []model.Ballot
}

func summarizeBallots(lineage model.Lineage) *ballotSummary {
	summary := &ballotSummary{}
	if lineage.IsEmpty() {
		return summary
	}
	lineage.AddBallot(lineage.Last.BallotBase + model.BallotsPerLeadership - 1)
	summary.issued = lineage.ListBallotRanges()
	commonEnd := lineage.Last.LastBallot
	if first := lineage.GetLeadership(0); first.Kind == model.LeadershipUnrecorded {
		summary.unrecorded, summary.rebuildBallots = model.BallotRanges{{Last: first.LastBallot}}, []model.Ballot{first.LastBallot + 1}
		commonEnd = first.LastBallot
	}
	var ambiguous model.BallotRanges
	for index := range lineage.GetLength() {
		// A repetition gives a forced rebuild the kind of a proven one. The partitions that were approved before keep its reports.
		rebuild := lineage.GetLeadership(index)
		if rebuild.Kind != model.LeadershipForcedRebuild && rebuild.ReportsFrom == nil {
			continue
		}
		if rebuild.ReportsFrom == nil || rebuild.ReportsFrom.Epoch.IsZero() {
			ambiguous = model.BallotRanges{{Last: getLastLegacyBallot(&lineage)}}
		}
		summary.rebuildBallots = append(summary.rebuildBallots, rebuild.BallotBase)
		if rebuild.ReportsFrom == nil {
			commonEnd = 0
		} else {
			commonEnd = min(commonEnd, lineage.GetPrefix(*rebuild.ReportsFrom).Last.LastBallot)
		}
	}
	summary.own = summary.issued.Subtract(ambiguous).AddRange(model.BallotRange{Last: commonEnd})
	return summary
}

// getLastLegacyBallot returns the highest ballot of the leaderships before model.LineageVersion, or 0.
func getLastLegacyBallot(lineage *model.Lineage) (last model.Ballot) {
	for _, leadership := range lineage.Earlier {
		if leadership.Epoch.IsZero() {
			last = max(last, leadership.LastBallot)
		}
	}
	return last
}

func (r Reporter) getBallotSummary() *ballotSummary {
	state := r.source.GetState()
	leadership := state.Applied
	leadership.Index = state.Lineage.Last.FirstIndex
	if summary := r.ballots.Load(); summary != nil && summary.leadership == leadership {
		return summary
	}
	lineage := state.Lineage
	if lineage.IsEmpty() {
		lineage = state.ConvertLeaderships()
	}
	summary := summarizeBallots(lineage)
	summary.leadership = leadership
	r.ballots.Store(summary)
	return summary
}

// GetLineage describes the ballots that the cluster has issued.
func (r Reporter) GetLineage() api.Lineage {
	summary := r.getBallotSummary()
	return api.Lineage{Ballots: summary.issued, RebuildBallot: summary.findRebuildBallot(^model.Ballot(0))}
}

// findRebuildBallot returns the last element of rebuildBallots up to limit, or 0.
func (s *ballotSummary) findRebuildBallot(limit model.Ballot) model.Ballot {
	if count := sort.Search(len(s.rebuildBallots), func(index int) bool { return s.rebuildBallots[index] > limit }); count > 0 {
		return s.rebuildBallots[count-1]
	}
	return 0
}

// AddOwnBallots opens loss, which may be nil, if it is the pending report of a forced rebuild for record, and returns loss.
func (r Reporter) AddOwnBallots(record *model.Record, loss *api.Loss) *api.Loss {
	return r.addOwnBallots(record, loss, ^model.Ballot(0))
}

// addOwnBallots is AddOwnBallots for the report that was approved at approvalBallot. No decree limit bounds the writes of a
// branch that the rebuild did not hear, but they have other ballots.
func (r Reporter) addOwnBallots(record *model.Record, loss *api.Loss, approvalBallot model.Ballot) *api.Loss {
	if loss == nil || loss.LastDecreeSource != recovery.SourceDecreeLimit || loss.LastBallot != 0 ||
		loss.LastDecree < loss.FirstDecree+metastate.UnknownDecreeLead/2 {
		return loss
	}
	summary := r.getBallotSummary()
	loss.RebuildBallot = summary.findRebuildBallot(approvalBallot)
	if len(summary.unrecorded) > 0 && loss.RebuildBallot <= summary.rebuildBallots[0] {
		// A rebuild before model.LineageVersion has stored no fork, and each branch has issued the same ballots.
		loss.RebuildBallot, loss.OwnBallots, loss.FromTime = summary.rebuildBallots[0], summary.own.Subtract(summary.unrecorded), ToTime(0)
		return loss
	}
	if loss.RebuildBallot == 0 {
		return loss
	}
	loss.OwnBallots = summary.own
	index := slices.IndexFunc(record.OmittedBallots, func(omitted model.BallotRange) bool { return omitted.Last+1 == loss.RebuildBallot })
	if index >= 0 && loss.BestCopy.Ballot+1 < loss.RebuildBallot {
		omitted := model.BallotRanges{record.OmittedBallots[index]}
		omitted[0].First = max(omitted[0].First, loss.BestCopy.Ballot+1) // The archive may have supplied a later record.
		loss.OwnBallots = summary.own.Subtract(omitted)
		loss.OmittedBallots = summary.issued.Intersect(omitted[0]).Subtract(summary.unrecorded)
	}
	return loss
}
