package generated

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestDigestTreeOfAnotherPartitionEqualsThatOfTheTableWriter(t *testing.T) {
	directory := t.TempDir()
	store := must.Get(table.Open(must.Get(vfs.NewOS(directory)), table.Options{}))
	defer store.Close()
	data, run := &Dataset{KeyCount: 5000}, SortedRun{Sequence: oldestSequence, Divisor: 1} // The tree has two levels.
	var indexes []uint32
	for index := range data.KeyCount {
		indexes = append(indexes, index)
	}
	original, expected := data.writeTable(store, 0, run, 3, indexes), data.writeTable(store, 7, run, 3, indexes)
	payloadEnd := GetPayloadEnd(&original)
	payload := must.Get(os.ReadFile(GetTablePath(directory, 0, &original)))[:payloadEnd]

	pages, root := BuildDigestTree(7, &original, HashBlocks(payload, original.BlockSize))
	require.Equal(t, expected.Digest, root)
	require.Equal(t, must.Get(os.ReadFile(GetTablePath(directory, 7, &expected)))[payloadEnd:][:len(pages)], pages)
}

func TestOnlyTheOptionalRunMakesAMergeDue(t *testing.T) {
	for _, size := range []float64{8e6, 100e6, 1e9, 10e9} {
		for _, hasOptionalRun := range []bool{false, true} {
			runs, keyCount := PlanRuns(size, hasOptionalRun)
			manifest := &model.Manifest{}
			for _, run := range runs {
				manifest.Files = append(manifest.Files, model.TableFile{SSTableSize: int64(keyCount) * storedRecordSize / int64(run.Divisor)})
			}
			var expected []model.TableFile
			if hasOptionalRun {
				expected = slices.Clone(manifest.Files)
			}
			require.Equal(t, expected, table.PickCompaction(manifest, 0, nil), "size %v", size)
		}
	}
}

func TestCheckRefusesStaleAndMissingValues(t *testing.T) {
	data := &Dataset{KeyCount: 10, Runs: []SortedRun{{Divisor: 1, Version: firstSequence}, {Divisor: 1, Version: oldestSequence}}}
	require.NoError(t, data.CheckValue(4, 0, formatValue(4, firstSequence)))
	require.Error(t, data.CheckValue(4, 0, formatValue(4, oldestSequence)))
	require.Error(t, data.CheckValue(4, 0, formatValue(5, firstSequence)))
	require.Error(t, data.CheckValue(4, 0, nil))
	require.Error(t, data.CheckValue(4, 1, data.ComputeValue(4, 0)))
	require.Error(t, data.CheckValue(4, 2, data.ComputeValue(4, 1)))
}
