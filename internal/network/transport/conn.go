package transport

import (
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// MaxQueuedBytes is the size of the send queue at which a further Send closes the connection.
	MaxQueuedBytes = 64 << 20
	// maxPooledBufferSize is the capacity above which a send buffer is left to the garbage collector.
	maxPooledBufferSize = 8 << 20
	// maxUnencodedCount bounds the messages that count against MaxQueuedBytes only once they are encoded.
	maxUnencodedCount = 16
)

var sendBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func releaseSendBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferSize {
		*buffer = (*buffer)[:0]
		sendBufferPool.Put(buffer)
	}
}

// Conn exchanges messages over a connection. One goroutine at a time may call Receive, and any may call
// the other methods. An idle Conn has no goroutine and no send buffer.
type Conn struct {
	reader frameReader
	// account is nil unless the connection belongs to a MemoryPool.
	account *memoryAccount
	// logWarning defaults to a rate-limited warning of slog.Default().
	logWarning func(message string, attributes ...any)

	mutex sync.Mutex
	// socket is nil while a Link dials.
	socket net.Conn
	// scheduleFlush is nil unless a Loop writes the queue. Such a Conn supports neither Receive nor SendImmutable.
	scheduleFlush func()
	// queue holds the frames that no write has taken yet, or is nil.
	queue *[]byte
	// unencoded holds the messages that follow queue.
	unencoded []wire.Message
	// unencodedBytes is the part of queuedBytes that is for unencoded.
	unencodedBytes int
	// queuedBytes counts queue and the write in progress.
	queuedBytes int
	flushing    bool
	// draining refuses further messages, and closes the connection once queue is written.
	draining bool
	// closeCause is not nil once the connection is closed.
	closeCause error
}

// NewConn takes ownership of conn.
func NewConn(conn net.Conn) *Conn {
	return &Conn{socket: conn, reader: frameReader{source: conn}}
}

// Send encodes and queues message, and never blocks. It returns false when the connection is closed. It
// closes the connection when the queue is full, or when message exceeds wire.MaxMessageSize.
func (c *Conn) Send(message wire.Message) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.enqueueMessage(message, 0)
}

// SendImmutable is Send for a message that never changes. It leaves the encoding to the writing goroutine.
func (c *Conn) SendImmutable(message wire.Message) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.enqueueMessage(message, maxUnencodedCount)
}

// enqueueMessage queues message, and encodes all unencoded ones if there are more than unencodedLimit.
func (c *Conn) enqueueMessage(message wire.Message, unencodedLimit int) bool {
	if c.closeCause != nil || c.draining {
		return false
	}
	if c.queuedBytes >= MaxQueuedBytes {
		c.closeLocked(fmt.Errorf("send queue has %d bytes, limit is %d", c.queuedBytes, MaxQueuedBytes))
		return false
	}
	if c.queue == nil {
		c.queue = sendBufferPool.Get().(*[]byte)
	}
	if c.unencoded = append(c.unencoded, message); len(c.unencoded) > unencodedLimit {
		queue, err := appendFrames(*c.queue, c.unencoded)
		if err != nil {
			c.closeLocked(err)
			return false
		}
		c.addQueuedBytes(len(queue) - len(*c.queue))
		*c.queue, c.unencoded = queue, slices.Delete(c.unencoded, 0, len(c.unencoded))
	}
	c.startFlush()
	return true
}

func (c *Conn) addQueuedBytes(byteCount int) {
	c.queuedBytes += byteCount
	c.account.addBytes(byteCount)
}

func appendFrames(buffer []byte, messages []wire.Message) (_ []byte, err error) {
	for index := 0; index < len(messages) && err == nil; index++ {
		buffer, err = appendFrame(buffer, messages[index])
	}
	return buffer, err
}

// QueuedBytes returns the size of the messages that Send has accepted and the socket has not. A sender
// can use it to shed load before the queue reaches MaxQueuedBytes.
func (c *Conn) QueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

func (c *Conn) startFlush() {
	if c.flushing || c.socket == nil || c.queue == nil {
		return
	}
	if c.flushing = true; c.scheduleFlush != nil {
		c.scheduleFlush()
	} else {
		go c.flushQueue()
	}
}

