package wal

import (
	"fmt"
	"math"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// At most 1/maxSkippedDivisor of a segment stays unused to keep a batch in one frame.
const maxSkippedDivisor = 4

// commitState belongs to the caller of Sync.
type commitState struct {
	// outgoing is the former incoming batch, and unwritten is its suffix that is in no frame yet.
	outgoing, unwritten batch
	// synced is the frame of the previous step, whose copy is not written yet. It is in the active
	// segment, and its recordCount is zero if there is none.
	synced      frame
	syncedTable []byte
	// failed is a step that a lack of space or memory interrupted. Its segment is nil if there is none.
	failed commitStep
	// unopened is a used spare that could not be opened, or nil.
	unopened *logFile
	writer   sectorWriter
}

// commitStep is the I/O of one call of Sync.
type commitStep struct {
	segment  *activeSegment
	prepared LSN
	// frame describes records. Its recordCount is zero if the step writes only a copy.
	frame   frame
	records batch
}

// Sync runs one group commit step with one file sync: it writes the header copies of the previous
// step's records, and the records that were appended since. It returns the LSN up to which records
// are prepared. The caller repeats it while HasPending is true.
//
// An error is permanent unless it matches ErrNoSpace.
func (l *Log) Sync() (prepared LSN, err error) {
	for {
		step, requiredSectorCount, err := l.planStep()
		if err == nil && requiredSectorCount > 0 {
			if err = l.activateSpare(requiredSectorCount); err == nil {
				continue
			}
			err = l.classifyError(fmt.Errorf("start log segment: %w", err))
		}
		if err != nil || step.segment == nil {
			return step.prepared, err
		}
		if err := l.writeStep(step); err != nil {
			// Linux marks the pages of a failed sync as clean, so the next call writes them again.
			l.failed = step
			return step.prepared, l.classifyError(fmt.Errorf("commit to %s: %w", step.segment.name.getPath(), err))
		}
		return l.completeStep(step), nil
	}
}

// planStep assigns unwritten records to a frame. If nothing can be written to the active segment, it
// returns a step without a segment, and the sector count that the next record requires, if any.
//
// A frame and its copy share a segment, and the next segment starts only after that copy is synced.
func (l *Log) planStep() (step commitStep, requiredSectorCount int, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	step.prepared = l.prepared
	if l.failure != nil {
		return step, 0, l.failure
	}
	if l.refusesWrites() {
		return step, 0, errSuspended
	}
	if l.failed.segment != nil {
		return l.failed, 0, nil
	}
	l.takeIncomingRecords()
	if l.active != nil && l.unopened == nil && !l.prefersNextSegment() {
		step.records = l.unwritten.getPrefix(l.applyRotation(), l.active.unallocated.countUsableSectors())
	}
	if step.records.recordCount > 0 {
		step.frame = l.active.unallocated.allocateFrame(l.written+1, step.records)
		l.unwritten.removePrefix(step.records)
		l.written, l.active.last = step.frame.getLast(), step.frame.getLast()
	}
	if l.written > l.prepared {
		step.segment = l.active
	} else if l.unwritten.recordCount > 0 {
		firstRecord := l.unwritten.getPrefix(1, math.MaxInt)
		requiredSectorCount = firstRecord.countRequiredSectors() + regionGap
	}
	return step, requiredSectorCount, nil
}

// takeIncomingRecords makes the appended records unwritten. They join the rest of a split batch if both fit one frame, since a
// frame for that rest alone would delay them by one sync. It requires l.mutex.
func (l *Log) takeIncomingRecords() {
	hasRest := l.unwritten.recordCount > 0
	if l.incoming.recordCount == 0 || hasRest && l.unwritten.getLength()+l.incoming.getLength() > maxFrameLength {
		return
	}
	l.peakBatchSectorCount = max(l.peakBatchSectorCount, l.incoming.countRequiredSectors())
	l.outgoing.clearRecords()
	if hasRest {
		l.outgoing.addRecords(l.unwritten)
		l.outgoing.addRecords(l.incoming)
		l.incoming.clearRecords()
	} else {
		l.incoming, l.outgoing = l.outgoing, l.incoming
	}
	l.unwritten = l.outgoing
}

// prefersNextSegment reports whether the unwritten records skip the active segment's last sectors, because a split would cost
// one more sync. A log that lacks a spare uses every sector. It requires l.mutex.
func (l *Log) prefersNextSegment() bool {
	requiredCount, usableCount := l.unwritten.countRequiredSectors(), l.active.unallocated.countUsableSectors()
	return requiredCount > usableCount && usableCount <= l.active.name.sectorCount/maxSkippedDivisor &&
		len(l.spares) >= spareCount && requiredCount+regionGap <= l.spares[0].sectorCount
}

// applyRotation returns how many more records the active segment may receive. It requires l.mutex.
func (l *Log) applyRotation() int {
	if len(l.rotations) > 0 && l.rotations[0] == l.written+1 && l.active.unallocated.start == 0 {
		l.rotations = l.rotations[1:]
	}
	if len(l.rotations) == 0 {
		return math.MaxInt
	}
	return int(l.rotations[0] - l.written - 1)
}

// writeStep makes step durable in a file that the next start will find.
func (l *Log) writeStep(step commitStep) error {
	if err := l.writeStepSectors(step); err != nil {
		return err
	}
	return l.restoreSegmentName(step.segment)
}

func (l *Log) writeStepSectors(step commitStep) error {
	file, number := step.segment.file, step.segment.name.number
	copyHeader := sectorHeader{number, l.synced.copyStart, step.prepared, l.synced}
	frameHeader := sectorHeader{number, step.frame.dataStart, step.prepared, step.frame}
	switch {
	case step.frame.recordCount == 0:
		return vfs.WriteDurablyAt(file, l.writer.encodeSectors(copyHeader, l.syncedTable, nil), convertToBytes(copyHeader.index))
	case l.synced.recordCount == 0:
		sectors := l.writer.encodeSectors(frameHeader, step.records.table, step.records.payloads)
		return vfs.WriteDurablyAt(file, sectors, convertToBytes(frameHeader.index))
	}
	if err := l.writer.writeSectors(file, copyHeader, l.syncedTable, nil); err != nil {
		return err
	}
	if err := l.writer.writeSectors(file, frameHeader, step.records.table, step.records.payloads); err != nil {
		return err
	}
	return file.Sync()
}

func (l *Log) completeStep(step commitStep) (prepared LSN) {
	l.syncedTable = append(l.syncedTable[:0], step.records.table...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.synced.recordCount > 0 {
		l.prepared = l.synced.getLast()
		step.segment.markPrepared(l.synced)
	}
	l.synced, l.failed = step.frame, commitStep{}
	return l.prepared
}

// GetSynced returns the last record whose frame has been synced. A power cut does not tear it, although it may not be prepared.
func (l *Log) GetSynced() LSN {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.synced.recordCount == 0 {
		return l.prepared
	}
	return l.synced.getLast()
}
