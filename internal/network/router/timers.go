package router

import (
	"container/heap"
	"errors"
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	minBackoff = time.Millisecond
	maxBackoff = 100 * time.Millisecond
	// timerDisarmed is the value of Router.timerTime when no wake-up is scheduled.
	timerDisarmed = time.Duration(math.MaxInt64)
)

var errNoResponse = errors.New("no response before the timeout")

// callHeap orders calls by wakeTime. It implements heap.Interface.
type callHeap []heapElement

// heapElement repeats its call's wakeTime, which spares each comparison a cache miss.
type heapElement struct {
	wakeTime time.Duration
	call     *Call
}

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(i, j int) bool { return h[i].wakeTime < h[j].wakeTime }

func (h callHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].call.heapIndex, h[j].call.heapIndex = i, j
}

func (h *callHeap) Push(element any) {
	call := element.(*Call)
	call.heapIndex = len(*h)
	*h = append(*h, heapElement{call.wakeTime, call})
}

func (h *callHeap) Pop() any {
	last := len(*h) - 1
	call := (*h)[last].call
	(*h)[last], *h = heapElement{}, (*h)[:last]
	call.heapIndex = -1
	return call
}

// computeBackoff returns the delay before the next attempt, after attempts have failed for elapsed. The
// delay adds at most a quarter to any wait.
func computeBackoff(elapsed time.Duration) time.Duration {
	return min(max(elapsed/4, minBackoff), maxBackoff)
}

func (r *Router) setWakeTime(call *Call, wakeTime, now time.Duration) {
	call.wakeTime, r.timers[call.heapIndex].wakeTime = wakeTime, wakeTime
	heap.Fix(&r.timers, call.heapIndex)
	r.armTimer(now)
}

// armTimer only ever moves the timer earlier, so requests that end in time do not touch it.
func (r *Router) armTimer(now time.Duration) {
	if len(r.timers) > 0 && r.timers[0].wakeTime < r.timerTime {
		r.timerTime = r.timers[0].wakeTime
		r.timer.Reset(r.timerTime - now)
	}
}

// scheduleRetry handles an attempt that was refused or lost.
func (r *Router) scheduleRetry(call *Call, cause error, now time.Duration) {
	r.scheduleRetryAfter(call, cause, now, computeBackoff(now-call.attemptsStart))
}

func (r *Router) scheduleRetryAfter(call *Call, cause error, now, backoff time.Duration) {
	if call.stopCause != nil && !call.attempts.MayHaveEffect() {
		r.abortCall(call, call.stopCause)
		return
	}
	call.err = call.newError(ErrTryAgain, cause)
	call.detach()
	if call.isWrite() && call.deadline-now < maxRefusalDelay && r.isLeaderless() && r.needsLeader(call, now) {
		return // The routes of a new leader start the next attempt.
	}
	// An attempt just before the deadline would turn a write that is certainly not applied into ErrUnknown.
	if now+2*backoff < call.deadline {
		r.setWakeTime(call, now+backoff, now)
	}
}

func (r *Router) handleTimer() {
	r.mutex.Lock()
	defer r.unlockAndNotify()
	now := clock.Now()
	for len(r.timers) > 0 && r.timers[0].wakeTime <= now {
		if call := r.timers[0].call; call.deadline <= now {
			r.expireCall(call)
		} else {
			r.redispatchCall(call, now)
		}
	}
	r.timerTime = timerDisarmed
	r.armTimer(now)
}

func (r *Router) expireCall(call *Call) {
	switch {
	case call.stopCause != nil:
		r.abortCall(call, call.stopCause)
	case r.routes[call.request.Partition].state == wire.RouteUnavailable:
		r.abortCall(call, errNoReplica)
	case r.isLeaderless() && r.needsLeader(call, clock.Now()):
		r.failCall(call, call.newError(ErrUnavailable, errLeaderless))
	case call.link != nil && call.connection == nil && call.link.dialErr != nil:
		r.abortCall(call, call.link.dialErr)
	case call.link != nil && errors.Unwrap(call.err) != nil: // The last retry may have had almost no time.
		r.abortCall(call, retryTimeoutError{errors.Unwrap(call.err)})
	case call.link != nil:
		r.abortCall(call, errNoResponse)
	case call.err != nil && call.attempts.MayHaveEffect():
		r.abortCall(call, errors.Unwrap(call.err))
	case call.err != nil:
		r.failCall(call, call.err)
	case !r.hasRoutes():
		r.abortCall(call, r.noRoutesErr)
	default:
		r.abortCall(call, errReconfiguring)
	}
}
