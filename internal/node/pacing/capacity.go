package pacing

import (
	"math"
	"slices"
	"time"
)

const (
	initialRate = 4 << 20
	// A search doubles the rate in each doublingTime in which the rebuild uses limitedShare of it. Without live traffic
	// it takes idleDoublingTime.
	limitedShare                   = 0.7
	doublingTime, idleDoublingTime = 300 * time.Millisecond, 100 * time.Millisecond
	// usableShare is the rebuild's part of the capacity that live traffic leaves. The rest keeps the queues empty.
	usableShare = 0.9
	// One measurement leaves at least minMeasuredShare of the recent throughput.
	minMeasuredShare = 0.5
	// Two capacities agree if the lower is at least agreementShare of the higher.
	agreementShare = 0.85
	// A capacity is confirmed after confirmationTime without a queue.
	confirmationTime = 3 * time.Second
	// It may come from noise or a stall, so it is used for minHoldTime. If the next search agrees, it is used for
	// initialHoldTime, and then twice as long each time. During a second copy, time counts secondCopyHoldDivisor times.
	minHoldTime, initialHoldTime, maxHoldTime = time.Second, 20 * time.Second, time.Minute
	secondCopyHoldDivisor                     = 2
	// The nodes of one host instead search together, at each multiple of sharedHoldTime in the wall time, and each measures its
	// share. A node would otherwise take the queue of another's search for noise, and search too.
	sharedHoldTime = 15 * time.Second
	// Their searches end within sharedSearchTime. The later ones take what the earlier ones leave, so each leaves more.
	sharedSearchTime, sharedUsableShare = 1500 * time.Millisecond, 0.82
	// While the capacity is confirmed, or the rebuild uses less than unusedShare of its rate, a queue counts only once it
	// has lasted for persistentQueueTime.
	unusedShare, persistentQueueTime = 0.6, 300 * time.Millisecond

	// An interval ends once it has lasted minInterval and has intervalSampleCount samples, or has lasted maxInterval.
	minInterval, maxInterval = 10 * time.Millisecond, 90 * time.Millisecond
	intervalSampleCount      = 8
	// The lowest transit time would hide a queue, since a peer reports its samples only with its next request.
	transitQuantile = 0.25
	// A queue is a delay above the tolerance and half of the base transit time that lasts for two intervals, and
	// queueTimeFactor times the tolerance. Noise raises that time, which falls back with queueTimeHalfLife.
	queueTimeFactor, queueTimeHalfLife = 12, 20 * time.Second
	// A capacity is the throughput over at least minMeasurementTime. Buffers would distort a shorter one.
	minMeasurementTime = 100 * time.Millisecond
	// The base transit time rises by 1/baseRiseDivisor towards a higher sample.
	baseRiseDivisor = 32

	// A queue drains at drainShare of the rate, for twice its length and at most maxDrainTime. The messages that met it
	// arrive within settleTime more.
	drainShare               = 0.25
	maxDrainTime, settleTime = 100 * time.Millisecond, 30 * time.Millisecond
	// A search drains once in each baseInterval, so that the base transit time includes no queue.
	baseInterval = 10 * time.Second
)

// capacityState tells what a capacityEstimator knows. Only startSearch, holdCapacity and update change it.
type capacityState uint8

const (
	// capacitySearching raises the rate until a queue forms.
	capacitySearching capacityState = iota
	// capacityMeasured stays below the throughput during that queue.
	capacityMeasured
	// capacityConfirmed is capacityMeasured after the queue has stayed away.
	capacityConfirmed
)

// capacityEstimator measures the throughput of a node's bottleneck, which may be its link, its disk or its processors.
//
// A standing queue delays most messages of the transfer, to or from any peer, and the throughput during one is the
// capacity. Noise can look like a queue, but it also occurs below the measured capacity, where the rebuild causes none. Such
// a queue undoes the measurement and doubles queueTime. So noise interrupts the search a logarithmic number of times, and is
// then ignored. A higher tolerance would hide the real queue too, whose delay the transfer's windows bound.
type capacityEstimator struct {
	state capacityState
	// spareRate is the result, and capacity the last measured throughput with live traffic included, or 0.
	spareRate, capacity float64
	// searchedRate and measuredSpareRate are spareRate before and after that measurement, which is used for holdTime.
	searchedRate, measuredSpareRate float64
	measuredAt, holdTime            time.Duration

	// transits holds the interval's samples. baseTransit is their lower quartile without a queue, or 0.
	transits    []time.Duration
	baseTransit time.Duration
	// queueTime is how long a delay must last to count as a queue.
	queueTime time.Duration
	// recentStarts holds the starts of the last intervals, which together last minMeasurementTime.
	recentStarts []usageMark
	// intervalStart begins the current interval, and queueStart the last ones that all had a queue, if hasQueue.
	intervalStart, queueStart usageMark
	hasQueue                  bool
	drainedAt, nextDrainAt    time.Duration
}

