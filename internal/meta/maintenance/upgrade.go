package maintenance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// FinalizeUpgrade raises the cluster version to the highest that any process supports. It refuses unless every member,
// and every node that is not decommissioned or that a partition needs, last ran a program that supports that version.
func (h *Handler) FinalizeUpgrade(done func(api.Upgrade, error)) {
	result := api.Upgrade{PreviousVersion: h.GetDefinition().Version}
	next, err := h.newUpgradedDefinition()
	if err != nil {
		done(result, err)
		return
	}
	result.ClusterVersion = next.Version
	h.operations.WaitUntilStored(h.definitions.ProposeDefinition(next), func(err error) { done(result, err) })
}

// newUpgradedDefinition returns the definition that FinalizeUpgrade stores, or its refusal.
func (h *Handler) newUpgradedDefinition() (*model.Definition, error) {
	processes := h.members.ListMembers()
	for node, name := range h.GetDefinition().NodeNames {
		if stored := h.State.GetNode(model.NodeID(node)); stored.Address.Run != 0 && (!stored.Decommissioned || h.isNeeded(model.NodeID(node))) {
			processes = append(processes, api.MetaStatus{Name: name, Software: api.Software(stored.Software)})
		}
	}
	next := *h.definitions.GetNewest()
	for _, process := range processes {
		next.Version = max(next.Version, process.Max)
	}
	var outdated []string
	for _, process := range processes {
		if process.Max < next.Version && next.Version > h.GetDefinition().Version {
			outdated = append(outdated, process.Name)
		}
	}
	if len(outdated) > 0 {
		return nil, fmt.Errorf("the cluster stays at version %d: start a program that supports version %d on %s",
			h.GetDefinition().Version, next.Version, strings.Join(outdated, ", "))
	}
	return &next, nil
}

// isNeeded reports whether node runs with a copy, or is in a write set although it is silent.
func (h *Handler) isNeeded(node model.NodeID) bool {
	session := h.nodes.GetSession(node)
	return slices.ContainsFunc(session.ListPartitions(), func(partition model.PartitionID) bool {
		return session.IsLive() || slices.ContainsFunc(h.GetRecord(partition).WriteSet, func(member model.Member) bool { return member.Node == node })
	})
}
