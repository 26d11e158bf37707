package recovery

import "github.com/pinecrest-freight/salvor/internal/model"

// MaxLostRangeCount bounds Loss.Entries. Further damage ends the best copy.
const MaxLostRangeCount = 256

// readableHistory is a history whose every entry, except those of skipped, is intact on some survivor.
type readableHistory struct {
	end model.Position
	// time is at or before the timestamp of the entry at end.
	time int64
	// source is the survivor that holds the entry at end.
	source  model.NodeID
	skipped []model.DecreeRange
}

// findReadableHistory extends the newest checkpoint with intact entries of any survivor. It skips none.
func findReadableHistory(survivors []Survivor) readableHistory {
	var history readableHistory
	for index, survivor := range survivors {
		if index == 0 || survivor.Checkpoint.Decree > history.end.Decree {
			history = readableHistory{end: survivor.Checkpoint, time: survivor.CheckpointTime, source: survivor.Member.Node}
		}
	}
	return history.extend(survivors, 0)
}

// extend returns the longest continuation of h. It skips the decrees below skipLimit that are damaged on every survivor.
func (h readableHistory) extend(survivors []Survivor, skipLimit model.Decree) readableHistory {
	for {
		donor, span, previous := findNextIntactSpan(survivors, h.end.Decree)
		if span == nil {
			return h
		}
		if previous > h.end.Decree {
			if previous >= skipLimit || !donor.CanSkipDamage || len(h.skipped) == MaxLostRangeCount {
				return h
			}
			h.skipped = append(h.skipped, model.DecreeRange{First: h.end.Decree + 1, Last: previous})
		}
		h.end, h.time, h.source = span.Last, donor.getTimeAtOrBefore(span.Last.Decree), donor.Member.Node
	}
}

// findNextIntactSpan returns the intact span with the lowest decree above end, or nil, and the decree that precedes that one.
func findNextIntactSpan(survivors []Survivor, end model.Decree) (donor *Survivor, next *model.Span, nextPrevious model.Decree) {
	for index := range survivors {
		survivor := &survivors[index]
		previous := max(end, survivor.Checkpoint.Decree)
		for spanIndex := range survivor.Spans {
			span := &survivor.Spans[spanIndex]
			if !span.Damaged && end < span.Last.Decree && (next == nil || previous < nextPrevious) {
				donor, next, nextPrevious = survivor, span, previous
			}
			previous = max(end, span.Last.Decree)
		}
	}
	return donor, next, nextPrevious
}
