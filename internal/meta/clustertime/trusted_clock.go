package clustertime

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// After a jump of most wall clocks there are two times: theirs, and the former one as monotonic clocks continue it.
//
// Invariant: neither of the two expires a key that the other keeps. Only the earlier one is committed, and a time to live counts
// from the later one. The trusted clock has no other effect, so a wrong one can only refuse a request or delay an expiry.

const (
	// maxFollowedStep is the largest distance from the trusted clock that is no jump. It exceeds Tolerance plus maxReadingDelay.
	maxFollowedStep = 3 * time.Second
	// maxAbsorbedJump is the largest jump that the trusted clock follows by itself, at the rate of model.MaxClockDriftPercent.
	maxAbsorbedJump = maxClockError
	// correctionPeriod is how long after a start without a witness a jump may be the correction of clocks that started wrong.
	// Such a jump is accepted once it has lasted that long too, unless it is ahead by more than maxExpiryDelay.
	correctionPeriod = 5 * time.Minute
	// maxWitnessLag is how much older than the newest evidence a witness may be. The drift that an older one allows could hide a jump.
	maxWitnessLag = time.Minute
)

// witness is the trusted clock of an earlier leader, as a node's monotonic clock has continued it since continuedAt.
type witness struct {
	offset      Offset
	continuedAt time.Duration
}

func (w witness) isConsistentWith(wall Offset, now time.Duration) bool {
	return (wall - w.offset).Abs() <= maxFollowedStep+getMaxDrift(now-w.continuedAt)
}

func getMaxDrift(elapsed time.Duration) time.Duration {
	return elapsed / 100 * model.MaxClockDriftPercent
}

// trustedClock follows the median wall clock no faster than the leader's monotonic clock can drift.
type trustedClock struct {
	offset Offset
	// wall is the median wall clock at updatedAt.
	wall      Offset
	updatedAt time.Duration
	// isStarted is set by the first agreement of the wall clocks. Until then, each update derives offset anew.
	isStarted bool
	// isUnwitnessed is set while neither a witness nor an operator supports offset. The first witness then replaces it.
	isUnwitnessed bool
	// witnesses holds those that no update has used since isStarted was set.
	witnesses []witness
	// evidenceAt is the latest witness.continuedAt, or the time of the last step that this leader has seen. It starts at noEvidence.
	evidenceAt time.Duration
	// A jump before correctionEndsAt is accepted at acceptAt. Either is 0 if there is no such time.
	correctionEndsAt, acceptAt time.Duration
}

const noEvidence time.Duration = math.MinInt64

func (c *trustedClock) addWitness(added witness) {
	c.witnesses = append(c.witnesses, added)
	c.dropOldWitnesses(added.continuedAt)
}

func (c *trustedClock) dropOldWitnesses(evidenceAt time.Duration) {
	c.evidenceAt = max(c.evidenceAt, evidenceAt)
	c.witnesses = slices.DeleteFunc(c.witnesses, func(w witness) bool { return w.continuedAt+maxWitnessLag < c.evidenceAt })
}

// getJump returns how far the wall clocks have jumped ahead, or 0.
func (c *trustedClock) getJump() time.Duration {
	if jump := c.wall - c.offset; jump.Abs() > maxFollowedStep {
		return jump
	}
	return 0
}

// startAt derives offset from the witnesses and the median wall clock. assumedJump counts if there is no witness.
func (c *trustedClock) startAt(wall Offset, assumedJump, now time.Duration) {
	c.wall, c.updatedAt = wall, now
	switch {
	case len(c.witnesses) == 0:
		c.offset = wall - assumedJump
	case c.hasConsistentWitness(now):
		c.offset = wall
	default: // A node that was cut off or paused can have any earlier state of the dispute, so the smallest jump counts.
		c.offset = slices.MinFunc(c.witnesses, func(a, b witness) int { return cmp.Compare((wall - a.offset).Abs(), (wall - b.offset).Abs()) }).offset
	}
}

// followWallClock takes the median wall clock once isStarted is set. isDecisive tells that the present votes agree on it.
func (c *trustedClock) followWallClock(wall Offset, isDecisive bool, now time.Duration) {
	hasStepped, maxDrift := (wall-c.wall).Abs() > maxFollowedStep, getMaxDrift(now-c.updatedAt)
	c.wall, c.updatedAt = wall, now
	if distance := wall - c.offset; distance.Abs() <= maxAbsorbedJump {
		c.offset += min(max(distance, -maxDrift), maxDrift)
	}
	if hasStepped {
		c.dropOldWitnesses(now)
	}
	if c.isUnwitnessed && len(c.witnesses) > 0 {
		c.startAt(wall, 0, now)
		c.isUnwitnessed, c.correctionEndsAt, c.acceptAt = false, 0, 0
	}
	if hasStepped || c.getJump() == 0 {
		c.acceptAt = 0
	}
	if hasStepped && now < c.correctionEndsAt {
		c.acceptAt = now + correctionPeriod
	}
	if c.getJump() != 0 && c.hasConsistentWitness(now) || c.acceptAt != 0 && now >= c.acceptAt && isDecisive && c.getJump() <= maxExpiryDelay {
		c.offset = wall
	}
	c.witnesses = nil
}

func (c *trustedClock) hasConsistentWitness(now time.Duration) bool {
	return slices.ContainsFunc(c.witnesses, func(w witness) bool { return w.isConsistentWith(c.wall, now) })
}
