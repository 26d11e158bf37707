package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxBatchBytes and maxBatchRequests end a batch. Calls beyond them stay queued, so they can still move
	// to another node when the write blocks.
	maxBatchBytes    = 256 << 10
	maxBatchRequests = 1024
	// For burstDuration after one update has reopened burstPartitionCount partitions, a write waits burstLingerTime for others. Their
	// callers all retry then, and single writes would cost the nodes three messages each.
	burstPartitionCount            = 1024
	burstDuration, burstLingerTime = 200 * time.Millisecond, 25 * time.Millisecond
	// transferTimePerByte is that of a link of 250 kB/s.
	transferTimePerByte = 4 * time.Microsecond
)

var batchPool = sync.Pool{New: func() any { return new(wire.RequestBatch) }}

// nodeLink sends the calls of one node. Router.mutex guards it and its connections.
type nodeLink struct {
	router  *Router
	node    model.NodeID
	name    string
	address string
	run     model.RunID

	queue callList
	// callCount counts the calls that are queued or in flight.
	callCount int
	// progressTime is the time of the last response, or at which callCount left zero.
	progressTime time.Duration
	window       window
	// lateUntil is latePeriod after the last write that reached the node after its deadline.
	lateUntil time.Duration
	// flushing is true while a goroutine runs flushQueue. It or isCorked is true whenever hasBatch is.
	flushing, isCorked bool
	// connection is nil until a queued call needs one.
	connection *connection
	// dialStartedAt is the start of the running dial, or 0.
	dialStartedAt time.Duration
	// dialErr is the outcome of the last dial.
	dialErr error
	// cancelDial is nil unless a dial is running.
	cancelDial context.CancelFunc
	// redial ends the back-off after a failed dial.
	redial   chan struct{}
	refusals refusalReport
	serving  servingState
}

// connection is one connection of a nodeLink. It has either socket or sendLocally.
type connection struct {
	sendLocally   func(*wire.RequestBatch)
	socket        net.Conn
	inFlight      map[uint64]*Call
	inFlightBytes int
	clock         ClockBound
	// responseDue is when the first batch after the last response should have been answered, or 0.
	responseDue time.Duration
	// awaitsReading is true from an empty batch until the next response. Writes wait meanwhile.
	awaitsReading bool
	// isProbeDue makes the next batch an empty one.
	isProbeDue bool
	// writing is true during a write, whose result tells whether its batch can have reached the node.
	writing bool
	// err is not nil once the receiving goroutine has ended.
	err error
}

// acceptsWrites reports whether the node has answered recently. A write that stays queued for a silent node can still
// end without ErrUnknown.
func (c *connection) acceptsWrites(now time.Duration) bool {
	return c.clock.isFresh(now) && (c.responseDue == 0 || now < c.responseDue)
}

// getTransferTime returns how long a slow link takes for the calls in flight.
func (c *connection) getTransferTime() time.Duration {
	return time.Duration(c.inFlightBytes) * transferTimePerByte
}

// setAddress ends the connection and the dial to an earlier run. A machine that lost power has reset neither, and the
// kernel repeats a SYN only after seconds.
func (l *nodeLink) setAddress(node wire.NodeAddress) {
	hasChanged := l.address != node.Address || l.run != node.Run
	if hasChanged && l.connection != nil && !l.connection.isLocal() {
		_ = l.connection.socket.Close()
	}
	if hasChanged && l.cancelDial != nil {
		l.cancelDial()
		l.dialErr = context.Canceled
		l.interruptBackoff()
	}
	l.name, l.address, l.run, l.serving.clientAddress = node.Name, node.Address, node.Run, node.ClientAddress
}

func (l *nodeLink) interruptBackoff() {
	if l.dialErr != nil {
		select {
		case l.redial <- struct{}{}:
		default:
		}
	}
}

func (l *nodeLink) enqueueCall(call *Call, now time.Duration) {
	call.link = l
	l.queue.pushBack(&call.queueElement, call)
	l.callCount++
	if l.callCount == 1 {
		l.progressTime, l.window = now, window{}
	}
}

func (l *nodeLink) getInFlightCount() int {
	if l.connection == nil {
		return 0
	}
	return len(l.connection.inFlight)
}

// getSendableCount returns the most calls that the next batch may take from the queue.
func (l *nodeLink) getSendableCount() int {
	if l.queue.head == nil || l.connection != nil && l.connection.awaitsReading && l.queue.head.call.isWrite() {
		return 0
	}
	return l.window.getRoom(l.getWindowUsage(), maxBatchRequests)
}

func (l *nodeLink) hasBatch() bool {
	return l.getSendableCount() > 0 || l.refusals.isDue || l.isProbeDue()
}

func (l *nodeLink) isProbeDue() bool { return l.connection != nil && l.connection.isProbeDue }

