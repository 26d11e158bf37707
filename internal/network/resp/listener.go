package resp

import (
	"container/list"
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

// clientSocket is a client's TCP connection, and the only period in which its commands may start.
type clientSocket struct {
	*transport.QuotaConn
	period   *period
	server   *Server
	raw      syscall.RawConn
	input    inputQueue
	output   outputQueue
	presence presenceState
	watch    closeWatch
	// unauthenticated is nil, or an element of Server.unauthenticated.
	unauthenticated *list.Element
	// tls is nil without TLS.
	tls *tlsInput
}

const (
	// receiveBufferSize is what a pipeline of 640 kB/s consumes before its input counts as late. The kernel doubles it.
	receiveBufferSize = 128 << 10
	// maxLimitedRoundTrip is the round trip up to which that buffer carries about 1 Gbit/s.
	maxLimitedRoundTrip = 2 * time.Millisecond
)

// limitReceiveBuffer keeps the fast part of a pipeline from growing the buffer, in which the input of a slower part would then wait
// until it is late. It leaves a distant client the buffer that its bandwidth needs.
func limitReceiveBuffer(conn syscall.Conn, raw syscall.RawConn) {
	if info, err := readTCPInfo(conn); err == nil && time.Duration(info.Min_rtt)*time.Microsecond <= maxLimitedRoundTrip {
		_ = raw.Control(func(descriptor uintptr) { // After a failure, the buffer only grows as before.
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize)
		})
	}
}

func newClientSocket(server *Server, conn *transport.QuotaConn, period *period) *clientSocket {
	raw, _ := conn.SyscallConn() // Only a nil connection fails.
	limitReceiveBuffer(conn, raw)
	return &clientSocket{QuotaConn: conn, period: period, server: server, raw: raw}
}

// tcpListener has the methods that a *net.TCPListener adds to a net.Listener.
type tcpListener interface {
	syscall.Conn
	SetDeadline(deadline time.Time) error
}

// periodListener returns connections of the type *clientSocket. After a pause it closes those that are in the
// backlog: the kernel accepted them and their commands while the process did not run.
type periodListener struct {
	net.Listener
	socket tcpListener
	server *Server
	pauses *pauseDetector
	period *period
	// staleCount is the number of connections at the head of the backlog that predate period.
	staleCount uint32
}

func (l *periodListener) Accept() (net.Conn, error) {
	for {
		if current := l.pauses.getPeriod(); current != l.period {
			if l.period != nil {
				info, err := readTCPInfo(l.socket)
				if err != nil {
					return nil, err
				}
				l.staleCount = info.Unacked // For a listener, this is the length of the backlog.
			}
			l.period = current
			context.AfterFunc(current, func() { _ = l.socket.SetDeadline(time.Now()) })
		}
		conn, err := l.Listener.Accept()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			_ = l.socket.SetDeadline(time.Time{})
		case err != nil:
			return nil, err
		case l.staleCount == 0 && l.pauses.getPeriod() == l.period:
			return newClientSocket(l.server, conn.(*transport.QuotaConn), l.period), nil
		default:
			l.staleCount = max(l.staleCount, 1) - 1
			_ = conn.Close()
		}
	}
}

func readTCPInfo(conn syscall.Conn) (info *unix.TCPInfo, err error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	if simulated, isSimulated := socket.(interface{ ReadTCPInfo() (*unix.TCPInfo, error) }); isSimulated {
		return simulated.ReadTCPInfo()
	}
	if controlErr := socket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}); controlErr != nil {
		return nil, controlErr
	}
	return info, err
}

// isAbandoned reports whether the client has reset the connection, or has closed it and sent its last byte at least
// inputAge ago. The kernel knows that before the process has read the input that precedes it.
func (s *clientSocket) isAbandoned(inputAge time.Duration) bool {
	info, err := readTCPInfo(s)
	return err != nil || info.State == unix.BPF_TCP_CLOSE ||
		s.hasClientClosed(info) && time.Duration(info.Last_data_recv)*time.Millisecond >= inputAge
}

// waitForReset gives a closed client the time to answer the last replies with a reset. Its FIN may be queued behind
// commands for which the receive buffer has no space.
func (s *clientSocket) waitForReset() {
	const writeDelay = 10 * time.Millisecond
	if info, err := readTCPInfo(s); err == nil {
		time.Sleep(writeDelay + 2*time.Duration(info.Rtt)*time.Microsecond)
	}
}
