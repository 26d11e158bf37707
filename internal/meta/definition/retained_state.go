package definition

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// TickRetainedState has Definition.Retained follow the applied entries.
func (e *Editor) TickRetainedState() {
	if e.IsSettled() && e.retainedIndex != e.State.Applied.Index {
		e.retainedIndex = e.State.Applied.Index
		e.ProposeRetainedState()
	}
}

// ProposeRetainedState changes the definition if Definition.Retained is outdated.
func (e *Editor) ProposeRetainedState() {
	if e.IsHalted() || !e.HasSupportedDefinition() {
		return
	}
	next, retained := *e.newest, model.RetainedState{Policy: model.RetainedPolicy(e.State.Policy)}
	for _, session := range e.nodes.ListSessions() {
		if e.proposals.IsDecommissionProposed(session.GetNode()) {
			retained.Decommissioned = append(retained.Decommissioned, session.GetNode())
		}
	}
	if retained.Policy != next.Retained.Policy || !slices.Equal(retained.Decommissioned, next.Retained.Decommissioned) {
		next.Retained = retained
		e.ProposeDefinition(&next)
	}
}