func (l *nodeLink) startFlush() {
	if !l.flushing && l.hasBatch() {
		l.flushing = true
		go l.flushQueue()
	}
}

// flushQueue dials and writes until no call can be sent. Calls that arrive during a write form the next batch.
func (l *nodeLink) flushQueue() {
	l.router.mutex.Lock()
	defer l.router.unlockAndNotify()
	for hasLingered := false; l.hasBatch(); {
		switch {
		case l.connection.isLocal():
			l.sendLocalBatch(clock.Now())
		case l.connection == nil && l.isLocal() && l.router.localNode != nil:
			l.connectLocally()
		case l.connection == nil:
			l.dialNode()
		case !hasLingered && l.isInBurst():
			l.router.unlockAndNotify()
			time.Sleep(burstLingerTime)
			l.router.mutex.Lock()
			hasLingered = true
		default:
			l.writeBatch(l.connection)
			hasLingered = false
		}
	}
	l.flushing = false
}

// isInBurst reports whether the next batch waits for further calls. It requires hasBatch.
func (l *nodeLink) isInBurst() bool {
	return !l.refusals.isDue && !l.isProbeDue() && l.queue.head.call.isWrite() &&
		l.router.lastSubmitTime < l.router.burstEndsAt && l.callCount-l.getInFlightCount() < minWindowSize
}

// dialNode dials until it succeeds or the queue is empty. It releases the mutex meanwhile.
func (l *nodeLink) dialNode() {
	router := l.router
	for start := time.Now(); l.queue.head != nil || l.refusals.isDue; {
		name, address := l.name, l.address
		ctx, cancel := context.WithCancel(router.ctx)
		l.dialStartedAt, l.cancelDial = clock.Now(), cancel
		router.unlockAndNotify()
		socket, err := router.endpoint.Dial(ctx, name, address, transport.ChannelClient)
		cancel()
		router.mutex.Lock()
		l.dialErr, l.dialStartedAt, l.cancelDial = err, 0, nil
		if err == nil {
			l.connection = &connection{socket: socket, inFlight: make(map[uint64]*Call)}
			l.serving.failingSince = 0
			go l.receiveResponses(l.connection)
			return
		}
		l.refusals.isDue = false
		l.serving.noteFailure()
		router.mutex.Unlock()
		select {
		case <-time.After(computeBackoff(time.Since(start))):
		case <-l.redial:
			start = time.Now()
		}
		router.mutex.Lock()
	}
}

// fillBatch moves calls from the head of the queue to batch. It stops at a write that must await a response.
func (l *nodeLink) fillBatch(connection *connection, batch *wire.RequestBatch, now time.Duration) {
	router := l.router
	for size, count := 0, l.getSendableCount(); l.queue.head != nil && size < maxBatchBytes && len(batch.Requests) < count; {
		call := l.queue.head.call
		if call.deadline <= now { // The process was paused, and the timer has yet to run.
			router.expireCall(call)
			continue
		}
		if l.hasWaitedTooLong(call, now) {
			router.abortCall(call, ErrOverloaded)
			continue
		}
		if call.isWrite() && !connection.acceptsWrites(now) {
			return
		}
		if !router.passGate(call, now) {
			continue
		}
		connection.inFlightBytes += call.getSize()
		if call.isWrite() {
			router.startAttempt(call, connection, now)
		}
		l.queue.remove(&call.queueElement)
		router.lastRequestID++
		call.request.ID, call.connection = router.lastRequestID, connection
		connection.inFlight[call.request.ID] = call
		batch.Requests = append(batch.Requests, call.request)
		size += call.getSize()
	}
}

// startAttempt completes the request of a write that is about to be sent.
func (r *Router) startAttempt(call *Call, connection *connection, now time.Duration) {
	request := &call.request
	route := &r.routes[request.Partition]
	request.Write.Writer, request.Lag = r.writer, request.Write.Sequence-route.calls.head.call.request.Write.Sequence
	request.SetTimeout(call.deadline - now)
	limit := call.decreeDeadline
	if now >= call.link.lateUntil {
		limit = min(limit, now+AttemptDuration+connection.getTransferTime())
	}
	if r.isQuery(call) {
		call.attempts.StartQuery(request)
	} else {
		call.attempts.StartAttempt(request, route.ballot, &connection.clock, now, limit)
	}
}

// prepareBatch fills the batch that is about to be sent. An empty one asks for the node's clock.
func (l *nodeLink) prepareBatch(connection *connection, batch *wire.RequestBatch, now time.Duration) {
	if !connection.isProbeDue {
		l.fillBatch(connection, batch, now)
	}
	connection.isProbeDue = false
	batch.Refusals = l.refusals.takeIfDue()
	connection.responseDue = cmp.Or(connection.responseDue, now+stallTimeout+connection.getTransferTime())
	connection.awaitsReading = connection.awaitsReading || len(batch.Requests) == 0
}