func (e *capacityEstimator) reset(mark usageMark) {
	*e = capacityEstimator{spareRate: initialRate}
	e.startInterval(mark)
}

func (e *capacityEstimator) addSample(transit time.Duration) {
	e.transits = append(e.transits, max(transit, 1))
}

func (e *capacityEstimator) isIntervalComplete(now time.Duration) bool {
	elapsed := now - e.intervalStart.time
	return len(e.transits) >= intervalSampleCount && elapsed >= minInterval || elapsed >= maxInterval
}

// update ends the interval at mark, if it is complete. isIdle tells that the node has no live traffic to protect.
func (e *capacityEstimator) update(mark usageMark, smoothed traffic, tolerance time.Duration, isIdle bool) {
	if !e.isIntervalComplete(mark.time) {
		return
	}
	if e.state != capacitySearching {
		age := mark.time - e.measuredAt
		if age >= confirmationTime {
			e.state = capacityConfirmed
		}
		if mark.HasSecondCopy {
			age *= secondCopyHoldDivisor
		}
		hasExpired := age >= e.holdTime
		if mark.SharesLink {
			hasExpired = mark.WallTime/int64(sharedHoldTime) != e.intervalStart.WallTime/int64(sharedHoldTime)
		}
		e.spareRate = max(e.getUsableShare()*(e.capacity-smoothed.getBusier().live), e.measuredSpareRate/2)
		// Live bytes may use another resource than the bottleneck, so their growth calls for a new measurement.
		if hasExpired || isIdle || e.spareRate == e.measuredSpareRate/2 {
			e.startSearch(mark.time)
		}
	}
	switch {
	case isIdle:
		e.raiseRate(mark, idleDoublingTime)
	case len(e.transits) > 0:
		e.endInterval(mark, smoothed, tolerance)
	case e.state == capacitySearching:
		e.raiseRate(mark, doublingTime)
	}
	e.startInterval(mark)
}

func (e *capacityEstimator) getUsableShare() float64 {
	if e.intervalStart.SharesLink {
		return sharedUsableShare
	}
	return usableShare
}

func (e *capacityEstimator) startInterval(mark usageMark) {
	e.intervalStart, e.transits = mark, e.transits[:0]
	e.recentStarts = append(e.recentStarts, mark)
	for len(e.recentStarts) > 1 && mark.time-e.recentStarts[1].time >= minMeasurementTime {
		e.recentStarts = slices.Delete(e.recentStarts, 0, 1)
	}
}

// startSearch undoes a measurement that is not confirmed.
func (e *capacityEstimator) startSearch(now time.Duration) {
	if e.state == capacityMeasured {
		e.spareRate = min(e.searchedRate, e.measuredSpareRate/limitedShare)
	}
	e.state, e.hasQueue, e.nextDrainAt = capacitySearching, false, now+baseInterval
}

func (e *capacityEstimator) raiseRate(mark usageMark, doublingTime time.Duration) {
	recent, elapsed := mark.getTrafficSince(e.recentStarts[0], 0), float64(mark.time-e.intervalStart.time)
	if recent.getRebuildRate() >= limitedShare*e.spareRate && mark.WriteBacklog == 0 {
		e.spareRate = min(e.spareRate*math.Exp2(min(elapsed/float64(doublingTime), 1)), maxRate)
	}
}

