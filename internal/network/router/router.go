// Package router is the engine of the Go client and of the RESP server. It follows the routes that the
// metadata service publishes, batches requests on one connection per node, and retries them until their timeout.
// Each write has an identifier, so its partition applies it once, and each attempt has a deadline on the primary's
// clock, so a write that ends with ErrUnknown has its decree already or never gets one.
//
// One mutex guards all state, and is never held during I/O or a callback. Each pending call is in the list
// of its partition and in one heap of wake-up times, so a route change or a timeout costs time only for
// the calls that it affects. There is no goroutine or timer per call.
package router

import (
	"cmp"
	"container/heap"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// stallTimeout is the silence after which a node with pending calls counts as stalled, for admission and for
// sending writes.
const stallTimeout = 100 * time.Millisecond

// blockedCallbackTimeout is how long Close waits for one callback, which must not block.
const blockedCallbackTimeout = 5 * time.Second

// Config holds the limits of a Router. All must be positive.
type Config struct {
	// Timeout is the default of Request.Timeout.
	Timeout time.Duration
	// MaxPendingRequests and MaxPendingBytes bound the requests that have not ended, and their keys and values.
	MaxPendingRequests int
	MaxPendingBytes    int
	// AfterSuccesses, unless it is nil, follows the callbacks for the successes in one message. It must not block.
	AfterSuccesses func()
}

// Router sends requests to the nodes that serve their partitions. It is safe for concurrent use.
type Router struct {
	// directory is nil unless SetDirectory was called.
	directory *discovery.Directory

	cluster  *config.Cluster
	endpoint *transport.Endpoint
	config   Config
	// writer is the model.WriteID.Writer of every write.
	writer uint64
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// routesReceived is closed when the first routes have been applied.
	routesReceived chan struct{}
	routeChanges   chan struct{}
	// keyMap is nil until a member has sent it. It changes only under the mutex.
	keyMap atomic.Pointer[model.KeyMap]

	mutex sync.Mutex
	// routes is indexed by partition, and is nil until the first use.
	routes []route
	// servers caches listServers, or is nil.
	servers []int
	links   map[model.NodeID]*nodeLink
	// localNode may be nil.
	localNode LocalNode
	// corkedLinks have queued calls that await Uncork.
	corkedLinks []*nodeLink
	// subscription is nil until the first use.
	subscription *subscription
	isolation    isolationState
	// noRoutesErr is errNoRoutes with the last failure to reach a member.
	noRoutesErr error
	// timers holds every pending call. timer fires at timerTime, which is no later than any wakeTime.
	timers    callHeap
	timer     *time.Timer
	timerTime time.Duration
	// failed holds the calls whose callbacks unlockAndNotify has yet to run.
	failed []*Call
	// observers holds those that it has yet to notify.
	observers      []Observer
	successCounts  SuccessCounts
	pendingBytes   int
	lastRequestID  uint64
	lastSubmitTime time.Duration
	burstEndsAt    time.Duration
	closed         bool
	// drained tells Close that a call has ended.
	drained sync.Cond
	// dueCallbackCount counts the calls that have ended, and whose callbacks have not returned.
	dueCallbackCount atomic.Int64
}

// New returns a Router that has no routing table, goroutine or connection until its first use.
func New(cluster *config.Cluster, endpoint *transport.Endpoint, limits Config) *Router {
	ctx, cancel := context.WithCancel(context.Background())
	router := &Router{
		cluster: cluster, endpoint: endpoint, config: limits, writer: 1 + rand.Uint64N(math.MaxUint64),
		ctx: ctx, cancel: cancel, routesReceived: make(chan struct{}), timerTime: timerDisarmed, noRoutesErr: errNoRoutes,
		routeChanges: make(chan struct{}, 1),
	}
	router.drained.L = &router.mutex
	return router
}

// ensureStarted allocates the routing table and subscribes to routes, once.
func (r *Router) ensureStarted() {
	if r.routes != nil {
		return
	}
	r.routes = make([]route, r.cluster.Partitions)
	for index := range r.routes {
		r.routes[index].state = wire.RouteReconfiguring
	}
	r.links = make(map[model.NodeID]*nodeLink)
	r.timer = time.AfterFunc(timerDisarmed, r.handleTimer)
	r.lastSubmitTime = clock.Now() - idleTimeout
	startSubscription(r)
}

// Start subscribes to routes ahead of the first request.
func (r *Router) Start() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ensureStarted()
}

