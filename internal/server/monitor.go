package server

import (
	"cmp"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pinecrest-freight/salvor/internal/credentials"
	"github.com/pinecrest-freight/salvor/internal/metrics"
	"github.com/pinecrest-freight/salvor/internal/transport"
)

const (
	// maxPeerConnCount bounds the connections to a process's first port.
	maxPeerConnCount = 16384
	// firstByteTimeout is how long a new connection may stay silent.
	firstByteTimeout = 4 * time.Second
)

// monitoredServer is a node or a member. Its methods run on its event loop.
type monitoredServer interface {
	getState() metrics.State
	collectMetrics(snapshot *metrics.Snapshot)
}

// monitor implements metrics.Source. It stays off the event loop, which a replay holds, until replayed is set.
type monitor struct {
	server     monitoredServer
	loop       *eventLoop
	credential *credentials.Credential
	replayed   atomic.Bool
	// stop closes the process's first port.
	stop func()
}

// startMonitor serves the monitoring endpoints on p.Listener. It replaces p.Listener with a listener of the
// connections that speak the Salvor protocol, which wait until the process accepts them.
func (p *Process) startMonitor(server monitoredServer, loop *eventLoop, exitOnError func(error)) *monitor {
	shared := limitListener(p.Listener, maxPeerConnCount)
	peerListener, httpListener := newConnListener(shared.Addr()), newConnListener(shared.Addr())
	p.Listener, peerListener.onClose = peerListener, func() { _ = shared.Close() }
	m := &monitor{server: server, loop: loop, credential: p.Credential}
	stopHTTP := p.serveHTTP(httpListener, metrics.NewHandler(m), exitOnError)
	m.stop = func() { _ = errors.Join(peerListener.Close(), stopHTTP()) }
	endpoint := p.newEndpoint()
	go func() {
		exitOnError(endpoint.AcceptConns(shared, func(conn net.Conn) {
			switch firstByte, err := peekFirstByte(conn.(socketConn)); {
			case err != nil:
				_ = conn.Close()
			case firstByte == transport.FirstByte:
				peerListener.deliver(conn)
			default:
				httpListener.deliver(conn)
			}
		}))
	}()
	return m
}

// peekFirstByte leaves the byte in the socket. It returns 0 at the end of the stream.
func peekFirstByte(conn socketConn) (byte, error) {
	socket, err := conn.SyscallConn()
	if err = cmp.Or(err, conn.SetReadDeadline(time.Now().Add(firstByteTimeout))); err != nil {
		return 0, err
	}
	var buffer [1]byte
	var peekErr error
	err = socket.Read(func(descriptor uintptr) bool {
		_, _, peekErr = syscall.Recvfrom(int(descriptor), buffer[:], syscall.MSG_PEEK)
		return !errors.Is(peekErr, syscall.EAGAIN)
	})
	return buffer[0], cmp.Or(err, peekErr, conn.SetReadDeadline(time.Time{}))
}

func (m *monitor) GetState() metrics.State {
	if !m.replayed.Load() {
		return metrics.StateReplaying
	}
	state := metrics.StateStopping
	m.loop.run(func() { state = m.server.getState() })
	return state
}

func (m *monitor) CollectMetrics(snapshot *metrics.Snapshot) {
	if m.credential != nil {
		snapshot.Add(metrics.CertificateExpiry, float64(m.credential.GetExpiryTime().Unix()))
	}
	if m.replayed.Load() {
		m.loop.run(func() { m.server.collectMetrics(snapshot) })
	}
}
