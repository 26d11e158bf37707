package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A primary that was named as gone may still run under its lease, and prepare entries after an approval. It can acknowledge none
// of them if all of its peers have answered the fence of that approval.

// hasOnlyFencedEntries reports whether the approval that excludes the last entry of held keeps its committed entries, and has fenced each
// other member and learner of its record. held.contradictsApproval must hold. names is indexed by the node IDs of held.record.
func (l *Leader) hasOnlyFencedEntries(held *heldCopy, names []string) bool {
	partition := &l.state.Partitions[held.record.Partition]
	record, ballot := partition.Record, held.getAcknowledgedEnd().Ballot
	losesCommitted := record.IsVoid(held.settled) || record.ConflictsWithSeal(held.settled)
	if losesCommitted || held.record.Sealed || held.record.Ballot != ballot {
		return false
	}
	_, seal := record.GetDecreeBound(ballot)
	fenced := listFencedSurvivors(partition, seal)
	return !slices.ContainsFunc(held.record.Copies, func(peer model.Copy) bool {
		mayAcknowledge := peer.Node != held.node && (isInWriteSet(held.record, peer.Node) || peer.Role == model.RoleLearner)
		return mayAcknowledge && !slices.ContainsFunc(fenced, func(survivor metastate.SurvivorSummary) bool {
			// A survivor without the committed entries of held may be a substitute for the disk of peer.
			hasCommitted := survivor.Node != model.ArchiveNode && survivor.Prepared >= max(held.settled.Decree, 1)
			return hasCommitted && int(peer.Node) < len(names) && l.GetNodeName(survivor.Node) == names[peer.Node]
		})
	})
}

// listFencedSurvivors returns the copies that answered the fence of the approval in seal, or nil if the history lacks that event.
func listFencedSurvivors(partition *metastate.Partition, seal *model.Seal) []metastate.SurvivorSummary {
	for _, event := range slices.Backward(partition.GetEvents()) {
		// The approvals of blocks and of contradictions have no fence.
		hasFence := event.Kind == metastate.EventApproval && event.Loss != nil && event.Loss.First != 0 && event.Loss.LastBallot == 0
		if hasFence && event.Ballot <= seal.Fence && event.Point == seal.Position {
			return event.Evidence
		}
	}
	return nil
}
