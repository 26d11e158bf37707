package meta

import (
	"slices"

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
	if l.halted || !l.hasSupportedDefinition() {
		return
	}
	next, retained := *l.definition.newest, model.RetainedState{Policy: model.RetainedPolicy(l.state.Policy)}
	for _, session := range l.sessions {
		if l.isDecommissionProposed(session.node) {
			retained.Decommissioned = append(retained.Decommissioned, session.node)
		}
	}
	if retained.Policy != next.Retained.Policy || !slices.Equal(retained.Decommissioned, next.Retained.Decommissioned) {
		next.Retained = retained
		l.proposeDefinition(&next)
	}
}
