package feedsource

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestRetentionKeepsTheLongestSuffixWithinItsSize(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var retention Retention
		var all []model.Entry
		var ends [3]model.Position
		maxSize := rapid.Int64Range(1, 4000).Draw(t, "maxSize")
		for range rapid.IntRange(1, 20).Draw(t, "runCount") {
			partition := rapid.IntRange(0, len(ends)-1).Draw(t, "partition")
			run := replica.ReleasedEntries{Partition: model.PartitionID(partition), After: ends[partition]}
			for _, size := range rapid.SliceOfN(rapid.IntRange(0, 500), 1, 5).Draw(t, "sizes") {
				ends[partition].Decree++
				run.Entries = append(run.Entries, model.Entry{Decree: ends[partition].Decree, Time: int64(partition), Value: make([]byte, size)})
			}
			all = append(all, run.Entries...)
			retention.AddEntries(run, maxSize)
		}
		for _, size := range []int64{maxSize, maxSize / 2} {
			for replica.GetEntriesSize(all) > size {
				all = all[1:]
			}
			kept := []model.Entry{}
			for _, run := range retention.ListNewestRuns(size) {
				require.Equal(t, run.After.Decree+1, run.Entries[0].Decree)
				kept = append(kept, run.Entries...)
			}
			require.Equal(t, all, kept)
		}
		require.LessOrEqual(t, retention.size, maxSize)
		require.Len(t, retention.runs, len(retention.byPartition[0])+len(retention.byPartition[1])+len(retention.byPartition[2]))
	})
}
