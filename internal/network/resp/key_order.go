package resp

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxPendingGets bounds the values that a connection awaits. Their sizes are unknown until they arrive, so
// only their number can bound their memory.
const maxPendingGets = 32

var errPredecessorTimeout = errors.New("TRYAGAIN request not applied: earlier commands used up the timeout")

// operation is the part of a command that concerns one key.
type operation struct {
	command *command
	// index is that of the key in command.arguments.
	index int
	next  *operation
}

func (o *operation) getKey() []byte { return o.command.arguments[o.index] }

// keyQueue is the list of a key's pending operations. Only the oldest of them are at the router, so no retry can
// reorder them.
type keyQueue struct {
	pipeline *pipeline
	// The operations from first to lastSubmitted share one request, and those up to last wait for it.
	first, lastSubmitted, last *operation
	submitTime                 time.Duration
	// writeCall is the request if it is a write, or nil.
	writeCall *router.Call
	gate      writeGate
	// isSuspended means that a write has waited for an unavailable partition.
	isSuspended bool
}

// canShareRequest reports whether the request of o.next can answer o too. Consecutive reads return one value, and a SET
// that the next write overwrites at once is invisible. PUT needs a receipt of its own, and options may be refused.
func (o *operation) canShareRequest() bool {
	if o.next == nil {
		return false
	}
	current, next := o.command, o.next.command
	isOverwritten := current.spec.reply == replyOK && (current.options == nil) == (next.options == nil) &&
		!current.options.ReadsKey() && !next.options.ReadsKey()
	return next.spec.operation == current.spec.operation && (isOverwritten || !current.spec.operation.IsWrite())
}

// getKeys returns the arguments of a parsed command on keys, without the value of a set.
func (c *command) getKeys() [][]byte {
	if c.spec.operation == wire.OperationSet {
		return c.arguments[:1]
	}
	return c.arguments
}

// addKeyCommand adds one operation for each key of command. It blocks while the pipeline is full. It returns the
// error of a command that has already failed.
func (p *pipeline) addKeyCommand(command *command) error {
	keyCount := len(command.getKeys())
	isGet := command.spec.operation == wire.OperationGet || command.options != nil && command.options.ReturnsValue
	if isGet {
		command.values = slices.Grow(command.firstValue[:0], keyCount)[:keyCount]
	}
	if command.spec.reply == replyReceipt {
		command.partition = model.PartitionForKey(command.arguments[0], p.server.cluster.Partitions)
	}
	command.pendingKeyCount = keyCount

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appendCommand(command)
	for index, key := range command.arguments[:keyCount] {
		p.waitUntil(func() bool { return p.operationCount < maxPipelineLength && (!isGet || p.getCount < maxPendingGets) })
		if command.err != nil { // The reply is an error already, so the other keys need no request.
			command.pendingKeyCount -= keyCount - index
			p.emitReplies()
			break
		}
		p.operationCount++
		if isGet {
			p.getCount++
		}
		added := &command.firstOperation
		if index > 0 {
			added = new(operation)
		}
		added.command, added.index = command, index
		p.addOperation(key, added)
	}
	return command.err
}

func (p *pipeline) addOperation(key []byte, added *operation) {
	queue := p.queues[string(key)]
	if queue == nil {
		queue = &keyQueue{pipeline: p, first: added, last: added}
		p.queues[string(key)] = queue
		queue.startOperations(false)
		return
	}
	queue.last.next, queue.last = added, added
	if queue.isSuspended {
		queue.refuseWaitingOperations()
	}
}

// startOperations submits one request for the first operation and for those that can share it. followsFailure
// tells that the previous request on the key failed.
func (q *keyQueue) startOperations(followsFailure bool) {
	for ; q.first != nil; followsFailure = true {
		for q.lastSubmitted = q.first; q.lastSubmitted.canShareRequest(); {
			q.lastSubmitted = q.lastSubmitted.next
		}
		err := q.submitRequest(followsFailure)
		if err == nil {
			return
		}
		q.finishRequest(nil, err)
	}
}

