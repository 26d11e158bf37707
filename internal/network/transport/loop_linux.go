package transport

import (
	"bytes"
	"errors"
	"net"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/platform/poller"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// inputBufferSize bounds what one poll reads from a client, so that a pipelining one delays no other.
	inputBufferSize = 128 << 10
	// maxPeerReadCount is the number of such reads from a peer. Its messages finish admitted work, so they get priority.
	maxPeerReadCount = 16
)

// Loop serves connections on the goroutine of a poller: it reads, decrypts, decodes, encrypts and writes there, and never waits
// for a peer. Handshakes stay on other goroutines.
type Loop struct {
	poller  *poller.Poller
	traffic *TrafficCounter
	// inputBuffer is shared, because each connection consumes all that it reads.
	inputBuffer []byte
}

// NewLoop returns a Loop that adds the bytes of its connections to traffic.
func NewLoop(events *poller.Poller, traffic *TrafficCounter) *Loop {
	return &Loop{poller: events, traffic: traffic, inputBuffer: make([]byte, inputBufferSize)}
}

// polledConn connects a Conn to its polledSocket.
type polledConn struct {
	conn   *Conn
	socket *polledSocket
	handle func(wire.Message)
	// frames is a former Conn.queue, of which writtenCount bytes have reached the socket's output, or is nil.
	frames       *[]byte
	writtenCount int
	// isInputDelayed is set while a Shaper withholds input.
	isInputDelayed bool
}

// ServeConn passes each message of conn to handle, and calls onClose last. It runs on the poller's goroutine, as must every later
// Send. conn must be unused, and come from an Endpoint with this Loop, on ChannelLive or ChannelClient.
func (l *Loop) ServeConn(conn *Conn, handle func(wire.Message), onClose func()) {
	l.attachSocket(conn, conn.socket, handle, onClose)
}

// watchOutbound completes the Conn of a Link from the goroutine that has dialled.
func (l *Loop) watchOutbound(conn *Conn, socket net.Conn, onClose func()) {
	if !l.poller.Post(func() { l.attachSocket(conn, socket, func(wire.Message) { conn.Close() }, onClose) }) {
		_ = socket.Close()
	}
}

func (l *Loop) attachSocket(conn *Conn, socket net.Conn, handle func(wire.Message), onClose func()) {
	plain := socket
	if secured, isTLS := socket.(credentials.Conn); isTLS {
		plain = secured.NetConn()
	}
	c := &polledConn{conn: conn, socket: plain.(*polledSocket), handle: handle}
	err := c.socket.startPolling(c, func() {
		conn.Close()
		c.releaseFrames()
		onClose()
	})
	if err != nil {
		_, _ = conn.closeWithCause(err), socket.Close()
		onClose()
		return
	}
	conn.attachSocket(socket, c.socket.watch.ScheduleFlush)
	c.closeOnError(c.handleInput(nil)) // TLS may have read beyond its handshake.
}

func (c *polledConn) closeOnError(err error) {
	if err != nil && !errors.Is(err, errWouldBlock) {
		_ = c.conn.closeWithCause(err)
		c.socket.releaseDescriptor()
	}
}

func (c *polledConn) HandleEvents(events poller.Events) {
	if events&poller.Writable != 0 {
		c.socket.watch.ScheduleFlush()
	}
	if events&poller.Readable != 0 && !c.isInputDelayed {
		c.closeOnError(c.readMessages())
	} else if events&poller.Closed != 0 {
		c.closeOnError(net.ErrClosed)
	}
}

func (c *polledConn) readMessages() error {
	for range maxPeerReadCount {
		input, delay, err := c.socket.receiveInput()
		if err != nil {
			return err
		}
		if delay > 0 {
			delayed := bytes.Clone(input)
			c.setInputDelayed(true)
			c.socket.loop.poller.RunAfter(delay, func() {
				if c.socket.watch != nil {
					c.setInputDelayed(false)
					c.closeOnError(c.handleInput(delayed))
				}
			})
			return nil
		}
		if err := c.handleInput(input); err != nil || len(input) < inputBufferSize || c.socket.class == poller.RoundRobin {
			return err
		}
	}
	return nil
}

func (c *polledConn) setInputDelayed(isDelayed bool) {
	c.isInputDelayed = isDelayed
	c.socket.watch.SetInterest(poller.Readable, !isDelayed)
}

// handleInput handles the messages that input completes. TLS and the frame reader keep the rest of it.
func (c *polledConn) handleInput(input []byte) error {
	c.socket.received = input
	for {
		message, err := c.conn.readMessage()
		if errors.Is(err, errWouldBlock) {
			return nil
		} else if err != nil {
			return err
		}
		c.handle(message)
	}
}

func (c *polledConn) Flush() { c.closeOnError(c.writeMessages()) }

// writeMessages encrypts no further than the kernel takes the result, so a slow peer costs no time.
func (c *polledConn) writeMessages() error {
	for {
		if err := c.socket.sendOutput(); err != nil {
			return err
		}
		if c.frames == nil || c.writtenCount == len(*c.frames) {
			if c.frames, c.writtenCount = c.conn.exchangeQueue(c.frames), 0; c.frames == nil {
				return nil
			}
		}
		unwritten := (*c.frames)[c.writtenCount:]
		count, err := c.conn.socket.Write(unwritten[:min(len(unwritten), recordBatchSize)])
		if c.writtenCount += count; err != nil {
			return err
		}
	}
}

// releaseFrames returns the memory of a closed connection to its account.
func (c *polledConn) releaseFrames() {
	c.conn.reader.releaseAccount()
	c.frames = c.conn.exchangeQueue(c.frames)
}

// exchangeQueue releases written, its previous result, and returns the frames that Send has queued since, or nil.
func (c *Conn) exchangeQueue(written *[]byte) (frames *[]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if written != nil {
		c.addQueuedBytes(-len(*written))
		releaseSendBuffer(written)
	}
	if frames, c.queue = c.queue, nil; frames == nil {
		c.finishFlush()
	}
	return frames
}
