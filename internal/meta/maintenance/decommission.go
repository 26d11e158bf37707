package maintenance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Decommission records that the named nodes are permanently lost. Their copies are replaced without delay. It
// refuses to leave fewer nodes than a partition has copies.
func (h *Handler) Decommission(names []string, done func(error)) {
	nodes, err := h.nodes.FindNodes(names)
	if err != nil {
		done(err)
		return
	}
	remainingCount, hasEffect := 0, false
	for _, session := range h.nodes.ListSessions() {
		switch {
		case h.GetNodeName(session.GetNode()) == "" || h.proposals.IsDecommissionProposed(session.GetNode()):
		case slices.Contains(nodes, session.GetNode()):
			hasEffect = true
		default:
			remainingCount++
		}
	}
	if hasEffect && remainingCount < model.ReplicaCount {
		done(fmt.Errorf("without %s the cluster would have %d nodes, and each partition needs %d; add nodes first",
			strings.Join(names, ", "), remainingCount, model.ReplicaCount))
		return
	}
	h.proposeCommissions(nodes, true, done)
}

// Recommission undoes Decommission.
func (h *Handler) Recommission(names []string, done func(error)) {
	if nodes, err := h.nodes.FindNodes(names); err != nil {
		done(err)
	} else {
		h.proposeCommissions(nodes, false, done)
	}
}

func (h *Handler) proposeCommissions(nodes []model.NodeID, isDecommissioned bool, done func(error)) {
	added, removed := &h.proposals.Next.Decommissions, &h.proposals.Next.Recommissions
	if !isDecommissioned {
		added, removed = removed, added
	}
	*added = append(*added, nodes...)
	*removed = slices.DeleteFunc(*removed, func(node model.NodeID) bool { return slices.Contains(nodes, node) })
	h.definitions.ProposeRetainedState()
	h.operations.WaitUntilStored(func() bool {
		return !slices.ContainsFunc(nodes, func(node model.NodeID) bool { return h.State.GetNode(node).Decommissioned != isDecommissioned })
	}, done)
}
