package wal

import (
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

// LossError reports files that lack, or may lack, prepared records for a reason other than bad sectors.
type LossError struct {
	// Causes has one sentence for each file.
	Causes []string
}

func (e *LossError) Error() string { return "the log has lost data: " + strings.Join(e.Causes, "; ") }

// checkFile records a fault for a file that is truncated or replaced. Bad sectors are no fault. It reports
// whether the file is still the log's.
func (r *replayer) checkFile(file *scannedFile) (isUsable bool) {
	name, isEmpty, sizeErr := file.name, len(file.valid) == 0, checkSize(file.name, file.size)
	switch {
	case isEmpty && file.foreignCount > 1:
		r.addFault("%s has the content of another file", name.getPath())
	case sizeErr != nil:
		r.addFault("%v", sizeErr)
		return !isEmpty
	case len(file.invalid) == name.sectorCount, isEmpty && name.recordCount > 0 && len(file.invalid)+len(file.unreadable) == 0:
		r.addFault("%s has none of its content", name.getPath())
	default:
		return true
	}
	return false
}

// checkHole records a fault if the records from r.next to last belong at the end of one of segments, and
// the sectors for them were never written. Such a segment is an older version, or its disk has lied.
func (r *replayer) checkHole(segments []*scannedFile, last LSN) {
	if last < r.next || last <= r.accepted || len(r.faults) > 0 {
		return
	}
	var paths []string
	for _, file := range getTailSegments(segments) {
		for _, index := range []int{file.gap.start, file.gap.end - 1} {
			if slices.Contains(file.unreadable, index) || slices.Contains(file.invalid, index) {
				return
			}
		}
		paths = append(paths, file.name.getPath())
	}
	if len(paths) == 0 {
		r.addFault("the file with the records from LSN %d to %d is missing", r.next, last)
	} else {
		r.addFault("%s is an older version, without the records from LSN %d to %d", strings.Join(paths, " or "), r.next, last)
	}
}

// decideLoss turns the faults into a LossError, unless every record that matters has been found intact.
func (r *replayer) decideLoss(expected Expectation) {
	if len(r.faults) == 0 || expected.IsEndKnown && !r.UnidentifiedLoss && !r.hasDamagedFrame {
		return
	}
	r.Loss = &LossError{Causes: r.faults}
	// One skipped LSN stands for the unknown records, so that each replay reports a loss until a Reclaim.
	r.skipLostRecords(r.next)
}
