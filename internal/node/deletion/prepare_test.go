package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component/componenttest"
)

func TestDeletionAppliesByFileOnlyIfNoNewerTableHasItsRecords(t *testing.T) {
	newFile := func(sequence uint64, through model.Decree) model.TableFile {
		return model.TableFile{ID: model.FileID{Sequence: sequence}, SmallestKey: "a", LargestKey: "z", Through: model.Position{Decree: through}}
	}
	damaged, mergeInput, flushed := newFile(2, 10), newFile(1, 10), newFile(3, 20)
	block := model.LostBlock{File: damaged.ID, Keys: model.KeyRange{Start: []byte("c"), End: []byte("e")}}
	isApplicable := func(primaryGaps []model.Gap, files ...model.TableFile) bool {
		current := &model.Manifest{Files: []model.TableFile{newFile(4, 30), flushed, damaged}, Gaps: primaryGaps}
		primary := newTestSet(&componenttest.View{Record: &model.Record{}, Manifest: current})
		record := &model.Record{Deletions: []model.Deletion{*primary.newDeletion([]model.LostBlock{block}, nil)}}
		return !newTestSet(&componenttest.View{Record: record, Manifest: &model.Manifest{Files: files}}).HasInapplicableDeletion()
	}
	require.True(t, isApplicable(nil, flushed, damaged))
	require.False(t, isApplicable(nil, mergeInput), "the checkpoint lacks the file")
	require.False(t, isApplicable(nil, mergeInput, damaged), "the checkpoint is a step of the merge that wrote the file")
	require.False(t, isApplicable([]model.Gap{{Lost: model.LostBlock{Keys: block.Keys}, Depth: 1, Accepted: true}}, flushed, damaged),
		"a salvage has copied the block's records")
}
