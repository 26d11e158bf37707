package api

import "math"

// UnboundedTime, in Unix nanoseconds, ends a loss window that no clock bounds. It follows every write, so comparisons need no special case.
const UnboundedTime = math.MaxInt64

// PathConfirmClock ends ConditionClockJumped in favor of the wall clocks. It takes Request.Time, and returns ClockJump.
const PathConfirmClock = "/v1/clock/confirm"

// ClockJump is the jump of the wall clocks that an operator has confirmed.
type ClockJump struct {
	// Seconds is negative for a jump back, and 0 if there was no jump.
	Seconds float64 `json:"jump_seconds"`
	// IsConfirmed is false if the time was not in dispute.
	IsConfirmed bool `json:"confirmed"`
}
