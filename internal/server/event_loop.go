package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxBatchLength bounds the events between two flushes, unless more have waited for the first. A flush may plan thousands of
// partitions, so a heartbeat must not wait for one flush for every few events ahead of it.
const maxBatchLength = 64

// eventRunner serializes the events of a state machine.
type eventRunner interface {
	// run returns once event has been called, or the state machine has stopped.
	run(event func())
}

// eventLoop runs a metadata member's events one at a time, each on the goroutine that has it. That saves a
// thread switch for each event, and needs no queue: a busy machine blocks its producers.
type eventLoop struct {
	mutex sync.Mutex
	// waitingCount counts the events that have begun. The last of them flushes for all.
	waitingCount atomic.Int32
	// batchLength counts the events since the last flush, and backlogLength those that were waiting at its end.
	batchLength, backlogLength int
	flush                      func()
	stopped                    bool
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
	if l.waitingCount.Add(-1) == 0 || l.batchLength >= max(maxBatchLength, l.backlogLength) {
		l.batchLength = 0
		l.flush()
		l.backlogLength = int(l.waitingCount.Load())
	}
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

// receiveMessages runs handle on loop for each message, until receive fails.
func receiveMessages(receive func() (wire.Message, error), loop *eventLoop, handle func(wire.Message)) {
	for {
		message, err := receive()
		if err != nil {
			return
		}
		loop.run(func() { handle(message) })
	}
}
