package router

import (
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ErrDeferred is the result of a Gate that cannot decide yet. The Router asks again after its back-off.
var ErrDeferred = errors.New("the node could not confirm that the client is still connected")

// Gate decides, immediately before each attempt of a write, whether its caller still awaits it.
type Gate interface {
	// CheckAttempt returns nil, ErrDeferred, or the cause with which the write stops. now is a reading of clock.Now. It runs
	// under the Router's mutex, so it must not block, or take a lock that is held during a call of the Router.
	CheckAttempt(now time.Duration) error
}

// passGate reports whether the queued call may be sent as it is. Otherwise call has ended, waits, or has become a query.
func (r *Router) passGate(call *Call, now time.Duration) bool {
	if call.gate == nil || !call.isWrite() || r.isQuery(call) {
		return true
	}
	err := call.gate.CheckAttempt(now)
	if errors.Is(err, ErrDeferred) {
		r.scheduleRetry(call, err, now)
	} else if err != nil {
		r.stopCall(call, err, now)
	}
	return err == nil
}

// isQuery reports whether the next request of the write call only asks for the outcome of its earlier attempts.
func (r *Router) isQuery(call *Call) bool {
	return call.stopCause != nil || r.routes[call.request.Partition].state != wire.RouteWritable
}
