package wal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Expectation is what the caller knows of the log from another source.
type Expectation struct {
	// ID is the Replay.ID of an earlier Open, or 0 if it is unknown.
	ID uint64
	// MustExist means that an earlier Open has succeeded.
	MustExist bool
	// MinLastLSN is an LSN that was prepared.
	MinLastLSN LSN
	// IsEndKnown means that the caller has acted on no record above MinLastLSN.
	IsEndKnown bool
}

// LossError reports files that lack, or may lack, prepared records for a reason other than a few bad sectors.
type LossError struct {
	// Causes has one sentence for each file.
	Causes []string
	// MayBeBadSectors means that each of the files is mostly unreadable, or is a side file without a valid sector.
	MayBeBadSectors bool
}

func (e *LossError) Error() string { return "the log has lost data: " + strings.Join(e.Causes, "; ") }

// checkFile records a fault for a file that is truncated, replaced or mostly unreadable. A few bad sectors are no fault. It
// reports whether the file is still the log's.
func (r *replayer) checkFile(file *scannedFile) (isUsable bool) {
	name, isEmpty, sizeErr := file.name, len(file.valid) == 0, checkSize(file.name, file.size)
	switch {
	case isEmpty && file.foreignCount > 1:
		r.addFault("%s has the content of another file", name.getPath())
	case sizeErr != nil:
		r.addFault("%v", sizeErr)
		return !isEmpty
	case file.isMostlyUnreadable():
		r.addFault("%s has %d unreadable sectors of %d", name.getPath(), len(file.unreadable), name.sectorCount)
		r.sectorFaultCount++
		return true
	case len(file.invalid) == name.sectorCount, isEmpty && name.recordCount > 0 && !file.hasBadSector():
		r.addFault("%s has none of its content", name.getPath())
		if name.kind == kindSide {
			r.sectorFaultCount++
		}
	default:
		return true
	}
	return false
}

// checkSegmentEnds records a fault for a segment that lacks more of its last frames than bad sectors explain. One missing
// sector is no fault, because a frame and its copy that read as zeros look the same. Each bad sector after the last frame
// explains one more, and so does each frame elsewhere that shows the disk to zero sectors.
func (r *replayer) checkSegmentEnds() {
	for _, file := range r.segments {
		expected := r.frameSectorCounts[file.name.number]
		explainedCount := 1 + file.countBadSectors(file.gap.start, file.gap.end) + r.zeroedFrameCount
		if file.lacksLastCopy {
			explainedCount-- // A version from a running log lacks that copy.
		}
		if r.UnidentifiedLoss && expected-file.gap.start > explainedCount {
			r.addFault("%s is an older version, with %d sectors of frames, expected at least %d",
				file.name.getPath(), file.gap.start, expected)
		}
	}
}

// checkEnd takes the expected end as prepared if the log reaches it, and otherwise sets Shortfall.
func (r *replayer) checkEnd(undecided []*scannedFrame) {
	minLastLSN := r.expected.MinLastLSN
	_, last := r.selectRetainedFrames(undecided, max(r.prepared, minLastLSN))
	if minLastLSN <= max(last, r.accepted) {
		r.prepared = max(r.prepared, minLastLSN)
		return
	}
	paths := []string{directory}
	for _, file := range slices.Backward(getTailSegments(r.segments)) {
		paths = slices.Insert(paths, 0, file.name.getPath())
	}
	r.Shortfall = &LossError{Causes: []string{fmt.Sprintf(
		"the log ends at LSN %d, expected at least %d, so %s is an older version or the disk has lost writes",
		last, minLastLSN, strings.Join(paths, " or "))}}
	r.expected.IsEndKnown = false
}

// decideLoss turns the faults into a LossError, unless every record that matters has been found intact. Without a
// catalog, a missing segment is no fault, so only the caller can show where the log ended.
func (r *replayer) decideLoss(expected Expectation) {
	if len(r.faults) > 0 && (!expected.IsEndKnown || r.UnidentifiedLoss || r.hasDamagedFrame) {
		r.Loss = &LossError{Causes: r.faults}
	}
	if r.Loss != nil {
		r.Loss.MayBeBadSectors = r.sectorFaultCount == len(r.faults)
	}
	if r.isEndUnknown = r.Loss != nil || r.isUnreadable && !expected.IsEndKnown || r.hasUnreadableTail(); r.isEndUnknown {
		// One skipped LSN stands for the unknown records, so that each replay reports a loss until a Reclaim.
		r.skipLostRecords(r.next)
	}
}

// ReplaceExpectation is for a caller whom the records have shown that ScanOptions.Expected was out of date. The faults
// that its end has excused count again, unless the log reaches a known end in expected.
func (s *Scan) ReplaceExpectation(expected Expectation) {
	if expected.IsEndKnown = expected.IsEndKnown && s.LastLSN >= expected.MinLastLSN; !s.isEndUnknown {
		s.decideLoss(expected)
		s.LastLSN = s.next - 1
	}
}

// DeclareLoss sets Loss for a cause that only the caller can see.
func (s *Scan) DeclareLoss(cause string) {
	s.faults = append(s.faults, cause)
	s.decideLoss(Expectation{})
	s.LastLSN = s.next - 1
}

// AcceptShortfall makes a Shortfall a Loss, so that the log reports it until a Reclaim, and no later scan finds it short again.
func (s *Scan) AcceptShortfall() {
	if s.Shortfall != nil {
		s.Loss, s.isEndUnknown = cmp.Or(s.Loss, s.Shortfall), true
		s.skipLostRecords(s.expected.MinLastLSN)
		s.LastLSN = s.next - 1
	}
}
