package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func appendLeadership(lineage model.Lineage, stamp uint64, epochNumber uint32) model.Lineage {
	end := lineage.GetEnd()
	lineage.StartLeadership(model.Revision{Term: end.Term + 1, Index: end.Index + 1, Stamp: stamp}, model.LeadershipStart{Epoch: model.ServiceEpoch{Number: epochNumber}})
	return lineage
}

func TestArchiveKeepsTheNewestLineageAndRefusesAnOlderBranchWithHigherBallots(t *testing.T) {
	a := New(NewMemoryStore(func() int64 { return 0 }), "cluster", 1)
	common := appendLeadership(model.Lineage{}, 1, 1)
	rebuilt, replaced := appendLeadership(common, 2, 2), appendLeadership(appendLeadership(common, 3e9, 0), 4e9, 0)
	require.Greater(t, replaced.Last.BallotBase, rebuilt.Last.BallotBase)
	for _, lineage := range []model.Lineage{common, rebuilt, common} {
		require.NoError(t, a.PutLineage(lineage))
	}
	require.ErrorIs(t, a.PutLineage(replaced), ErrHigherBallot)
	stored, err := a.ReadLineages()
	require.NoError(t, err)
	require.Equal(t, []model.Lineage{rebuilt}, stored)
}