// WaitForRoutes waits until the first routes have arrived, for at most Config.Timeout.
func (r *Router) WaitForRoutes(ctx context.Context) error {
	r.mutex.Lock()
	r.ensureStarted()
	r.lastSubmitTime = clock.Now() // The caller uses the routes, so the Router is not idle.
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
	defer cancel()
	select {
	case <-r.routesReceived:
		return nil
	case <-ctx.Done():
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.hasRoutes() { // The process has stalled, and both cases were ready.
			return nil
		}
		return fmt.Errorf("%w: %w: %w", ErrTryAgain, r.noRoutesErr, ctx.Err())
	}
}

// Submit starts request, and never blocks. It either returns an error, or calls callback exactly once
// from another goroutine. Pending requests have no order among them.
func (r *Router) Submit(request Request, callback Callback) (*Call, error) {
	return r.submitCall(request, timerDisarmed/2, callback)
}

// submitCall is Submit for a request that must get no decree once decreeTimeout has passed.
func (r *Router) submitCall(request Request, decreeTimeout time.Duration, callback Callback) (*Call, error) {
	partition, keyMap := request.Partition, r.keyMap.Load()
	if request.Operation.HasKey() { // A scan resumes at a key that may be one byte over the limit.
		if err := CheckSizes(request.Operation, request.Key, request.Value); err != nil {
			return nil, err
		}
		if err := request.Options.Validate(request.Operation); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		partition = r.FindPartition(request.Key)
	}
	now := clock.Now()
	deadline := cmp.Or(request.Deadline, now+min(cmp.Or(request.Timeout, r.config.Timeout), timerDisarmed/2))
	call := &Call{
		request: wire.Request{
			Operation: request.Operation, Partition: partition,
			Key: request.Key, Value: request.Value, Limit: request.scanLimit, Options: request.Options,
		},
		callback: callback, observer: request.Observer, gate: request.Gate, deadline: deadline, wakeTime: deadline, attemptsStart: now,
		decreeDeadline: now + min(decreeTimeout, deadline-now),
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed {
		return nil, call.newError(ErrTryAgain, ErrClosed)
	}
	if deadline <= now {
		return nil, call.newError(ErrTryAgain, errNoResponse)
	}
	r.ensureStarted()
	r.lastSubmitTime = now
	if keyMap != r.keyMap.Load() && call.hasKey() {
		partition = r.FindPartition(request.Key)
		call.request.Partition = partition
	}
	route := &r.routes[partition]
	if err := route.checkCall(call); err != nil {
		if route.state == wire.RouteReadOnly {
			route.link.countRefusal(partition, now)
		}
		return nil, err
	}
	if !r.hasCapacity(route, now) || route.link != nil && route.link.isBacklogged(call, now) {
		return nil, call.newError(ErrTryAgain, ErrOverloaded)
	}
	r.pendingBytes += call.getSize()
	route.addCall(call)
	heap.Push(&r.timers, call)
	r.armTimer(now)
	if link := route.link; link != nil {
		if link.enqueueCall(call, now); !request.IsCorked {
			link.sendSubmitted(now)
		} else if !link.isCorked {
			link.isCorked, r.corkedLinks = true, append(r.corkedLinks, link)
		}
	}
	return call, nil
}

// Uncork sends the requests that were submitted with IsCorked. It never blocks, and runs no callback.
func (r *Router) Uncork() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := clock.Now()
	for _, link := range r.corkedLinks {
		link.isCorked = false
		link.sendSubmitted(now)
	}
	r.corkedLinks = r.corkedLinks[:0]
}

// hasCapacity reserves the second half of the limits for nodes that respond, so that calls which wait
// for failed nodes cannot exclude the calls of healthy partitions.
func (r *Router) hasCapacity(route *route, now time.Duration) bool {
	divisor := 2
	if link := route.link; link != nil && (link.callCount == 0 || now-link.progressTime < stallTimeout) {
		divisor = 1
	}
	return len(r.timers)*divisor < r.config.MaxPendingRequests &&
		r.pendingBytes*divisor < r.config.MaxPendingBytes
}

