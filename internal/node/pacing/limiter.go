package pacing

import (
	"math"
	"math/bits"
	"time"
)

const (
	// Slots divide the wall time, so that all nodes pause together. Otherwise a node would measure the work of its peers.
	slotDuration = 250 * time.Millisecond
	// One slot in rarePausePeriod is a pause. So is one in frequentPausePeriod for doubtSlotCount slots after the limit has
	// held the work below doubtShare of the capacity, and
	// one in lowRatePausePeriod if the limit is then the lowest or below half of its peak, or while there is no baseline.
	rarePausePeriod, frequentPausePeriod, lowRatePausePeriod, doubtSlotCount = 128, 16, 4, 32
	doubtShare                                                               = 0.8
	// The writes that end in the first pauseSettleTime of a pause may have met background work.
	pauseSettleTime = 60 * time.Millisecond
	// The baseline is the baselineQuantile of the p99s of the last slots without background work.
	minQuietSlotCount, maxQuietSlotCount, baselineQuantile = 2, 8, 0.75
	// The same quantile of busySlotCount slots with work is an upper bound of the baseline.
	busySlotCount = 16

	// A slot above the budget multiplies the limit by decreaseFactor, once for each such slot directly before it, up to
	// maxDecreaseCount. So a single stall changes nothing.
	decreaseFactor, maxDecreaseCount = 0.87, 3
	// Any other slot that uses usedShare of the limit multiplies it by increaseFactor, or by fastIncreaseFactor after eight
	// within the budget. About one slot in three then exceeds the budget, as one in four exceeds the baseline.
	increaseFactor, fastIncreaseFactor, usedShare = 1.03, 1.1, 0.5
	// A limit that has fallen to minLimit measures nothing: the delay persisted however little the work did, as at the start of a
	// rebuild. Until a decrease ends above minLimit, rampFactor replaces both factors.
	rampFactor = 1.25
	// Each p99 within the budget without background work multiplies peakLimit by confirmationFactor.
	confirmationFactor = 0.85
	minLimit           = initialRate
)

// limiter finds the rate of all background work at which the write p99 stays within a multiple of its baseline. It covers the
// costs that form no standing queue, such as the use of the processors, and the wait for single requests at the disk.
//
// It tells those costs from other latency by experiment: the work pauses now and then, and the p99 in the pauses is the baseline.
// Noise and a change of the load raise the baseline too, so they do not slow the work.
type limiter struct {
	// limit is in bytes per second, or 0 for none.
	limit float64
	// isRamping is set if the last decrease ended at minLimit.
	isRamping bool
	// peakLimit is the limit before the decreases that no pause has confirmed yet.
	peakLimit float64
	// slot is the index of the current slot in the wall time. It began at start, and ends at endsAt.
	slot   int64
	start  usageMark
	endsAt time.Duration
	phase  slotPhase
	// samples holds the latencies of the slot. quiet and busy collect those of earlier slots until they suffice for a p99.
	samples, quiet, busy []time.Duration
	quietP99s, busyP99s  []time.Duration
	// verdicts has a bit for each of the last slots with work, set if it exceeded the budget. The newest is the lowest.
	verdicts uint8
	// doubtSlot is the last slot in which the limit was below doubtShare of the capacity.
	doubtSlot int64
}

// slotPhase tells whether background work may run.
type slotPhase uint8

const (
	slotWorking slotPhase = iota
	// slotSettling is the start of a pause.
	slotSettling
	slotPaused
)

func (l *limiter) addSample(latency time.Duration) {
	if len(l.samples) < maxWindowSampleCount {
		l.samples = append(l.samples, latency)
	}
}

// isOverBudget reports whether most of the recent slots with work exceeded the budget.
func (l *limiter) isOverBudget() bool { return bits.OnesCount8(l.verdicts) > 4 }

// getUpdateTime returns when update is due.
func (l *limiter) getUpdateTime() time.Duration {
	if l.phase == slotSettling {
		return min(l.start.time+pauseSettleTime, l.endsAt)
	}
	return l.endsAt
}

