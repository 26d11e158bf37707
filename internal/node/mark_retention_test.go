package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestHolderKeepsARecordedMarkBehindAnyNumberOfNewerOnes(t *testing.T) {
	var store markStore
	for grant := range model.GrantID(2 * maxKeptMarkCount) {
		store.replayMark(wal.LSN(grant+1), &model.HeldMark{Mark: model.RemoteMark{Grant: grant + 1, LSN: 5}})
	}
	require.Len(t, store.appendRecords(nil), 2*maxKeptMarkCount)
	store.recorded = &wire.GrantList{Grants: []model.GrantID{1}}
	records := store.appendRecords(nil)
	require.Len(t, records, maxKeptMarkCount+1)
	require.EqualValues(t, 1, records[maxKeptMarkCount].LSN)
}
