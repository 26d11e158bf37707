package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestReportCoversEachMissedDeletionWithoutAKeySet(t *testing.T) {
	blocks := []model.LostBlock{
		{File: model.FileID{Ballot: 1}, Keys: model.KeyRange{Start: []byte("a"), End: []byte("c")}},
		{File: model.FileID{Ballot: 2}, Keys: model.KeyRange{Start: []byte("x"), End: []byte("z")}},
	}
	record := &model.Record{AcceptedBlocks: blocks, Deletions: []model.Deletion{
		{Sequence: 1, Blocks: blocks, Checkpoint: model.Digest{1}, KeySets: []model.DeletedKeySet{{File: blocks[0].File}}},
	}}
	for appliedCount, isMissed := range map[int]bool{0: true, len(blocks): false} {
		loss, survivor := &api.Loss{}, recovery.Survivor{Evidence: model.Evidence{AcceptedBlockCount: appliedCount}}
		AddUnreadableKeys(loss, record, &recovery.Decision{Problem: recovery.ProblemLoneWitness, Survivors: []recovery.Survivor{survivor}})
		require.False(t, loss.IsInLostBlock([]byte("b")))
		require.Equal(t, isMissed, loss.IsInLostBlock([]byte("y")))
	}
}
