package ioscheduler

import (
	"math"
	"slices"
	"time"
)

const (
	// HoldShare of the capacity is the rate after a queue. The rest keeps the queues empty.
	HoldShare                     = 0.88
	initialRate, minRate, maxRate = 4 << 20, 128 << 10, 1 << 36
	// A round has at least roundSampleCount samples and lasts minRoundTime. During a search, half of each suffices.
	roundSampleCount, minRoundTime = 8, 8 * time.Millisecond
	// A search doubles the rate in searchDoublingTime, up to twice the throughput.
	searchDoublingTime = 15 * time.Millisecond
	// A hold lasts until a multiple of its period in the wall time. The period grows by holdFactor while the capacity does not rise.
	minHoldPeriod, maxHoldPeriod, holdFactor = 128 * time.Millisecond, 4096 * time.Millisecond, 8
	// A probe doubles the rate in 1.5 hold periods, up to probeGain times the throughput.
	probeGain = 1.3
	// A queue lasts for queueTimeFactor delay budgets, unless a probe has just reached the capacity with less than maxExpectedJitter.
	queueTimeFactor, maxExpectedJitter = 10, 1500 * time.Microsecond
	// One queue leaves at least retainedShare of a capacity that a second measurement has confirmed, and half of another.
	retainedShare = 0.95
	// Two capacities agree if the lower is at least agreementShare of the higher.
	agreementShare = 0.85
	// A node makes no holds if its delay budget is at least coarseDelayBudget, or its jitter coarseJitterFactor times the tolerance
	// of a quiet path. A queue then lowers the rate to windowGain times the peak throughput.
	coarseDelayBudget, coarseJitterFactor, windowGain = 4 * time.Millisecond, 8, 1.5
	// A transit time without a queue is at most maxBaseFactor delay budgets, which is twice the write p99.
	maxBaseFactor = 8
	// A throughput is a mean over one to two times measurementTime.
	measurementTime = 50 * time.Millisecond
	// The estimates of the noise fall, and the base transit time rises, with halfLife. All end resetTimeout after the last sample.
	halfLife, resetTimeout = 20 * time.Second, time.Minute
)

// transitSample is the input of a congestionControl.
type transitSample struct {
	now, wallTime, transit, delayBudget time.Duration
	// totalBytes counts all paced blocks, of which this request had size. They count before the queue if isOutbound is set.
	size, totalBytes       int64
	isOutbound, sharesLink bool
}

// roundEnd is the total of the paced bytes at the end of a round, and the round's median transit time.
type roundEnd struct {
	time, transit time.Duration
	totalBytes    int64
}

// congestionControl finds the rate of one direction's bottleneck, which may be a link, a disk or the processors. It only
// spaces the requests. The windows of the targets bound the queue, whatever this rate is.
//
// A search raises the rate within a tenth of a second until a queue forms, and the throughput then is the capacity. A hold
// stays below that, and a probe approaches it again. A queue that has another cause lowers the capacity too, but by a bounded
// amount: once it no longer agrees with its confirmed value, the tolerated delay doubles, and a new search begins.
// Where the jitter is several milliseconds, the windows alone limit the flow (followThroughput).
type congestionControl struct {
	rate float64
	// capacity is 0 during a search. confirmedCapacity is its highest value since the hold period was last the shortest, or 0.
	capacity, confirmedCapacity float64
	holdPeriod, probeAt         time.Duration
	// peakThroughput falls with halfLife.
	peakThroughput float64
	// Requests from before drainedAt have met the last queue.
	drainedAt time.Duration
	// usualTransit is the lowest of the rounds since then, or 0. baseTransit follows it down at once, and up with halfLife.
	usualTransit, baseTransit time.Duration
	// timerJitter follows from the process's late timers, and pathJitter from queues that a lower rate has not ended.
	timerJitter, pathJitter time.Duration

	// transits holds the samples since lastRound. longestGap is the longest time without one.
	transits              []time.Duration
	sampledAt, longestGap time.Duration
	// queueStart is the first of the delayed rounds up to lastRound, if hasQueue. older starts the measurement, and newer the next.
	lastRound, queueStart, older, newer roundEnd
	hasQueue                            bool
}

