// Package pacing finds the rate of a node's background work. It is pure.
package pacing

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	minRate, maxRate = 128 << 10, 1 << 40
	// A second copy gets secondCopyShare of the node's peak rebuild throughput, whatever the latency.
	secondCopyShare = 0.5
	// The output of merges is shipped at minShippingRate or more, whatever the latency, since writes depend on merges.
	minShippingRate = 32 << 20
	// resetTimeout is how long the measurements outlast a rebuild.
	resetTimeout = time.Minute
	// maxIdleRate exceeds the bytes per second of heartbeats, probes and changes of records.
	maxIdleRate = 64 << 10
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
// The rate is below the capacity of the node (capacityEstimator). Except for second copies, it also keeps the write latency
// within its budget (limiter).
type Controller struct {
	latency  latencyMonitor
	capacity capacityEstimator
	// updated is the usage at the last update, and smoothed the recent throughput.
	updated  usageMark
	smoothed traffic
	// peakRate is the highest smoothed rebuild throughput since the last reset, which is due again at resetAt.
	peakRate     float64
	resetAt      time.Duration
	limiter      limiter
	isInConflict bool
}

// AddSample records the latency of one live write.
func (c *Controller) AddSample(latency time.Duration) {
	c.latency.addSample(latency)
	c.limiter.addSample(latency)
}

// AddTransit records the time that a paced request and its reply spent between two nodes.
func (c *Controller) AddTransit(transit time.Duration) { c.capacity.addSample(transit) }

// IsUpdateDue reports whether enough samples have arrived for UpdateRate to decide.
func (c *Controller) IsUpdateDue(now time.Duration) bool {
	return len(c.capacity.transits) > 0 && c.capacity.isIntervalComplete(now) || len(c.limiter.samples) > 0 && now >= c.limiter.getUpdateTime()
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

// IsInConflict reports whether the latency exceeds its budget while the floor, a second copy or the lowest limit holds
// the rate up.
func (c *Controller) IsInConflict() bool { return c.isInConflict }

// GetWorkRate returns the bytes per second that all background work may use together, or 0 for no limit.
func (c *Controller) GetWorkRate() int64 { return int64(c.limiter.limit) }

// GetPauseEnd returns the time before which all background work must wait, whatever the rates.
func (c *Controller) GetPauseEnd() time.Duration {
	if c.limiter.phase == slotWorking {
		return 0
	}
	return c.limiter.endsAt
}

// UpdateRate returns the rate from now on. The node calls it when IsUpdateDue, and every 100 ms.
func (c *Controller) UpdateRate(now time.Duration, budget wire.Budget, usage Usage) int64 {
	isCopying := budget.Active
	isControlling := isCopying && budget.FixedRate == 0
	c.latency.endWindow(now, !isCopying)
	c.updateThroughput(usageMark{usage, now})
	if now >= c.resetAt {
		c.capacity.reset(c.updated)
		c.peakRate = 0
	}
	if isControlling && c.limiter.phase == slotWorking {
		c.resetAt, c.peakRate = now+resetTimeout, max(c.peakRate, c.smoothed.getRebuildRate())
		c.capacity.update(c.updated, c.smoothed, c.getTolerance(), c.isIdle())
	} else {
		c.capacity.startInterval(c.updated)
	}
	rate := c.capacity.spareRate
	if c.latency.isIdle(now) {
		c.limiter.limit, c.limiter.verdicts = 0, 0
	}
	isLimited := !usage.HasSecondCopy && float64(budget.Floor) < rate && (!isCopying || isControlling)
	capacity := rate
	if !isCopying {
		capacity = maxRate // Only a transfer measures it.
	}
	c.limiter.update(c.updated, budget.LatencyFactor, capacity, isLimited && !c.latency.isIdle(now))
	if limit := c.limiter.limit; limit != 0 && usage.IsShippingMerge && isLimited {
		rate = min(rate, max(limit, minShippingRate, float64(usage.ShippingRate)))
	} else if limit != 0 && isLimited {
		rate = min(rate, limit)
	}
	cannotSlowDown := float64(budget.Floor) > rate || usage.HasSecondCopy || c.limiter.limit == minLimit
	c.isInConflict = isControlling && cannotSlowDown && c.limiter.isOverBudget()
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
