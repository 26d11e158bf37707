package backlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
)

func FuzzReplayReturnsTheStoredEntriesOrNone(f *testing.F) {
	entry := model.Entry{Ballot: 1, Decree: 1, Key: []byte("key"), Value: []byte("value")}
	entry.Digest = entry.ComputeDigest(7, model.Digest{})
	record := EncodeRecords([]replica.ReleasedEntries{{Partition: 7, Entries: []model.Entry{entry}}}, false)[0]
	var header model.LogHeader
	require.NoError(f, model.Decode(record.Header, &header))
	replayPayload := func(payload []byte) []replica.ReleasedEntries {
		var replay Replay
		replay.ReplayRecord(header.Backlog, payload)
		return new(replay.BuildBacklog()).ListItems()
	}
	require.Len(f, replayPayload(record.Payload), 1)
	for index := range record.Payload {
		damaged := append([]byte(nil), record.Payload...)
		damaged[index] ^= 1
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, replayed := range replayPayload(payload) {
			require.Len(t, replayed.Entries, 1)
			require.Equal(t, entry.Value, replayed.Entries[0].Value)
		}
	})
}