func (c *congestionControl) reset() { *c = congestionControl{rate: initialRate} }

func (c *congestionControl) hasCapacity() bool { return c.capacity > 0 }

func (c *congestionControl) startSearch() {
	c.capacity, c.confirmedCapacity, c.holdPeriod, c.probeAt = 0, 0, 0, 0
}

// getBaseTransit bounds baseTransit, which on a slow link includes the queue of the first requests.
func (c *congestionControl) getBaseTransit(delayBudget time.Duration) time.Duration {
	return min(c.baseTransit, maxBaseFactor*max(delayBudget, coarseDelayBudget))
}

// noteLateTimer takes a stall of the process as evidence of jitter, since no queue can cause it.
func (c *congestionControl) noteLateTimer(delay time.Duration) {
	c.timerJitter = max(c.timerJitter, min(delay/delayBudgetDivisor, maxDelayBudget))
}

// addSample returns how long the link must stay idle to drain a queue.
func (c *congestionControl) addSample(sample transitSample) (drainTime time.Duration) {
	now := sample.now
	if now-c.sampledAt > resetTimeout {
		c.reset()
	}
	c.longestGap, c.sampledAt = max(c.longestGap, now-c.sampledAt), now
	if now-sample.transit < c.drainedAt {
		return 0
	}
	c.transits = append(c.transits, sample.transit)
	sampleCount, duration := len(c.transits), now-c.lastRound.time
	if !c.hasCapacity() {
		sampleCount, duration = 2*sampleCount, 2*duration
	}
	if sampleCount < roundSampleCount || duration < minRoundTime {
		return 0
	}
	slices.Sort(c.transits)
	round := roundEnd{now, c.transits[len(c.transits)/2], sample.totalBytes}
	// A bottleneck delivers evenly. A round that is mostly one gap has met a stall, or a lack of requests.
	if c.longestGap > max((now-c.lastRound.time)/2, roundSampleCount*sample.delayBudget) {
		if c.hasQueue, c.older, c.newer = false, round, round; !c.hasCapacity() {
			c.raiseRate(sample, round)
		}
	} else {
		drainTime = c.endRound(sample, round)
	}
	if c.lastRound, c.transits, c.longestGap = round, c.transits[:0], 0; now-c.newer.time >= measurementTime {
		c.older, c.newer = c.newer, round
	}
	return drainTime
}

// getThroughput allows for the sent bytes that a growing queue has taken.
func (s transitSample) getThroughput(start, end roundEnd) float64 {
	elapsed := max(end.time-start.time, 1)
	if s.isOutbound {
		elapsed += min(max(end.transit-start.transit, 0), elapsed)
	}
	return float64(end.totalBytes-start.totalBytes) / elapsed.Seconds()
}

func (c *congestionControl) endRound(sample transitSample, round roundEnd) (drainTime time.Duration) {
	c.updateTransitTimes(round)
	queueDelay, jitter := round.transit-c.usualTransit, max(c.timerJitter, c.pathJitter)
	quietTolerance := max(sample.delayBudget/2, GetTransferTime(sample.size, int64(c.rate))/4)
	if sample.delayBudget >= coarseDelayBudget || jitter >= coarseJitterFactor*quietTolerance {
		c.followThroughput(sample, round, max(2*sample.delayBudget, jitter))
		return 0
	}
	isHolding := round.time < c.probeAt
	if queueDelay <= max(quietTolerance, jitter) {
		if c.hasQueue = false; !isHolding {
			c.raiseRate(sample, round)
		}
		return 0
	}
	if !c.hasQueue {
		c.hasQueue, c.queueStart = true, round
	}
	isExpected := !isHolding && c.hasCapacity() && c.rate >= retainedShare*c.capacity && jitter < min(sample.delayBudget, maxExpectedJitter)
	if !isExpected && round.time-c.queueStart.time < queueTimeFactor*sample.delayBudget {
		return 0
	}
	throughput := sample.getThroughput(c.older, round)
	if !c.hasCapacity() {
		throughput = max(throughput, sample.getThroughput(c.queueStart, round))
	}
	throughput = max(min(throughput, c.rate), minRate)
	// On a shared link, the other nodes' queues outlast a lower rate too. Higher tolerances would then raise each other.
	if c.holdCapacity(sample, throughput); c.capacity < agreementShare*c.confirmedCapacity && !sample.sharesLink {
		c.pathJitter, c.rate = max(2*quietTolerance, 2*jitter, queueDelay), min(c.rate, throughput)
		c.startSearch()
	}
	drainTime = min(2*(round.transit-c.baseTransit), minHoldPeriod)
	c.drainedAt, c.usualTransit, c.hasQueue = round.time+drainTime, 0, false
	return drainTime
}

