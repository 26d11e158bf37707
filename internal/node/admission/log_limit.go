package admission

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	// The limit applies for congestionLifetime after a group commit of slowCommitDuration. The rate of shorter commits is that of
	// the clients, and not that of the disk.
	slowCommitDuration = 250 * time.Millisecond
	// logTimeoutShare is the share of a write's timeout in which the log must commit its backlog. The write then waits for
	// the logs of the mark holders, and each log also writes its new segments.
	logTimeoutShare = 0.125
	// minLogBacklog is admitted whatever the rate, which a disk with a high latency cannot show with less.
	minLogBacklog = 256 << 10
	// Each group commit multiplies the weight of the earlier ones by commitWeightDecay.
	commitWeightDecay = 0.75
)

// uncommittedRecord is a record of the log with its payload's size.
type uncommittedRecord struct {
	lsn  wal.LSN
	size int64
}

// LogLimit bounds the bytes that await the log of a node whose disk is slow. A Controller cannot: it reacts only after its window,
// and sees one partition. The zero value admits every write.
type LogLimit struct {
	// uncommitted is in LSN order, and backlogBytes is the sum of its sizes.
	uncommitted  []uncommittedRecord
	backlogBytes int64
	// committedBytes and commitSeconds are weighted sums over the group commits.
	committedBytes, commitSeconds float64
	slowUntil                     time.Duration
}

// AddRecord notes the append of the record lsn, whose payload has size bytes.
func (l *LogLimit) AddRecord(lsn wal.LSN, size int64) {
	l.uncommitted, l.backlogBytes = append(l.uncommitted, uncommittedRecord{lsn, size}), l.backlogBytes+size
}

// CommitRecords notes a group commit of the records up to through, which has taken duration.
func (l *LogLimit) CommitRecords(through wal.LSN, duration, now time.Duration) {
	count, size := 0, int64(0)
	for ; count < len(l.uncommitted) && l.uncommitted[count].lsn <= through; count++ {
		size += l.uncommitted[count].size
	}
	if duration >= slowCommitDuration {
		l.slowUntil = now + congestionLifetime
	}
	l.committedBytes = l.committedBytes*commitWeightDecay + float64(size)
	l.commitSeconds = l.commitSeconds*commitWeightDecay + duration.Seconds()
	l.uncommitted, l.backlogBytes = slices.Delete(l.uncommitted, 0, count), l.backlogBytes-size
}

// AdmitWrite reports whether the log may take a write whose client waits for timeout from now. The running group commit has
// taken commitWait so far, and hasSpare tells whether the log has an empty segment.
func (l *LogLimit) AdmitWrite(timeout, commitWait, now time.Duration, hasSpare func() bool) bool {
	allowed := time.Duration(logTimeoutShare * float64(timeout))
	switch {
	case l.backlogBytes <= minLogBacklog:
		return true
	case commitWait > max(allowed, slowCommitDuration): // The rate is outdated.
		return false
	case now >= l.slowUntil:
		return true
	default:
		// The writes of a new segment take turns with the commits. Larger commits would fill the last segment first, and then
		// wait for the whole new one.
		return hasSpare() && float64(l.backlogBytes)*l.commitSeconds <= l.committedBytes*allowed.Seconds()
	}
}
