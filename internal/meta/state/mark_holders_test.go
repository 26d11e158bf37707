package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestEndedRunKeepsItsHoldersAndItsEnd(t *testing.T) {
	state, holders := &State{}, []model.MarkHolder{{Grant: 7}}
	state.applyRegistration(&wire.Register{Address: wire.NodeAddress{Run: 1}})
	state.applyHolderChanges([]HolderChange{{Run: 1, Holders: holders}})
	state.applyRegistration(&wire.Register{Address: wire.NodeAddress{Run: 2}, LastRun: 1, LastRunEnd: 90})

	state.applyHolderChanges([]HolderChange{{Run: 1, Holders: []model.MarkHolder{{Grant: 8}}}})
	// An image of run 1 starts a new generation.
	state.applyRegistration(&wire.Register{Address: wire.NodeAddress{Run: 3}, LastRun: 1, LastRunEnd: 100, Replaces: 2})
	require.EqualValues(t, 2, state.GetNode(0).Generation)
	require.Equal(t, []model.MarkedRun{{Run: 1, Generation: 1, Holders: holders, End: 90}}, state.GetNode(0).MarkedRuns)
}
