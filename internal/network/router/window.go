package router

import "time"

const (
	minWindowSize = 64
	// bytesPerCall is the size of the keys and values that take as much of a window as one call.
	bytesPerCall = 32 << 10
	// windowGrowthDivisor is the number of successes that widen a window by one call.
	windowGrowthDivisor = 16
	// queueTimeDivisor is the inverse of the share of its timeout that a new call may expect to wait for the window.
	queueTimeDivisor = 4
	// maxOverloadBackoff bounds that share as the pause after an overloaded partition has refused a write.
	maxOverloadBackoff = time.Second
)

// window bounds the calls in flight to a node that has reported an overload. Without it, the refusals and their
// retries take most of the time of both sides (journal/overload.md). The zero window is unbounded.
type window struct {
	size, successCount int
	// shrunkAfter is the last request ID that was issued before the window shrank.
	shrunkAfter uint64
}

// getRoom returns how many of limit further calls may be sent. It waits for room for a worthwhile batch.
func (w *window) getRoom(inFlightCount, limit int) int {
	switch room := w.size - inFlightCount; {
	case w.size == 0:
		return limit
	case room < min(w.size/8, limit):
		return 0
	default:
		return min(room, limit)
	}
}

// noteOverload halves the window, once for all requests that were in flight together.
func (w *window) noteOverload(requestID, lastRequestID uint64, inFlightCount int) {
	if requestID > w.shrunkAfter {
		w.size, w.shrunkAfter = max(inFlightCount/2, minWindowSize), lastRequestID
	}
}

// noteSuccess takes the size of a call that has succeeded.
func (w *window) noteSuccess(callSize int) {
	if w.size != 0 {
		w.successCount += 1 + callSize/bytesPerCall
		w.size, w.successCount = w.size+w.successCount/windowGrowthDivisor, w.successCount%windowGrowthDivisor
	}
}

// getWindowUsage returns the share of the window that the calls in flight take.
func (l *nodeLink) getWindowUsage() int {
	if l.connection == nil {
		return 0
	}
	return len(l.connection.inFlight) + l.connection.inFlightBytes/bytesPerCall
}

// hasWaitedTooLong reports whether call, which has had no effect, has spent half of its time in an overload.
func (l *nodeLink) hasWaitedTooLong(call *Call, now time.Duration) bool {
	return l.window.size != 0 && now-call.attemptsStart > call.deadline-now && !call.attempts.MayHaveEffect()
}

// isBacklogged reports whether call would wait for the link's window so long that it might time out in flight,
// which wastes the node's work and leaves a write's outcome unknown.
func (l *nodeLink) isBacklogged(call *Call, now time.Duration) bool {
	return l.window.size != 0 && l.queue.head != nil && now-l.queue.head.call.attemptsStart > (call.deadline-now)/queueTimeDivisor
}
