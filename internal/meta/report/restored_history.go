package report

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// describeRestoredHistory returns the writes of the source cluster that partition keeps, or nil if the cluster was not restored.
// issued has the ballots of the lineage.
func describeRestoredHistory(state *metastate.State, partition model.PartitionID, events []metastate.Event, issued model.BallotRanges) *api.RestoredHistory {
	source, record := state.Definition.GetRestoreSource(), state.Partitions[partition].Record
	if source == nil || record == nil {
		return nil
	}
	history := &api.RestoredHistory{Partition: partition, Time: ToTime(record.LastSeal().Time), FirstBallot: source.Fence, LastBallot: record.Ballot}
	history.OwnBallots = issued.Intersect(model.BallotRange{First: source.Fence, Last: record.Ballot}).Subtract(source.ListSkippedBallots())
	if history.SourceBallots = source.Ballots; history.OwnBallots == nil { // The JSON has an array, and never null.
		history.OwnBallots = model.BallotRanges{}
	}
	if index := slices.IndexFunc(events, func(event metastate.Event) bool { return event.Ballot >= source.Fence }); index >= 0 {
		history.Time = ToTime(events[index].Time)
	}
	var end model.Decree
	for _, seal := range record.Seals {
		history.Seals = append(history.Seals, api.RestoredSeal{
			Point: ToPoint(seal.Position), Fence: seal.Fence, HasPrunedApprovals: seal.Pruned == model.PrunedApproved,
		})
		if end = seal.Position.Decree; seal.Fence >= source.Fence {
			break
		}
	}
	history.LostDecrees = slices.DeleteFunc(slices.Clone(record.LostEntries), func(lost model.DecreeRange) bool { return lost.First > end })
	if len(record.LostEntries) >= recovery.MaxLostRangeCount { // The record may have dropped older ranges.
		history.UncertainThrough = end
	}
	for _, found := range record.Contradictions {
		if found.Last.Ballot < source.Fence {
			history.UncertainThrough = max(history.UncertainThrough, found.Last.Decree)
		}
	}
	return history
}
