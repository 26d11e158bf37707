// Package rebuild decides where new copies go and how fast they are copied. It is pure.
//
// The metadata leader runs the scheduler: PickTarget, Demand and the balancers. Each node runs one Controller,
// which turns the leader's floor and the node's own write latency into a rate. Model drives both.
package rebuild

import (
	"cmp"
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// DefaultDeadline and DefaultLatencyFactor apply until an operator sets others.
	DefaultDeadline      = time.Hour
	DefaultLatencyFactor = 1.2

	initialRate = 4 << 20
	minRate     = 128 << 10
	maxRate     = 1 << 40
	// The rate grows while the node uses limitedShare of it, by at most maxGrowth in one interval.
	limitedShare, maxGrowth = 0.88, 0.07
	// The gain is the rate's relative growth per second. It starts at maxGain, falls to minGain with a queue, and
	// doubles in each gainDoublingTime of growth. The rate thus meets a constant capacity once in about ten seconds.
	minGain, maxGain = 0.001, 1.5
	gainDoublingTime = 2 * time.Second
	// A queue below ceilingShare of the ceiling probably has another cause, so it doubles the gain, up to
	// recoveryGain. The ceiling falls by ceilingDecay for it, in case the capacity has fallen.
	ceilingShare, ceilingDecay, recoveryGain = 0.95, 0.97, 0.2

	// minQueueDelay is the least rise of the lower quartile that counts as a queue.
	minQueueDelay = 200 * time.Microsecond
	// Nor does a rise of up to jitterFactor times those without a rebuild, which widens the allowed queue by at most
	// maxJitterWidening.
	jitterFactor, maxJitterWidening = 1.25, 3
	// While the node uses less than unusedShare of its rate, a queue counts only once it has lasted for repeatTime.
	unusedShare = 0.65
	// After a queue the rate is headroomShare of the throughput during that queue, which is the capacity. One queue
	// leaves at least minBackoffShare of the rate.
	headroomShare, minBackoffShare = 0.92, 0.65
	// Below fineGain the rate approaches the capacity so slowly that it is the better estimate. It then falls to
	// fineBackoffShare, unless the last queue was within repeatTime.
	fineGain, fineBackoffShare = 0.5, 0.93
	repeatTime                 = 300 * time.Millisecond
	// A queue drains at drainShare of the rate for minDrainTime, plus twice its own length.
	drainShare   = 0.7
	minDrainTime = 40 * time.Millisecond
	// tailDecay is the rate's relative fall per second while the p99 exceeds the budget.
	tailDecay = 0.02
	// tailDelay is when the recent p99 no longer covers the first search for the capacity.
	tailDelay = (recentWindowCount + 1) * windowDuration
	// The time in which the p99 exceeds the budget counts 1/tailTimeDivisor towards a probe.
	tailTimeDivisor = 10

	// When probeDelay of backing off has not helped, or the rate has been at the floor for probeInterval, the node stops
	// copying for one window, at most once in each probeInterval. That shows the latency without its rebuild under the
	// present load, for probeLifetime.
	probeDelay, probeInterval, probeLifetime = time.Second, 10 * time.Second, time.Minute
	// A probe's window starts after probeSettleTime. maxProbeDuration ends one that lacks samples.
	probeSettleTime, maxProbeDuration = 150 * time.Millisecond, 3 * time.Second
)

// Usage is the total of a node's background bytes in each direction.
type Usage struct{ InboundBytes, OutboundBytes int64 }

// usageMark is the Usage at one time.
type usageMark struct {
	Usage
	time time.Duration
}

// getRateSince returns the bytes per second of the busier direction.
func (m usageMark) getRateSince(start usageMark) float64 {
	return float64(max(m.InboundBytes-start.InboundBytes, m.OutboundBytes-start.OutboundBytes)) / max(m.time-start.time, 1).Seconds()
}

// Controller finds one node's rate: the bytes per second that background work may use in each direction.
// The zero value is ready for use.
//
// It decides after every few writes, so exceeding the capacity delays about the same small number of writes at any load.
type Controller struct {
	latency    latencyMonitor
	rate, gain float64
	// ceiling is the highest throughput of the recent queues, or 0.
	ceiling float64
	// updated is the start of the interval. queueStart is that of the first one with a queue, if isQueueSuspected.
	updated, queueStart  usageMark
	isQueueSuspected     bool
	startedAt, drainedAt time.Duration
	// excessTime grows while the latency exceeds the budget, and shrinks otherwise. rateBeforeExcess is the rate
	// at which it was last 0.
	excessTime       time.Duration
	rateBeforeExcess float64
	// aboveFloorAt is when the rate was last clearly above the floor.
	aboveFloorAt time.Duration
	isInConflict bool

	// probed is the result of the probe that started at probedAt.
	probed    latencySummary
	probedAt  time.Duration
	isProbing bool
}

// AddSample records the latency of one live write.
func (c *Controller) AddSample(latency time.Duration) { c.latency.addSample(latency) }

// IsUpdateDue reports whether enough samples have arrived for UpdateRate to decide.
func (c *Controller) IsUpdateDue(now time.Duration) bool { return c.latency.isIntervalComplete(now) }

// GetP99 returns the recent write p99, or 0 without writes.
func (c *Controller) GetP99() time.Duration { return c.latency.recentP99 }

// IsInConflict reports whether the floor holds the rate up while the latency exceeds its budget.
func (c *Controller) IsInConflict() bool { return c.isInConflict }

