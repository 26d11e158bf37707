package reconstruction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// reserveEpoch has the nodes hold a log that ends with a reservation, and returns the reserved epoch.
func (c *testCluster) reserveEpoch() model.ServiceEpoch {
	state := c.first.Clone()
	state.Apply(model.Revision{Term: 1, Index: 2}, &metastate.Command{Stamp: 1, Start: &model.LeadershipStart{Kind: model.LeadershipEpochReservation}})
	c.storeSnapshot(state, c.nodes...)
	return state.Lineage.GetReservedEpoch()
}

func TestProofTakesAnEpochAboveTheReservedOne(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	reserved := c.reserveEpoch()
	decision, err := c.runRebuild(api.MetaRebuildRequest{})
	require.NoError(t, err)
	require.True(t, decision.Command.Start.Epoch.IsAfter(reserved))
}

func TestReservationAfterTheDryRunSupersedesTheRebuild(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	rebuild := NewRebuild(&Input{State: &metastate.State{Rollback: "lost"}, Term: 1, File: c.file, FileDefinition: c.first.Definition}, c, 0)
	var decision *Decision
	var err error
	for now := time.Duration(0); decision == nil && err == nil; now += 10 * time.Millisecond {
		if decision, err = rebuild.Advance(now); rebuild.phase == phaseFencing {
			c.reserveEpoch()
		}
		for ; len(c.deliveries) > 0; c.deliveries = c.deliveries[1:] {
			c.deliveries[0](rebuild)
		}
	}
	require.ErrorIs(t, err, ErrSuperseded)
}