func (e *capacityEstimator) endInterval(mark usageMark, smoothed traffic, tolerance time.Duration) {
	slices.Sort(e.transits)
	transit := e.transits[int(transitQuantile*float64(len(e.transits)))]
	if e.baseTransit == 0 || transit < e.baseTransit {
		e.baseTransit = transit
	} else if e.state != capacitySearching && !e.hasQueue {
		e.baseTransit += min(transit-e.baseTransit, e.baseTransit) / baseRiseDivisor
	}
	decay := math.Exp2(-float64(mark.time-e.intervalStart.time) / float64(queueTimeHalfLife))
	e.queueTime = max(time.Duration(float64(e.queueTime)*decay), queueTimeFactor*tolerance)
	switch queueDelay := max(transit-e.baseTransit, mark.WriteBacklog); {
	case queueDelay <= max(tolerance, e.baseTransit/2) || mark.time < e.drainedAt+settleTime:
		if e.hasQueue = false; e.state == capacitySearching {
			e.continueSearch(mark)
		}
	case !e.hasQueue: // A pause of one process delays the messages of one interval only.
		e.hasQueue, e.queueStart = true, e.intervalStart
		if liveRate := smoothed.getBusier().live; e.queueTime <= 2*minInterval && e.hasPassedCapacity(liveRate) {
			e.holdCapacity(mark.time, e.capacity, liveRate, queueDelay) // Without noise, an expected queue needs no second interval.
		}
	case mark.time-e.queueStart.time >= e.queueTime:
		e.handleQueue(mark, smoothed, queueDelay)
	case e.state == capacitySearching:
		e.continueSearch(mark)
	}
}

func (e *capacityEstimator) continueSearch(mark usageMark) {
	e.raiseRate(mark, doublingTime)
	if mark.time >= e.nextDrainAt {
		e.drainedAt, e.nextDrainAt = mark.time+maxDrainTime, mark.time+baseInterval
	}
}

func (e *capacityEstimator) handleQueue(mark usageMark, smoothed traffic, queueDelay time.Duration) {
	start := e.recentStarts[0]
	if e.queueStart.time < start.time {
		start = e.queueStart
	}
	now, queued, liveRate := mark.time, mark.getTrafficSince(start, queueDelay), smoothed.getBusier().live
	spareRate := queued.getBusier().getTotal() - liveRate
	if mark.WriteBacklog == queueDelay {
		spareRate = queued[inbound].getTotal() - liveRate
	}
	switch {
	case (e.state == capacityConfirmed || spareRate < unusedShare*e.spareRate) && now-e.queueStart.time < persistentQueueTime,
		e.state != capacitySearching && liveRate+spareRate >= e.capacity: // A burst of live bytes has filled the bottleneck.
	case e.state == capacityMeasured && mark.SharesLink && now-e.measuredAt < sharedSearchTime:
		e.hasQueue = false
	case e.state == capacityMeasured:
		e.queueTime, e.baseTransit, e.holdTime = 2*(now-e.queueStart.time), e.baseTransit+queueDelay, 0
		e.startSearch(now)
	default:
		spareRate = min(max(spareRate, minMeasuredShare*smoothed.getRebuildRate(), minRate), e.spareRate)
		if e.holdTime == minHoldTime && e.agreesWith(liveRate+spareRate) {
			spareRate = max(spareRate, e.capacity-liveRate) // This measurement includes the end of the hold.
		}
		e.holdCapacity(now, liveRate+spareRate, liveRate, queueDelay)
	}
}

// hasPassedCapacity reports whether a search is just above a capacity on which two searches have agreed.
func (e *capacityEstimator) hasPassedCapacity(liveRate float64) bool {
	rate := e.spareRate + liveRate
	return e.state == capacitySearching && e.holdTime > minHoldTime && e.capacity < rate && rate < e.capacity/limitedShare
}

func (e *capacityEstimator) agreesWith(capacity float64) bool {
	return min(capacity, e.capacity) >= agreementShare*max(capacity, e.capacity, 1)
}

func (e *capacityEstimator) holdCapacity(now time.Duration, capacity, liveRate float64, queueDelay time.Duration) {
	spareRate, state, holdTime := max(capacity-liveRate, minRate), capacityMeasured, minHoldTime
	if isAgreed := e.state == capacitySearching && e.agreesWith(capacity); isAgreed && spareRate < min(initialRate, liveRate) {
		// Two measurements within one stall agree too, since both consist of the live traffic.
		holdTime = min(max(2*e.holdTime, minHoldTime), maxHoldTime)
	} else if isAgreed {
		if holdTime = min(max(2*e.holdTime, initialHoldTime), maxHoldTime); spareRate < limitedShare*e.spareRate {
			state = capacityConfirmed // A far higher rate has not raised the throughput.
		}
	}
	e.holdTime = holdTime
	e.state, e.capacity, e.measuredAt, e.searchedRate = state, capacity, now, e.spareRate
	e.spareRate, e.measuredSpareRate = e.getUsableShare()*spareRate, e.getUsableShare()*spareRate
	e.hasQueue, e.drainedAt = false, now+min(2*queueDelay, maxDrainTime)
}
