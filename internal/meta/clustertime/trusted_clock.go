package clustertime

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The cluster has two times: that of the wall clocks, and the trusted one, which is their reading at an origin without their later jumps.
//
// Invariant: while either is the true time, no key expires early. Only the earlier one is committed, and a time to live counts from the
// later one. If both are behind a time that was stored before the origin, neither bounds the true time, and a time to live is refused.
//
// The trusted time moves only by drift, to that of a witness that outranks or corrects it, or to a new origin. No duration and no size
// of a jump shows which time is right, so neither ends a dispute. journal/bugs/row-2133-clock-invariant.md has the proofs.

// maxFollowedStep is the largest distance from the trusted clock that is no jump. It exceeds Tolerance plus maxReadingDelay.
const maxFollowedStep = model.MaxFollowedStep

func getMaxDrift(elapsed time.Duration) time.Duration {
	return elapsed / 100 * model.MaxClockDriftPercent
}

// timeline is a trusted time on the leader's monotonic clock. offset replaces Time.
type timeline struct {
	model.TrustedTime
	offset Offset
}

func newTimeline(trusted *model.TrustedTime, now time.Duration) timeline {
	return timeline{*trusted, toDuration(trusted.Time) - now}
}

func (t *timeline) getTrustedTime(now time.Duration) *model.TrustedTime {
	trusted := t.TrustedTime
	trusted.Time = toClusterTime(now + t.offset)
	return &trusted
}

// replaces reports whether t outranks other, or has the same origin and is closer to wall. A monotonic clock can have stopped for a while.
func (t *timeline) replaces(other *timeline, wall Offset) bool {
	rank := t.CompareRank(&other.TrustedTime)
	return rank > 0 || rank == 0 && (wall-t.offset).Abs() < (wall-other.offset).Abs()
}

// moveTo changes offset, but not the floor.
func (t *timeline) moveTo(offset Offset) {
	if t.HasFloor {
		t.FloorLead += t.offset - offset
	}
	t.offset = offset
}

func (t *timeline) raiseFloor(floor Offset) {
	if !t.HasFloor || floor-t.offset > t.FloorLead {
		t.HasFloor, t.FloorLead = true, floor-t.offset
	}
}

// trustedClock follows the drift of the median wall clock, and none of its jumps.
type trustedClock struct {
	timeline
	// wall is the median wall clock at updatedAt. smoothed follows it as fast as clocks can drift, and takes each of its jumps at once.
	wall, smoothed Offset
	updatedAt      time.Duration
	// pendingDrift is how far smoothed has moved since it last reached wall. During a jump, it counts only once it reaches it again:
	// clocks that keep ahead of it are being slewed, and do not drift.
	pendingDrift time.Duration
	// isStarted is set by the first agreement of the wall clocks. Until then, each update derives the timeline anew.
	isStarted bool
}

func (c *trustedClock) setTimeline(next timeline, wall Offset, now time.Duration) {
	c.timeline, c.wall, c.smoothed, c.updatedAt, c.pendingDrift = next, wall, wall, now, 0
}

// getJump returns how far the wall clocks have jumped ahead, or 0.
func (c *trustedClock) getJump() time.Duration {
	if jump := c.wall - c.offset; jump.Abs() > maxFollowedStep {
		return jump
	}
	return 0
}

// isBelowFloor reports whether no reading of a clock has reached the floor. Unless it is tentative, a trusted time with a floor is a
// stored one, which lacks the duration of the outage.
func (c *trustedClock) isBelowFloor() bool {
	latest := c.wall
	if c.IsTentative {
		latest = max(latest, c.offset)
	}
	return c.HasFloor && latest < c.offset+c.FloorLead-maxFollowedStep
}

// followWallClock takes the median wall clock once isStarted is set. isDecisive tells that the present votes agree on it.
func (c *trustedClock) followWallClock(wall Offset, isDecisive bool, now time.Duration) {
	hasJumped := c.getJump() != 0
	if !hasJumped {
		c.smoothed, c.pendingDrift = c.offset, 0
	}
	if distance, maxDrift := wall-c.smoothed, getMaxDrift(now-c.updatedAt); distance.Abs() > maxFollowedStep {
		c.smoothed, c.pendingDrift = wall, 0
	} else if isDecisive {
		drift := min(max(distance, -maxDrift), maxDrift)
		c.smoothed, c.pendingDrift = c.smoothed+drift, c.pendingDrift+drift
		if !hasJumped || drift == distance {
			c.offset, c.pendingDrift = c.offset+c.pendingDrift, 0
		}
	}
	c.wall, c.updatedAt = wall, now
	if c.getJump() == 0 && !c.IsTentative && !c.isBelowFloor() {
		c.HasFloor, c.FloorLead = false, 0
	}
}
