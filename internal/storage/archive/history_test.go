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
