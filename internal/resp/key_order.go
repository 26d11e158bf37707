package resp

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/router"
)

// maxPendingGets bounds the values that a connection awaits. Their sizes are unknown until they arrive, so
// only their number can bound their memory.
const maxPendingGets = 32

var errPredecessorTimeout = errors.New("TRYAGAIN request not applied: earlier commands used up the timeout")

// operation is the part of a command that concerns one key. The pending operations of a key form a list,
// and only the oldest of them are at the router, so no retry can reorder them.
type operation struct {
	command *command
	// index is that of the key in command.arguments.
	index int
	next  *operation
}

func (o *operation) getKey() []byte { return o.command.arguments[o.index] }

// canShareRequest reports whether the request of o.next can answer o too. Consecutive reads return one
// value, and a SET that the next write overwrites at once is invisible. PUT needs a receipt of its own.
func (o *operation) canShareRequest() bool {
	spec := o.command.spec
	return o.next != nil && o.next.command.spec.operation == spec.operation &&
		spec.operation != proto.OperationDelete && spec.reply != replyReceipt
}

// addKeyCommand adds one operation for each key of command. It blocks while the pipeline is full.
func (p *pipeline) addKeyCommand(command *command) {
	keyCount := len(command.arguments)
	if command.spec.operation == proto.OperationSet {
		keyCount = 1
	}
	isGet := command.spec.operation == proto.OperationGet
	if isGet {
		command.values = make([][]byte, keyCount)
	}
	if command.spec.reply == replyReceipt {
		command.partition = proto.PartitionForKey(command.arguments[0], p.server.cluster.Partitions)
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
			return
		}
		p.operationCount++
		if isGet {
			p.getCount++
		}
		added, previous := &operation{command: command, index: index}, p.lastOperations[string(key)]
		p.lastOperations[string(key)] = added
		if previous != nil {
			previous.next = added
		} else {
			p.startOperations(added, false)
		}
	}
}

// startOperations submits one request for first and for the operations that can share it. followsFailure
// tells that the previous request on the key failed.
func (p *pipeline) startOperations(first *operation, followsFailure bool) {
	for first != nil {
		last := first
		for last.canShareRequest() {
			last = last.next
		}
		err := p.submitRequest(first, last, followsFailure)
		if err == nil {
			return
		}
		first, followsFailure = p.finishOperations(first, last, nil, err), true
	}
}

func (p *pipeline) submitRequest(first, last *operation, followsFailure bool) error {
	request := router.Request{Operation: last.command.spec.operation, Key: last.getKey()}
	if request.Operation == proto.OperationSet {
		request.Value = last.command.arguments[1]
	}
	now := p.server.readClock()
	deadline, err := p.computeDeadline(last.command, now, followsFailure)
	if err != nil {
		return err
	}
	request.Deadline = deadline
	call, err := p.server.router.Submit(request, func(response *proto.Response, err error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.writeCalls, first)
		if err == nil {
			p.progressTime = max(p.progressTime, now)
		}
		p.startOperations(p.finishOperations(first, last, response, err), err != nil)
	})
	if err == nil && request.Operation.IsWrite() {
		p.writeCalls[first] = call
	}
	return err
}

// stopWrites ends the retries of the writes at the router. Each still gets the outcome of its earlier attempts.
func (p *pipeline) stopWrites(cause error) {
	p.mutex.Lock()
	calls := slices.Collect(maps.Values(p.writeCalls))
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
	case start+limits.requestTimeout-now < limits.requestTimeout/8: // A write with almost no time left would only end as UNKNOWN.
		return 0, errPredecessorTimeout
	}
	return start + limits.requestTimeout, nil
}

// finishOperations gives one outcome to the operations from first to last, and returns the key's next one.
func (p *pipeline) finishOperations(first, last *operation, response *proto.Response, err error) *operation {
	for current := first; current != last.next; current = current.next {
		current.command.recordOutcome(current.index, response, err, &p.memory)
		p.operationCount--
		if current.command.spec.operation == proto.OperationGet {
			p.getCount--
		}
	}
	if last.next == nil {
		delete(p.lastOperations, string(last.getKey()))
	}
	p.emitReplies()
	return last.next
}
