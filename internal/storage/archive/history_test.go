package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Two lone readers of one sealed record have the same ballot, and each numbers its own batches.
func TestSegmentHidesNoBatchOfAnotherRunAtItsBallot(t *testing.T) {
	archive, entries := New(NewMemoryStore(func() int64 { return 1 }), "cluster", 1), newEntries([]byte("value"))
	record := &model.Record{Partition: testPartition, Ballot: 3, Sealed: true, Seals: []model.Seal{{Position: entries[1].Position(), Fence: 3}}}
	first, second := Writer{Ballot: 3, Node: 1, Run: 1}, Writer{Ballot: 3, Node: 2, Run: 2}
	require.NoError(t, archive.PutRecord(first, record))
	require.NoError(t, archive.PutSegments(first, 100, []Chunk{new(ChunkEncoder).EncodeChunk(testPartition, model.Position{}, entries[:1])}))
	require.NoError(t, archive.PutRecord(second, record))
	require.NoError(t, archive.PutBatch(2, 2, 0, &LogHeader{}, []Chunk{new(ChunkEncoder).EncodeChunk(testPartition, entries[0].Position(), entries[1:])}))

	index, err := archive.ReadIndex(testPartition, nil)
	require.NoError(t, err)
	head, _ := index.GetHead()
	require.Equal(t, entries[1].Position(), head.Position)
}

// The batches of a node without a lease list no partition, and so do not state until when one is complete.
func TestSweepKeepsTheLastBatchWithServedPartitionsUntilItExpires(t *testing.T) {
	now := int64(0)
	archive := New(NewMemoryStore(func() int64 { return now }), "cluster", 1)
	for sequence, served := range [][]model.PartitionID{{testPartition}, {testPartition}, nil, nil} {
		now += 10
		require.NoError(t, archive.PutBatch(1, 1, uint64(sequence), &LogHeader{Served: served}, nil))
	}
	sweepBatches := func(cutoff int64) (sequences []uint64) {
		require.NoError(t, archive.SweepBatches(&Sweep{Cutoff: cutoff}, 1, 0))
		batches, err := archive.listBatches(1)
		require.NoError(t, err)
		for _, batch := range batches {
			sequences = append(sequences, batch.key.Sequence)
		}
		return sequences
	}
	require.Equal(t, []uint64{1, 3}, sweepBatches(0))
	require.Equal(t, []uint64{3}, sweepBatches(now))
}
