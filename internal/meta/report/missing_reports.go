package report

import (
	"math"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// findMissingReports bounds the approved losses that partition's record shows and its events lack. It returns nil if there are none.
func findMissingReports(state *metastate.State, partition model.PartitionID, events []metastate.Event) *admin.MissingReports {
	record := state.Partitions[partition].Record
	if record == nil {
		return nil
	}
	firstPoint, lastDecree, hasContradiction := model.Decree(math.MaxUint64), model.Decree(0), false
	var reportedBlocks []model.LostBlock
	for index := range events {
		event := &events[index]
		if event.Kind != metastate.EventApproval || event.Loss == nil {
			continue
		}
		if reportedBlocks = append(reportedBlocks, event.Loss.Blocks...); event.Loss.LastBallot != 0 {
			hasContradiction = true
		} else if event.Loss.Last != 0 {
			firstPoint, lastDecree = min(firstPoint, event.Point.Decree), max(lastDecree, event.Loss.Last)
		}
	}
	// An approval that has ended stays in events and leaves AcceptedBlocks, so their counts are not comparable.
	slices.SortFunc(reportedBlocks, model.LostBlock.Compare)
	isUnreported := func(block model.LostBlock) bool { return !block.IsIn(reportedBlocks) }
	missing := admin.MissingReports{Partition: partition, HasBlocks: slices.ContainsFunc(record.AcceptedBlocks, isUnreported)}
	for _, seal := range record.Seals {
		if seal.Approved && seal.Position.Decree < firstPoint && !isRestoreSeal(state.Definition, seal) {
			missing.LastDecree = min(firstPoint, record.LostThrough)
		}
	}
	if record.LostThrough > lastDecree {
		missing.LastDecree = record.LostThrough
	}
	for _, found := range record.Contradictions {
		if found.Approved && !hasContradiction && found.Node != model.ArchiveNode { // describeRestoredHistory bounds those of a source.
			missing.LastDecree = max(missing.LastDecree, found.Last.Decree)
		}
	}
	if missing.LastDecree == 0 && !missing.HasBlocks {
		return nil
	}
	if len(events) > 0 {
		missing.Before = ToTime(events[0].Time)
	}
	return &missing
}

func isRestoreSeal(definition *model.Definition, seal model.Seal) bool {
	return definition != nil && definition.RestoreSource != nil && seal.Fence <= definition.RestoreSource.Fence
}
