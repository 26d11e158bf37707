package report

import (
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// findMissingReports bounds the approved losses that partition's record shows and its events lack. It returns nil if there are none.
// rebuildBallot is that of the last forced rebuild, which has removed the earlier events, or 0.
func findMissingReports(state *metastate.State, partition model.PartitionID, events []metastate.Event, rebuildBallot model.Ballot) *api.MissingReports {
	record := state.Partitions[partition].Record
	if record == nil {
		return nil
	}
	firstPoint, lastDecree := model.Decree(math.MaxUint64), model.Decree(0)
	var approvals, sealApprovals, contradictionApprovals []*metastate.Event
	for index := range events {
		event := &events[index]
		if event.Kind != metastate.EventApproval || event.Loss == nil {
			continue
		}
		if approvals = append(approvals, event); event.Loss.LastBallot != 0 {
			contradictionApprovals = append(contradictionApprovals, event)
		} else if event.Loss.Last != 0 {
			sealApprovals = append(sealApprovals, event)
			firstPoint, lastDecree = min(firstPoint, event.Point.Decree), max(lastDecree, event.Loss.Last)
		}
	}
	missing := api.MissingReports{Partition: partition, HasBlocks: hasUnreportedBlock(record, approvals, getFirstCompleteBallot(state, rebuildBallot))}
	for _, seal := range record.Seals {
		if seal.Approved && seal.Position.Decree < firstPoint && !isRestoreSeal(state.Definition, seal) {
			missing.LastDecree = min(firstPoint, record.LostThrough)
		}
	}
	if record.LostThrough > lastDecree {
		missing.LastDecree = record.LostThrough
	}
	missing.LastDecree = max(missing.LastDecree, findLastUnreportedEntry(record, sealApprovals))
	if metastate.MayHaveDroppedApprovals(len(approvals)) {
		missing.LastDecree = max(missing.LastDecree, boundErasedApprovals(record, sealApprovals, math.MaxUint64))
	} else if rebuildBallot != 0 {
		missing.LastDecree = max(missing.LastDecree, boundErasedApprovals(record, sealApprovals, rebuildBallot))
	}
	for _, found := range record.Contradictions {
		isReported := slices.ContainsFunc(contradictionApprovals, func(approval *metastate.Event) bool {
			return approval.Loss.First <= found.First && found.Last.Decree <= approval.Loss.Last && found.Last.Ballot <= approval.Loss.LastBallot
		})
		if found.Approved && !isReported && found.Node != model.ArchiveNode { // describeRestoredHistory bounds those of a source.
			missing.LastDecree = max(missing.LastDecree, found.Last.Decree)
		}
	}
	if len(record.Contradictions) >= model.MaxContradictionCount && (rebuildBallot > 0 || metastate.MayHaveDroppedApprovals(len(approvals))) {
		missing.LastDecree = math.MaxInt64 // The record may have dropped a contradiction whose report is gone too.
	}
	if missing.LastDecree == 0 && !missing.HasBlocks {
		return nil
	}
	if len(events) > 0 {
		missing.Before = ToTime(events[0].Time)
	}
	return &missing
}

// getFirstCompleteBallot returns the ballot from which no rebuild or restore has removed an approval.
func getFirstCompleteBallot(state *metastate.State, rebuildBallot model.Ballot) model.Ballot {
	if source := state.Definition.GetRestoreSource(); source != nil {
		return max(rebuildBallot, source.Fence)
	}
	return rebuildBallot
}

// NoteReportedBlocks sets FollowsReportedBlocks in event, which is about to be stored with next.
func (r Reporter) NoteReportedBlocks(next *model.Record, event *metastate.Event) {
	if state := r.source.GetState(); event.Loss != nil && len(event.Loss.Blocks) > 0 {
		var approvals []*metastate.Event
		for _, stored := range append(state.Partitions[next.Partition].GetEvents(), *event) {
			if stored.Kind == metastate.EventApproval && stored.Loss != nil {
				approvals = append(approvals, &stored)
			}
		}
		event.Loss = new(*event.Loss)
		event.Loss.FollowsReportedBlocks = !hasUnreportedBlock(next, approvals, getFirstCompleteBallot(state, r.GetLineage().RebuildBallot))
	}
}

// hasUnreportedBlock reports whether record may have accepted a block that none of approvals covers. A rebuild or a restore may have
// removed approvals below the ballot completeSince.
func hasUnreportedBlock(record *model.Record, approvals []*metastate.Event, completeSince model.Ballot) bool {
	if metastate.MayHaveDroppedApprovals(len(approvals)) {
		completeSince = max(completeSince, approvals[0].Ballot+1)
	} else if slices.ContainsFunc(approvals, func(approval *metastate.Event) bool {
		return approval.Loss.FollowsReportedBlocks && approval.Ballot >= completeSince
	}) {
		completeSince = 0
	}
	var reportedBlocks []model.LostBlock
	summarizedCount := 0
	for _, approval := range approvals {
		reportedBlocks, summarizedCount = append(reportedBlocks, approval.Loss.Blocks...), summarizedCount+approval.CountSummarizedBlocks()
	}
	slices.SortFunc(reportedBlocks, model.LostBlock.Compare)
	// An approval that has ended stays in the history and leaves AcceptedBlocks, so their counts alone prove nothing. A summary does not
	// name its blocks, but no approval of a table that is newer than completeSince has been removed.
	unnamed := slices.DeleteFunc(slices.Clone(record.AcceptedBlocks), func(block model.LostBlock) bool { return block.IsIn(reportedBlocks) })
	return len(unnamed) > summarizedCount || slices.ContainsFunc(unnamed, func(block model.LostBlock) bool { return block.File.Ballot < completeSince })
}

// findLastUnreportedEntry returns the last of record.LostEntries that none of approvals covers, or 0. A later seal may have
// subsumed the one that lost it.
func findLastUnreportedEntry(record *model.Record, approvals []*metastate.Event) (last model.Decree) {
	for _, lost := range record.LostEntries {
		if !slices.ContainsFunc(approvals, func(approval *metastate.Event) bool {
			return slices.Contains(approval.Loss.Entries, lost) || approval.Point.Decree < lost.First && lost.Last <= approval.Loss.Last
		}) {
			last = max(last, lost.Last)
		}
	}
	return last
}

// boundErasedApprovals bounds the decrees of the approvals that record may no longer show, or returns 0. approvals lists,
// oldest first, the stored ones with a seal, and is complete only from the ballot completeSince on.
func boundErasedApprovals(record *model.Record, approvals []*metastate.Event, completeSince model.Ballot) (last model.Decree) {
	if len(approvals) == 0 {
		return 0 // LostThrough is the bound.
	}
	oldest := approvals[0]
	hasPrunedSeal := slices.ContainsFunc(record.Seals, func(seal model.Seal) bool { return seal.Pruned == model.PrunedApproved })
	if hasPrunedSeal || len(record.LostEntries) >= recovery.MaxLostRangeCount {
		last = oldest.Point.Decree
	}
	// oldest may have subsumed a seal whose range its report does not reach. That range ends below the next higher point.
	if oldest.Loss.Source != recovery.SourceDecreeLimit && oldest.Point.Ballot < completeSince {
		if index := slices.IndexFunc(approvals, func(later *metastate.Event) bool { return later.Point.Decree > oldest.Point.Decree }); index >= 0 {
			last = approvals[index].Point.Decree
		}
	}
	return min(last, record.LostThrough)
}

func isRestoreSeal(definition *model.Definition, seal model.Seal) bool {
	return definition != nil && definition.RestoreSource != nil && seal.Fence <= definition.RestoreSource.Fence
}
