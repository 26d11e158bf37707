//go:build !linux

package clock

import "time"

var origin = time.Now()

// Now returns Go's monotonic time, which may stop during a suspension. Only the Go client runs on these systems.
func Now() time.Duration { return time.Since(origin) }
