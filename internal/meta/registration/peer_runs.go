package registration

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// proposePeerRuns stores which runs are in a write set with the registered run of node, which a registration is about to end.
func (r *Registrar) proposePeerRuns(node model.NodeID) {
	ended := metastate.EndedRun{Node: node, Run: r.GetRun(node)}
	if r.State.GetNode(node).FindMarkedRun(ended.Run) == nil {
		return
	}
	for _, partition := range r.nodes.GetSession(node).ListPartitions() {
		record := r.GetRecord(partition)
		if own := record.FindCopy(node); own == nil || !own.Role.IsMember() || own.Run != ended.Run {
			continue
		}
		for _, peer := range record.Copies {
			if peer.Role.IsMember() && peer.Node != node && !slices.Contains(ended.PeerRuns, peer.Run) {
				ended.PeerRuns = append(ended.PeerRuns, peer.Run)
			}
		}
	}
	if len(ended.PeerRuns) > 0 {
		r.proposals.Next.EndedRuns = append(r.proposals.Next.EndedRuns, ended)
	}
}
