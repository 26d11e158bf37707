package resp

import (
	"context"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// observationInterval is the longest time between two clock readings of a process that runs.
	observationInterval = 100 * time.Millisecond
	// A gap between readings is a pause from minPauseGap on if SIGCONT ends it, and from maxBusyGap on in any case:
	// a suspension, a frozen cgroup and a debugger send no signal. Any other gap is a shortage of CPU time.
	minPauseGap = 250 * time.Millisecond
	maxBusyGap  = 2 * time.Second
	// signalDelay is how long the runtime may take to deliver SIGCONT.
	signalDelay = 50 * time.Millisecond
)

// period is a time in which the process runs without a pause. It is canceled once the pause after it is detected.
type period struct {
	context.Context
	cancel context.CancelFunc
}

// pauseDetector divides the life of the process into periods. Every goroutine examines the clock itself before it
// starts a command, so the order in which goroutines resume does not matter.
type pauseDetector struct {
	readClock func() time.Duration
	// observedAt is a recent clock reading, and continuedAt the one at the last SIGCONT.
	observedAt, continuedAt atomic.Int64
	current                 atomic.Pointer[period]
	// gapSemaphore makes all goroutines wait for the verdict on a gap. Its holder sleeps, so a mutex would stop a simulated clock.
	gapSemaphore chan struct{}
}

// runningDetectors has a key for each *pauseDetector whose context has not ended.
var runningDetectors sync.Map

// The process subscribes to SIGCONT once, because a testing/synctest bubble must not call package signal.
func init() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGCONT)
	go func() {
		for range signals {
			for key := range runningDetectors.Range {
				d := key.(*pauseDetector)
				d.continuedAt.Store(int64(d.readClock()))
			}
		}
	}()
}

// startPauseDetector returns a detector that observes readClock until ctx ends.
func startPauseDetector(ctx context.Context, readClock func() time.Duration) *pauseDetector {
	d := &pauseDetector{readClock: readClock, gapSemaphore: make(chan struct{}, 1)}
	d.observedAt.Store(int64(readClock()))
	d.startPeriod()
	runningDetectors.Store(d, nil)
	context.AfterFunc(ctx, func() { runningDetectors.Delete(d) })
	go func() {
		for ; ctx.Err() == nil; time.Sleep(observationInterval) {
			d.getPeriod()
		}
	}()
	return d
}

func (d *pauseDetector) startPeriod() {
	next := &period{}
	next.Context, next.cancel = context.WithCancel(context.Background())
	if previous := d.current.Swap(next); previous != nil {
		previous.cancel()
	}
}

// getPeriod returns the period that includes the present.
func (d *pauseDetector) getPeriod() *period { return d.getPeriodAt(d.readClock()) }

// getPeriodAt is getPeriod for a caller that has just read the clock.
func (d *pauseDetector) getPeriodAt(now time.Duration) *period {
	observedAt := d.observedAt.Load()
	switch gap := now - time.Duration(observedAt); {
	case gap >= minPauseGap:
		d.examineGap(observedAt)
	case gap >= observationInterval/10:
		d.observedAt.CompareAndSwap(observedAt, observedAt+int64(gap))
	}
	return d.current.Load()
}

func (d *pauseDetector) examineGap(start int64) {
	d.gapSemaphore <- struct{}{}
	defer func() { <-d.gapSemaphore }()
	if d.observedAt.Load() >= start+int64(minPauseGap) {
		return // Another goroutine has examined it.
	}
	for deadline := time.Now().Add(signalDelay); ; time.Sleep(time.Millisecond) {
		now := int64(d.readClock())
		isPause := now >= start+int64(maxBusyGap) || d.continuedAt.Load() >= start+int64(minPauseGap)
		if isPause {
			d.startPeriod()
		}
		if isPause || time.Now().After(deadline) {
			d.observedAt.Store(now)
			return
		}
	}
}
