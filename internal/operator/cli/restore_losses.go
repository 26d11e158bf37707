package cli

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// listLossesSinceRestore returns the partitions in which an approval has dropped data that request has restored.
func listLossesSinceRestore(events *api.EventPage, request *api.RestoreRequest) []model.PartitionID {
	firstBallots := map[model.PartitionID]model.Ballot{}
	for _, restored := range events.Restores {
		firstBallots[restored.Partition] = restored.FirstBallot
	}
	partitions := []model.PartitionID{}
	for _, approval := range events.Approvals {
		loss, restoredDecree := approval.Loss, request.Partitions[approval.Partition].Position.Decree
		if loss == nil || restoredDecree == 0 || approval.Ballot < firstBallots[approval.Partition] {
			continue
		}
		hasLostEntries := 0 < loss.FirstDecree && loss.FirstDecree <= restoredDecree
		if hasLostEntries || len(loss.KeyRanges) > len(approval.EndedRanges) {
			partitions = append(partitions, approval.Partition)
		}
	}
	return slices.Compact(partitions)
}
