package maintenance

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Drain marks target, a node or the nodes of a host, as draining if it is safe to stop, and reports whether it has handed off
// its roles. The check and the mark are one step, so of two callers only one can take a partition's spare replica.
func (h *Handler) Drain(target string, done func(api.DrainState, error)) {
	names := h.expandHost(target)
	h.checkNodeStop(names, func(check api.StopCheck, err error) {
		result := api.DrainState{StopCheck: check}
		if err != nil || !check.OK {
			done(result, err)
			return
		}
		isStored := true
		for _, name := range names {
			session, _ := h.nodes.FindNode(name)
			stored := h.State.GetNode(session.GetNode())
			// A silent run is marked too, since it may return without a restart.
			if stored.Address.Run != 0 && !h.nodes.IsDraining(session.GetNode()) {
				h.nodes.ProposeDrain(stored.Address)
			}
			for _, partition := range session.ListPartitions() {
				holder := h.GetRecord(partition).FindCopy(session.GetNode())
				if holder != nil && h.nodes.HoldsRole(holder) && holder.Role != model.RoleRetired {
					result.RoleCount++
				}
			}
			result.RoleCount += len(h.marks.ListLiveOwners(session.GetNode()))
			isStored = isStored && stored.DrainingRun == stored.Address.Run
		}
		result.Done = result.RoleCount == 0 && isStored
		done(result, nil)
	})
}

// CancelDrain ends the drain of target, a node or the nodes of a host, if it has one.
func (h *Handler) CancelDrain(target string, done func(error)) {
	nodes, err := h.nodes.FindNodes(h.expandHost(target))
	if err != nil {
		done(err)
		return
	}
	var cancellations []wire.NodeAddress
	for _, node := range nodes {
		cancellation := wire.NodeAddress{Node: node} // No run has the ID 0.
		cancellations = append(cancellations, cancellation)
		h.nodes.ProposeDrain(cancellation)
	}
	h.operations.WaitUntilStored(func() bool {
		return !slices.ContainsFunc(cancellations, func(cancellation wire.NodeAddress) bool {
			isPending := func(command *metastate.Command) bool { return slices.Contains(command.Drains, cancellation) }
			return slices.ContainsFunc(h.proposals.ListPendingCommands(), isPending) || h.State.GetNode(cancellation.Node).DrainingRun != 0
		})
	}, done)
}

// expandHost returns the names of the nodes of the host target, or target itself if it is the name of a node or of no host.
func (h *Handler) expandHost(target string) (names []string) {
	for index, name := range h.GetDefinition().NodeNames {
		if name != "" && target != "" && h.State.GetNode(model.NodeID(index)).Host == target {
			names = append(names, name)
		}
	}
	if _, isNode := h.GetDefinition().FindNode(target); isNode || len(names) == 0 {
		return []string{target}
	}
	return names
}
