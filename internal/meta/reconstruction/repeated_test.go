package reconstruction

import (
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestDiskWithAnUncheckedLogEndIsNoWitnessOfARepeatedRebuild(t *testing.T) {
	newState := func(run model.RunID, minLogEnd uint64) *metastate.State {
		node := metastate.NodeRecord{Address: wire.NodeAddress{Name: "n0", Run: run}, Generation: 1, MinLogEnd: minLogEnd}
		return &metastate.State{Definition: &model.Definition{NodeNames: []string{"n0"}}, Nodes: []metastate.NodeRecord{node}}
	}
	held := &disk{name: "n0", RecordDump: &wire.RecordDump{Runs: []model.RunID{1, 2}}}
	repeated := repetition{evidence: &evidence{Input: &Input{State: newState(2, 0)}, disks: []*disk{held}}}
	require.Len(t, repeated.mapGenerations(newState(1, 0)), 1)
	require.Empty(t, repeated.mapGenerations(newState(1, 100)))
}
