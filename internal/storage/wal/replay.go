package wal

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Replay summarizes what ScanLog found.
type Replay struct {
	// LastLSN is the LSN before that of the next appended record.
	LastLSN LSN
	// UnidentifiedLoss means that both header copies of a prepared record are lost, so the visited
	// records have a hole.
	UnidentifiedLoss bool
	// DamageFound means that a sector of a retained frame is bad, even if no record was affected.
	DamageFound bool
	// BadSectorFound means that a sector is corrupt or unreadable, or that a retained frame lacks some of its
	// sectors. Unlike DamageFound, it is never the result of an older version of a file.
	BadSectorFound bool
	// ID distinguishes the log from every other.
	ID uint64
	// Loss is nil unless files are missing, truncated or replaced, and prepared records may be lost with them.
	Loss *LossError
	// Shortfall is nil unless the log ends below Expectation.MinLastLSN. The scan then disregards the expected end.
	Shortfall *LossError
}

// ScanOptions configures ScanLog.
type ScanOptions struct {
	Expected Expectation
	// ReadAheadCount is the number of files that goroutines read ahead of the visitor.
	ReadAheadCount int
}

// Scan is a log that has been read, and not changed.
type Scan struct{ replayer }

// ScanLog visits the side file's records and then every record from the cut on, in LSN order. The slices of a record
// are valid until the visitor returns.
func ScanLog(fs vfs.FS, options ScanOptions, visit func(Record) error) (*Scan, error) {
	scan := &Scan{replayer{fs: fs, visit: visit, expected: options.Expected, next: 1}}
	if err := scan.replayFiles(options.ReadAheadCount); err != nil {
		return nil, fmt.Errorf("read log: %w", err)
	}
	return scan, nil
}

type verdict int

const (
	// verdictIntact: all records are visited.
	verdictIntact verdict = iota
	// verdictDamaged: all records are visited, those with payload bytes in bad sectors as Damaged.
	verdictDamaged
	// verdictLost: the records before the hole in the table are visited, the others are an
	// unidentified loss, and the replay continues with the next frame.
	verdictLost
	// verdictTorn: the frame and all later frames are dropped.
	verdictTorn
)

// classifyFrame is the recovery decision table. provenPrepared means that some valid sector records a
// prepared LSN at or above the frame's last record. A frame without any valid sector is decided by
// the last two rows (see replayer.skipLostRecords).
//
// A sector of which one block still has its earlier content counts as unwritten.
//
//	frame sectors | table, from both copies | valid copy sector | provenPrepared | verdict
//	all valid     | complete                | any               | any            | intact
//	one unwritten | any                     | any               | no             | torn
//	some bad      | complete                | yes               | any            | damaged
//	some bad      | complete                | no                | yes            | damaged
//	some bad      | complete                | no                | no             | torn
//	some bad      | incomplete              | any               | yes            | lost
//	some bad      | incomplete              | any               | no             | torn
func classifyFrame(f *scannedFrame, provenPrepared bool) verdict {
	isTableComplete := f.getReadableTableLength() == f.tableLength
	switch {
	case !slices.Contains(f.dataValid, false):
		return verdictIntact
	case !provenPrepared && f.hasUnwrittenSector():
		return verdictTorn
	case isTableComplete && (provenPrepared || slices.Contains(f.copyValid, true)):
		return verdictDamaged
	case provenPrepared:
		return verdictLost
	default:
		return verdictTorn
	}
}

// replayer visits records and computes the state from which Open continues.
type replayer struct {
	Replay
	// inventory.prepared rises to the highest prepared LSN that any source records.
	*inventory
	fs       vfs.FS
	visit    func(Record) error
	expected Expectation
	queue    *scanQueue

	side     *scannedFile // nil before the first reclamation
	segments []*scannedFile
	// hasDamagedFrame means that a retained frame lacks a sector.
	hasDamagedFrame bool
	// isEndUnknown means that prepared records may have followed the last one that was found.
	isEndUnknown bool
	// zeroedFrameCount counts the retained frames that have a sector, or a required copy sector, that reads as unused.
	zeroedFrameCount int
	// sectorFaultCount counts the faults that bad sectors can explain.
	sectorFaultCount int
	// next is the ordinal of the next expected record.
	next LSN
	// tail is the retained frames that no sector proves to be prepared. Their copies may be incomplete without any damage.
	tail []*scannedFrame
}

func (r *replayer) replayFiles(readAheadCount int) (err error) {
	if r.inventory, err = takeInventory(r.fs, r.expected); err != nil {
		return err
	}
	sides, segments := selectFiles(r.files, kindSide), selectFiles(r.files, kindSegment)
	r.queue = newScanQueue(r.fs, r.inventory, slices.Concat(sides, segments), readAheadCount)
	defer r.queue.running.Wait()
	for _, name := range sides {
		if err := r.replaySideFile(name); err != nil {
			return err
		}
	}
	if err := r.replaySegments(len(segments)); err != nil {
		return err
	}
	if r.ID = r.queue.reader.id; r.ID != r.id && len(r.faults) == 0 && !r.isUnreadable {
		r.addFault("%s is missing", catalogPath)
	}
	r.BadSectorFound = r.hasDamagedFrame || slices.ContainsFunc(r.segments, (*scannedFile).hasBadSector)
	r.decideLoss(r.expected)
	r.LastLSN = r.next - 1
	return nil
}