// Execute is Submit that waits for the outcome. The end of ctx stops the request, as stopCall describes. No attempt
// outlasts the deadline of ctx, so only a cancellation makes a write wait beyond the end of ctx.
func (r *Router) Execute(ctx context.Context, request Request) (*wire.Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrTryAgain, err)
	}
	var result *wire.Response
	done := make(chan error, 1)
	decreeTimeout := timerDisarmed
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		decreeTimeout = time.Until(deadline)
	}
	call, err := r.submitCall(request, decreeTimeout, func(response *wire.Response, err error) {
		if err == nil {
			result = new(*response)
		}
		done <- err
	})
	if err != nil {
		return nil, err
	}
	select {
	case err = <-done:
	case <-ctx.Done():
		r.Stop(call, ctx.Err())
		err = <-done
	}
	return result, err
}

// Stop is stopCall for a call that may have ended. The callback may run before Stop returns.
func (r *Router) Stop(call *Call, cause error) {
	r.mutex.Lock()
	defer r.unlockAndNotify()
	if call.heapIndex >= 0 {
		r.stopCall(call, cause, clock.Now())
	}
}

// Close refuses later requests, stops the pending ones as stopCall describes, and returns when their callbacks have returned.
func (r *Router) Close() {
	defer r.waitForCallbacks()
	r.mutex.Lock()
	defer r.unlockAndNotify()
	r.closed = true
	now := clock.Now()
	for _, element := range slices.Clone(r.timers) {
		r.stopCall(element.call, ErrClosed, now)
	}
	for len(r.timers) > 0 {
		if failed := r.failed; len(failed) > 0 {
			r.failed = nil
			r.mutex.Unlock()
			r.runFailureCallbacks(failed)
			r.mutex.Lock()
		} else {
			r.drained.Wait()
		}
	}
	r.cancel()
	if r.timer != nil {
		r.timer.Stop()
	}
}

// waitForCallbacks waits for the callbacks that other goroutines run. It gives up once none has returned for blockedCallbackTimeout,
// since a callback may be the caller of Close, or may wait for it.
func (r *Router) waitForCallbacks() {
	const interval = time.Millisecond
	// Only sleeps count toward the timeout, so that a pause of the process does not shorten it.
	for count, remaining := r.dueCallbackCount.Load(), blockedCallbackTimeout; count > 0 && remaining > 0; remaining -= interval {
		time.Sleep(interval)
		if current := r.dueCallbackCount.Load(); current != count {
			count, remaining = current, blockedCallbackTimeout
		}
	}
}

// stopCall ends call without another attempt. A write that may have an effect first waits for its outcome, until its
// attempts have expired.
func (r *Router) stopCall(call *Call, cause error, now time.Duration) {
	call.stopCause = cmp.Or(call.stopCause, cause)
	if !call.attempts.MayHaveEffect() || call.attempts.GetExpiry() <= now {
		r.abortCall(call, call.stopCause)
		return
	}
	call.deadline = min(call.deadline, call.attempts.GetExpiry())
	r.setWakeTime(call, min(call.wakeTime, call.deadline), now)
}

// removeCall ends call. The caller runs its callback after it has released the mutex.
func (r *Router) removeCall(call *Call) {
	call.detach()
	r.routes[call.request.Partition].calls.remove(&call.routeElement)
	heap.Remove(&r.timers, call.heapIndex)
	r.pendingBytes -= call.getSize()
	r.dueCallbackCount.Add(1)
	if r.closed {
		r.drained.Broadcast()
	}
}

func (r *Router) failCall(call *Call, err error) {
	r.removeCall(call)
	call.err = err
	r.failed = append(r.failed, call)
}

// abortCall ends a call that has no outcome. Any attempt of a write has expired.
func (r *Router) abortCall(call *Call, cause error) {
	class := ErrTryAgain
	if call.attempts.MayHaveEffect() {
		class = ErrUnknown
	}
	r.failCall(call, call.newError(class, cause))
}

// unlockAndNotify releases the mutex, and then runs the callbacks of the calls that failed under it.
// Close runs the callbacks of a closed Router itself, so that they have ended when it returns.
func (r *Router) unlockAndNotify() {
	var failed []*Call
	if !r.closed || r.ctx.Err() != nil {
		failed, r.failed = r.failed, nil
	}
	observers := r.observers
	r.observers = nil
	r.mutex.Unlock()
	for _, observer := range observers {
		observer.HandleUnavailable()
	}
	r.runFailureCallbacks(failed)
}

func (r *Router) runFailureCallbacks(failed []*Call) {
	for _, call := range failed {
		r.runCallback(call.callback, nil, call.err)
	}
}

// runCallback runs the callback of a call that removeCall has ended.
func (r *Router) runCallback(callback Callback, response *wire.Response, err error) {
	callback(response, err)
	r.dueCallbackCount.Add(-1)
}
