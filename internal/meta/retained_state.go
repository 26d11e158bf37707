package meta

import (
	"bytes"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// tickRetainedState has Definition.Retained follow the applied entries.
func (l *Leader) tickRetainedState() {
	if l.settled && l.definition.retainedIndex != l.state.Applied.Index {
		l.definition.retainedIndex = l.state.Applied.Index
		l.proposeRetainedState()
	}
}

// proposeRetainedState changes the definition if Definition.Retained is outdated.
func (l *Leader) proposeRetainedState() {
	if l.halted || !l.state.Definition.HasVersion(3) {
		return
	}
	next, retained := *l.definition.newest, model.RetainedState{Policy: model.RetainedPolicy(l.state.Policy)}
	for _, session := range l.sessions {
		node := session.node
		// `meta rebuild --gone` decommissions a node only until its disk returns.
		isByOperator := !slices.Contains(l.state.Unheard.Nodes, node) || slices.Contains(next.Retained.Decommissioned, node) ||
			slices.Contains(l.command.Decommissions, node)
		if isByOperator && l.isDecommissionProposed(node) {
			retained.Decommissioned = append(retained.Decommissioned, node)
		}
		for _, disk := range l.state.GetNode(node).FormerDisks {
			member := model.Member{Node: node, Generation: disk.Generation}
			if kept := (model.RetainedDisk{Member: member, LastRun: disk.LastRun}); getFormerDisk(kept) == disk {
				retained.FormerDisks = append(retained.FormerDisks, kept)
			} else {
				retained.ShortDisks = append(retained.ShortDisks, kept)
			}
		}
	}
	if !bytes.Equal(model.Append(nil, &retained), model.Append(nil, &next.Retained)) {
		next.Retained = retained
		l.proposeDefinition(&next)
	}
}

func getFormerDisk(disk model.RetainedDisk) metastate.FormerDisk {
	return metastate.FormerDisk{Generation: disk.Member.Generation, LastRun: disk.LastRun}
}

// restoreRetainedState copies Definition.Retained into a rebuilt state.
func restoreRetainedState(state *metastate.State) {
	retained := &state.Definition.Retained
	state.Policy = metastate.RebuildPolicy(retained.Policy)
	for _, node := range retained.Decommissioned {
		state.GetOrCreateNode(node).Decommissioned = true
	}
	for _, disk := range retained.FormerDisks {
		if stored := state.GetOrCreateNode(disk.Member.Node); stored.Generation != disk.Member.Generation {
			stored.FormerDisks = append(stored.FormerDisks, getFormerDisk(disk))
			stored.HighestGeneration = max(stored.HighestGeneration, disk.Member.Generation)
		}
	}
}
