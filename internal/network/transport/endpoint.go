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
	// handshakeTimeout bounds the wait for a hello, and each side of a first attempt at a handshake.
	handshakeTimeout = 4 * time.Second
	// connectTimeout ends an attempt before the kernel's repetitions of a SYN become rare. It excludes the lookup.
	connectTimeout = 2 * time.Second
	// lookupTimeout bounds one dial's wait for a lookup, which continues.
	lookupTimeout = 2 * time.Second
	// userTimeout is how long sent bytes may stay unacknowledged before the kernel ends the connection.
	userTimeout = 4 * time.Second
	// acceptBackoff is the delay after a failed accept, such as for lack of file descriptors.
	acceptBackoff = 20 * time.Millisecond
)

// Shaper is the fault layer of one connection, for a caller that must not wait in its Read or Write.
type Shaper interface {
	// ReserveWrite returns how many of byteCount bytes may be sent after delay. If that is none, delay is positive.
	ReserveWrite(byteCount int) (admittedCount int, delay time.Duration, err error)
	// LimitRead returns how many of byteCount bytes the next read may take.
	LimitRead(byteCount int) int
	// ChargeRead returns how long to withhold byteCount received bytes.
	ChargeRead(byteCount int) (delay time.Duration, err error)
}

// Endpoint is the identity of one process on the network.
type Endpoint struct {
	ClusterID string
	// Name is a node's or metadata member's name, or empty for an external client.
	Name string
	// Credential, if not nil, puts every connection inside mutual TLS, above WrapConn.
	Credential *credentials.Credential
	// WrapConn, if not nil, puts the fault layer under a connection. The result may stall writes, and its
	// Close must end a stalled write. peer is empty for an external client. With a Loop, the result must be a Shaper.
	WrapConn func(conn net.Conn, peer string) net.Conn
	// LiveTraffic, if not nil, counts the bytes of every channel but ChannelBulk.
	LiveTraffic *TrafficCounter
	// DialQuotas bounds the outbound connections of the channels that it lists.
	DialQuotas map[Channel]*Quota
	// Loop, if not nil, writes the messages of each Link on ChannelLive, and can serve the inbound connections of that and ChannelClient.
	Loop *Loop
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
	conn, err := e.openConn(ctx, peerName, address, channel, isBackground)
	if err == nil {
		dialWarningTimes.Remove(address)
	} else if ctx.Err() == nil && !errors.Is(err, ErrMismatch) {
		e.logFailedDial(address, err)
	}
	return conn, err
}

// logFailedDial writes a line a minute for each address. An external client gets the error from its requests instead.
func (e *Endpoint) logFailedDial(address string, err error) {
	if last, _ := dialWarningTimes.Get(address); e.Name != "" && time.Since(last) > time.Minute {
		dialWarningTimes.Add(address, time.Now())
		cmp.Or(e.Logger, slog.Default()).Warn("dial failed", "address", address, "error", err)
	}
}

func (e *Endpoint) openConn(ctx context.Context, peerName, address string, channel Channel, isBackground bool) (net.Conn, error) {
	connectContext, cancelConnect := context.WithTimeout(ctx, lookupTimeout+connectTimeout)
	defer cancelConnect()
	conn, err := dialSocket(connectContext, address, e.DialQuotas[channel], isBackground)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", peerName, err)
	}
	plain, local := e.wrapConn(conn, peerName, channel, channel == ChannelLive), e.newHello(peerName, channel)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer startHandshakeTimer(address, func() { cancel(context.DeadlineExceeded) })()
	stop := context.AfterFunc(ctx, func() { _ = plain.Close() })
	conn = plain
	remote, err := exchangeHellos(plain, local)
	if err == nil && local.usesTLS {
		conn, err = e.authenticateListener(plain, address, local, remote)
	}
	if !stop() {
		err = context.Cause(ctx)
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
		for counted, isCounted := accepted.(*QuotaConn); isCounted; counted, isCounted = counted.Socket.(*QuotaConn) {
			counted.ForbidEviction()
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
	conn := e.wrapConn(accepted, remote.sender, remote.channel, remote.channel == ChannelLive || remote.channel == ChannelClient)
	defer startHandshakeTimer(remote.sender, func() { _ = conn.Close() })()
	local := e.newHello(remote.sender, remote.channel)
	if err = cmp.Or(compareHellos(remote, local), writeHello(conn, local)); err != nil || !local.usesTLS {
		return conn, remote, err
	}
	if remote.channel == ChannelRouting {
		defer routingHandshakes.acquireSlot()()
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

func (e *Endpoint) wrapConn(tcp net.Conn, peer string, channel Channel, suitsLoop bool) net.Conn {
	conn := tcp
	if socket, isSocket := tcp.(Socket); isSocket && channel == ChannelBulk {
		conn = newBulkSocket(socket)
	}
	if e.WrapConn != nil {
		conn = e.WrapConn(conn, peer)
	}
	shaper, _ := conn.(Shaper)
	if e.LiveTraffic != nil && channel != ChannelBulk {
		conn = countingConn{conn, e.LiveTraffic}
	}
	if e.Loop != nil && suitsLoop {
		conn = e.Loop.wrapConn(conn, tcp, shaper, channel)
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