// update ends the slot at mark, if that is due. The next one is no pause unless mayPause is set. capacity is the
// rate without the limit.
func (l *limiter) update(mark usageMark, latencyFactor, capacity float64, mayPause bool) {
	switch {
	case l.phase != slotWorking && !mayPause:
		l.phase = slotWorking
	case l.phase == slotSettling && mark.time >= l.getUpdateTime():
		l.phase, l.samples = slotPaused, l.samples[:0]
	}
	if mark.time < l.endsAt {
		return
	}
	rate := mark.getBackgroundRateSince(l.start)
	if rate == 0 || l.phase == slotPaused {
		if p99, isComplete := l.collectSamples(&l.quiet); isComplete {
			l.addQuietP99(p99, latencyFactor)
		}
	} else if p99, isComplete := l.collectSamples(&l.busy); isComplete {
		l.addBusyP99(p99, latencyFactor)
		l.addVerdict(l.exceedsBudget(p99, latencyFactor), rate, !mark.HasSecondCopy)
	}
	if l.limit != 0 && rate >= usedShare*l.limit && l.limit < doubtShare*capacity {
		l.doubtSlot = l.slot
	}
	// The rounding keeps a slot from being short when the clocks drift or jump.
	l.slot = (mark.WallTime + int64(slotDuration/2)) / int64(slotDuration)
	l.start, l.endsAt = mark, mark.time+time.Duration(l.slot+1)*slotDuration-time.Duration(mark.WallTime)
	if l.phase = slotWorking; mayPause && rate > 0 && l.slot%l.getPausePeriod() == 0 {
		l.phase = slotSettling
	}
}

func (l *limiter) getPausePeriod() int64 {
	switch isDoubtful := l.limit != 0 && l.slot-l.doubtSlot < doubtSlotCount; {
	case len(l.quietP99s) < minQuietSlotCount || isDoubtful && l.limit <= max(minLimit, l.peakLimit/2):
		return lowRatePausePeriod
	case isDoubtful:
		return frequentPausePeriod
	default:
		return rarePausePeriod
	}
}

// collectSamples moves the slot's samples to collected. If those then suffice for a p99, it takes them.
func (l *limiter) collectSamples(collected *[]time.Duration) (p99 time.Duration, isComplete bool) {
	*collected, l.samples = append(*collected, l.samples...), l.samples[:0]
	if len(*collected) < minWindowSampleCount {
		return 0, false
	}
	p99, *collected = getQuantile(*collected, 0.99), (*collected)[:0]
	return p99, true
}

func (l *limiter) exceedsBudget(p99 time.Duration, latencyFactor float64) bool {
	return len(l.quietP99s) >= minQuietSlotCount && float64(p99) > latencyFactor*float64(getQuantile(l.quietP99s, baselineQuantile))
}

// addQuietP99 undoes the recent decreases if the budget is exceeded without background work too.
func (l *limiter) addQuietP99(p99 time.Duration, latencyFactor float64) {
	if l.limit != 0 && l.exceedsBudget(p99, latencyFactor) {
		l.limit, l.verdicts = max(l.limit, l.peakLimit), 0
	} else {
		l.peakLimit *= confirmationFactor
	}
	l.quietP99s = appendBounded(l.quietP99s, p99, maxQuietSlotCount)
}

// addBusyP99 replaces a baseline that exceeds the p99 beside work by more than latencyFactor, as after an overload. A node with
// constant merges would otherwise keep it for minutes, since its pauses are rare while no limit holds.
func (l *limiter) addBusyP99(p99 time.Duration, latencyFactor float64) {
	l.busyP99s = appendBounded(l.busyP99s, p99, busySlotCount)
	if len(l.busyP99s) < busySlotCount || len(l.quietP99s) == 0 {
		return
	}
	if bound := getQuantile(l.busyP99s, baselineQuantile); latencyFactor*float64(bound) < float64(getQuantile(l.quietP99s, baselineQuantile)) {
		for index, quietP99 := range l.quietP99s {
			l.quietP99s[index] = min(quietP99, bound)
		}
	}
}

// addVerdict follows a slot with rate bytes per second of work. isLimited tells that the limit applied to all of it.
func (l *limiter) addVerdict(exceedsBudget bool, rate float64, isLimited bool) {
	wasWithinBudget := l.verdicts == 0
	if l.verdicts <<= 1; exceedsBudget {
		l.verdicts |= 1
	}
	switch decreaseCount := min(bits.TrailingZeros8(^l.verdicts)-1, maxDecreaseCount); {
	case !isLimited:
	case decreaseCount > 0:
		if l.limit != 0 {
			rate = min(l.limit, max(rate, usedShare*l.limit)) // The cause of the latency may have stalled the work too.
		}
		l.peakLimit = max(l.peakLimit, rate)
		l.limit = max(rate*math.Pow(decreaseFactor, float64(decreaseCount)), minLimit)
		l.isRamping = l.limit == minLimit
	case exceedsBudget || rate < usedShare*l.limit:
	case l.isRamping:
		l.limit *= rampFactor
	case wasWithinBudget:
		l.limit *= fastIncreaseFactor
	default:
		l.limit *= increaseFactor
	}
}
