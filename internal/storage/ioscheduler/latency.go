package ioscheduler

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// Slots divide the wall time. Each yields one p99, once minSampleCount samples have gathered.
	slotDuration                   = 250 * time.Millisecond
	minSampleCount, maxSampleCount = 20, 1 << 14
	// One slot in frequentPausePeriod is a pause while the limit holds work back, and otherwise one in rarePausePeriod.
	frequentPausePeriod, rarePausePeriod = 16, 128
	// The writes that end in the first pauseSettleTime of a pause may have met background work.
	pauseSettleTime = 60 * time.Millisecond
	// The baseline is the highest p99 of the last quietSlotCount slots without work. The node keeps recentSlotCount of any slots.
	quietSlotCount, recentSlotCount = 3, 16

	// The limit starts at initialLimit, and returns there while it is unused.
	minLimit, initialLimit = 4 << 20, 8 << 20
	// A slot that uses half of the limit multiplies it by rampFactor until the first decrease, and then by increaseFactor.
	// The second and each further slot above the budget in a row multiply it by decreaseFactor, so one stall changes nothing.
	rampFactor, increaseFactor, decreaseFactor = 1.4, 1.04, 0.85
)

// slotInput is the node's state at the end of a slot.
type slotInput struct {
	now, wallTime time.Duration
	// backgroundBytes is the total of the busier direction's paced blocks and of the other work.
	backgroundBytes int64
	latencyFactor   float64
	// mayPause is clear while work runs that no pause would stop.
	hasLiveWrites, mayPause bool
}

// latencyLoop finds the rate of background work at which the write p99 stays within a multiple of its baseline. It covers the
// costs that form no standing queue, such as the use of the processors, and the wait for single requests at the disk.
//
// It tells those costs from other latency by experiment: the work pauses now and then, and the p99 in the pauses is the baseline.
type latencyLoop struct {
	// limit is in bytes per second, and limitAtPause its highest value since the last pause.
	limit, limitAtPause float64
	isRamping           bool
	// start began the current slot.
	start      slotInput
	slotEndsAt time.Duration
	isPaused   bool
	// boundAt is the end of the last slot in which the limit held work back.
	boundAt time.Duration
	// samples holds the latencies of the slot. quiet and busy collect those of earlier slots until they suffice for a p99.
	samples, quiet, busy  []time.Duration
	quietP99s, recentP99s []time.Duration
	// verdicts has a bit for each of the last slots with work, set if it exceeded the budget. The newest is the lowest.
	verdicts uint8
}

func newLatencyLoop() latencyLoop { return latencyLoop{limit: initialLimit, isRamping: true} }

func (l *latencyLoop) addSample(now, latency time.Duration) {
	if len(l.samples) < maxSampleCount && (!l.isPaused || now >= l.start.now+pauseSettleTime) {
		l.samples = append(l.samples, max(latency, 1))
	}
}

// getPauseEnd returns the time before which the limited work must wait.
func (l *latencyLoop) getPauseEnd() time.Duration {
	if l.isPaused {
		return l.slotEndsAt
	}
	return 0
}

// getRecentP99 returns the median of the recent slots, which one outage does not move, or 0 without any.
func (l *latencyLoop) getRecentP99() time.Duration {
	if len(l.recentP99s) < quietSlotCount {
		return 0
	}
	return slices.Sorted(slices.Values(l.recentP99s))[len(l.recentP99s)/2]
}

// isOverBudget reports whether most of the recent slots with work exceeded the budget.
func (l *latencyLoop) isOverBudget() bool { return bits.OnesCount8(l.verdicts) > 4 }

// exceedsBudget bounds the baseline by the recent slots, since that of a past overload could otherwise last for minutes.
func (l *latencyLoop) exceedsBudget(p99 time.Duration, latencyFactor float64) bool {
	if len(l.quietP99s) == 0 || latencyFactor == 0 {
		return false
	}
	return float64(p99) > latencyFactor*float64(slices.Max(l.quietP99s))
}