// flushQueue writes everything that is queued, until the queue stays empty.
func (c *Conn) flushQueue() {
	runtime.Gosched() // Events that are ready to run add their messages to the first write.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queue != nil {
		buffer, countedBytes := c.queue, len(*c.queue)+c.unencodedBytes
		var unencoded []wire.Message
		if len(c.unencoded) > 0 {
			unencoded, c.unencoded = c.unencoded, nil
		}
		c.queue, c.unencodedBytes = nil, 0
		c.mutex.Unlock()
		err := writeFrames(c.socket, buffer, unencoded)
		c.mutex.Lock()
		c.addQueuedBytes(-countedBytes)
		releaseSendBuffer(buffer)
		if err != nil {
			c.closeLocked(err)
		}
	}
	c.finishFlush()
}

func (c *Conn) finishFlush() {
	c.flushing = false
	if c.draining {
		c.closeLocked(net.ErrClosed)
	}
}

// Receive returns the next message, which owns the buffer that it refers to. An error closes the connection.
func (c *Conn) Receive() (wire.Message, error) {
	message, err := c.readMessage()
	if err != nil {
		c.reader.releaseAccount()
		return nil, c.closeWithCause(err)
	}
	return message, nil
}

func (c *Conn) readMessage() (wire.Message, error) {
	payload, err := c.reader.readFrame()
	if err != nil {
		return nil, err
	}
	decode := wire.DecodeMessage
	if c.account != nil {
		decode = wire.DecodeClientMessage
	}
	message, err := decode(payload)
	if err != nil {
		c.logDecodeError(err)
	}
	return message, err
}

func (c *Conn) logDecodeError(err error) {
	c.mutex.Lock()
	socket, logWarning := c.socket, c.logWarning
	c.mutex.Unlock()
	if logWarning == nil {
		logWarning = new(Endpoint).logWarning
	}
	var peer net.Addr
	if socket != nil {
		peer = socket.RemoteAddr()
	}
	logWarning("cannot decode a message, so the connection is closed; the peer may run an incompatible build", "peer", peer, "error", err)
}

// Close closes the connection and discards the queue.
func (c *Conn) Close() { _ = c.closeWithCause(net.ErrClosed) }

// CloseAfterFlush closes the connection once the queue is written, or after timeout. It does not block.
func (c *Conn) CloseAfterFlush(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.draining = true
	if c.flushing {
		time.AfterFunc(timeout, c.Close)
	} else {
		c.closeLocked(net.ErrClosed)
	}
}

// closeWithCause returns the cause of the first close.
func (c *Conn) closeWithCause(cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(cause)
	return c.closeCause
}

func (c *Conn) closeLocked(cause error) {
	if c.closeCause != nil {
		return
	}
	c.closeCause = cause
	if c.account != nil {
		c.account.pool.removeConn(c)
	}
	if c.queue != nil {
		c.addQueuedBytes(-len(*c.queue) - c.unencodedBytes)
		c.queue, c.unencoded, c.unencodedBytes = nil, nil, 0
	}
	if c.socket != nil {
		_ = c.socket.Close()
	}
}

// attachSocket completes a Conn that was created before its dial. If that Conn is closed, it closes socket.
func (c *Conn) attachSocket(socket net.Conn, scheduleFlush func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.socket, c.reader.source, c.scheduleFlush = socket, socket, scheduleFlush
	if c.closeCause != nil {
		_ = socket.Close()
	}
	c.startFlush()
}

// WriteMessage writes one frame to conn, and blocks until the socket has taken it. After an error the
// frame is incomplete, so the peer never receives message, and the caller must close conn.
func WriteMessage(conn net.Conn, message wire.Message) error {
	buffer := sendBufferPool.Get().(*[]byte)
	defer releaseSendBuffer(buffer)
	var err error
	if *buffer, err = appendFrame(*buffer, message); err != nil {
		return err
	}
	if count, err := conn.Write(*buffer); count < len(*buffer) {
		return fmt.Errorf("wrote %d of %d bytes: %w", count, len(*buffer), err)
	}
	return nil
}
