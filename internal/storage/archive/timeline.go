package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The times of entries are those of wall clocks, so they can fall. The archive does not tell which side of such a step was wrong:
// the clocks may have been ahead before it, or behind after it.
//
// Invariant: a time selects a position only if neither entry beside that position is out of order. Otherwise the caller gets the step.

// clockTolerance is the fall of the times that counts as the error of correct clocks.
const clockTolerance = int64(3 * time.Second)

// ClockStep is a fall of the times in a partition's history, in Unix nanoseconds.
type ClockStep struct{ From, To int64 }

// StepSide tells on which side of a ClockStep a time was read. The zero value is unknown.
type StepSide string

// Sides of a ClockStep.
const (
	BeforeStep StepSide = "before"
	AfterStep  StepSide = "after"
)

// Cut is the end of the entries that precede a time.
type Cut struct {
	Through model.Decree
	// Step is nil unless the time is ambiguous. Through then depends on the StepSide, and is that of BeforeStep without one.
	Step *ClockStep
}

// timeSample is the time of the entry at decree, or the highest of an unread extent that ends there.
type timeSample struct {
	decree model.Decree
	time   int64
}

// timeline is in decree order.
type timeline []timeSample

// LocateTime returns the cut at maxTime, which may be Latest. It reads the entries near the cut, and with a Step and a side all of them.
func (x *Index) LocateTime(maxTime int64, side StepSide) (Cut, error) {
	if maxTime == Latest {
		return Cut{Through: maxDecree}, nil
	}
	samples, err := x.readTimeline(maxTime, false)
	cut := samples.findCut(maxTime, x.current.Load().statedEnds)
	if err != nil || cut.Step == nil || side == "" {
		return cut, err
	}
	samples, err = x.readTimeline(maxTime, true)
	if side == BeforeStep {
		cut.Through = samples.findCut(maxTime, x.current.Load().statedEnds).Through
		return cut, err
	}
	cut.Through = 0
	for _, sample := range samples {
		if sample.time <= maxTime {
			cut.Through = sample.decree
		}
	}
	return cut, err
}

func (x *Index) readTimeline(maxTime int64, readsAll bool) (timeline, error) {
	for {
		h := x.current.Load()
		samples, damaged, err := h.readSamples(maxTime, readsAll)
		if damaged == nil {
			return samples, err
		} else if err := x.reloadWithout(h, map[location]bool{damaged.getLocation(): true}); err != nil {
			return nil, err
		}
	}
}

// readSamples reads the extent with the first entry after maxTime, and both its neighbors. It ends at a damaged one.
func (h *history) readSamples(maxTime int64, readsAll bool) (samples timeline, damaged *extent, err error) {
	for _, checkpoint := range h.checkpoints {
		samples = append(samples, timeSample{checkpoint.key.Position.Decree, checkpoint.key.Time})
	}
	first, last := slices.IndexFunc(h.extents, func(e extent) bool { return e.time > maxTime }), len(h.extents)
	if first < 0 {
		first = len(h.extents)
	}
	for index := range h.extents {
		source := &h.extents[index]
		if !readsAll && (index < first-1 || index > last) {
			samples = append(samples, timeSample{source.last.Decree, source.time})
			continue
		}
		_, entries, err := h.readExtent(source)
		if IsDamage(err) {
			return nil, source, nil
		} else if err != nil {
			return nil, nil, err
		}
		for entryIndex := range entries {
			entry := &entries[entryIndex]
			if samples = append(samples, timeSample{entry.Decree, entry.Time}); entry.Time > maxTime {
				last = min(last, index+1)
			}
		}
	}
	slices.SortStableFunc(samples, func(a, b timeSample) int { return cmp.Compare(a.decree, b.decree) })
	return slices.DeleteFunc(samples, func(sample timeSample) bool { return sample.time == 0 }), nil, nil
}

// findCut ends before the first sample after maxTime, or before the step that the preceding sample follows.
func (t timeline) findCut(maxTime int64, stated []statedEnd) Cut {
	cut, next := Cut{Through: maxDecree}, slices.IndexFunc(t, func(sample timeSample) bool { return sample.time > maxTime })
	if next < 0 {
		next = len(t)
	} else {
		cut = Cut{max(t[next].decree, 1) - 1, t[next:].findStepAfterStart(maxTime, stated)}
	}
	if earlier, isBehind := t[:next].findStepBeforeEnd(maxTime, stated); isBehind {
		return earlier
	}
	return cut
}

// findStepAfterStart returns a step by which an entry of t, whose first sample is after maxTime, may precede maxTime.
func (t timeline) findStepAfterStart(maxTime int64, stated []statedEnd) *ClockStep {
	first, highest := t[0], t[0].time
	for _, sample := range t {
		if highest = max(highest, sample.time); sample.time < first.time-clockTolerance || sample.time <= maxTime && sample.time < highest-clockTolerance {
			return &ClockStep{highest, sample.time}
		}
	}
	for _, end := range stated {
		if end.validDecree >= first.decree && end.time < first.time-clockTolerance {
			return &ClockStep{first.time, end.time}
		}
	}
	return nil
}

// findStepBeforeEnd returns the cut at a step by which the last entry of t, which has no sample after maxTime, may follow maxTime.
func (t timeline) findStepBeforeEnd(maxTime int64, stated []statedEnd) (Cut, bool) {
	for index, sample := range slices.Backward(t) {
		last := t[len(t)-1]
		if sample.time <= last.time+clockTolerance {
			continue
		}
		// A later batch may show that the clocks had passed the step again by maxTime.
		hasCaughtUp := slices.ContainsFunc(stated, func(end statedEnd) bool {
			return end.validDecree >= last.decree && sample.time <= end.time && end.time <= maxTime
		})
		return Cut{sample.decree, &ClockStep{sample.time, t[index+1].time}}, !hasCaughtUp
	}
	return Cut{}, false
}
