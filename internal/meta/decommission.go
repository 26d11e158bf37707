package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// Decommission records that the named nodes are permanently lost. Their copies are replaced without delay.
func (l *Leader) Decommission(names []string, done func(error)) {
	nodes, err := l.findNodes(names)
	if err != nil {
		done(err)
		return
	}
	l.command.Decommissions = append(l.command.Decommissions, nodes...)
	isStored := func() bool {
		return !slices.ContainsFunc(nodes, func(node proto.NodeID) bool { return !l.state.GetNode(node).Decommissioned })
	}
	l.startOperation(storeTimeout, &operation{isComplete: isStored, finish: func(error) {
		if isStored() {
			done(nil)
		} else {
			done(ErrNotLeader)
		}
	}})
}
