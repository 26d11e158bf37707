package reconstruction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// No disk could store the log of an earlier proven rebuild, and every copy has applied one of its records.
func TestRecordOfAnUnheldEpochPreventsAProof(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	rebuilt := c.first.Clone()
	rebuilt.Apply(model.Revision{Term: 2, Index: 2}, &metastate.Command{
		Stamp: 2, Start: &model.LeadershipStart{Kind: model.LeadershipProvenRebuild, Epoch: model.ServiceEpoch{Number: 2}},
	})
	sealed := c.appendSeal(rebuilt, 2, 10)
	for _, node := range c.nodes {
		node.applyConfirmed(sealed)
		node.dump.Disk.Confirmed = c.first.Applied
	}
	decision := c.forceRebuild("")
	require.Equal(t, api.ProblemContradiction, decision.Result.Problem)
	require.Equal(t, model.Decree(10), getFirstRecord(decision).LastSeal().Position.Decree)
}