func (l *latencyLoop) endSlot(end slotInput) {
	rate := float64(end.backgroundBytes-l.start.backgroundBytes) / max(end.now-l.start.now, 1).Seconds()
	switch {
	case !end.hasLiveWrites:
		l.limit, l.isRamping, l.verdicts, l.samples, l.recentP99s = initialLimit, true, 0, l.samples[:0], nil
	case l.isPaused && end.mayPause || rate == 0:
		l.endQuietSlot(end.latencyFactor)
	default:
		l.endBusySlot(end, rate)
	}
	slotEnd := getNextMultiple(end.wallTime, slotDuration)
	period := time.Duration(rarePausePeriod)
	if len(l.quietP99s) < quietSlotCount || l.boundAt != 0 && end.now-l.boundAt < frequentPausePeriod*slotDuration {
		period = frequentPausePeriod
	}
	l.isPaused = end.mayPause && end.hasLiveWrites && rate > 0 && slotEnd/slotDuration%period == 1
	l.start, l.slotEndsAt = end, end.now+slotEnd-end.wallTime
}

// collectSamples moves the slot's samples to collected. If those then suffice for a p99, it takes them.
func (l *latencyLoop) collectSamples(collected *[]time.Duration) (p99 time.Duration) {
	*collected, l.samples = append(*collected, l.samples...), l.samples[:0]
	if len(*collected) < minSampleCount {
		return 0
	}
	slices.Sort(*collected)
	p99, *collected = (*collected)[len(*collected)*99/100], (*collected)[:0]
	l.recentP99s = appendBounded(l.recentP99s, p99, recentSlotCount)
	return p99
}

// endQuietSlot undoes the decreases since the last pause, if the budget is exceeded without background work too.
func (l *latencyLoop) endQuietSlot(latencyFactor float64) {
	if p99 := l.collectSamples(&l.quiet); p99 > 0 {
		if l.isPaused && l.exceedsBudget(p99, latencyFactor) {
			l.limit, l.verdicts, l.isRamping = max(l.limit, l.limitAtPause), 0, true
		}
		l.quietP99s, l.limitAtPause = appendBounded(l.quietP99s, p99, quietSlotCount), l.limit
	}
	if !l.isPaused {
		l.lowerUnusedLimit(0)
	}
}

// lowerUnusedLimit keeps new work from starting at a rate that nothing has tested.
func (l *latencyLoop) lowerUnusedLimit(rate float64) {
	if lowered := l.limit / increaseFactor; lowered > max(initialLimit, 2*rate) {
		l.limit, l.isRamping = lowered, l.isRamping || lowered < l.limitAtPause/2 || rate == 0
	}
}

func (l *latencyLoop) endBusySlot(end slotInput, rate float64) {
	p99 := l.collectSamples(&l.busy)
	if p99 > 0 {
		if l.verdicts <<= 1; l.exceedsBudget(p99, end.latencyFactor) {
			l.verdicts |= 1
		}
		// The p99 beside work is an upper bound of the baseline, which may be from a past overload.
		for index := 0; len(l.recentP99s) == recentSlotCount && index < len(l.quietP99s); index++ {
			l.quietP99s[index] = min(l.quietP99s[index], slices.Max(l.recentP99s))
		}
	}
	if !l.isRamping && rate >= decreaseFactor*l.limit {
		l.boundAt = end.now
	}
	switch {
	case l.verdicts&3 == 3 && p99 > 0:
		// The cause of the latency may have stalled the work too.
		l.limit = max(decreaseFactor*min(l.limit, max(rate, l.limit/2)), minLimit)
		l.isRamping, l.boundAt = l.limit == minLimit, end.now
	case l.verdicts&1 == 1:
	case rate < l.limit/2:
		l.lowerUnusedLimit(rate)
	case l.isRamping:
		l.limit *= rampFactor
	default:
		l.limit *= increaseFactor
	}
	l.limitAtPause = max(l.limitAtPause, l.limit)
}

func appendBounded(values []time.Duration, value time.Duration, maxCount int) []time.Duration {
	return append(slices.Delete(values, 0, max(0, len(values)+1-maxCount)), value)
}
