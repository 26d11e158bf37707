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

// measureJump returns how far the medians lower and upper have jumped from offset. previous is the last result.
func measureJump(offset Offset, previous time.Duration, lower, upper Offset) time.Duration {
	getDistance := func(from Offset) time.Duration { return min(max(from, lower), upper) - from }
	switch {
	case getDistance(offset).Abs() <= maxFollowedStep:
		return 0
	case getDistance(offset+previous).Abs() <= maxFollowedStep:
		return previous
	default:
		return getDistance(offset)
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

// inheritJump precedes an update of a clock that is not agreed. continued is the former leader's time, or nil if most nodes'
// wall clocks agree with it.
func (c *Clock) inheritJump(votes []Offset, continued *Offset) {
	if c.jump = 0; continued != nil && len(votes) >= 2 {
		lower, upper := GetMedians(votes)
		c.jump = measureJump(*continued, 0, lower, upper)
	}
}

// findContinuedOffset returns the median of the former leader's time as the nodes have continued it, if most of them report a correction.
func (k *Keeper) findContinuedOffset() *Offset {
	var continued []Offset
	for node, offset := range k.offsets {
		if correction := k.corrections[node]; correction != 0 {
			continued = append(continued, offset+correction)
		}
	}
	if 2*len(continued) <= len(k.offsets) {
		return nil
	}
	lower, _ := GetMedians(continued)
	return &lower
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
