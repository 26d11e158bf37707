package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// listRestoredApprovals returns the approved blocks of archived that bind a history which ends at the decree end. A block that was
// deleted from a later checkpoint, or not at all, may have values at end that its approval did not give up.
func listRestoredApprovals(archived *model.Record, end model.Decree) []model.LostBlock {
	var earlier, later []model.LostBlock
	for _, deletion := range archived.Deletions {
		// The Through of a summary or a retroactive deletion is only an upper bound.
		if deletion.Through <= end || deletion.IsRetroactive || deletion.IsSummary() {
			earlier = append(earlier, deletion.Blocks...)
		} else {
			later = append(later, deletion.Blocks...)
		}
	}
	slices.SortFunc(earlier, model.LostBlock.Compare)
	slices.SortFunc(later, model.LostBlock.Compare)
	hasUnnamedBlocks := slices.ContainsFunc(archived.Deletions, model.Deletion.IsSummary)
	return slices.DeleteFunc(slices.Clone(archived.AcceptedBlocks), func(block model.LostBlock) bool {
		return !block.IsIn(earlier) && (!hasUnnamedBlocks || block.IsIn(later))
	})
}

// listRestoredContradictions returns the contradictions of archived that start at or before the decree end, whose writes no seal
// excludes. The restore approves them.
func listRestoredContradictions(archived *model.Record, end model.Decree) (restored []model.Contradiction) {
	for _, found := range archived.Contradictions {
		if found.First <= end {
			found.Node, found.Keys, found.Approved = model.ArchiveNode, nil, true // No node of the new cluster has the entries.
			restored = append(restored, found)
		}
	}
	return restored
}
