package transport

import (
	"context"
	"net"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// PeerLinkOptions describes the two ends of a PeerLink.
type PeerLinkOptions struct {
	PeerName, PeerAddress string
	PeerRun, OwnRun       model.RunID
	// HandleMessage receives what the peer sends on a connection that the link has dialed.
	HandleMessage func(wire.Message)
	// OnFailure follows the possible loss of a message, other than by Close.
	OnFailure func()
}

// PeerLink is the ordered stream of live messages to one run of a node. It belongs to the goroutine of the endpoint's Loop.
//
// With duplex enabled, two nodes share one connection, so each message carries the TCP acknowledgement of the other direction.
// Both still dial, because a node that accepts no connection must be found unreachable: its clients cannot reach it either.
// The node with the higher name then moves to the connection that the other has offered. It holds new messages until the peer
// has echoed wire.LinkEnd, which keeps them in order.
type PeerLink struct {
	endpoint *Endpoint
	options  PeerLinkOptions
	isDuplex bool

	state peerLinkState
	// conn takes the next message. It has no socket in linkDialing and linkSwitching, and is nil in linkIdle and linkClosed.
	conn *Conn
	// cancelDial belongs to linkDialing.
	cancelDial context.CancelFunc
	// In linkSwitching, ending is the dialed connection, and offered the peer's.
	ending, offered *Conn
	failureTime     time.Time
}

type peerLinkState uint8

const (
	linkIdle peerLinkState = iota
	linkDialing
	// linkDialed sends on its own connection.
	linkDialed
	// linkSwitching awaits the echo of wire.LinkEnd.
	linkSwitching
	// linkAdopted sends on the peer's connection.
	linkAdopted
	linkClosed
)

// NewPeerLink returns a PeerLink that dials at its first Send. The endpoint must have a Loop.
func (e *Endpoint) NewPeerLink(options PeerLinkOptions) *PeerLink {
	return &PeerLink{endpoint: e, options: options}
}

// EnableDuplex lets the link offer its connections. The peer must be able to decode wire.LinkControl.
func (l *PeerLink) EnableDuplex() {
	if !l.isDuplex {
		l.isDuplex = true
		l.offerConn()
	}
}

func (l *PeerLink) offerConn() {
	if l.isDuplex && (l.state == linkDialing || l.state == linkDialed) {
		l.Send(&wire.LinkControl{Step: wire.LinkOffer, SenderRun: l.options.OwnRun, ReceiverRun: l.options.PeerRun})
	}
}

// Send encodes and queues message, and never blocks.
func (l *PeerLink) Send(message wire.Message) {
	if l.state == linkIdle {
		l.startDial()
	}
	if conn := l.conn; conn != nil && !conn.Send(message) {
		l.endpoint.Loop.poller.Post(func() { l.HandleClose(conn) })
	}
}

func (l *PeerLink) startDial() {
	ctx, cancel := context.WithCancel(context.Background())
	conn, delay := &Conn{}, redialBackoff-time.Since(l.failureTime)
	l.state, l.conn, l.cancelDial = linkDialing, conn, cancel
	l.offerConn()
	go func() {
		defer cancel()
		time.Sleep(delay)
		socket, err := l.endpoint.Dial(ctx, l.options.PeerName, l.options.PeerAddress, ChannelLive)
		if isPosted := l.endpoint.Loop.poller.Post(func() { l.finishDial(conn, socket, err) }); !isPosted && err == nil {
			_ = socket.Close()
		}
	}()
}

func (l *PeerLink) finishDial(conn *Conn, socket net.Conn, err error) {
	switch {
	case err != nil:
		l.HandleClose(conn)
	case conn != l.conn:
		_ = socket.Close()
	default:
		l.state = linkDialed
		l.endpoint.Loop.attachSocket(conn, socket, func(message wire.Message) {
			if control, isControl := message.(*wire.LinkControl); !isControl {
				l.options.HandleMessage(message)
			} else if control.Step == wire.LinkEnd && conn == l.ending {
				l.finishSwitch()
			}
		}, func() { l.HandleClose(conn) })
	}
}

// HandleLinkControl takes a message from inbound, a connection that the peer has dialed. link is nil if the peer is unknown.
func HandleLinkControl(link *PeerLink, inbound *Conn, control *wire.LinkControl) {
	if control.Step == wire.LinkEnd {
		inbound.Send(control)
	} else if control.Step == wire.LinkOffer && link != nil && control.SenderRun == link.options.PeerRun && control.ReceiverRun == link.options.OwnRun {
		link.handleOffer(inbound)
	}
}

func (l *PeerLink) handleOffer(inbound *Conn) {
	switch {
	case l.endpoint.Name < l.options.PeerName:
		l.offerConn() // The peer has ignored an offer that preceded its own dial.
	case l.state == linkDialed:
		l.Send(&wire.LinkControl{Step: wire.LinkEnd})
		l.state, l.ending, l.offered, l.conn = linkSwitching, l.conn, inbound, &Conn{}
	case (l.state == linkSwitching || l.state == linkAdopted) && inbound != l.conn && inbound != l.offered:
		l.reportFailure() // The peer has lost the connection that it offered before.
	}
}

// finishSwitch continues the stream on the offered connection, starting with the held messages.
func (l *PeerLink) finishSwitch() {
	offered := l.offered
	if !offered.takeQueue(l.conn) {
		l.reportFailure()
		return
	}
	l.dropConns(linkAdopted)
	l.conn = offered
}

// HandleClose must follow the end of each connection that the peer has dialed.
func (l *PeerLink) HandleClose(conn *Conn) {
	if conn == l.conn || conn == l.ending || conn == l.offered {
		l.reportFailure()
	}
}

// reportFailure posts OnFailure, which may therefore call the link's methods.
func (l *PeerLink) reportFailure() {
	l.dropConns(linkIdle)
	l.failureTime = time.Now()
	l.endpoint.Loop.poller.Post(l.options.OnFailure)
}

// dropConns leaves offered open, because the peer still sends on it.
func (l *PeerLink) dropConns(nextState peerLinkState) {
	if l.state == linkDialing {
		l.cancelDial()
	}
	for _, conn := range []*Conn{l.conn, l.ending} {
		if conn != nil {
			conn.Close()
		}
	}
	l.state, l.conn, l.ending, l.offered = nextState, nil, nil, nil
}

// Close drops the connection and its queue, and discards every later message.
func (l *PeerLink) Close() { l.dropConns(linkClosed) }
