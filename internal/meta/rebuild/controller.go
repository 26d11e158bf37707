// Package rebuild decides where new copies go and how fast they are copied. It is pure.
//
// The metadata leader runs the scheduler: PickTarget, Demand and the balancers. Each node runs one Controller,
// which measures the node's capacity and gives the rebuild what live traffic leaves of it. Model drives both.
package rebuild

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// DefaultDeadline and DefaultLatencyFactor apply until an operator sets others.
	DefaultDeadline      = time.Hour
	DefaultLatencyFactor = 1.2

	minRate, maxRate = 128 << 10, 1 << 40
	// A second copy gets secondCopyShare of the node's peak rebuild throughput, whatever the latency.
	secondCopyShare = 0.5
	// resetTimeout is how long the measurements outlast a rebuild.
	resetTimeout = time.Minute
	// maxIdleRate exceeds the bytes per second of heartbeats and probes.
	maxIdleRate = 16 << 10
	// rateTimeConstant smooths the measured throughputs.
	rateTimeConstant = time.Second

	// A write passes through about quantumDivisor queues, so the quantum is that fraction of its median latency without
	// a rebuild.
	quantumDivisor         = 10
	minQuantum, maxQuantum = time.Millisecond, 16 * time.Millisecond
	// The jitter and the tolerance are these fractions of the spread of the write latency without a rebuild. If they
	// followed the delays during a rebuild, they would raise them.
	jitterDivisor, toleranceDivisor = 6, 2
)

// Controller finds one node's rate: the bytes per second that a rebuild may use in each direction, beside the mean live
// traffic. The zero value is ready for use.
//
// The latency of live writes never sets the rate. It only drives a bounded backstop for the costs that form no queue.
type Controller struct {
	latency  latencyMonitor
	capacity capacityEstimator
	// updated is the usage at the last update, and smoothed the recent throughput.
	updated  usageMark
	smoothed traffic
	// peakRate is the highest smoothed rebuild throughput since the last reset, which is due again at resetAt.
	peakRate     float64
	resetAt      time.Duration
	backstop     backstop
	isInConflict bool
}

// AddSample records the latency of one live write.
func (c *Controller) AddSample(latency time.Duration) { c.latency.addSample(latency) }

// AddTransit records the time that a paced request and its reply spent between two nodes.
func (c *Controller) AddTransit(transit time.Duration) { c.capacity.addSample(transit) }

// IsUpdateDue reports whether enough samples have arrived for UpdateRate to decide.
func (c *Controller) IsUpdateDue(now time.Duration) bool {
	return len(c.capacity.transits) > 0 && c.capacity.isIntervalComplete(now)
}

// GetP99 returns the recent write p99, or 0 without writes.
func (c *Controller) GetP99() time.Duration { return c.latency.recentP99 }

// GetLiveRate returns the mean bytes per second of live traffic.
func (c *Controller) GetLiveRate() int64 { return int64(c.smoothed.getBusier().live) }

// isIdle reports whether the node has no live traffic. One without writes may serve reads, or hold marks for others.
func (c *Controller) isIdle() bool {
	return c.latency.isIdle(c.updated.time) && c.GetLiveRate() < maxIdleRate
}

// GetQuantum returns how long one rebuild request may occupy the link or the disk.
func (c *Controller) GetQuantum() time.Duration {
	if c.isIdle() {
		return maxQuantum
	}
	return min(max(c.latency.baselineMedian/quantumDivisor, minQuantum), maxQuantum)
}

// GetJitter returns by how much the delay of a message may vary without a queue. It is at least the quantum.
func (c *Controller) GetJitter() time.Duration {
	return min(max(c.latency.baselineSpread/jitterDivisor, c.GetQuantum()), maxQuantum)
}

// getTolerance returns the delay of a message that is no sign of a queue.
func (c *Controller) getTolerance() time.Duration {
	return max(c.GetQuantum()*3/2, min(c.latency.baselineSpread/toleranceDivisor, maxQuantum))
}

// HasCapacity reports whether the rate follows from a measured capacity.
func (c *Controller) HasCapacity() bool { return c.capacity.state != capacitySearching }

// IsInConflict reports whether the latency exceeds its budget while the floor, a second copy or the backstop's bound holds
// the rate up.
func (c *Controller) IsInConflict() bool { return c.isInConflict }

// UpdateRate returns the rate from now on. The node calls it when IsUpdateDue, and every 100 ms.
func (c *Controller) UpdateRate(now time.Duration, budget wire.Budget, usage Usage) int64 {
	isCopying := budget.Active
	isControlling := isCopying && budget.FixedRate == 0
	hasWindowEnded := c.latency.endWindow(now, !isCopying)
	c.updateThroughput(usageMark{usage, now})
	if now >= c.resetAt {
		c.capacity.reset(c.updated)
		c.peakRate, c.backstop = 0, backstop{share: 1}
	}
	if isControlling {
		c.resetAt, c.peakRate = now+resetTimeout, max(c.peakRate, c.smoothed.getRebuildRate())
		c.capacity.update(c.updated, c.smoothed, c.getTolerance(), c.isIdle())
	} else {
		c.capacity.startInterval(c.updated)
	}
	rate := c.capacity.spareRate
	if !usage.HasSecondCopy {
		rate *= c.backstop.share
	}
	cannotSlowDown := float64(budget.Floor) > rate || usage.HasSecondCopy || c.backstop.isExhausted()
	c.isInConflict = isControlling && cannotSlowDown && c.latency.exceedsBaseline(budget.LatencyFactor)
	// Until a measurement is confirmed, the p99 shows its queue.
	if hasWindowEnded && isControlling && !usage.HasSecondCopy && !c.isInConflict && c.capacity.state != capacityMeasured {
		c.backstop.endWindow(&c.latency, budget.LatencyFactor)
	}
	if now < c.capacity.drainedAt {
		rate *= drainShare
	}
	switch {
	case budget.FixedRate > 0:
		return budget.FixedRate
	case usage.HasSecondCopy:
		rate = max(rate, secondCopyShare*c.peakRate)
	}
	return max(int64(rate), budget.Floor, minRate)
}

func (c *Controller) updateThroughput(mark usageMark) {
	elapsed := mark.time - c.updated.time
	if elapsed <= 0 {
		return
	}
	c.smoothed.moveTowards(mark.getTrafficSince(c.updated, 0), float64(elapsed)/float64(elapsed+rateTimeConstant))
	c.updated = mark
}
