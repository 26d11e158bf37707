package meta

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Decommission records that the named nodes are permanently lost. Their copies are replaced without delay. It
// refuses to leave fewer nodes than a partition has copies.
func (l *Leader) Decommission(names []string, done func(error)) {
	nodes, err := l.findNodes(names)
	if err != nil {
		done(err)
		return
	}
	remainingCount, hasEffect := 0, false
	for _, session := range l.sessions {
		switch {
		case l.GetNodeName(session.node) == "" || l.isDecommissionProposed(session.node):
		case slices.Contains(nodes, session.node):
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
	l.proposeCommissions(nodes, true, done)
}

// Recommission undoes Decommission.
func (l *Leader) Recommission(names []string, done func(error)) {
	if nodes, err := l.findNodes(names); err != nil {
		done(err)
	} else {
		l.proposeCommissions(nodes, false, done)
	}
}

func (l *Leader) proposeCommissions(nodes []model.NodeID, isDecommissioned bool, done func(error)) {
	added, removed := &l.command.Decommissions, &l.command.Recommissions
	if !isDecommissioned {
		added, removed = removed, added
	}
	*added = append(*added, nodes...)
	*removed = slices.DeleteFunc(*removed, func(node model.NodeID) bool { return slices.Contains(nodes, node) })
	l.proposeRetainedState()
	l.waitUntilStored(func() bool {
		return !slices.ContainsFunc(nodes, func(node model.NodeID) bool { return l.state.GetNode(node).Decommissioned != isDecommissioned })
	}, done)
}

// isDecommissionProposed reports whether node is decommissioned once every proposal has been applied.
func (l *Leader) isDecommissionProposed(node model.NodeID) bool {
	result := l.state.GetNode(node).Decommissioned
	for _, command := range l.listPendingCommands() {
		result = (result || slices.Contains(command.Decommissions, node)) && !slices.Contains(command.Recommissions, node)
	}
	return result
}
