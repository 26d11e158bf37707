package wal

import (
	"fmt"
	"math"
)

// At most 1/maxSkippedDivisor of a segment stays unused to keep a batch in one frame.
const maxSkippedDivisor = 4

// commitState belongs to the caller of Sync.
type commitState struct {
	// outgoing is the former incoming batch, and unwritten is its suffix that is in no frame yet.
	outgoing, unwritten batch
	// failed is a step that a lack of space or memory interrupted. Its segment is nil if there is none.
	failed commitStep
	// unopened is a used spare that could not be opened, or nil.
	unopened *logFile
	writer   sectorWriter
	// format is Log.nextFormat as of the last step. A change requires Log.mutex.
	format sectorFormat
}

// commitStep is the I/O of one call of Sync.
type commitStep struct {
	segment  *activeSegment
	prepared LSN
	// frame describes records.
	frame   frame
	records batch
}

// Sync runs one group commit with one file sync: it writes a frame of appended records and the copy of its headers. It
// returns the LSN up to which records are prepared. The caller repeats it while HasPending is true.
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
	l.format = l.nextFormat
	l.takeIncomingRecords()
	if l.active != nil && l.unopened == nil && !l.prefersNextSegment() {
		step.records = l.unwritten.getPrefix(l.applyRotation(), l.active.unallocated.countUsableSectors(), l.format)
	}
	if step.records.recordCount > 0 {
		step.frame = l.active.unallocated.allocateFrame(l.written+1, step.records, l.format)
		l.unwritten.removePrefix(step.records)
		l.written, l.active.last = step.frame.getLast(), step.frame.getLast()
		step.segment = l.active
	} else if l.unwritten.recordCount > 0 {
		firstRecord := l.unwritten.getPrefix(1, math.MaxInt, l.format)
		requiredSectorCount = firstRecord.countRequiredSectors(l.format) + regionGap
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
	l.peakBatchSectorCount = max(l.peakBatchSectorCount, l.incoming.countRequiredSectors(l.format))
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
	requiredCount, usableCount := l.unwritten.countRequiredSectors(l.format), l.active.unallocated.countUsableSectors()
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
	file, header := step.segment.file, sectorHeader{step.segment.name.number, step.frame.dataStart, step.prepared, step.frame}
	if err := l.writer.writeSectors(file, header, step.records.table, step.records.payloads); err != nil {
		return err
	}
	header.index = step.frame.copyStart
	if err := l.writer.writeSectors(file, header, step.records.table, nil); err != nil {
		return err
	}
	return file.Sync()
}

func (l *Log) completeStep(step commitStep) (prepared LSN) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	step.segment.markPrepared(step.frame)
	l.prepared, l.failed = step.frame.getLast(), commitStep{}
	return l.prepared
}
