package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestEarlierDeletionKeepsTheKeySetsThatItsRecordDrops(t *testing.T) {
	newDeletion := func(sequence uint64) model.Deletion {
		return model.Deletion{Sequence: sequence, Checkpoint: model.Digest{1}}
	}
	whole := newDeletion(1)
	whole.KeySets = []model.DeletedKeySet{{SparedHashes: []uint64{7}}}
	partition := Partition{Record: &model.Record{}}
	for _, deletions := range [][]model.Deletion{{whole}, {newDeletion(1), newDeletion(2)}, {{Sequence: 2}, newDeletion(3)}} {
		next := &model.Record{Deletions: deletions}
		partition.keepEarlierDeletions(next)
		partition.Record = next
	}
	var decoded Partition
	require.NoError(t, model.Decode(model.Append(nil, &partition), &decoded))
	require.Len(t, decoded.EarlierDeletions, 2)
	require.Equal(t, []uint64{7}, decoded.FindEarlierDeletion(1).KeySets[0].SparedHashes)
	require.NotNil(t, decoded.FindEarlierDeletion(2))
}

func TestRebuiltRecordInheritsOnlyTheDeletionsOfItsBranch(t *testing.T) {
	newDeletion := func(sequence uint64, branch byte) model.Deletion {
		return model.Deletion{Sequence: sequence, Checkpoint: model.Digest{branch}}
	}
	for expectedCount, deletions := range [][]model.Deletion{
		{{Sequence: 2}, newDeletion(3, 2)},
		{{Sequence: 1}, newDeletion(2, 1), newDeletion(3, 2)},
		{{Sequence: 2}, newDeletion(3, 1), newDeletion(4, 2)},
	} {
		partition := Partition{
			Record:           &model.Record{Rebuilt: true, Deletions: []model.Deletion{{Sequence: 1}, newDeletion(2, 1), newDeletion(3, 1)}},
			EarlierDeletions: []model.Deletion{newDeletion(1, 1)},
		}
		partition.keepEarlierDeletions(&model.Record{Deletions: deletions})
		require.Len(t, partition.EarlierDeletions, expectedCount)
	}
}
