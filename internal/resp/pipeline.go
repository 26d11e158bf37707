package resp

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/router"
)

const (
	// maxPipelineLength bounds the unanswered commands of a connection, and also its pending operations.
	maxPipelineLength = 1024
	// writeSize is the amount of output that must reach the socket within limits.clientTimeout.
	writeSize = 256 << 10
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

	// lastOperations maps each key with pending operations to the newest of them.
	lastOperations map[string]*operation
	operationCount int
	// writeCalls holds each write at the router, by its first operation.
	writeCalls map[*operation]*router.Call
	// getCount counts the pending operations that return a value.
	getCount int
	// progressTime is the start of the latest request that has succeeded.
	progressTime time.Duration

	output   []byte
	flushing bool
	// corked holds output back until the connection's goroutine blocks.
	corked bool
	// broken is true after a failed write. Replies are then discarded.
	broken bool
}

func newPipeline(server *Server, socket net.Conn, client *clientSocket) *pipeline {
	p := &pipeline{server: server, socket: socket, client: client, lastOperations: make(map[string]*operation)}
	p.writeCalls = make(map[*operation]*router.Call)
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
}

// emitReplies moves the complete replies at the head of the pipeline to the output.
func (p *pipeline) emitReplies() {
	byteChange := -len(p.output)
	for p.head != nil && p.head.pendingKeyCount == 0 {
		command := p.head
		p.output = command.appendReply(p.output)
		byteChange -= command.heldBytes
		p.head, command.next = command.next, nil
		p.commandCount--
	}
	if p.head == nil {
		p.tail = nil
	}
	p.memory.addBytes(byteChange + len(p.output))
	p.startFlush()
	p.progress.Signal()
}

func (p *pipeline) setCorked(corked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.corked = corked
	p.startFlush()
}

func (p *pipeline) startFlush() {
	if len(p.output) > 0 && !p.flushing && !p.corked {
		p.flushing = true
		go p.flushOutput()
	}
}

func (p *pipeline) flushOutput() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.output) > 0 && !p.corked {
		output := p.output
		p.output = nil
		p.mutex.Unlock()
		err := p.writeOutput(output)
		p.mutex.Lock()
		if err != nil {
			p.broken = true
			_ = p.socket.Close()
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