// followThroughput replaces holds and probes where a queue cannot be told from jitter. The windows then limit the flow, and the
// rate only sizes them. A long delay lowers the throughput of any window, so the rate stays above the recent peak.
func (c *congestionControl) followThroughput(sample transitSample, round roundEnd, tolerance time.Duration) {
	c.startSearch()
	c.hasQueue, c.usualTransit = false, round.transit
	throughput := sample.getThroughput(c.older, round)
	if c.older.time != c.newer.time {
		c.peakThroughput = max(c.peakThroughput, throughput)
	}
	hasQueue := round.transit-c.getBaseTransit(sample.delayBudget) > tolerance
	// A path is merely long if its delay is constant, and it carries most of the rate.
	if !hasQueue || round.transit-c.baseTransit <= tolerance && windowGain*throughput > c.rate {
		c.raiseRate(sample, round)
	} else {
		c.rate = min(c.rate, max(c.rate/2, windowGain*c.peakThroughput, windowGain*throughput, minRate))
	}
}

func (c *congestionControl) updateTransitTimes(round roundEnd) {
	if c.usualTransit == 0 || round.transit < c.usualTransit {
		c.usualTransit = round.transit
	}
	factor := math.Exp2(-float64(round.time-c.lastRound.time) / float64(halfLife))
	c.peakThroughput *= factor
	decay := func(duration time.Duration) time.Duration { return time.Duration(factor * float64(duration)) }
	if c.timerJitter, c.pathJitter = decay(c.timerJitter), decay(c.pathJitter); c.baseTransit == 0 {
		c.baseTransit = c.usualTransit
	}
	c.baseTransit = c.usualTransit - decay(max(c.usualTransit-c.baseTransit, 0))
}

// raiseRate follows a round of a search or a probe without a queue.
func (c *congestionControl) raiseRate(sample transitSample, round roundEnd) {
	doublingTime, start, gain := 3*c.holdPeriod/2, c.older, probeGain
	if !c.hasCapacity() {
		doublingTime, start, gain = searchDoublingTime, c.lastRound, 2
	}
	throughput := sample.getThroughput(start, round)
	growth := math.Exp2(min(float64(round.time-c.lastRound.time)/float64(doublingTime), 1))
	switch c.rate = max(c.rate, min(growth*c.rate, gain*throughput, maxRate)); {
	case throughput > 2*c.capacity:
		c.startSearch()
	case agreementShare*throughput > c.capacity:
		c.holdPeriod = minHoldPeriod
	}
}

// holdCapacity follows a queue at throughput. One during a hold does not prolong that.
func (c *congestionControl) holdCapacity(sample transitSample, throughput float64) {
	capacity := max(throughput, retainedShare*c.capacity)
	if c.holdPeriod <= minHoldPeriod {
		capacity = max(throughput, c.capacity/2)
	}
	if sample.now >= c.probeAt {
		if c.holdPeriod = min(holdFactor*c.holdPeriod, maxHoldPeriod); agreementShare*capacity > c.capacity {
			c.holdPeriod = minHoldPeriod
		}
		c.probeAt = sample.now + getNextMultiple(sample.wallTime, c.holdPeriod) - sample.wallTime
	}
	if c.confirmedCapacity = max(c.confirmedCapacity, capacity); c.holdPeriod == minHoldPeriod {
		c.confirmedCapacity = 0
	}
	// If two decreases have not ended the queues, they are probably jitter.
	if c.capacity, c.rate = capacity, HoldShare*capacity; !sample.sharesLink {
		c.rate = max(c.rate, HoldShare*retainedShare*retainedShare*c.confirmedCapacity)
	}
}
