package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component/componenttest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestServerFetchesTheKeySetsThatTheRecordHasDropped(t *testing.T) {
	block := model.LostBlock{File: model.FileID{Ballot: 1}, Keys: model.KeyRange{Start: []byte("a"), End: []byte("z")}}
	whole := model.Deletion{Sequence: 1, Blocks: []model.LostBlock{block}, Checkpoint: model.Digest{1}, UsesFilter: true}
	view := &componenttest.View{
		Manifest: &model.Manifest{}, Record: &model.Record{Ballot: 5, Deletions: []model.Deletion{whole}}, Grant: model.Copy{Role: model.RoleReader},
	}
	whole.KeySets = []model.DeletedKeySet{{File: block.File, SparedHashes: []uint64{table.HashKey([]byte("intact"))}}}
	set := newTestSet(view)
	isRefused := func(key string) bool {
		return set.NeedsDeletedRange(&wire.Request{Operation: wire.OperationGet, Key: []byte(key)})
	}
	query := set.TakeQuery(0)
	require.Equal(t, &wire.DeletionQuery{Sequence: 1, Ballot: 5}, query)
	require.Nil(t, set.TakeQuery(1))
	set.HandleReply(&wire.DeletionReply{Query: wire.DeletionQuery{Sequence: 1, Ballot: 4}, Deletion: &whole})
	require.True(t, isRefused("intact"))

	set.HandleReply(&wire.DeletionReply{Query: *query, Deletion: &whole})
	require.False(t, isRefused("intact"))
	require.True(t, isRefused("deleted"))

	view.Record = &model.Record{Ballot: 6, Deletions: view.Record.Deletions}
	require.True(t, set.IsFetching())
	set.HandleReply(&wire.DeletionReply{Query: *set.TakeQuery(1)})
	require.False(t, set.IsFetching())
	require.True(t, isRefused("intact"))
}
