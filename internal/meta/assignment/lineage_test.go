package assignment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestLongLineageIsSentOnceAndThenByItsChanges(t *testing.T) {
	leaderships := make([]model.Leadership, 100_000)
	for index := range uint64(len(leaderships)) {
		base := model.GetLegacyBallotBase(index + 1)
		leaderships[index] = model.Leadership{
			Epoch: model.ServiceEpoch{Number: 1}, Term: index + 1, Stamp: ^index, FirstIndex: index + 1, LastIndex: index + 1, BallotBase: base, LastBallot: base,
		}
	}
	lineage, cursor := model.NewLineage(leaderships), lineageCursor{}
	require.Len(t, cursor.takeUpdate(&lineage).Leaderships, len(leaderships))
	disk := model.DiskRevisions{LineageEnd: lineage.GetEnd(), LineageLength: lineage.GetLength()}
	next := lineage.GetEnd()
	next.Index++
	lineage.ExtendTo(next)
	require.Nil(t, cursor.takeUpdate(&lineage))
	lineage.AddBallot(lineage.Last.BallotBase + 1)
	require.Len(t, cursor.takeUpdate(&lineage).Leaderships, 1)

	lineage.StartLeadership(model.Revision{Term: next.Term + 1, Index: next.Index + 1, Stamp: 7}, model.LeadershipStart{})
	cursor = newLineageCursor(disk)
	require.Len(t, cursor.takeUpdate(&lineage).Leaderships, 2, "from a new leader")
	disk.LineageLength--
	cursor = newLineageCursor(disk)
	require.Zero(t, cursor.takeUpdate(&lineage).Offset, "to a node that lacks an inserted leadership")
}
