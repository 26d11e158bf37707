package poller

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minBatchEventCount is the number of events that a batch interval must be expected to collect. A pause that collects fewer
	// costs more latency than it saves CPU time (journal/write-batching.md).
	minBatchEventCount = 4
	// minBatchPause is the kernel's default timer slack. A shorter pause would take over twice as long as intended.
	minBatchPause = 50 * time.Microsecond
)

// batcher spaces the polls of a busy loop. While the loop sleeps, no packet wakes it, which also saves its senders the wake-up.
type batcher struct {
	interval, pauseTime time.Duration
	// lastBatchAt is when the last poll got its events.
	lastBatchAt time.Duration
	// eventCount counts the events since windowStartedAt, and eventGap is their mean distance in the previous rateWindow.
	eventCount                int
	windowStartedAt, eventGap time.Duration
}

// SetBatchInterval makes interval the minimum time between two polls, for as long as events are frequent enough to share them.
func (p *Poller) SetBatchInterval(interval time.Duration) { p.batcher.interval = interval }

// GetPauseTime returns the total time for which the loop has slept to collect batches.
func (p *Poller) GetPauseTime() time.Duration { return p.batcher.pauseTime }

func (b *batcher) countEvents(eventCount int, now time.Duration) {
	b.eventCount += eventCount
	if elapsed := now - b.windowStartedAt; elapsed >= rateWindow {
		b.eventGap, b.eventCount, b.windowStartedAt = elapsed/time.Duration(max(b.eventCount, 1)), 0, now
	}
}

// computePause returns the time from now to the next poll.
func (b *batcher) computePause(now time.Duration) time.Duration {
	pause := b.lastBatchAt + b.interval - now
	if b.interval < minBatchEventCount*b.eventGap || pause < minBatchPause {
		return 0
	}
	return pause
}

// sleepThread keeps the processor, as the wait of a busy loop does. A signal ends the sleep.
func sleepThread(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}
