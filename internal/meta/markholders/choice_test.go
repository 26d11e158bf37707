package markholders

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// countSearches returns the searches for the holders of one node of 1,000, in 10 s after its start. It has no further peer.
func countSearches(holderCount int, isLagging bool) (searchCount int) {
	state := &metastate.State{Nodes: make([]metastate.NodeRecord, 1000)}
	for index := range state.Nodes {
		state.Nodes[index].Address = wire.NodeAddress{Run: 1, Rack: fmt.Sprint(index)}
	}
	run := model.MarkedRun{Run: 1}
	for index := range model.NodeID(holderCount) {
		run.Holders = append(run.Holders, model.MarkHolder{Member: model.Member{Node: 1 + index}, Run: 1})
	}
	state.Nodes[0].MarkedRuns = []model.MarkedRun{run}
	tracker := NewTracker(Cluster{
		State: state, GetHolderLimit: func() int { return minHolderCount }, IsRecoveringMany: func() bool { return false },
		MayBeBackup: func(model.NodeID) bool { return true }, IsLagging: func(model.NodeID) bool { return isLagging },
		GetPartitions: func(model.NodeID) []model.PartitionID { return nil },
	})
	plan := tracker.getNodeState(0)
	plan.isEnabled = true
	for now := time.Minute; now < time.Minute+10*time.Second; now += 100 * time.Millisecond {
		plan.expectedCount = 0
		if tracker.planHolders(now, 0, nil); plan.expectedCount != 0 {
			searchCount++
		}
	}
	return searchCount
}

func TestHolderSearchesOfALargeClusterAreSpaced(t *testing.T) {
	require.Equal(t, 2, countSearches(minHolderCount, false))
	require.Equal(t, 10, countSearches(minHolderCount-1, false))
	require.Equal(t, 10, countSearches(minHolderCount, true))
}
