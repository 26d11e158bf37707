package marks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

func TestKeysOfAnyBurstFitALogRecord(t *testing.T) {
	holder := &holderProgress{}
	sender := &Sender{holders: []*holderProgress{holder}}
	for decree := range model.Decree(100_000) {
		sender.AddKeys(1, &model.Entry{Kind: model.EntrySet, Decree: decree, Key: make([]byte, maxMarkedKeySize)})
	}
	var held heldContent
	for range 10 {
		held.mergeContent(&model.MarkContent{Scope: model.MarkScopeAll, Keys: holder.content.unsentKeys})
	}
	merged := held.encodeContent()
	require.Greater(t, len(merged.Keys), minKeptKeyBytes)
	require.Less(t, len(model.Append(nil, &merged)), wal.MaxRecordLength/2)
}

func TestMarkWithoutContentVoidsTheDecrees(t *testing.T) {
	var held heldContent
	mergeDecree := func(scope model.MarkScope, decree model.Decree) {
		held.mergeContent(&model.MarkContent{Scope: scope, Decrees: model.AppendMarkedDecree(nil, 1, decree)})
	}
	mergeDecree(model.MarkScopeUnreleased, 3)
	require.Nil(t, held.decrees, "no mark has named the idle partitions")
	mergeDecree(model.MarkScopeAll, 5)
	mergeDecree(model.MarkScopeUnreleased, 4)
	require.Equal(t, map[model.PartitionID]model.Decree{1: 5}, held.decrees)
	mergeDecree(model.MarkScopeNone, 0)
	mergeDecree(model.MarkScopeUnreleased, 9)
	require.Nil(t, held.decrees)
}
