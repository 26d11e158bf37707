package server

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/clock"
)

// processClock is the real time. Its Now counts suspensions of the host, so a lease expires during one.
type processClock struct{ clock.Stopwatch }

func newProcessClock() processClock { return processClock{clock.Start()} }

func (processClock) GetWallTime() int64 { return time.Now().UnixNano() }