// UpdateRate returns the rate from now on. The node calls it when IsUpdateDue, and every 100 ms.
func (c *Controller) UpdateRate(now time.Duration, budget proto.Budget, usage Usage) int64 {
	mark := usageMark{usage, now}
	quartile, window := c.latency.endInterval(now, !budget.Active || budget.Paused)
	if !budget.Active || budget.Paused || budget.FixedRate > 0 || c.rate == 0 {
		*c = Controller{latency: c.latency, rate: initialRate, gain: maxGain, updated: mark}
		c.startedAt, c.aboveFloorAt, c.probedAt = now, now, now-probeInterval
	}
	switch {
	case budget.Paused:
		return 0
	case budget.FixedRate > 0:
		return budget.FixedRate
	case !budget.Active:
	case c.isProbing && (window.p99 != 0 || now-c.probedAt >= maxProbeDuration):
		c.probed, c.isProbing, c.excessTime, c.updated = window, false, 0, mark
		c.rate, c.gain = max(c.rate, c.rateBeforeExcess*minBackoffShare), fineGain
		c.latency.clearRecentP99()
	case c.isProbing:
	case quartile != 0:
		c.followLatency(mark, quartile, budget.LatencyFactor)
		c.updated = mark
	case c.latency.isIdle(now) && now > c.updated.time:
		if c.isLimited(mark) {
			c.rate *= math.Exp2(min(float64(now-c.updated.time)/float64(sparseInterval), 1))
		}
		c.excessTime, c.gain, c.updated = 0, maxGain, mark
	}
	floor := float64(max(budget.Floor, minRate))
	c.isInConflict = c.excessTime >= probeDelay && c.rate <= floor*(1+maxGrowth) && budget.Floor > minRate
	if c.rate > floor*(1+maxGrowth) {
		c.aboveFloorAt = now
	}
	c.rate = min(max(c.rate, floor), maxRate)
	switch {
	case c.isProbing:
		return minRate
	case now < c.drainedAt:
		return int64(max(c.rate*drainShare, floor))
	}
	return int64(c.rate)
}

func (c *Controller) isLimited(mark usageMark) bool {
	return mark.getRateSince(c.updated) >= limitedShare*c.rate
}

// followLatency ends an interval whose writes have the lower quartile.
func (c *Controller) followLatency(mark usageMark, quartile time.Duration, latencyFactor float64) {
	baseline, now := c.latency.baseline, mark.time
	elapsed := min(now-c.updated.time, idleTimeout)
	// Other nodes copy during a probe, so its p99 must not widen the allowed queue.
	allowedDelay := max(time.Duration((latencyFactor-1)*float64(cmp.Or(baseline.p99, c.probed.p99))), minQueueDelay)
	if now-c.probedAt < probeLifetime {
		baseline = latencySummary{max(baseline.quartile, c.probed.quartile), max(baseline.p99, c.probed.p99), max(baseline.jitter, c.probed.jitter)}
	}
	allowedDelay = min(max(allowedDelay, time.Duration(jitterFactor*float64(baseline.jitter))), maxJitterWidening*allowedDelay)
	if c.excessTime == 0 {
		c.rateBeforeExcess = c.rate
	}
	// A standing queue delays every write, so a few samples reveal it long before the p99 does. It lasts for a
	// second interval, and a pause of one process does not.
	// The quartile also drifts with the live load, which is accepted up to another allowedDelay.
	queueDelay := quartile - min(max(c.latency.recentQuartile, baseline.quartile), baseline.quartile+allowedDelay)
	wasSuspected := c.isQueueSuspected
	c.isQueueSuspected = false
	switch {
	case baseline.p99 == 0:
		c.excessTime = probeDelay
	case now < c.drainedAt:
		c.excessTime += elapsed
	case queueDelay > allowedDelay && !wasSuspected:
		c.isQueueSuspected, c.queueStart = true, c.updated
	case queueDelay > allowedDelay && mark.getRateSince(c.queueStart) < unusedShare*c.rate && now-c.queueStart.time < repeatTime:
		c.isQueueSuspected = true
	case queueDelay > allowedDelay:
		c.excessTime += now - c.queueStart.time
		c.backOff(mark, queueDelay)
	case now-c.startedAt > tailDelay && float64(c.GetP99()) > latencyFactor*float64(baseline.p99):
		c.excessTime += elapsed / tailTimeDivisor
		c.rate *= 1 - tailDecay*elapsed.Seconds()
	default:
		c.excessTime = max(0, c.excessTime-elapsed)
		if c.isLimited(mark) {
			c.rate *= 1 + min(c.gain*elapsed.Seconds(), maxGrowth)
			c.gain = min(c.gain*math.Exp2(float64(elapsed)/float64(gainDoublingTime)), maxGain)
		}
	}
	c.excessTime = min(c.excessTime, 2*probeDelay)
	if (c.excessTime >= probeDelay || now-c.aboveFloorAt >= probeInterval) && now-c.probedAt >= probeInterval {
		c.isProbing, c.probedAt = true, now
		c.latency.restartWindow(now + probeSettleTime)
	}
}

// backOff sets the rate below the capacity that a queue of queueDelay has revealed.
func (c *Controller) backOff(mark usageMark, queueDelay time.Duration) {
	capacity := c.rate
	if c.gain < fineGain && mark.time-c.drainedAt > repeatTime {
		c.rate *= fineBackoffShare
	} else {
		// The usage includes the bytes that are still in the queue.
		elapsed := mark.time - c.queueStart.time
		capacity = min(mark.getRateSince(c.queueStart), c.rate) * float64(elapsed) / float64(elapsed+min(queueDelay, elapsed/4))
		c.rate = max(headroomShare*capacity, minBackoffShare*c.rate)
	}
	if capacity >= ceilingShare*c.ceiling {
		c.gain = minGain
	} else {
		c.gain = min(2*c.gain, recoveryGain)
	}
	c.ceiling = max(capacity, ceilingDecay*c.ceiling)
	c.drainedAt = mark.time + minDrainTime + min(2*queueDelay, repeatTime)
}
