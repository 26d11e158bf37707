package transport

import (
	"context"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// redialBackoff is the shortest time from a Link's failure to its next dial.
const redialBackoff = 3 * time.Millisecond

// Link is an outbound, one-way message stream to one peer. Messages arrive in order. When one may have
// been lost, other than by Reset or Close, the Link calls onFailure afterwards.
type Link struct {
	endpoint  *Endpoint
	peerName  string
	address   string
	channel   Channel
	onFailure func()
	// isBackground lowers the priority of the socket.
	isBackground bool

	mutex sync.Mutex
	// conn is nil until a Send needs it. cancelDial belongs to conn.
	conn        *Conn
	cancelDial  context.CancelFunc
	failureTime time.Time
	closed      bool
}

// NewLink returns a Link that dials at its first Send. onFailure runs on the Loop or on a goroutine of the Link, and may
// call the Link's methods.
func (e *Endpoint) NewLink(peerName, address string, channel Channel, onFailure func()) *Link {
	return &Link{endpoint: e, peerName: peerName, address: address, channel: channel, onFailure: onFailure}
}

// Send encodes and queues message, and never blocks.
func (l *Link) Send(message wire.Message) { l.sendWith((*Conn).Send, message) }

func (l *Link) sendWith(send func(*Conn, wire.Message) bool, message wire.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return
	}
	if l.conn == nil {
		ctx, cancel := context.WithCancel(context.Background())
		l.conn, l.cancelDial = &Conn{}, cancel
		go l.runConn(ctx, l.conn, redialBackoff-time.Since(l.failureTime))
	}
	if !send(l.conn, message) {
		l.cancelDial()
	}
}

// runConn dials after delay, and has the end of the connection handled.
func (l *Link) runConn(ctx context.Context, conn *Conn, delay time.Duration) {
	time.Sleep(delay)
	socket, err := l.endpoint.dialPeer(ctx, l.peerName, l.address, l.channel, l.isBackground)
	if err == nil && l.endpoint.Loop != nil && l.channel == ChannelLive {
		l.endpoint.Loop.watchOutbound(conn, socket, func() { l.handleClose(conn) })
		return
	}
	if err == nil {
		conn.attachSocket(socket, nil)
		// The peer sends nothing, so this read returns when either side ends the connection.
		_, _ = socket.Read(make([]byte, 1))
	}
	l.handleClose(conn)
}

func (l *Link) handleClose(conn *Conn) {
	l.mutex.Lock()
	isCurrent := l.conn == conn
	if isCurrent {
		l.dropConn()
		l.failureTime = time.Now()
	}
	l.mutex.Unlock()
	if isCurrent {
		l.onFailure()
	}
}

func (l *Link) dropConn() {
	if l.conn != nil {
		l.cancelDial()
		l.conn.Close()
		l.conn = nil
	}
}

// Reset drops the connection and its queue without a call of onFailure. The next Send dials at once.
func (l *Link) Reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropConn()
	l.failureTime = time.Time{}
}

// Close is Reset, and discards every later message.
func (l *Link) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropConn()
	l.closed = true
}