func (q *keyQueue) submitRequest(followsFailure bool) (err error) {
	p, command := q.pipeline, q.lastSubmitted.command
	if err = p.reserveReply(command); err != nil {
		return err
	}
	request := router.Request{Operation: command.spec.operation, Key: q.lastSubmitted.getKey(), Options: command.options, Observer: q}
	if request.Operation == wire.OperationSet {
		request.Value = command.arguments[1]
	}
	q.submitTime = p.server.readClock()
	if request.Deadline, err = p.computeDeadline(command, q.submitTime, followsFailure); err != nil {
		return err
	}
	q.gate = writeGate{pipeline: p, lateTime: command.arrivalTime + p.server.limits.getLateAge(), sequence: q.first.command.sequence}
	request.Gate = &q.gate
	call, err := p.server.router.Submit(request, q.handleOutcome)
	if request.Operation.IsWrite() {
		q.writeCall = call
	}
	return err
}

func (q *keyQueue) handleOutcome(response *wire.Response, err error) {
	p := q.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.progressTime = max(p.progressTime, q.submitTime)
	}
	if err == nil && response.Verdict == wire.VerdictValueTooLarge {
		if err = q.resubmitWrite(response.ValueSize); err == nil {
			return
		}
	}
	q.finishRequest(response, err)
	q.startOperations(err != nil)
}

func (q *keyQueue) finishRequest(response *wire.Response, err error) {
	finished := q.first
	q.first, q.lastSubmitted.next, q.writeCall = q.lastSubmitted.next, nil, nil
	if q.first == nil {
		delete(q.pipeline.queues, string(finished.getKey()))
	}
	q.pipeline.finishOperations(finished, response, err)
}

// HandleUnavailable releases the values of the key's operations, since other connections share their memory.
func (q *keyQueue) HandleUnavailable() {
	p := q.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if q.first == nil {
		return
	}
	q.isSuspended = true
	for current := q.first; current != q.lastSubmitted.next; current = current.next {
		current.command.releaseValue(&p.memory)
	}
	q.refuseWaitingOperations()
	p.progress.Signal()
}

// refuseWaitingOperations ends the operations that have not been submitted, if their partition is unavailable.
func (q *keyQueue) refuseWaitingOperations() {
	if err := q.pipeline.server.router.CheckAvailable(q.first.getKey()); err != nil {
		waiting := q.lastSubmitted.next
		q.last, q.lastSubmitted.next = q.lastSubmitted, nil
		q.pipeline.finishOperations(waiting, nil, err)
	}
}

// stopWrites ends the retries of the writes at the router. Each still gets the outcome of its earlier attempts.
func (p *pipeline) stopWrites(cause error) {
	p.mutex.Lock()
	var calls []*router.Call
	for _, queue := range p.queues {
		if queue.writeCall != nil {
			calls = append(calls, queue.writeCall)
		}
	}
	p.mutex.Unlock()
	for _, call := range calls {
		p.server.router.Stop(call, cause)
	}
}

// computeDeadline returns the clock reading after which command may not take effect, or the reason not to start it.
//
// The timeout counts from arrival, so that n commands on a failing key do not take n timeouts. In a long pipeline
// that advances it counts from progressTime, as long as the client is connected.
func (p *pipeline) computeDeadline(command *command, now time.Duration, followsFailure bool) (time.Duration, error) {
	limits, start := &p.server.limits, command.arrivalTime
	if !followsFailure {
		start = max(start, p.progressTime)
	}
	switch isLate := now-command.arrivalTime >= limits.getLateAge(); {
	case p.server.pauses.getPeriodAt(now) != p.client.period:
		return 0, newRefusal(errPaused)
	case p.broken || isLate && command.spec.operation.IsWrite() && p.client.isAbandoned(0):
		return 0, newRefusal(errAbandoned)
	case start+p.server.getRequestTimeout()-now < limits.requestTimeout/8: // A write with almost no time left would only end as UNKNOWN.
		return 0, errPredecessorTimeout
	}
	return start + p.server.getRequestTimeout(), nil
}

// finishOperations gives one outcome to the list that starts with first.
func (p *pipeline) finishOperations(first *operation, response *wire.Response, err error) {
	for current := first; current != nil; current = current.next {
		current.command.recordOutcome(current.index, response, err, &p.memory)
		p.releaseReservation(current.command)
		p.operationCount--
		if current.command.values != nil {
			p.getCount--
		}
	}
	p.emitReplies()
}
