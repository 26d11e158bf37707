package resp

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPipelineLength bounds the unanswered commands of a connection, and also its pending operations.
	maxPipelineLength = 1024
	// writeSize is the amount of output that must reach the socket within limits.clientTimeout.
	writeSize = 256 << 10
	// Less than lingerSize of replies waits up to lingerTime for those of the commands that arrived with theirs.
	// Each node that a pipeline's keys are on would otherwise cause a packet of its own.
	lingerSize = 16 << 10
	lingerTime = 5 * time.Millisecond
)

// pipeline holds the unanswered commands of one connection, and writes their replies in order. Replies
// wait in output, not in the list of commands, so a client may send a long pipeline before it reads.
type pipeline struct {
	server *Server
	socket net.Conn
	client *clientSocket
	memory memoryAccount

	mutex sync.Mutex
	// progress wakes the connection's goroutine when an operation or a write has ended.
	progress     sync.Cond
	head, tail   *command
	commandCount int
	// answeredCount is the sequence of the last command whose reply has been emitted.
	answeredCount atomic.Uint64
	// probeSequence and nextProbeTime belong to selectProbe. The router's mutex guards them.
	probeSequence uint64
	nextProbeTime time.Duration

	// queues holds each key with pending operations.
	queues         map[string]*keyQueue
	operationCount int
	// getCount counts the pending operations that return a value.
	getCount int
	// progressTime is the start of the latest request that has succeeded.
	progressTime time.Duration

	output   []byte
	flushing bool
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
		p.corked = false
		p.startFlush()
		p.progress.Wait()
	}
}

// waitForCapacity blocks until another command fits. It returns false if replies cannot be delivered.
func (p *pipeline) waitForCapacity() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitUntil(func() bool { return p.commandCount < maxPipelineLength && !p.memory.isFull() })
	return !p.broken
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
	byteChange := -len(p.output)
	for p.head != nil && p.head.pendingKeyCount == 0 {
		command := p.head
		p.output = command.preventResend(command.appendReply(p.output), len(p.output))
		byteChange -= command.heldBytes
		p.head, command.next = command.next, nil
		p.commandCount--
		p.answeredCount.Add(1)
	}
	if p.head == nil {
		p.tail = nil
	}
	p.memory.addBytes(byteChange + len(p.output))
	if p.head != nil && p.head.arrivedWithPrevious && 0 < len(p.output) && len(p.output) < lingerSize {
		p.startLinger()
	} else {
		p.startFlush()
	}
	p.progress.Signal()
}

func (p *pipeline) startLinger() {
	if p.lingerTimer == nil {
		p.lingerTimer = time.AfterFunc(lingerTime, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.startFlush()
		})
	} else if !p.isLingering {
		p.lingerTimer.Reset(lingerTime)
	}
	p.isLingering = true
}

func (p *pipeline) setCorked(corked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.corked = corked
	p.startFlush()
}

func (p *pipeline) startFlush() {
	if p.isLingering {
		p.isLingering = false
		p.lingerTimer.Stop()
	}
	if len(p.output) > 0 && !p.flushing && !p.corked {
		p.flushing = true
		go p.flushOutput()
	}
}

func (p *pipeline) flushOutput() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for isFirst := true; len(p.output) > 0 && !p.corked && (isFirst || !p.isLingering); isFirst = false {
		output := p.output
		p.output, p.spareOutput = p.spareOutput, nil
		p.mutex.Unlock()
		err := p.writeOutput(output)
		p.mutex.Lock()
		if err != nil {
			p.broken = true
			_ = p.socket.Close()
		}
		if cap(output) <= lingerSize {
			p.spareOutput = output[:0]
		}
		p.memory.addBytes(-len(output))
		p.progress.Signal()
	}
	p.flushing = false
}

func (p *pipeline) writeOutput(output []byte) error {
	for chunk := range slices.Chunk(output, writeSize) {
		_ = p.socket.SetWriteDeadline(time.Now().Add(p.server.limits.clientTimeout))
		if _, err := p.socket.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
