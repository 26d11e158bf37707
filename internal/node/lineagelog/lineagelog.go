// Package lineagelog stores a node's model.Lineage as records of its log. A record holds only the leaderships that have changed.
package lineagelog

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// maxRecordLeadershipCount keeps a record below 512 KiB.
const maxRecordLeadershipCount = 4096

// Log is a node's lineage. The zero Log is empty.
type Log struct {
	lineage model.Lineage
	// lastLSN is the newest record that has changed lineage.
	lastLSN wal.LSN
}

// Get returns the lineage, which the caller must not change.
func (l *Log) Get() *model.Lineage { return &l.lineage }

// Replace makes next the lineage, and passes its differences to appendRecord. A later end of the last leadership needs no record,
// because FinishReplay restores that.
func (l *Log) Replace(next model.Lineage, appendRecord func(*model.LogHeader) wal.LSN) {
	l.lineage.ExtendTo(next.GetEnd())
	if l.lineage.GetEnd() != next.GetEnd() || l.lineage.Last.LastBallot != next.Last.LastBallot {
		for _, header := range splitUpdate(next.GetUpdate(next.FindFork(&l.lineage))) {
			l.lastLSN = appendRecord(header)
		}
	}
	l.lineage = next
}

// splitUpdate returns the headers that store update. Each repeats the last leadership of its predecessor.
func splitUpdate(update *model.LineageUpdate) (headers []*model.LogHeader) {
	for start := 0; start == 0 || start+1 < len(update.Leaderships); start += maxRecordLeadershipCount - 1 {
		leaderships := update.Leaderships[start:min(start+maxRecordLeadershipCount, len(update.Leaderships))]
		headers = append(headers, &model.LogHeader{Lineage: &model.LineageUpdate{Offset: update.Offset + uint64(start), Leaderships: leaderships}})
	}
	return headers
}

// AppendRecords appends the records that a side file must hold.
func (l *Log) AppendRecords(records []wal.Record) []wal.Record {
	if l.lineage.IsEmpty() {
		return records
	}
	for _, header := range splitUpdate(l.lineage.GetUpdate(model.Revision{})) {
		records = append(records, wal.Record{LSN: l.lastLSN, Header: model.Append(nil, header)})
	}
	return records
}

// Replay applies the record at lsn. A side file comes first, and may be newer than the records after it. After a lost record,
// the lineage stays a prefix, which the next assignment completes.
func (l *Log) Replay(lsn wal.LSN, update *model.LineageUpdate) {
	if lsn >= l.lastLSN && l.lineage.ApplyUpdate(update) {
		l.lastLSN = lsn
	}
}

// FinishReplay extends the lineage to newest, the newest revision in the log.
func (l *Log) FinishReplay(newest model.Revision) { l.lineage.ExtendTo(newest) }
