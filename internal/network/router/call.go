package router

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Request is one operation. Key, Value and Options must never change after Submit: a write to a socket may still
// read them when the request has ended.
type Request struct {
	Operation wire.Operation
	Key       []byte
	Value     []byte
	// Options may be nil.
	Options *wire.Options
	// Timeout bounds the request with its retries. Zero means Config.Timeout.
	Timeout time.Duration
	// Deadline, unless it is zero, replaces Timeout by a reading of clock.Now. A pause before Submit cannot extend it.
	Deadline time.Duration

	// IsCorked lets the request wait for Router.Uncork, so that it shares a message with its successors.
	IsCorked bool

	// Observer and Gate may be nil.
	Observer Observer
	Gate     Gate

	// Partition belongs to an operation without a key, and scanLimit to wire.OperationScan.
	Partition model.PartitionID
	scanLimit int
}

// CheckSizes refuses a key or value above its limit.
func CheckSizes(operation wire.Operation, key, value []byte) error {
	switch {
	case len(key) > model.MaxKeySize:
		return fmt.Errorf("%w: key has %d bytes, limit is %d", ErrInvalid, len(key), model.MaxKeySize)
	case operation.HasTransaction() && len(value) > model.MaxTransactionSize:
		return fmt.Errorf("%w: transaction has %d bytes, limit is %d", ErrInvalid, len(value), model.MaxTransactionSize)
	case !operation.HasTransaction() && len(value) > model.MaxValueSize:
		return fmt.Errorf("%w: value has %d bytes, limit is %d", ErrInvalid, len(value), model.MaxValueSize)
	}
	return nil
}

// Callback receives either a response with wire.StatusOK or an error. It must not block, or keep response. response.Value
// shares a buffer with other responses, so a callback copies it to keep or change it.
type Callback func(response *wire.Response, err error)

// Call is a pending request. It is in one of three states:
//
//	waiting    link == nil                     for a route, or for wakeTime to retry
//	queued     link != nil, connection == nil  in link.queue; no byte of it has been written
//	in flight  connection != nil               in connection.inFlight; the node may have received it
type Call struct {
	// request.ID is new in each attempt, so the response to an abandoned attempt matches no call.
	// Reads have a request.Write.Sequence too, so that the oldest call of a route bounds the pending writes.
	request  wire.Request
	callback Callback
	// observer is nil once it has been notified.
	observer Observer
	gate     Gate

	// Times are readings of clock.Now. wakeTime is at most deadline.
	deadline time.Duration
	wakeTime time.Duration
	// decreeDeadline is when a write's last attempt expires. It is at most the first deadline.
	decreeDeadline time.Duration
	// attemptsStart is the time of Submit or of the last route change. The back-off grows from it.
	attemptsStart time.Duration
	// heapIndex is the index in Router.timers, or -1 once the call has ended.
	heapIndex int

	link       *nodeLink
	connection *connection
	// err is the error of the last attempt and, once the call has ended, its outcome.
	err error

	attempts Attempts
	// isRefused is set if the last response was a refusal for a cause other than load.
	isRefused bool
	// stopCause is not nil once the call only waits for the outcome of its earlier attempts.
	stopCause error

	routeElement listElement
	queueElement listElement
}

func (c *Call) isWrite() bool { return c.request.Operation.IsWrite() }

func (c *Call) hasKey() bool { return c.request.Operation.HasKey() }

func (c *Call) getSize() int { return c.request.GetSize() }

func (c *Call) newError(class, cause error) error {
	err := &requestError{class: class, partition: c.request.Partition, cause: cause}
	if c.link != nil {
		err.node = c.link.name
	}
	return err
}

// detach puts the call in the waiting state.
func (c *Call) detach() {
	switch {
	case c.connection != nil:
		delete(c.connection.inFlight, c.request.ID)
		c.connection.inFlightBytes -= c.getSize()
	case c.link != nil:
		c.link.queue.remove(&c.queueElement)
	default:
		return
	}
	c.link.callCount--
	c.link.startFlush()
	c.link, c.connection = nil, nil
}

// callList is an intrusive FIFO list: unlike container/list, it allocates nothing per element.
type callList struct{ head, tail *listElement }

type listElement struct {
	previous, next *listElement
	call           *Call
}

func (l *callList) pushBack(element *listElement, call *Call) {
	*element = listElement{previous: l.tail, call: call}
	if l.tail == nil {
		l.head = element
	} else {
		l.tail.next = element
	}
	l.tail = element
}

func (l *callList) remove(element *listElement) {
	if element.previous == nil {
		l.head = element.next
	} else {
		element.previous.next = element.next
	}
	if element.next == nil {
		l.tail = element.previous
	} else {
		element.next.previous = element.previous
	}
	*element = listElement{}
}
