package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestLogLacksLostEntriesAtTheIndexesOfAnElection(t *testing.T) {
	state := &State{}
	state.Apply(model.Revision{Term: 2, Index: 10}, &Command{Stamp: 7})
	state.Apply(model.Revision{Term: 4, Index: 15}, &Command{Stamp: 8})
	require.True(t, state.Contains(model.Revision{Term: 2, Index: 10, Stamp: 7}))
	require.True(t, state.Contains(model.Revision{Term: 4, Index: 15, Stamp: 8}))
	for index := uint64(11); index <= 16; index++ {
		require.False(t, state.Contains(model.Revision{Term: 2, Index: index, Stamp: 7}), "index %d", index)
	}
}

func TestStateNamesTheEntryOfItsRebuild(t *testing.T) {
	state := &State{}
	state.Apply(model.Revision{Term: 2, Index: 10}, &Command{Stamp: 7})
	_, index := state.GetRebuildEntry()
	require.Zero(t, index)
	state.Apply(model.Revision{Term: 2, Index: 11}, &Command{Stamp: 7, Rebuild: &State{TermOffset: 30}})
	state.Apply(model.Revision{Term: 3, Index: 14}, &Command{Stamp: 8})
	term, index := state.GetRebuildEntry()
	require.Equal(t, []uint64{2, 11}, []uint64{term, index})
}
