package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/transport"
)

const (
	// maxBatchBytes and maxBatchRequests end a batch. Calls beyond them stay queued, so they can still move
	// to another node when the write blocks.
	maxBatchBytes    = 256 << 10
	maxBatchRequests = 1024
	// A write waits lingerTime for others while lingerFactor times as many calls are in flight as are queued. By
	// Little's law that adds little to its latency, and it enlarges every message that it causes.
	lingerFactor = 32
	lingerTime   = 500 * time.Microsecond
)

var batchPool = sync.Pool{New: func() any { return new(proto.RequestBatch) }}

// nodeLink sends the calls of one node. Router.mutex guards it and its connections.
type nodeLink struct {
	router  *Router
	name    string
	address string

	queue callList
	// callCount counts the calls that are queued or in flight.
	callCount int
	// progressTime is the time of the last response, or at which callCount left zero.
	progressTime time.Duration
	window       window
	// flushing is true while a goroutine runs flushQueue, which is whenever getSendableCount is positive.
	flushing bool
	// connection is nil until a queued call needs one.
	connection *connection
	// dialErr is the outcome of the last dial.
	dialErr error
	// redial ends the back-off after a failed dial.
	redial chan struct{}
}

// connection is one TCP connection of a nodeLink.
type connection struct {
	socket   net.Conn
	inFlight map[uint64]*Call
	// writing is true during a write, whose result tells whether its batch can have reached the node.
	writing bool
	// err is not nil once the receiving goroutine has ended.
	err error
}

func (l *nodeLink) setAddress(name, address string) {
	if l.address != address && l.connection != nil {
		_ = l.connection.socket.Close()
	}
	l.name, l.address = name, address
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
	l.startFlush()
}

func (l *nodeLink) getInFlightCount() int {
	if l.connection == nil {
		return 0
	}
	return len(l.connection.inFlight)
}

// getSendableCount returns the most calls that the next batch may take from the queue.
func (l *nodeLink) getSendableCount() int {
	if l.queue.head == nil {
		return 0
	}
	return l.window.getRoom(l.getInFlightCount(), maxBatchRequests)
}

func (l *nodeLink) startFlush() {
	if !l.flushing && l.getSendableCount() > 0 {
		l.flushing = true
		go l.flushQueue()
	}
}

// flushQueue dials and writes until no call can be sent. Calls that arrive during a write form the next batch.
func (l *nodeLink) flushQueue() {
	l.router.mutex.Lock()
	defer l.router.unlockAndNotify()
	for hasLingered := false; l.getSendableCount() > 0; {
		switch inFlightCount := l.getInFlightCount(); {
		case l.connection == nil:
			l.dialNode()
		case !hasLingered && l.queue.head.call.isWrite() && (l.callCount-inFlightCount)*lingerFactor < inFlightCount:
			l.router.unlockAndNotify()
			time.Sleep(lingerTime)
			l.router.mutex.Lock()
			hasLingered = true
		default:
			l.writeBatch(l.connection)
			hasLingered = false
		}
	}
	l.flushing = false
}

// dialNode dials until it succeeds or the queue is empty. It releases the mutex meanwhile.
func (l *nodeLink) dialNode() {
	router := l.router
	for start := time.Now(); l.queue.head != nil; {
		name, address := l.name, l.address
		router.unlockAndNotify()
		socket, err := router.endpoint.Dial(router.ctx, name, address, transport.ChannelClient)
		router.mutex.Lock()
		l.dialErr = err
		if err == nil {
			l.connection = &connection{socket: socket, inFlight: make(map[uint64]*Call)}
			go l.receiveResponses(l.connection)
			return
		}
		router.mutex.Unlock()
		select {
		case <-time.After(computeBackoff(time.Since(start))):
		case <-l.redial:
			start = time.Now()
		}
		router.mutex.Lock()
	}
}

// writeBatch sends one batch from the head of the queue. It releases the mutex during the write.
func (l *nodeLink) writeBatch(connection *connection) {
	router := l.router
	batch := batchPool.Get().(*proto.RequestBatch)
	for size, count := 0, l.getSendableCount(); l.queue.head != nil && size < maxBatchBytes && len(batch.Requests) < count; {
		call := l.queue.head.call
		l.queue.remove(&call.queueElement)
		router.lastRequestID++
		call.request.ID, call.connection = router.lastRequestID, connection
		connection.inFlight[call.request.ID] = call
		batch.Requests = append(batch.Requests, call.request)
		size += call.getSize()
	}
	connection.writing = true
	router.unlockAndNotify()
	err := transport.WriteMessage(connection.socket, batch)
	router.mutex.Lock()
	connection.writing = false
	if err != nil {
		// The frame is incomplete, so the node has decoded none of its requests.
		now := router.readClock()
		for index := range batch.Requests {
			if call := connection.inFlight[batch.Requests[index].ID]; call != nil {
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

// settleConnection retries the reads and fails the writes of a connection whose I/O has all ended.
func (l *nodeLink) settleConnection(connection *connection) {
	if connection.err == nil || connection.writing {
		return
	}
	now, cause := l.router.readClock(), fmt.Errorf("connection lost: %w", connection.err)
	for _, call := range connection.inFlight {
		if call.isWrite() {
			l.router.abortCall(call, cause)
		} else {
			l.router.scheduleRetry(call, cause, now)
		}
	}
}

func (l *nodeLink) receiveResponses(connection *connection) {
	conn := transport.NewConn(connection.socket)
	defer context.AfterFunc(l.router.ctx, conn.Close)()
	var err error
	for err == nil {
		var message proto.Message
		message, err = conn.Receive()
		if batch, isBatch := message.(*proto.ResponseBatch); isBatch {
			l.handleResponses(connection, batch.Responses)
		} else if err == nil {
			err = fmt.Errorf("unexpected message %T", message)
		}
	}
	conn.Close()
	l.router.mutex.Lock()
	defer l.router.unlockAndNotify()
	connection.err = err
	if l.connection == connection {
		l.connection = nil
	}
	l.settleConnection(connection)
	l.startFlush()
}

func (l *nodeLink) handleResponses(connection *connection, responses []proto.Response) {
	type success struct {
		callback Callback
		response *proto.Response
	}
	successes := make([]success, 0, 32)
	router := l.router
	now := router.readClock()
	router.mutex.Lock()
	l.progressTime = now
	for index := range responses {
		response := &responses[index]
		switch call := connection.inFlight[response.ID]; {
		case call == nil: // The call has ended, or has moved to another node.
		case response.Status == proto.StatusOK:
			l.window.noteSuccess()
			router.removeCall(call)
			successes = append(successes, success{call.callback, response})
		default:
			if response.Overloaded {
				l.window.noteOverload(response.ID, router.lastRequestID, len(connection.inFlight))
			}
			class, cause := classifyStatus(response.Status, call.isWrite()), describeResponse(response)
			if errors.Is(class, ErrTryAgain) {
				router.scheduleRetry(call, cause, now)
			} else {
				router.failCall(call, call.newError(class, cause))
			}
		}
	}
	router.unlockAndNotify()
	for _, success := range successes {
		success.callback(success.response, nil)
	}
}
