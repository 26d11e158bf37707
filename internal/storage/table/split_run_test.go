package table

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// An approval has rewritten one file of the oldest run, so the parts of that run no longer have consecutive numbers.
func TestFirstStepOfAFullMergeReplacesOneFileOfASplitRun(t *testing.T) {
	const fileCount = 6
	store := openStore(t, vfs.NewMemory(), Options{})
	for rewrittenIndex := range fileCount {
		manifest := &model.Manifest{}
		for index := range fileCount {
			manifest.Files = append(manifest.Files, model.TableFile{
				ID: model.FileID{Sequence: 1, Part: uint32(index)}, Size: minStepSize, SSTableSize: minStepSize,
				SmallestKey: fmt.Sprint(index, "a"), LargestKey: fmt.Sprint(index, "z"),
			})
		}
		manifest.Files[rewrittenIndex].ID = model.FileID{Sequence: 2}
		full := store.StartFullMerge(manifest)
		require.Equal(t, manifest.Files[:1], Compaction{full: full}.listReplacedFiles(), "rewritten file %d", rewrittenIndex)
		require.InDelta(t, minStepSize, full.EstimateStepSize(), 1, "rewritten file %d", rewrittenIndex)
	}
}
