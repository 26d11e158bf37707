// Package clock reads a monotonic clock that keeps running while the host is suspended. Leases and every other
// deadline that safety depends on use it: Go's monotonic time and its timers stop during a suspension, so a
// resumed process would consider an expired lease valid.
//
// A timer may only schedule a check. The check itself compares readings of this clock.
package clock

import "time"

// Stopwatch measures the time since Start, suspensions included.
type Stopwatch struct{ origin time.Duration }

// Start returns a Stopwatch that reads zero now.
func Start() Stopwatch { return Stopwatch{Now()} }

// Now returns the time since Start.
func (s Stopwatch) Now() time.Duration { return Now() - s.origin }
