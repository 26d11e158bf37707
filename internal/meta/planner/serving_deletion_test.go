package planner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestDeletionsAreBoundedAndCoverEveryRange(t *testing.T) {
	var record model.Record
	var keys [][]byte
	for index := range 400 {
		key := fmt.Appendf(nil, "key%04d%2000s", index*7%400, "")
		keys = append(keys, key)
		record.Deletions = append(summarizeDeletions(record.Deletions), model.Deletion{
			Sequence: record.GetNextDeletionSequence(), Checkpoint: model.Digest{1}, Through: model.Decree(index),
			Blocks: []model.LostBlock{{Block: int64(index), Keys: model.KeyRange{Start: key, End: key}}},
		})
		require.Less(t, len(model.Append(nil, &record)), maxEarlierDeletionSize+4*len(key)+1024)
	}
	summary := record.Deletions[0]
	require.Zero(t, summary.Checkpoint)
	require.EqualValues(t, summary.Sequence-1, summary.Blocks[0].Block, "the summary has the block of its last deletion")
	require.EqualValues(t, summary.Sequence-1, summary.Through)
	require.EqualValues(t, len(keys), int(summary.Sequence)+len(record.Deletions)-1)
	for _, key := range keys[:summary.Sequence] {
		require.True(t, summary.Blocks[0].Keys.Contains(key), "key %s", key)
	}
}

func TestKeySetsAreBoundedAndCauseNoSummary(t *testing.T) {
	var record model.Record
	for range 20 {
		record.Deletions = append(summarizeDeletions(record.Deletions), model.Deletion{
			Checkpoint: model.Digest{1}, Blocks: []model.LostBlock{{}}, KeySets: []model.DeletedKeySet{{Filter: make([]byte, 100<<10)}},
		})
	}
	require.Len(t, record.Deletions, 20)
	require.Empty(t, record.Deletions[16].KeySets)
	require.NotEmpty(t, record.Deletions[17].KeySets)
}
