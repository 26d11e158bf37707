package resp

import (
	"errors"
	"iter"
	"slices"
	"time"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxPendingGets bounds the values that a connection awaits. Their sizes are unknown until they arrive, so
// only their number can bound their memory.
const maxPendingGets = 32

// maxSharedSize bounds the transactionPart.size of the operations that share a request.
const maxSharedSize = 256 << 10

var errPredecessorTimeout = errors.New("TRYAGAIN request not applied: earlier commands used up the timeout")

// operation is the part of a command that concerns one key, or that is one transaction.
type operation struct {
	command *command
	// index is that of the key in command.arguments.
	index int
	// part is nil for a plain request.
	part *transactionPart
	next *operation
}

func (o *operation) getKey() []byte { return o.getKeys()[0] }

func (o *operation) getKeys() [][]byte {
	if o.part != nil {
		return o.part.keys
	}
	return o.command.arguments[o.index : o.index+1]
}

// keyQueue is the list of a key's pending operations. Only the oldest of them are at the router, so no retry can
// reorder them. An operation on several keys makes its queue that of all of them, until it is empty.
type keyQueue struct {
	pipeline *pipeline
	// keys holds those of pipeline.queues that lead here.
	keys     []string
	firstKey [1]string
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
// Transactions are concatenated.
func (o *operation) canShareRequest() bool {
	if o.next == nil {
		return false
	}
	current, next := o.command, o.next.command
	if o.part != nil || o.next.part != nil {
		return o.part.isConcatenable() && o.next.part.isConcatenable() && o.part.operation == o.next.part.operation && current.protocol == next.protocol
	}
	isOverwritten := current.spec.reply == kvcommand.ReplyOK && (current.options == nil) == (next.options == nil) &&
		!current.options.ReadsKey() && !next.options.ReadsKey()
	return next.spec.operation == current.spec.operation && (isOverwritten || !current.spec.operation.IsWrite()) &&
		string(o.getKey()) == string(o.next.getKey())
}

// isConcatenable accepts a nil receiver.
func (t *transactionPart) isConcatenable() bool {
	return t != nil && !t.isAlone && t.Watches == nil && t.IdempotencyID == nil
}

// iterateKeys is for a command of kvcommand.Table.
func (c *command) iterateKeys() iter.Seq2[int, []byte] { return c.spec.shared.IterateKeys(c.arguments) }

// addKeyCommand adds the operations of command. It blocks while the pipeline is full. It returns the
// error of a command that has already failed.
func (p *pipeline) addKeyCommand(command *command) error {
	operationCount := 1 + len(command.laterOperations)
	command.pendingKeyCount = operationCount

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appendCommand(command)
	for index := range operationCount {
		added := &command.firstOperation
		if index > 0 {
			added = command.laterOperations[index-1]
		}
		added.command = command
		var queue *keyQueue
		p.waitUntil(func() (canJoin bool) {
			queue, canJoin = p.findQueue(added.getKeys())
			return canJoin && p.operationCount < maxPipelineLength && (!command.returnsValues || p.getCount < maxPendingGets)
		})
		if command.err != nil { // The reply is an error already, so the other keys need no request.
			command.pendingKeyCount -= operationCount - index
			p.emitReplies()
			break
		}
		p.operationCount++
		if command.returnsValues {
			p.getCount++
		}
		p.caller, p.hasCorkedRequests = callerConnection, true
		p.addOperation(queue, added)
		p.caller = callerOther
	}
	return command.err
}

// findQueue returns the queue that has pending operations on keys, or nil. An operation cannot join several, or one with too many keys.
func (p *pipeline) findQueue(keys [][]byte) (queue *keyQueue, canJoin bool) {
	for _, key := range keys {
		if found := p.queues[string(key)]; found != nil && queue != nil && found != queue {
			return nil, false
		} else if found != nil {
			queue = found
		}
	}
	return queue, queue == nil || len(queue.keys) < maxPipelineLength
}

// addOperation takes the result of findQueue.
func (p *pipeline) addOperation(queue *keyQueue, added *operation) {
	isNew := queue == nil
	if isNew {
		queue = &keyQueue{pipeline: p, first: added}
		queue.keys = queue.firstKey[:0]
	} else {
		queue.last.next = added
	}
	queue.last = added
	for _, key := range added.getKeys() {
		if len(queue.keys) == 0 || p.queues[string(key)] == nil {
			name := string(key)
			p.queues[name], queue.keys = queue, append(queue.keys, name)
		}
	}
	switch command := added.command; {
	case !isNew && queue.isSuspended:
		queue.refuseWaitingOperations()
	case !isNew:
	case (command.spec.reply == kvcommand.ReplyOK || added.part.isConcatenable()) && command.mayHaveSuccessor && command.heldBytes < maxLineSize:
		p.unstartedQueues = append(p.unstartedQueues, queue)
	default:
		queue.startOperations(false)
	}
}

// startOperations submits one request for the first operation and for those that can share it. followsFailure
// tells that the previous request on the key failed.
func (q *keyQueue) startOperations(followsFailure bool) {
	for ; q.first != nil; followsFailure = true {
		q.lastSubmitted = q.first
		for size := q.first.getSharedSize(); q.lastSubmitted.canShareRequest(); q.lastSubmitted = q.lastSubmitted.next {
			if size += q.lastSubmitted.next.getSharedSize(); size > maxSharedSize {
				break
			}
		}
		err := q.submitRequest(followsFailure)
		if err == nil {
			return
		}
		q.finishRequest(nil, err)
	}
}

// getSharedSize returns what the operation adds to a request that it shares.
func (o *operation) getSharedSize() int {
	if o.part == nil {
		return 0
	}
	return o.part.size
}

// encodeTransaction concatenates the submitted operations.
func (q *keyQueue) encodeTransaction() []byte {
	transaction := &q.first.part.Transaction
	if q.first != q.lastSubmitted {
		transaction = &model.Transaction{}
		for current := q.first; current != q.lastSubmitted.next; current = current.next {
			transaction.Commands, transaction.Seed = append(transaction.Commands, current.part.Commands...), transaction.Seed^current.part.Seed
		}
	}
	transaction.Protocol = q.first.command.protocol
	return model.Append(nil, transaction)
}

// separateOperations reports whether the submitted operations are several transactions, of which one may have caused err. Each then
// gets a request of its own.
func (q *keyQueue) separateOperations(err error) bool {
	if q.first.part == nil || q.first == q.lastSubmitted || !errors.Is(err, router.ErrInvalid) && !errors.Is(err, router.ErrDamaged) && !errors.Is(err, router.ErrReadOnly) {
		return false
	}
	for current := q.first; current != q.lastSubmitted.next; current = current.next {
		current.part.isAlone = true
	}
	return true
}

func (q *keyQueue) submitRequest(followsFailure bool) (err error) {
	p, command := q.pipeline, q.lastSubmitted.command
	if err = p.reserveReply(command); err != nil {
		return err
	}
	request := router.Request{Operation: command.spec.operation, Key: q.lastSubmitted.getKey(), Options: command.options, Observer: q}
	if part := q.first.part; part != nil {
		command = q.first.command // Every part takes effect, so the oldest bounds the wait.
		request.Operation, request.Key, request.Value = part.operation, part.keys[0], q.encodeTransaction()
	} else if request.Operation == wire.OperationSet {
		request.Value = command.arguments[1]
	}
	q.submitTime = p.server.readClock()
	if request.Deadline, err = p.computeDeadline(command, q.submitTime, followsFailure); err != nil {
		return err
	}
	q.gate = writeGate{pipeline: p, lateTime: command.arrivalTime + p.server.limits.getLateAge()}
	request.Gate = &q.gate
	request.IsCorked = p.caller == callerConnection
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
		p.caller, p.progressTime = callerSuccess, max(p.progressTime, q.submitTime)
		defer func() { p.caller = callerOther }()
	}
	if err == nil && response.Verdict == wire.VerdictValueTooLarge {
		if err = q.resubmitWrite(response.ValueSize); err == nil {
			return
		}
	}
	if err != nil && q.separateOperations(err) {
		q.writeCall = nil
		q.startOperations(false)
		return
	}
	q.finishRequest(response, err)
	q.startOperations(err != nil)
}

func (q *keyQueue) finishRequest(response *wire.Response, err error) {
	finished := q.first
	q.first, q.lastSubmitted.next, q.writeCall = q.lastSubmitted.next, nil, nil
	if q.first == nil {
		for _, key := range q.keys {
			delete(q.pipeline.queues, key)
		}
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
	case p.broken || isLate && command.isWrite() && p.client.isAbandoned(0):
		return 0, newRefusal(errAbandoned)
	case start+p.server.getRequestTimeout()-now < limits.requestTimeout/8: // A write with almost no time left would only end as UNKNOWN.
		return 0, errPredecessorTimeout
	}
	return start + p.server.getRequestTimeout(), nil
}

// finishOperations gives one outcome to the list that starts with first.
func (p *pipeline) finishOperations(first *operation, response *wire.Response, err error) {
	var replies, rest []byte
	if err == nil {
		if rest = response.Value; first != nil && first.part != nil && first.command == p.head {
			p.output = slices.Grow(p.output, len(rest))
		}
	}
	for current := first; current != nil; current = current.next {
		command := current.command
		if command.spec.reply == kvcommand.ReplyReceipt || command.spec.shared == nil {
			command.partition = p.server.router.FindPartition(current.getKey())
		}
		if current.part == nil || err != nil {
			command.recordOutcome(current.index, response, err, &p.memory)
		} else {
			if replies = rest; current.next != nil {
				replies, rest = kvcommand.CutReplies(rest, len(current.part.Commands))
			}
			command.recordReplies(current.part, replies, response, &p.memory)
		}
		p.releaseReservation(command)
		p.operationCount--
		if command.returnsValues {
			p.getCount--
		}
	}
	p.emitReplies()
	for current := first; current != nil; current = current.next {
		if command := current.command; command.isReplyBorrowed && command.sequence > p.answeredCount.Load() {
			command.reply, command.isReplyBorrowed = slices.Clone(command.reply), false
		}
	}
}