// writeBatch sends one batch. It releases the mutex during the write.
func (l *nodeLink) writeBatch(connection *connection) {
	router := l.router
	batch := batchPool.Get().(*wire.RequestBatch)
	l.prepareBatch(connection, batch, clock.Now())
	connection.writing = true
	router.unlockAndNotify()
	err := transport.WriteMessage(connection.socket, batch)
	router.mutex.Lock()
	connection.writing = false
	if err != nil {
		// The frame is incomplete, so the node has decoded none of its requests.
		now := clock.Now()
		for index := range batch.Requests {
			if call := connection.inFlight[batch.Requests[index].ID]; call != nil {
				call.attempts.withdrawAttempt()
				router.scheduleRetry(call, err, now)
			}
		}
		l.connection = nil
		_ = connection.socket.Close()
	}
	l.settleConnection(connection)
	clear(batch.Requests)
	batch.Requests = batch.Requests[:0]
	batchPool.Put(batch)
}

// settleConnection retries the calls of a connection whose I/O has all ended.
func (l *nodeLink) settleConnection(connection *connection) {
	if connection.err == nil || connection.writing {
		return
	}
	now, cause := clock.Now(), fmt.Errorf("connection lost: %w", connection.err)
	for _, call := range connection.inFlight {
		l.router.scheduleRetry(call, cause, now)
	}
}

func (l *nodeLink) receiveResponses(connection *connection) {
	conn := transport.NewConn(connection.socket)
	defer context.AfterFunc(l.router.ctx, conn.Close)()
	var err error
	for err == nil {
		var message wire.Message
		message, err = conn.Receive()
		if batch, isBatch := message.(*wire.ResponseBatch); isBatch {
			l.handleResponses(connection, batch)
		} else if err == nil {
			err = fmt.Errorf("unexpected message %T", message)
		}
	}
	conn.Close()
	l.router.mutex.Lock()
	defer l.router.unlockAndNotify()
	connection.err = err
	l.serving.noteFailure()
	if l.connection == connection {
		l.connection = nil
	}
	l.settleConnection(connection)
	l.startFlush()
}

func (l *nodeLink) handleResponses(connection *connection, batch *wire.ResponseBatch) {
	type success struct {
		callback Callback
		response *wire.Response
	}
	successes := make([]success, 0, 32)
	router := l.router
	now := clock.Now()
	router.mutex.Lock()
	l.progressTime = now
	connection.clock.AddReading(time.Duration(batch.Time), now)
	connection.awaitsReading, connection.responseDue = false, 0
	for index := range batch.Responses {
		response := &batch.Responses[index]
		switch call := connection.inFlight[response.ID]; {
		case call == nil: // The call has ended, or has moved to another node.
		case response.Status == wire.StatusOK:
			l.window.noteSuccess(call.getSize())
			router.isolation.succeededAt = now
			router.removeCall(call)
			successes = append(successes, success{call.callback, response})
		default:
			if response.Expired {
				l.lateUntil = now + latePeriod
			}
			if response.Overloaded || response.Expired {
				l.window.noteOverload(response.ID, router.lastRequestID, l.getWindowUsage())
			}
			router.handleRefusal(call, response, now)
		}
	}
	router.successCounts.addSuccesses(l.isLocal(), len(successes))
	l.startFlush()
	router.unlockAndNotify()
	for _, success := range successes {
		router.runCallback(success.callback, success.response, nil)
	}
	if router.config.AfterSuccesses != nil {
		router.config.AfterSuccesses()
	}
}

// handleRefusal retries or ends the call of a response whose status is not wire.StatusOK.
func (r *Router) handleRefusal(call *Call, response *wire.Response, now time.Duration) {
	call.attempts.HandleRefusal(response)
	call.isRefused = !response.Overloaded && !response.Expired
	if route := &r.routes[call.request.Partition]; response.Status == wire.StatusWrongNode && route.link == call.link {
		route.ballot = max(route.ballot, response.Ballot) // The route lags, or the metadata service is out of reach.
	}
	class, cause := classifyStatus(response.Status), describeResponse(response)
	if response.Verdict == wire.VerdictWrongType {
		class = ErrWrongType
	}
	switch {
	case !call.attempts.MayHaveEffect() && (!errors.Is(class, ErrTryAgain) || response.Detail == wire.DisputedTimeDetail):
		r.failCall(call, call.newError(class, cause))
	case response.Finding == model.FindingUndecidable:
		call.detach()
		r.stopCall(call, errUndecidable, now)
	case response.Detail == wire.OverloadedPartitionDetail: // Quick resends of the value would take the bandwidth of the commits.
		r.scheduleRetryAfter(call, cause, now, min(maxOverloadBackoff, (call.deadline-call.attemptsStart)/queueTimeDivisor))
	default:
		r.scheduleRetry(call, cause, now)
	}
}
