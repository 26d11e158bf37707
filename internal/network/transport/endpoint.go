package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

const (
	// handshakeTimeout bounds a dial with its handshake, and the listener's side of a handshake.
	handshakeTimeout = 4 * time.Second
	// userTimeout is how long sent bytes may stay unacknowledged before the kernel ends the connection.
	userTimeout = 4 * time.Second
	// acceptBackoff is the delay after a failed accept, such as for lack of file descriptors.
	acceptBackoff = 20 * time.Millisecond
)

// Endpoint is the identity of one process on the network.
type Endpoint struct {
	ClusterID string
	// Name is a node's or metadata member's name, or empty for an external client.
	Name string
	// Credential, if not nil, puts every connection inside mutual TLS, above WrapConn.
	Credential *credentials.Credential
	// WrapConn, if not nil, puts the fault layer under a connection. The result may stall writes, and its
	// Close must end a stalled write. peer is empty for an external client.
	WrapConn func(conn net.Conn, peer string) net.Conn
	// LiveTraffic, if not nil, counts the bytes of every channel but ChannelBulk.
	LiveTraffic *TrafficCounter
	// DialQuotas bounds the outbound connections of the channels that it lists.
	DialQuotas map[Channel]*Quota
	// Poller, if not nil, decides when the inbound connections of clients and of replication are read.
	Poller *Poller
	// OnDial, if not nil, receives the program of each peer that Dial has connected to.
	OnDial func(peer string, software model.Software)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Dial connects to the process peerName at address, and completes the handshake.
func (e *Endpoint) Dial(ctx context.Context, peerName, address string, channel Channel) (net.Conn, error) {
	return e.dialPeer(ctx, peerName, address, channel, false)
}

func (e *Endpoint) dialPeer(ctx context.Context, peerName, address string, channel Channel, isBackground bool) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := dialSocket(ctx, address, e.DialQuotas[channel], isBackground)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", peerName, err)
	}
	plain, local := e.wrapConn(conn, peerName, channel), e.newHello(peerName, channel)
	stop := context.AfterFunc(ctx, func() { _ = plain.Close() })
	conn = plain
	remote, err := exchangeHellos(plain, local)
	if err == nil && local.usesTLS {
		conn, err = e.authenticateListener(plain, local)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		if errors.Is(err, ErrMismatch) {
			e.logWarning("peer refused a connection", "address", address, "error", err)
		}
		return nil, fmt.Errorf("handshake with %s at %s: %w", peerName, address, err)
	}
	if e.OnDial != nil {
		e.OnDial(peerName, remote.software)
	}
	return conn, nil
}

func exchangeHellos(conn net.Conn, local hello) (remote hello, err error) {
	if err = writeHello(conn, local); err == nil {
		remote, err = readHello(conn)
	}
	if err != nil {
		return remote, err
	}
	return remote, compareHellos(local, remote)
}

// Serve calls handle, in a goroutine of its own, for each connection that completes the handshake. handle
// owns conn, which stays open when handle returns. Serve returns nil when listener is closed.
func (e *Endpoint) Serve(listener net.Listener, handle func(conn net.Conn, peer string, channel Channel)) error {
	return e.AcceptConns(listener, func(accepted net.Conn) {
		conn, remote, err := e.answerHandshake(accepted)
		if err != nil {
			_ = conn.Close()
			if errors.Is(err, ErrMismatch) {
				e.logWarning("refused a connection", "address", accepted.RemoteAddr(), "error", err)
			}
			return
		}
		handle(conn, remote.sender, remote.channel)
	})
}

// AcceptConns is Serve without the handshake, for a listener of another protocol.
func (e *Endpoint) AcceptConns(listener net.Listener, handle func(conn net.Conn)) error {
	for {
		conn, err := listener.Accept()
		var errno syscall.Errno
		switch {
		case err == nil:
			go handle(conn)
		case errors.Is(err, net.ErrClosed):
			return nil
		case errors.As(err, &errno):
			e.logWarning("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptBackoff)
		default:
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		}
	}
}

// answerHandshake returns the connection to use or, with an error, to close.
func (e *Endpoint) answerHandshake(accepted net.Conn) (net.Conn, hello, error) {
	timer := time.AfterFunc(handshakeTimeout, func() { _ = accepted.Close() })
	remote, err := readHello(accepted)
	if !timer.Stop() {
		err = cmp.Or(err, net.ErrClosed)
	}
	if tcpConn, isTCP := accepted.(syscall.Conn); isTCP && err == nil {
		var socket syscall.RawConn
		if socket, err = tcpConn.SyscallConn(); err == nil {
			err = configureSocket(socket)
		}
	}
	if err != nil {
		return accepted, hello{}, err
	}
	if e.Poller != nil && (remote.channel == ChannelLive || remote.channel == ChannelClient) {
		e.Poller.adoptConn(accepted)
	}
	conn := e.wrapConn(accepted, remote.sender, remote.channel)
	defer time.AfterFunc(handshakeTimeout, func() { _ = conn.Close() }).Stop()
	local := e.newHello(remote.sender, remote.channel)
	if err = cmp.Or(compareHellos(remote, local), writeHello(conn, local)); err != nil || !local.usesTLS {
		return conn, remote, err
	}
	secured, err := e.authenticateDialer(conn, remote)
	return secured, remote, err
}

func (e *Endpoint) newHello(peerName string, channel Channel) hello {
	return hello{
		software: model.GetSoftware(), channel: channel, clusterID: e.ClusterID,
		sender: e.Name, receiver: peerName, usesTLS: e.Credential != nil,
	}
}

func (e *Endpoint) wrapConn(conn net.Conn, peer string, channel Channel) net.Conn {
	if e.WrapConn != nil {
		conn = e.WrapConn(conn, peer)
	}
	if e.LiveTraffic != nil && channel != ChannelBulk {
		conn = countingConn{conn, e.LiveTraffic}
	}
	return conn
}

// warningLimiter keeps a peer that redials every few milliseconds from flooding the log.
var warningLimiter = rate.NewLimiter(1, 20)

func (e *Endpoint) logWarning(message string, attributes ...any) {
	if warningLimiter.Allow() {
		cmp.Or(e.Logger, slog.Default()).Warn(message, attributes...)
	}
}
