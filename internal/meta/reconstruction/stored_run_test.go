package reconstruction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// n0 has stored the run 202 in place of 201, which no service has registered. A node of the last release does that to sync an epoch.
// Its registration names only 201, so the rebuilt state must have that run.
func TestProofRegistersTheRunThatADiskContinues(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	dump := &c.nodes[0].dump
	dump.Runs, dump.Address.Run = []model.RunID{100, 201, 202}, 201
	decision := c.forceRebuild("")
	require.True(t, decision.Result.Proven)
	generation, takesEffect := decision.Command.Rebuild.GetNode(0).GetGeneration(&wire.Register{Address: wire.NodeAddress{Run: 202}, LastRun: 201})
	require.True(t, takesEffect)
	require.Equal(t, dump.Generation, generation)
}
