package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// drawReplicaRecords returns records of two replicas: mostly entries that extend a log, among repeated ones, checkpoints and truncations.
func drawReplicaRecords(t *rapid.T) (records []wal.Record) {
	var lastDecrees [2]model.Decree
	for index := range rapid.IntRange(1, 80).Draw(t, "recordCount") {
		partition, record := model.PartitionID(rapid.IntRange(0, 1).Draw(t, "partition")), wal.Record{LSN: wal.LSN(100 + index)}
		last, header := &lastDecrees[partition], model.LogHeader{}
		earlier := *last - min(*last, model.Decree(rapid.IntRange(0, 4).Draw(t, "distance")))
		switch kind := rapid.IntRange(0, 15).Draw(t, "kind"); kind {
		case 0, 1:
			header.State = &model.ReplicaState{Partition: partition, Manifest: &model.Manifest{Position: model.Position{Decree: earlier}}, Committed: earlier}
			if rapid.IntRange(0, 3).Draw(t, "replaces") == 0 {
				header.State.Replaced = &model.Manifest{}
			}
			if rapid.IntRange(0, 3).Draw(t, "isOlder") == 0 {
				record.LSN -= 50 // The side file has stored a newer state.
			}
		case 2:
			header.Truncation, *last = &model.Truncation{Partition: partition, Keep: earlier, Replaced: rapid.Bool().Draw(t, "replaced")}, earlier
		case 3:
			header.Committed = &model.CommittedPoint{Partition: partition, Decree: earlier}
		default:
			entry := model.Entry{Ballot: 1, Decree: *last + 1, Kind: model.EntrySet, Key: []byte{byte(index)}}
			if kind == 4 {
				entry.Decree, entry.Ballot = max(earlier, 1), model.Ballot(rapid.IntRange(1, 2).Draw(t, "ballot"))
				entry.Kind = rapid.SampledFrom([]model.EntryKind{model.EntrySet, model.EntryLost}).Draw(t, "entryKind")
			}
			header.Entry, *last = &model.EntryHeader{Partition: partition, Entry: entry, Committed: earlier}, max(*last, entry.Decree)
			if record.Damaged = kind == 5; !record.Damaged {
				record.Payload = bytes.Repeat([]byte{byte(index)}, rapid.SampledFrom([]int{1, replayChunkSize / 3, replayChunkSize}).Draw(t, "size"))
			}
		}
		record.Header = model.Append(nil, &header)
		records = append(records, record)
	}
	return records
}

// replayInto returns all that the replicas and the quarantine hold after replay.
func replayInto(t *rapid.T, replay func(*Node)) (contents []any) {
	n := newNode(&queueDriver{}, newTestOptions())
	require.NoError(t, n.openTables())
	defer n.Close()
	replay(n)
	for _, r := range n.replicas {
		r.FinishReplay(1000)
		contents = append(contents, r.CaptureEntries(1000)(r.AppendStateRecords(nil)), r.GetMemorySize())
	}
	for _, item := range n.quarantine.queue {
		contents = append(contents, item.name, model.Append(nil, item.data))
	}
	return contents
}

func TestQueuedReplayEqualsTheReplayOfEveryRecord(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		records := drawReplicaRecords(t)
		expected := replayInto(t, func(n *Node) {
			for _, record := range records {
				header, partition, err := new(headerDecoder).decodeRecord(record)
				require.NoError(t, err)
				n.getOrCreateReplica(partition).Replay(record, header)
			}
		})
		require.Equal(t, expected, replayInto(t, func(n *Node) {
			replayer := logReplayer{node: n, found: &diskFindings{}, waitForTables: func() error { return nil }}
			for _, record := range records {
				record.Header, record.Payload = bytes.Clone(record.Header), bytes.Clone(record.Payload)
				require.NoError(t, replayer.visitRecord(record))
				clear(record.Header) // The scan reuses its buffers.
				clear(record.Payload)
			}
			require.NoError(t, replayer.applyQueuedRecords())
		}))
	})
}