// replaySideFile needs no torn-write rule: a side file gets its name only after it is synced.
func (r *replayer) replaySideFile(name fileName) error {
	file, frames, err := r.queue.takeNextFile()
	if err != nil || !r.checkFile(file) {
		r.next = max(name.cut, 1)
		r.reportLoss()
		return err
	}
	for _, f := range frames {
		if err := r.retainFrame(f, classifyFrame(f, true), true); err != nil {
			return err
		}
	}
	r.queue.buffers.releaseBuffer(file)
	r.skipLostRecords(LSN(name.recordCount))
	r.side, r.prepared, r.next = file, max(r.prepared, file.prepared), max(name.cut, 1)
	return nil
}

func (r *replayer) replaySegments(count int) error {
	// A frame stays undecided until a sector proves it prepared, or all segments are scanned.
	var undecided []*scannedFrame
	var sectorPrepared LSN
	for range count {
		file, frames, err := r.queue.takeNextFile()
		if err != nil {
			return err
		}
		if !r.checkFile(file) {
			continue
		}
		r.segments = append(r.segments, file)
		sectorPrepared = max(sectorPrepared, file.prepared)
		undecided = append(undecided, frames...)
		for len(undecided) > 0 && undecided[0].getLast() <= sectorPrepared {
			if err := r.retainFrame(undecided[0], classifyFrame(undecided[0], true), true); err != nil {
				return err
			}
			if len(undecided) == 1 || undecided[1].file != undecided[0].file {
				r.queue.buffers.releaseBuffer(undecided[0].file)
			}
			undecided[0], undecided = nil, undecided[1:]
		}
	}
	r.prepared = max(r.prepared, sectorPrepared)
	r.checkEnd(undecided)
	retained, _ := r.selectRetainedFrames(undecided, r.prepared)
	for _, f := range retained {
		result := classifyFrame(f, f.getLast() <= r.prepared)
		// Open rewrites a missing copy, so it is no damage.
		if err := r.retainFrame(f, result, false); err != nil {
			return err
		}
		if result != verdictLost {
			r.tail = append(r.tail, f)
		}
	}
	r.skipLostRecords(r.prepared)
	if r.hasUnreadableTail() {
		r.reportLoss()
	}
	r.checkSegmentEnds()
	return nil
}

// selectRetainedFrames returns the frames before the first torn one if the log is known to reach prepared, and their last record.
func (r *replayer) selectRetainedFrames(undecided []*scannedFrame, prepared LSN) (retained []*scannedFrame, last LSN) {
	last = r.next - 1
	for index, f := range undecided {
		if classifyFrame(f, f.getLast() <= prepared) == verdictTorn || f.first > max(last, prepared)+1 {
			return undecided[:index], last
		}
		last = max(last, f.getLast())
	}
	return undecided, last
}

// skipLostRecords advances past the prepared records up to last that no frame has supplied.
func (r *replayer) skipLostRecords(last LSN) {
	if r.next <= last {
		r.next = last + 1
		r.reportLoss()
	}
}

func (r *replayer) reportLoss() { r.UnidentifiedLoss, r.DamageFound = true, true }

// getTailSegments returns the segments from the last one with a retained frame, or all if there is none.
func getTailSegments(segments []*scannedFile) []*scannedFile {
	for i, file := range slices.Backward(segments) {
		if file.hasFrames() {
			return segments[i:]
		}
	}
	return segments
}

// hasUnreadableTail reports whether read errors hide both the next frame and its copy.
func (r *replayer) hasUnreadableTail() bool {
	return slices.ContainsFunc(getTailSegments(r.segments), func(file *scannedFile) bool {
		return slices.Contains(file.unreadable, file.gap.start) && slices.Contains(file.unreadable, file.gap.end-1)
	})
}

// retainFrame makes the frame part of its file, and visits its records unless they are below the cut.
func (r *replayer) retainFrame(f *scannedFrame, result verdict, needsCopy bool) error {
	f.file.markPrepared(f.frame)
	if f.getLast() < r.next {
		return nil
	}
	r.skipLostRecords(f.first - 1)
	r.hasDamagedFrame = r.hasDamagedFrame || result != verdictIntact
	isCopyZeroed := needsCopy && f.file.hasUnusedSector(f.copyStart, f.copyValid)
	if f.file.lacksLastCopy = isCopyZeroed && result == verdictIntact; isCopyZeroed || f.file.hasUnusedSector(f.dataStart, f.dataValid) {
		r.zeroedFrameCount++
	}
	if result != verdictIntact || needsCopy && slices.Contains(f.copyValid, false) {
		r.DamageFound, f.file.damaged = true, true
	}
	if err := r.visitRecords(f, result == verdictIntact); err != nil {
		return err
	}
	r.skipLostRecords(f.getLast())
	return nil
}

// visitRecords visits the frame's records from r.next until the readable part of the table ends.
func (r *replayer) visitRecords(f *scannedFrame, isIntact bool) error {
	table := f.content[:f.getReadableTableLength()]
	isSegment := f.file.name.kind == kindSegment
	payloadEnd := f.tableLength
	for ordinal := f.first; ordinal <= f.getLast(); ordinal++ {
		decoded, ok := decodeEntry(table)
		payloadStart := payloadEnd
		payloadEnd += decoded.payloadLength
		if !ok || payloadEnd > len(f.content) || isSegment && decoded.lsn != ordinal {
			return nil
		}
		table = table[decoded.getLength():]
		if ordinal < r.next {
			continue
		}
		record := Record{LSN: decoded.lsn, Header: decoded.header, Damaged: decoded.damaged}
		if payloadStart < payloadEnd {
			sectors := f.dataValid[payloadStart/f.format.getBodyLength() : f.format.countSectors(payloadEnd)]
			record.Damaged = !isIntact && slices.Contains(sectors, false)
			if !record.Damaged {
				record.Payload = f.content[payloadStart:payloadEnd:payloadEnd]
			}
		}
		if err := r.visit(record); err != nil {
			return err
		}
		r.next = ordinal + 1
	}
	return nil
}
