package main

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestDigestTreeOfAnotherPartitionEqualsThatOfTheTableWriter(t *testing.T) {
	directory := t.TempDir()
	store := requireResult(table.Open(requireResult(vfs.NewOS(directory)), table.Options{}))
	defer store.Close()
	data, run := &dataset{KeyCount: 5000}, sortedRun{Sequence: oldestSequence, Divisor: 1} // The tree has two levels.
	var indexes []uint32
	for index := range data.KeyCount {
		indexes = append(indexes, index)
	}
	original, expected := data.writeTable(store, 0, run, 3, indexes), data.writeTable(store, 7, run, 3, indexes)
	payloadEnd := getPayloadEnd(&original)
	payload := requireResult(os.ReadFile(getTablePath(directory, 0, &original)))[:payloadEnd]

	pages, root := buildDigestTree(7, &original, hashBlocks(payload, original.BlockSize))
	require.Equal(t, expected.Digest, root)
	require.Equal(t, requireResult(os.ReadFile(getTablePath(directory, 7, &expected)))[payloadEnd:][:len(pages)], pages)
}

func TestOnlyTheOptionalRunMakesAMergeDue(t *testing.T) {
	for _, size := range []float64{8e6, 100e6, 1e9, 10e9} {
		for _, hasOptionalRun := range []bool{false, true} {
			runs, keyCount := planRuns(size, hasOptionalRun)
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
	data := &dataset{KeyCount: 10, Runs: []sortedRun{{Divisor: 1, Version: firstSequence}, {Divisor: 1, Version: oldestSequence}}}
	require.NoError(t, data.checkValue(4, 0, formatValue(4, firstSequence)))
	require.Error(t, data.checkValue(4, 0, formatValue(4, oldestSequence)))
	require.Error(t, data.checkValue(4, 0, formatValue(5, firstSequence)))
	require.Error(t, data.checkValue(4, 0, nil))
	require.Error(t, data.checkValue(4, 1, data.computeValue(4, 0)))
	require.Error(t, data.checkValue(4, 2, data.computeValue(4, 1)))
}
