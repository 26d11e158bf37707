package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestRestoredRecordKeepsOnlyApprovalsOfItsHistory(t *testing.T) {
	blocks := []model.LostBlock{{Block: 1}, {Block: 2}, {Block: 3}, {Block: 4}}
	checkpoint := model.Digest{1}
	archived := &model.Record{AcceptedBlocks: blocks, Deletions: []model.Deletion{
		{Sequence: 1, Blocks: blocks[:1], Through: 10, Checkpoint: checkpoint},
		{Sequence: 2, Blocks: blocks[1:2], Through: 11, IsRetroactive: true},
		{Sequence: 3, Blocks: blocks[2:3], Through: 11, Checkpoint: checkpoint},
	}}
	restoreRecord := func() *model.Record {
		return NewRestoredRecord(&model.Record{}, archived, model.Seal{Position: model.Position{Decree: 10}})
	}
	require.Equal(t, blocks[:2], restoreRecord().AcceptedBlocks)
	archived.Deletions[0].Checkpoint = model.Digest{} // The summary may include the last block.
	require.Equal(t, []model.LostBlock{blocks[0], blocks[1], blocks[3]}, restoreRecord().AcceptedBlocks)
}
