package fault

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// maxBaseBytes bounds the undo data of operations that stay unsynced for longer than MaxLoseSynced.
// Beyond it the oldest become durable, as a kernel's writeback would make them.
const maxBaseBytes = 64 << 20

// compactUndoLog folds every segment that is too old for PowerCut.LoseSynced into the base. It returns
// the delay until the next segment expires, or 0 if there is none.
func (d device) compactUndoLog(now time.Duration) (time.Duration, error) {
	segments, err := d.listSegments()
	if err != nil {
		return 0, err
	}
	var delay time.Duration
	for index, s := range segments {
		if expiry := s.start + segmentSpan + MaxLoseSynced; expiry > now {
			segments, delay = segments[:index], expiry-now
			break
		}
	}
	if len(segments) == 0 || segments[len(segments)-1].isBase {
		return delay, nil
	}
	unsynced, err := d.collectUnsyncedRecords(segments)
	if err != nil {
		return 0, err
	}
	base := segments[len(segments)-1]
	base.isBase = true
	return delay, d.installBase(base, unsynced)
}

// collectUnsyncedRecords returns the newest records, up to maxBaseBytes and oldest first, that no sync
// within segments made durable.
func (d device) collectUnsyncedRecords(segments []segment) ([]record, error) {
	var unsynced []record
	var totalBytes int
	err := d.scanUndoLog(segments, math.MaxInt64, func(r record) error {
		// The records of one operation are kept or dropped together.
		if totalBytes < maxBaseBytes || r.sequence == unsynced[len(unsynced)-1].sequence {
			r.payload = slices.Clone(r.payload)
			unsynced = append(unsynced, r)
			totalBytes += recordHeaderSize + len(r.payload)
		}
		return nil
	})
	slices.Reverse(unsynced)
	return unsynced, err
}

// installBase atomically replaces the segments up to base.number, then removes what only they needed.
func (d device) installBase(base segment, records []record) error {
	var encoded []byte
	keptSequences := map[uint64]bool{}
	for _, r := range records {
		encoded = appendRecord(encoded, r)
		keptSequences[r.sequence] = true
	}
	temporaryPath, baseName := d.getStatePath("", "base.tmp"), base.formatName()
	if err := writeUnsynced(d, temporaryPath, encoded); err != nil {
		return err
	}
	if err := d.Rename(temporaryPath, d.getStatePath(undoDirectory, baseName)); err != nil {
		return err
	}
	nextName := segment{number: base.number + 1, isBase: true}.formatName()
	err := d.removeStateFiles(undoDirectory, func(name string) bool { return name < nextName && name != baseName })
	if err != nil {
		return err
	}
	return d.removeStateFiles(parkedDirectory, func(name string) bool {
		sequence, err := strconv.ParseUint(name, 16, 64)
		return err == nil && sequence>>sequenceCounterBits <= base.number && !keptSequences[sequence]
	})
}
