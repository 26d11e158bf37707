package resp

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/network/router"
)

const (
	// maxPipelineLength bounds the unanswered commands of a connection, and also its pending operations.
	maxPipelineLength = 1024
	// maxUnansweredBytes keeps large values from delaying the small commands behind them until those count as late.
	maxUnansweredBytes = 8 << 20
	// writeSize is the amount of output that must reach the socket within limits.clientTimeout.
	writeSize = 256 << 10
	// Less than lingerSize of replies waits up to lingerTime for those of the commands that arrived with theirs.
	// Each node that a pipeline's keys are on would otherwise cause a packet of its own.
	lingerSize = 16 << 10
	lingerTime = 5 * time.Millisecond
)

// caller tells what the holder of a pipeline's mutex will do afterwards.
type caller uint8

const (
	callerOther caller = iota
	// callerConnection is the connection's goroutine, which calls uncorkRequests before it blocks.
	callerConnection
	// callerSuccess is a callback of the router, which replyQueue.flushPipelines follows.
	callerSuccess
)

// pipeline holds the unanswered commands of one connection, and writes their replies in order. Replies
// wait in output, not in the list of commands, so a client may send a long pipeline before it reads.
type pipeline struct {
	server *Server
	socket net.Conn
	client *clientSocket
	memory memoryAccount

	mutex sync.Mutex
	// caller is callerOther while the mutex is free.
	caller caller
	// hasCorkedRequests and refusedBytes belong to the connection's goroutine. The latter counts the commands that an overload has refused.
	hasCorkedRequests bool
	refusedBytes      int
	// transactionBytes belongs to it too. It is the part of memory that only EXEC releases.
	transactionBytes int
	// unstartedQueues begin with a write that awaits uncorkRequests. A further one of its key in the same input then shares its
	// request, instead of waiting for its commit.
	unstartedQueues []*keyQueue
	// progress wakes the connection's goroutine when an operation or a write has ended.
	progress     sync.Cond
	head, tail   *command
	commandCount int
	// answeredCount is the sequence of the last command whose reply has been emitted.
	answeredCount atomic.Uint64

	// queues holds each key with pending operations.
	queues         map[string]*keyQueue
	operationCount int
	// getCount counts the pending operations that return a value.
	getCount int
	// progressTime is the start of the latest request that has succeeded.
	progressTime time.Duration

	output   []byte
	flushing bool
	// writingBytes is the size of the replies that the running write has taken from output.
	writingBytes int
	// spareOutput is the buffer of the last write, if that was small.
	spareOutput []byte
	// lingerTimer is nil until its first use, and runs while isLingering is set.
	lingerTimer *time.Timer
	isLingering bool
	// corked holds output back until the connection's goroutine blocks.
	corked bool
	// broken is true after a failed write. Replies are then discarded.
	broken bool
}

func newPipeline(server *Server, socket net.Conn, client *clientSocket) *pipeline {
	p := &pipeline{server: server, socket: socket, client: client, queues: make(map[string]*keyQueue)}
	p.memory.server, p.progress.L = server, &p.mutex
	return p
}

// waitUntil blocks until condition holds. The caller holds the mutex.
func (p *pipeline) waitUntil(condition func() bool) {
	for !condition() {
		if p.hasCorkedRequests {
			p.submitCorkedRequests()
			continue
		}
		p.corked = false
		p.startFlush()
		p.progress.Wait()
	}
}

// uncorkRequests sends the requests of the commands that have been read, in one message for each node.
func (p *pipeline) uncorkRequests() {
	if p.hasCorkedRequests {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.submitCorkedRequests()
	}
}

// submitCorkedRequests is uncorkRequests for a caller that holds the mutex.
func (p *pipeline) submitCorkedRequests() {
	p.caller = callerConnection
	for _, queue := range p.unstartedQueues {
		command := queue.first.command
		if queue.startOperations(false); errors.Is(command.err, router.ErrOverloaded) {
			p.refusedBytes += command.argumentBytes + refusalOverhead
		}
	}
	clear(p.unstartedQueues)
	p.caller, p.hasCorkedRequests, p.unstartedQueues = callerOther, false, p.unstartedQueues[:0]
	p.server.router.Uncork()
}

// waitForCapacity blocks until another command fits. It returns false if replies cannot be delivered.
func (p *pipeline) waitForCapacity() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitUntil(p.hasCapacity)
	return !p.broken
}

// hasCapacity requires the mutex.
func (p *pipeline) hasCapacity() bool {
	unansweredBytes := p.memory.heldBytes.Load() - int64(p.transactionBytes+len(p.output)+p.writingBytes)
	return p.commandCount < maxPipelineLength && (p.head == nil || unansweredBytes < maxUnansweredBytes) &&
		(!p.memory.isFull() || p.memory.heldBytes.Load() == int64(p.transactionBytes))
}

func (p *pipeline) holdTransactionBytes(byteCount int) {
	p.transactionBytes += byteCount
	p.memory.addBytes(byteCount)
}

// waitForOperations blocks until every earlier command has its outcome.
func (p *pipeline) waitForOperations() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitUntil(func() bool { return p.operationCount == 0 })
}

// waitUntilDrained blocks until every reply has been written or discarded.
func (p *pipeline) waitUntilDrained() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitUntil(func() bool { return p.head == nil && len(p.output) == 0 && !p.flushing })
}

// addReply adds a command whose reply is known.
func (p *pipeline) addReply(command *command, reply []byte) {
	command.reply = reply
	command.heldBytes += len(reply)
	p.memory.addBytes(len(reply))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appendCommand(command)
	p.emitReplies()
}

func (p *pipeline) appendCommand(command *command) {
	if p.head == nil {
		p.head = command
	} else {
		p.tail.next = command
	}
	p.tail = command
	p.commandCount++
	command.sequence = p.answeredCount.Load() + uint64(p.commandCount)
}

// emitReplies moves the complete replies at the head of the pipeline to the output.
func (p *pipeline) emitReplies() {
	byteChange, hasSuccessor := -len(p.output), false
	for p.head != nil && p.head.pendingKeyCount == 0 {
		command := p.head
		p.output = command.preventResend(command.appendReply(p.output), len(p.output))
		byteChange, hasSuccessor = byteChange-command.heldBytes, command.precedesExec
		p.head, command.next = command.next, nil
		p.commandCount--
		p.answeredCount.Add(1)
	}
	if p.head == nil {
		p.tail = nil
	} else {
		hasSuccessor = p.head.arrivedWithPrevious
	}
	p.memory.addBytes(byteChange + len(p.output))
	if hasSuccessor && 0 < len(p.output) && len(p.output) < lingerSize {
		p.startLinger()
	} else {
		p.startFlush()
	}
	p.progress.Signal()
}
