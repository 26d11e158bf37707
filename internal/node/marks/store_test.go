package marks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestHolderKeepsARecordedMarkBehindAnyNumberOfNewerOnes(t *testing.T) {
	store := NewStore(Environment{})
	for grant := range model.GrantID(2 * maxKeptMarkCount) {
		store.ReplayMark(wal.LSN(grant+1), &model.HeldMark{Mark: model.RemoteMark{Grant: grant + 1, LSN: 5}})
	}
	require.Len(t, store.AppendRecords(nil), 2*maxKeptMarkCount)
	store.recorded = &wire.GrantList{Grants: []model.GrantID{1}}
	records := store.AppendRecords(nil)
	require.Len(t, records, maxKeptMarkCount+1)
	require.EqualValues(t, 1, records[maxKeptMarkCount].LSN)
}
