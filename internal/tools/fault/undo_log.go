package fault

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	// A segment takes records until it reaches either limit.
	segmentSpan  = 5 * time.Second
	segmentBytes = 1 << 20
	// A sequence number is a segment number above a counter of this many bits.
	sequenceCounterBits = 32
)

// segment names one file of the undo log.
type segment struct {
	number uint64
	start  time.Duration
	isBase bool
}

func (s segment) formatName() string {
	extension := "segment"
	if s.isBase {
		extension = "base"
	}
	return fmt.Sprintf("%08x-%016x.%s", s.number, uint64(s.start), extension)
}

// listSegments returns the undo log's files, oldest first. Only the first can be a base.
func (d device) listSegments() ([]segment, error) {
	names, err := d.listState(undoDirectory)
	if err != nil {
		return nil, err
	}
	var segments []segment
	for _, name := range names {
		var number, start uint64
		var extension string
		if _, err := fmt.Sscanf(name, "%x-%x.%s", &number, &start, &extension); err != nil {
			return nil, fmt.Errorf("parse undo segment name %q: %w", name, err)
		}
		// An interrupted compaction leaves segments that its base has replaced.
		next := segment{number: number, start: time.Duration(start), isBase: extension == "base"}
		if next.isBase {
			segments = nil
		}
		if len(segments) == 0 || next.number > segments[0].number {
			segments = append(segments, next)
		}
	}
	return segments, nil
}

func (d device) readSegment(s segment) ([]record, error) {
	segmentPath := d.getStatePath(undoDirectory, s.formatName())
	data, err := vfs.ReadFile(d, segmentPath)
	if err != nil {
		return nil, err
	}
	records, err := decodeRecords(data)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", segmentPath, err)
	}
	return records, nil
}

// undoLog appends the records of one run of a process.
type undoLog struct {
	device device
	now    func() time.Duration
	// onNewSegment is called under mutex. The owner then schedules a compaction.
	onNewSegment func()

	// compactionMutex keeps a compaction from removing segments that are being read.
	compactionMutex sync.Mutex

	mutex        sync.Mutex
	current      segment
	file         vfs.File // nil if the next record starts a segment
	size         int64
	lastSequence uint64
	buffer       []byte
}

func openUndoLog(d device, now func() time.Duration, onNewSegment func()) (*undoLog, error) {
	segments, err := d.listSegments()
	if err != nil {
		return nil, err
	}
	log := &undoLog{device: d, now: now, onNewSegment: onNewSegment}
	if len(segments) > 0 {
		log.current = segments[len(segments)-1]
	}
	log.lastSequence = (log.current.number + 1) << sequenceCounterBits
	return log, nil
}

// getLastSequence returns a sequence number that separates earlier records from later ones.
func (l *undoLog) getLastSequence() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastSequence
}

// appendRecords stores the records of one operation, and returns their sequence number.
func (l *undoLog) appendRecords(records ...record) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.now()
	if l.file == nil || l.size >= segmentBytes || now >= l.current.start+segmentSpan {
		if err := l.startSegment(now); err != nil {
			return 0, err
		}
	}
	l.lastSequence++
	l.buffer = l.buffer[:0]
	for _, r := range records {
		r.sequence, r.time = l.lastSequence, now
		l.buffer = appendRecord(l.buffer, r)
	}
	if _, err := l.file.WriteAt(l.buffer, l.size); err != nil {
		// A partial record must stay the last of its segment.
		return 0, errors.Join(err, l.closeSegment())
	}
	l.size += int64(len(l.buffer))
	return l.lastSequence, nil
}

func (l *undoLog) startSegment(now time.Duration) error {
	if err := l.closeSegment(); err != nil {
		return err
	}
	next := segment{number: l.current.number + 1, start: now}
	file, err := l.device.Create(l.device.getStatePath(undoDirectory, next.formatName()))
	if err != nil {
		return err
	}
	l.current, l.file, l.size, l.lastSequence = next, file, 0, next.number<<sequenceCounterBits
	l.onNewSegment()
	return nil
}

// compactSegments runs compactUndoLog concurrently with appends. It reads the clock under mutex: a process that
// was paused inside appendRecords would otherwise resume writing to a segment that has expired.
func (l *undoLog) compactSegments() (delay time.Duration, err error) {
	l.mutex.Lock()
	now := l.now()
	if now >= l.current.start+segmentSpan {
		err = l.closeSegment()
	}
	l.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	l.compactionMutex.Lock()
	defer l.compactionMutex.Unlock()
	return l.device.compactUndoLog(now)
}

// listUnsyncedChanges returns, newest first, the content records of inode that no sync has made durable.
func (l *undoLog) listUnsyncedChanges(inode uint64) (records []record, err error) {
	l.compactionMutex.Lock()
	defer l.compactionMutex.Unlock()
	segments, err := l.device.listSegments()
	if err != nil {
		return nil, err
	}
	err = l.device.scanUndoLog(segments, math.MaxInt64, func(r record) error {
		if r.kind == kindContent && r.inode == inode {
			records = append(records, r)
		}
		return nil
	})
	return records, err
}

// closeSegment requires mutex, or that no operation is in progress.
func (l *undoLog) closeSegment() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	return file.Close()
}
