// Package rebuild decides where new copies go and how fast they are copied. It is pure.
//
// The metadata leader runs the scheduler: PickTarget, Demand and the balancers. Each node runs one Controller,
// which turns the leader's floor and the node's own write latency into a rate. Model drives both.
package rebuild

import (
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
	// queue last formed, so it passes that rate slowly.
	growthGain, minGrowth, maxGrowth = 0.3, 0.005, 0.15
	// queueBackoff follows a standing queue, once in each drainTime. tailBackoff applies in each interval
	// while the p99 exceeds the budget.
	queueBackoff, tailBackoff = 0.85, 0.99
	drainTime                 = 300 * time.Millisecond
	// ceilingDecay bounds the fall of the ceiling for one queue, which may have another cause.
	ceilingDecay = 0.9
	// minQueueDelay is the least rise of the lower quartile that counts as a queue.
	minQueueDelay = 200 * time.Microsecond
)

// Controller finds one node's rate: the bytes per second that background work may use in each direction.
// The zero value is ready for use.
type Controller struct {
	latency latencyMonitor
	rate    float64
	// ceiling is the rate at which a queue last formed, or 0.
	ceiling     float64
	backedOffAt time.Duration
	isAtFloor   bool
}

// AddSample records the latency of one live write.
func (c *Controller) AddSample(latency time.Duration) { c.latency.addSample(latency) }

// GetP99 returns the recent write p99, or 0 without writes.
func (c *Controller) GetP99() time.Duration { return getQuantile(c.latency.recentP99s, 0.5) }

// IsInConflict reports whether the floor holds the rate up while the p99 exceeds the latency budget.
func (c *Controller) IsInConflict(budget proto.Budget) bool {
	return budget.Active && budget.FixedRate == 0 && c.isAtFloor && c.exceedsBudget(budget)
}

func (c *Controller) exceedsBudget(budget proto.Budget) bool {
	return c.latency.hasBaseline() && float64(c.GetP99()) > budget.LatencyFactor*float64(c.latency.getBaselineP99())
}

// UpdateRate ends an interval of about 100 ms, and returns the rate for the next. wasLimited tells whether the
// node used most of its rate in that interval.
func (c *Controller) UpdateRate(now time.Duration, budget proto.Budget, wasLimited bool) int64 {
	quartile := c.latency.endInterval(now, !budget.Active || budget.Paused)
	switch {
	case budget.Paused:
		return 0
	case budget.FixedRate > 0:
		return budget.FixedRate
	case !budget.Active || c.rate == 0:
		c.rate, c.ceiling = initialRate, 0
	case c.latency.isIdle(now):
		if wasLimited {
			c.rate *= 2
		}
	case !c.latency.hasBaseline():
		c.rate = minRate // The baseline is measured at the floor.
	case quartile == 0:
	case c.hasQueue(quartile, budget):
		if now-c.backedOffAt >= drainTime {
			c.rate, c.ceiling, c.backedOffAt = c.rate*queueBackoff, max(c.rate, c.ceiling*ceilingDecay), now
		}
	case c.exceedsBudget(budget):
		c.rate *= tailBackoff
	case wasLimited:
		c.rate *= 1 + min(max(growthGain*math.Abs(c.rate/c.ceiling-1), minGrowth), maxGrowth)
	}
	floor := float64(max(budget.Floor, minRate))
	c.isAtFloor = c.rate <= floor*(1+maxGrowth) && budget.Floor > minRate
	c.rate = min(max(c.rate, floor), maxRate)
	return int64(c.rate)
}

// hasQueue reports whether the lower quartile has risen by more than the p99 may. A standing queue delays every write,
// so a few samples reveal it long before the p99 does.
func (c *Controller) hasQueue(quartile time.Duration, budget proto.Budget) bool {
	allowed := time.Duration((budget.LatencyFactor - 1) * float64(c.latency.getBaselineP99()))
	return quartile-getQuantile(c.latency.baselineQuartiles, 0.5) > max(allowed, minQueueDelay)
}
