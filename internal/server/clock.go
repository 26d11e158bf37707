package server

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

// processClock is the real time. Its Now counts suspensions of the host, so a lease expires during one.
type processClock struct {
	clock.Stopwatch
	getOffset func() time.Duration
}

func (p *Process) newClock() processClock { return processClock{clock.Start(), p.GetClockOffset} }

func (c processClock) GetWallTime() int64 {
	if c.getOffset != nil {
		return time.Now().UnixNano() + int64(c.getOffset())
	}
	return time.Now().UnixNano()
}
