package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxBatchLength bounds the events between two flushes.
const maxBatchLength = 64

// eventLoop runs a state machine's events one at a time, each on the goroutine that has it. That saves a
// thread switch for each event, and needs no queue: a busy machine blocks its producers.
type eventLoop struct {
	mutex sync.Mutex
	// waitingCount counts the events that have begun. The last of them flushes for all.
	waitingCount atomic.Int32
	batchLength  int
	flush        func()
	stopped      bool
}

// run calls event, unless the loop has stopped.
func (l *eventLoop) run(event func()) {
	l.waitingCount.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stopped {
		return
	}
	event()
	l.batchLength++
	if l.waitingCount.Add(-1) == 0 || l.batchLength >= maxBatchLength {
		l.batchLength = 0
		l.flush()
	}
}

// runBatch calls produce outside the loop, and flushes the events that run meanwhile together.
func (l *eventLoop) runBatch(produce func()) {
	l.waitingCount.Add(1)
	produce()
	l.run(func() { l.waitingCount.Add(-1) })
}

func (l *eventLoop) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopped = true
}

// runTicks runs tick once per interval until ctx ends.
func (l *eventLoop) runTicks(ctx context.Context, interval time.Duration, tick func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			l.run(tick)
		}
	}
}
