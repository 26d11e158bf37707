// Package admission decides whether a primary gives a write a decree.
//
// A write keeps its decree after its client's timeout. If clients repeat such writes faster than the partition commits them,
// every later write times out behind them. The invariant that prevents this: once a partition's standing wait has exceeded a
// write's timeout, that write is admitted only if the uncommitted bytes, with its own, commit within a share of that timeout at
// the measured rate, or if there are none. No other client's timeout enters the decision (journal/write-admission.md).
package admission

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// windowDuration is the period over which the least age of the oldest uncommitted write is the standing wait.
	windowDuration = 1500 * time.Millisecond
	// minCongestionWait is the least standing wait that limits any write.
	minCongestionWait = 100 * time.Millisecond
	// congestionLifetime is how long a congestion outlasts its observation and its last refusal.
	congestionLifetime = 10 * time.Second
	// The share of a timeout starts at initialTimeoutShare and grows by 1 in each shareGrowthDuration. A fixed share would
	// permanently throttle a disk whose latency alone exceeds it.
	initialTimeoutShare = 0.5
	shareGrowthDuration = time.Minute
	// stalledTimeoutShare is the share of a timeout without any commit after which the commit rate counts as 0.
	stalledTimeoutShare = 0.9
)

// uncommittedWrite is an admitted write.
type uncommittedWrite struct {
	decree     model.Decree
	admittedAt time.Duration
	// endOffset is Controller.admittedBytes with the write, and backlogBytes is the uncommitted part of that at admittedAt.
	endOffset, backlogBytes int64
}

// window holds the observations since startedAt.
type window struct {
	startedAt time.Duration
	// minWait and maxWait bound the age of the oldest uncommitted write, which is 0 while there is none.
	minWait, maxWait time.Duration
	// commitRate is the highest rate, in bytes per second, at which the backlog of a write was committed.
	commitRate float64
	hasRefusal bool
}

// congestion limits the writes whose timeout is below wait.
type congestion struct {
	wait, observedAt, expiresAt time.Duration
	// commitRate is the highest window.commitRate from the observed window on. The limit lowers later rates, so they must not lower it.
	commitRate float64
}

// Controller admits the writes of one primary. The zero value admits every write.
type Controller struct {
	// uncommitted is in decree order.
	uncommitted                   []uncommittedWrite
	admittedBytes, committedBytes int64
	// advancedAt is the last commit, or the admission of the oldest uncommitted write if that is later.
	advancedAt time.Duration
	window     window
	// congestions is oldest first, with descending waits.
	congestions []congestion
}

// AdmitWrite reports whether a write of size bytes, whose client waits for timeout from now, may get a decree.
func (c *Controller) AdmitWrite(size int64, timeout, now time.Duration) bool {
	if len(c.uncommitted) == 0 {
		return true
	}
	if now-c.advancedAt > max(windowDuration, time.Duration(stalledTimeoutShare*float64(timeout))) {
		return false
	}
	for index := range slices.Backward(c.congestions) {
		limit := &c.congestions[index]
		if limit.wait <= timeout || now >= limit.expiresAt {
			continue
		}
		share := initialTimeoutShare + float64(now-limit.observedAt)/float64(shareGrowthDuration)
		if float64(c.admittedBytes-c.committedBytes+size) <= limit.commitRate*share*timeout.Seconds() {
			return true
		}
		limit.expiresAt, c.window.hasRefusal = now+congestionLifetime, true
		return false
	}
	return true
}

// AddWrite records that a write of size bytes has got decree.
func (c *Controller) AddWrite(decree model.Decree, size int64, now time.Duration) {
	if len(c.uncommitted) == 0 {
		c.advancedAt = now
	}
	c.admittedBytes += size
	c.uncommitted = append(c.uncommitted, uncommittedWrite{decree, now, c.admittedBytes, c.admittedBytes - c.committedBytes})
}

// CommitWrites records the commit of the decrees up to through.
func (c *Controller) CommitWrites(through model.Decree, now time.Duration) {
	c.sampleWait(now)
	count := 0
	for ; count < len(c.uncommitted) && c.uncommitted[count].decree <= through; count++ {
		write := &c.uncommitted[count]
		c.committedBytes, c.advancedAt = write.endOffset, now
		c.window.commitRate = max(c.window.commitRate, float64(write.backlogBytes)*float64(time.Second)/float64(max(1, now-write.admittedAt)))
	}
	c.uncommitted = slices.Delete(c.uncommitted, 0, count)
	c.sampleWait(now)
	for index := range c.congestions {
		c.congestions[index].commitRate = max(c.congestions[index].commitRate, c.window.commitRate)
	}
}

// sampleWait adds the age of the oldest uncommitted write to the window, and returns it.
func (c *Controller) sampleWait(now time.Duration) (wait time.Duration) {
	if len(c.uncommitted) > 0 {
		wait = now - c.uncommitted[0].admittedAt
	}
	c.window.minWait, c.window.maxWait = min(c.window.minWait, wait), max(c.window.maxWait, wait)
	return wait
}

// Tick ends the window after windowDuration.
func (c *Controller) Tick(now time.Duration) {
	currentWait := c.sampleWait(now)
	if now-c.window.startedAt < windowDuration {
		return
	}
	wait := c.window.minWait
	if c.window.hasRefusal { // The overload is proven, so one late commit shows that the share has grown too large.
		wait = c.window.maxWait
	}
	c.congestions = slices.DeleteFunc(c.congestions, func(older congestion) bool { return older.wait <= wait || now >= older.expiresAt })
	if wait >= minCongestionWait {
		c.congestions = append(c.congestions, congestion{wait, now, now + congestionLifetime, c.window.commitRate})
	}
	c.window = window{startedAt: now, minWait: currentWait, maxWait: currentWait}
}
