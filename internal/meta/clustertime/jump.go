package clustertime

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// Invariant: while the service runs, a jump of the wall clocks that a monotonic clock contradicts moves neither the cluster time
// nor the times of entries. It ends when the clocks return, or when an operator confirms it.

// maxFollowedStep exceeds what Tolerance and a late reading can add to one update.
const maxFollowedStep = 3 * time.Second

// minStableCount is the number of updates after which a median counts as the time, although no other vote is close to it.
const minStableCount = 30

// measureJump returns how far the medians lower and upper have jumped from offset. It keeps the last result previous while that is
// within a second, so that the delays of readings do not change it.
func measureJump(offset Offset, previous time.Duration, lower, upper Offset) time.Duration {
	switch distance := min(max(offset, lower), upper) - offset; {
	case distance.Abs() <= maxFollowedStep:
		return 0
	case (distance - previous).Abs() <= time.Second:
		return previous
	default:
		return distance
	}
}

func countCloseVotes(votes []Offset, offset Offset) (count int) {
	for _, vote := range votes {
		if (vote - offset).Abs() <= Tolerance {
			count++
		}
	}
	return count
}

// inheritJump precedes an update of a clock that is not agreed. continued is the former leader's time, or nil if too few
// nodes have it.
func (c *Clock) inheritJump(votes []Offset, continued *Offset) {
	if c.jump = 0; continued != nil && len(votes) >= 2 {
		lower, upper := GetMedians(votes)
		c.jump = measureJump(*continued, 0, lower, upper)
	}
}

// findContinuedOffset returns the median of the former leader's time as the nodes have continued it, if two or most of them have it.
// It is the upper median, since the monotonic clock of a paused machine can only be behind.
func (k *Keeper) findContinuedOffset() *Offset {
	var continued []Offset
	for node, offset := range k.offsets {
		if correction, hasRenewal := k.corrections[node]; hasRenewal {
			continued = append(continued, offset+correction)
		}
	}
	if len(continued) < 2 && 2*len(continued) <= len(k.offsets) {
		return nil
	}
	_, upper := GetMedians(continued)
	return &upper
}

// ConfirmClockJump is `salvor clock confirm`. The cluster time follows the wall clocks again.
func (k *Keeper) ConfirmClockJump() (api.ClockJump, error) {
	clock := &k.clock
	if !clock.IsAgreed() {
		return api.ClockJump{}, fmt.Errorf("nothing was changed: no two wall clocks have agreed within %v since the metadata leader's election", Tolerance)
	}
	confirmed := api.ClockJump{Seconds: clock.jump.Seconds()}
	clock.offset, clock.upper, clock.jump = clock.offset+clock.jump, clock.upper+clock.jump, 0
	return confirmed, nil
}

func (k *Keeper) listJumpConditions() []api.Condition {
	if k.clock.jump == 0 || !k.clock.IsAgreed() {
		return nil
	}
	return []api.Condition{api.NewCondition(api.ConditionClockJumped, api.SubjectCluster, fmt.Sprintf(
		"most wall clocks have jumped by %v, which expiries and the times of writes ignore; correct the clocks, or confirm the jump if they are right now",
		k.clock.jump.Round(time.Second)))}
}
