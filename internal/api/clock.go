package api

import "math"

// UnboundedTime, in Unix nanoseconds, ends a loss window that no clock bounds. It follows every write, so comparisons need no special case.
const UnboundedTime = math.MaxInt64

// PathConfirmClock makes the cluster time follow a jump of the wall clocks. It returns ClockJump.
const PathConfirmClock = "/v1/clock/confirm"

// ClockJump is the jump of the wall clocks that an operator has confirmed.
type ClockJump struct {
	// Seconds is negative for a jump back, and 0 if there was no jump.
	Seconds float64 `json:"jump_seconds"`
}
