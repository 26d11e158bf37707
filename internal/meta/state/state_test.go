package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// applyNext applies command as the next entry of term 1.
func applyNext(state *State, command Command) {
	state.Apply(model.Revision{Term: 1, Index: state.Applied.Index + 1}, &command)
}

func storeRecord(state *State, record model.Record) {
	applyNext(state, Command{Changes: []Change{{Record: &record}}})
}

func TestChangeNeedsTheNextEpoch(t *testing.T) {
	state := &State{}
	for _, record := range []model.Record{{Epoch: 1}, {Epoch: 2, Ballot: 5}, {Epoch: 2, Ballot: 6}, {Epoch: 4, Ballot: 7}} {
		storeRecord(state, record)
	}
	require.EqualValues(t, 5, state.Partitions[0].Record.Ballot)
}

func TestProgressCountsOnlyForTheOpenBallot(t *testing.T) {
	state := &State{}
	storeRecord(state, model.Record{Epoch: 1, Ballot: 5})
	applyNext(state, Command{Progress: []wire.Progress{{Ballot: 5, Committed: 3}, {Ballot: 4, Committed: 9}}})
	require.EqualValues(t, 3, state.Partitions[0].Committed)
}

func TestStoredRegistrationStartsNoGeneration(t *testing.T) {
	state := &State{}
	applyNext(state, Command{Registrations: []wire.Register{{Address: wire.NodeAddress{Run: 1}, Stored: true}}})
	require.Zero(t, state.GetNode(0).Generation)
}

func TestLogLacksRevisionsOfAnotherHistory(t *testing.T) {
	state := &State{}
	applyNext(state, Command{Stamp: 11})
	applyNext(state, Command{Stamp: 11})
	require.True(t, state.Contains(model.Revision{Term: 1, Index: 2, Stamp: 11}))
	require.False(t, state.Contains(model.Revision{Term: 1, Index: 3, Stamp: 11}), "a later entry of the same leadership")
	require.False(t, state.Contains(model.Revision{Term: 1, Index: 2, Stamp: 12}), "an entry of another leadership in the same term")
}
