package wal

import (
	iofs "io/fs"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// logFile is a segment or a side file.
type logFile struct {
	name fileName
	// gap is the range outside the prepared frames and their copies.
	gap gap
	// last is the LSN of the last record that was assigned to a segment, prepared or not.
	last LSN
	// damaged excludes a file with a bad sector from reuse. Log.reclaimMutex guards it.
	damaged bool
	// checkedCopyCount is the number of sectors of copies that HasLostFrames has found valid. Log.reclaimMutex guards it.
	checkedCopyCount int
	// checkedDataEnd is gap.start as of that check.
	checkedDataEnd int
	// inode is that of the file that this process has written or first seen under name, or 0. Log.mutex guards it.
	inode uint64
}

func newLogFile(name fileName) logFile { return logFile{name: name, gap: gap{0, name.sectorCount}} }

func (f *logFile) hasFrames() bool { return f.gap.start > 0 }

func (f *logFile) markPrepared(prepared frame) {
	f.gap, f.last = prepared.getGapAfter(), max(f.last, prepared.getLast())
}

// activeSegment is the segment that receives new frames.
type activeSegment struct {
	*logFile
	file vfs.File
	// unallocated is logFile.gap without the frame that is being committed.
	unallocated gap
}

// Log is an open log. Its methods are safe for concurrent use, except that Sync has one caller at a
// time and Close is the last call.
type Log struct {
	fs             vfs.FS
	maxSectorCount int
	id             uint64
	// accepted is catalog.accepted.
	accepted LSN
	// takenNumbers is the numbers of unrelated files, which no new file may have.
	takenNumbers []uint64
	// lastInheritedNumber is the last file number of earlier runs. Only their files can have sectors of zeros.
	lastInheritedNumber uint64

	// The lock order is reclaimMutex, allocationMutex, mutex.
	// reclaimMutex keeps Reclaim from removing a file that a Verification is reading.
	reclaimMutex sync.Mutex
	// uncheckedFiles is the rest of an interrupted pass of HasLostFrames. reclaimMutex guards it.
	uncheckedFiles []*logFile
	// allocationMutex serializes the changes to the catalog, so that spares are used in number order. It
	// guards the fields from catalogLayout to pendingRepair.
	allocationMutex sync.Mutex
	catalogLayout   vfs.MirrorLayout
	// catalogInfo and catalogData identify the catalog's file as the log last stored or read it.
	catalogInfo vfs.FileInfo
	catalogData []byte
	// free is the reclaimed files that can become spares, and obsolete is the files to remove. The stored
	// catalog may still list them until finishRetirement has succeeded.
	free, obsolete []fileName
	// pendingRepair is the writes of Open, until they have succeeded. A change also requires mutex.
	pendingRepair func() error

	// mutex guards the fields below. It is never held during a read, a write or a sync.
	mutex sync.Mutex
	// failure is the first I/O error. It is permanent.
	failure error
	// prepared <= written <= appended. Records up to written are assigned to frames.
	appended, written, prepared LSN
	// incoming receives appends.
	incoming batch
	// rotations is the ascending LSNs, above written, that must start a new segment.
	rotations []LSN
	side      *logFile
	// segments is the used segments in order. If active is not nil, it is the last of them.
	segments        []*logFile
	active          *activeSegment
	usedSectorCount int
	// spares is the empty segments.
	spares         []fileName
	lastFileNumber uint64
	// awaitedSectorCount is the size of the unwritten records while Sync waits for a spare, and otherwise 0.
	awaitedSectorCount int
	// peakBatchSectorCount is the measure of the write rate. It decays as segments fill.
	peakBatchSectorCount int
	// peakLiveSectorCount decays with each SetLiveSize.
	peakLiveSectorCount int
	// sideLiveSectorCount is the part of the side file that counted as live when it was written.
	sideLiveSectorCount int
	// spaceSectorCount is the argument of SetSpaceLimit, or 0.
	spaceSectorCount int
	// isDiskFull means that the last preallocation failed with ENOSPC.
	isDiskFull bool
	// isSuspended is set from Suspend until Resume.
	isSuspended bool
	// nextFormat is that of new frames. Files up to lastUnstampedNumber, which is 0 before EnableStamps, may have sectors without stamps.
	nextFormat          sectorFormat
	lastUnstampedNumber uint64

	commitState
}

// Append copies a record into the next group commit and returns its LSN. It never blocks on I/O: the
// caller bounds the amount of unprepared data. It panics if the record exceeds MaxRecordLength.
func (l *Log) Append(header, payload []byte) LSN {
	if err := checkRecordLength(header, payload); err != nil {
		panic(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appended++
	if l.failure == nil {
		l.incoming.addRecord(Record{LSN: l.appended, Header: header, Payload: payload})
	}
	return l.appended
}

// HasPending reports whether some appended record is not yet prepared.
func (l *Log) HasPending() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.prepared < l.appended
}

// HasSpare reports whether an empty segment can follow the active one, on a disk that is not known to be full.
func (l *Log) HasSpare() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.spares) > 0 && !l.isDiskFull
}

// Rotate directs later appends to a new segment. It returns a cut that covers every earlier record.
func (l *Log) Rotate() LSN {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cut := l.appended + 1
	if !slices.Contains(l.rotations, cut) {
		l.rotations = append(l.rotations, cut)
	}
	return cut
}

// Close releases the active segment without a sync. Records that are not prepared may be lost.
func (l *Log) Close() error {
	_ = l.recordFailure(iofs.ErrClosed)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.deactivateSegment()
}

// recordFailure makes the first error permanent and returns it.
func (l *Log) recordFailure(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil {
		l.failure = err
	}
	return l.failure
}

// takeFileNumber requires l.mutex.
func (l *Log) takeFileNumber() uint64 {
	for l.lastFileNumber++; slices.Contains(l.takenNumbers, l.lastFileNumber); {
		l.lastFileNumber++
	}
	return l.lastFileNumber
}

// addSegment requires l.mutex.
func (l *Log) addSegment(segment *logFile) {
	l.segments = append(l.segments, segment)
	l.usedSectorCount += segment.name.sectorCount
}

// deactivateSegment requires l.mutex.
func (l *Log) deactivateSegment() error {
	if l.active == nil {
		return nil
	}
	file := l.active.file
	l.active = nil
	return file.Close()
}
