package lineagelog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

func newLineage(leadershipCount uint64) model.Lineage {
	leaderships := make([]model.Leadership, leadershipCount)
	for index := range leadershipCount {
		base := model.GetLegacyBallotBase(index + 1)
		leaderships[index] = model.Leadership{
			Epoch: model.ServiceEpoch{Number: 1}, Term: index + 1, Stamp: ^index,
			FirstIndex: 10*index + 1, LastIndex: 10*index + 1, BallotBase: base, LastBallot: base,
		}
	}
	return model.NewLineage(leaderships)
}

// recordedLog is a Log and the records that it has appended.
type recordedLog struct {
	Log
	records []wal.Record
}

// storeLineage returns the size of the new records.
func (r *recordedLog) storeLineage(t *testing.T, next model.Lineage) (size int) {
	r.Replace(next, func(header *model.LogHeader) wal.LSN {
		record := wal.Record{LSN: wal.LSN(len(r.records) + 1), Header: model.Append(nil, header)}
		require.LessOrEqual(t, len(record.Header), wal.MaxRecordLength)
		r.records, size = append(r.records, record), size+len(record.Header)
		return record.LSN
	})
	return size
}

func requireReplay(t *testing.T, expected model.Lineage, records []wal.Record) {
	t.Helper()
	var replayed Log
	for _, record := range records {
		var header model.LogHeader
		require.NoError(t, model.Decode(record.Header, &header))
		replayed.Replay(record.LSN, header.Lineage)
	}
	replayed.FinishReplay(expected.GetEnd())
	require.Equal(t, expected.GetEnd(), replayed.Get().GetEnd())
	require.True(t, bytes.Equal(model.Append(nil, &expected), model.Append(nil, replayed.Get())))
}

func TestLongLineageIsStoredOnceAndThenByItsChanges(t *testing.T) {
	var log recordedLog
	lineage := newLineage(100_000)
	t.Log("bytes of the whole lineage:", log.storeLineage(t, lineage))
	end := lineage.GetEnd()
	end.Index++
	lineage.ExtendTo(end)
	require.Zero(t, log.storeLineage(t, lineage), "an entry")
	requireReplay(t, lineage, log.records)
	lineage.AddBallot(lineage.Last.BallotBase + 1)
	require.Less(t, log.storeLineage(t, lineage), 100, "a ballot")
	lineage.StartLeadership(model.Revision{Term: end.Term + 1, Index: end.Index + 1, Stamp: 7}, model.LeadershipStart{})
	require.Less(t, log.storeLineage(t, lineage), 200, "an election")
	requireReplay(t, lineage, log.records)
	requireReplay(t, lineage, log.AppendRecords(nil))
}

func TestReplayIgnoresRecordsThatAreOlderThanTheSideFile(t *testing.T) {
	var log recordedLog
	omitted := newLineage(10_000)
	log.storeLineage(t, omitted)
	kept, omittedCount := omitted.GetPrefix(omitted.GetLeadership(5).GetLastRevision()), len(log.records)
	kept.StartLeadership(model.Revision{Term: 1, Index: 1, Stamp: 7}, model.LeadershipStart{Epoch: model.ServiceEpoch{Number: 2}})
	log.storeLineage(t, kept)
	requireReplay(t, kept, log.records)
	requireReplay(t, kept, append(log.AppendRecords(nil), log.records[:omittedCount]...))
}

func TestLostRecordLeavesAPrefix(t *testing.T) {
	var log recordedLog
	log.storeLineage(t, newLineage(3*maxRecordLeadershipCount))
	requireReplay(t, newLineage(maxRecordLeadershipCount), slices.Delete(log.records, 1, 2))
}
