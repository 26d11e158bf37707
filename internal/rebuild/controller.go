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

	initialRate = 1 << 20
	minRate     = 128 << 10
	maxRate     = 1 << 40
	// The rate grows in each interval by growthGain times its relative distance from the rate at which a
	// queue last formed. It grows by minGrowth within slowZone of that rate, so it seldom passes it.
	slowZone                         = 0.1
	growthGain, minGrowth, maxGrowth = 0.2, 0.002, 0.07
	// queueBackoff follows a standing queue, once in each drainTime. tailBackoff applies in each interval
	// while the p99 exceeds the budget.
	queueBackoff, tailBackoff = 0.8, 0.99
	drainTime                 = 300 * time.Millisecond
	// ceilingDecay bounds the fall of the ceiling for one queue, which may have another cause.
	ceilingDecay = 0.9
	// minQueueDelay is the least rise of the lower quartile that counts as a queue.
	minQueueDelay = 200 * time.Microsecond

	// When probeDelay of backing off has not helped, the node stops copying for one window, at most once in each
	// probeInterval. That shows the latency without its rebuild under the present load, for probeLifetime.
	probeDelay, probeInterval, probeLifetime = time.Second, 10 * time.Second, time.Minute
	// maxProbeDuration ends a probe whose window lacks samples.
	maxProbeDuration = 3 * time.Second
)

// Controller finds one node's rate: the bytes per second that background work may use in each direction.
// The zero value is ready for use.
type Controller struct {
	latency latencyMonitor
	rate    float64
	// ceiling is the rate at which a queue last formed, or 0.
	ceiling     float64
	backedOffAt time.Duration
	// excessTime grows while the latency exceeds the budget, and shrinks otherwise. rateBeforeExcess is the rate
	// at which it was last 0.
	excessTime       time.Duration
	rateBeforeExcess float64
	updatedAt        time.Duration
	isInConflict     bool

	// probed is the result of the probe that started at probedAt.
	probed    latencySummary
	probedAt  time.Duration
	isProbing bool
}

// AddSample records the latency of one live write.
func (c *Controller) AddSample(latency time.Duration) { c.latency.addSample(latency) }

// GetP99 returns the recent write p99, or 0 without writes.
func (c *Controller) GetP99() time.Duration { return getQuantile(c.latency.recentP99s, 0.5) }

// IsInConflict reports whether the floor holds the rate up while the latency exceeds its budget.
func (c *Controller) IsInConflict() bool { return c.isInConflict }

// UpdateRate ends an interval of about 100 ms, and returns the rate for the next. wasLimited tells whether the
// node used most of its rate in that interval.
func (c *Controller) UpdateRate(now time.Duration, budget proto.Budget, wasLimited bool) int64 {
	quartile, window := c.latency.endInterval(now, !budget.Active || budget.Paused)
	if !budget.Active || budget.Paused || budget.FixedRate > 0 || c.rate == 0 {
		*c = Controller{latency: c.latency, rate: initialRate, probedAt: now - probeInterval, updatedAt: now}
	}
	switch {
	case budget.Paused:
		return 0
	case budget.FixedRate > 0:
		return budget.FixedRate
	case !budget.Active:
	case c.isProbing && (window.p99 != 0 || now-c.probedAt >= maxProbeDuration):
		c.probed, c.isProbing, c.excessTime, c.updatedAt = window, false, 0, now
		c.rate, c.latency.recentP99s = max(c.rate, min(c.rateBeforeExcess, c.ceiling)*queueBackoff), c.latency.recentP99s[:0]
	case c.isProbing:
	case c.latency.isIdle(now):
		c.excessTime = 0
		if wasLimited {
			c.rate *= 2
		}
	case quartile != 0:
		c.followLatency(now, quartile, budget, wasLimited)
	}
	floor := float64(max(budget.Floor, minRate))
	c.isInConflict = c.excessTime >= probeDelay && c.rate <= floor*(1+maxGrowth) && budget.Floor > minRate
	c.rate = min(max(c.rate, floor), maxRate)
	if c.isProbing {
		return minRate
	}
	return int64(c.rate)
}

func (c *Controller) followLatency(now, quartile time.Duration, budget proto.Budget, wasLimited bool) {
	baseline, elapsed := c.latency.getBaseline(), min(now-c.updatedAt, drainTime)
	// Other nodes copy during a probe, so its p99 must not widen the allowed queue.
	allowedRise := time.Duration((budget.LatencyFactor - 1) * float64(cmp.Or(baseline.p99, c.probed.p99)))
	c.updatedAt = now
	if now-c.probedAt < probeLifetime {
		baseline = latencySummary{max(baseline.quartile, c.probed.quartile), max(baseline.p99, c.probed.p99)}
	}
	if c.excessTime == 0 {
		c.rateBeforeExcess = c.rate
	}
	// A standing queue delays every write, so a few samples reveal it long before the p99 does.
	switch {
	case baseline.p99 == 0:
		c.excessTime = probeDelay
	case quartile-baseline.quartile > max(allowedRise, minQueueDelay):
		c.excessTime += elapsed
		if now-c.backedOffAt >= drainTime {
			c.rate, c.ceiling, c.backedOffAt = c.rate*queueBackoff, max(c.rate, c.ceiling*ceilingDecay), now
		}
	case float64(c.GetP99()) > budget.LatencyFactor*float64(baseline.p99):
		c.excessTime += elapsed / recentWindowCount
		c.rate *= tailBackoff
	default:
		c.excessTime = max(0, c.excessTime-elapsed)
		if wasLimited {
			c.rate *= 1 + min(max(growthGain*(math.Abs(c.rate/c.ceiling-1)-slowZone), minGrowth), maxGrowth)
		}
	}
	c.excessTime = min(c.excessTime, 2*probeDelay)
	if c.excessTime >= probeDelay && now-c.probedAt >= probeInterval {
		c.isProbing, c.probedAt = true, now
		c.latency.restartWindow(now + drainTime/2)
	}
}
