package server

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

const (
	// prefixTimeout is how long a new connection may stay silent.
	prefixTimeout = 4 * time.Second
	// prefixEvictionDelay replaces prefixTimeout while the port's quota is full. A hello follows its connection at once.
	prefixEvictionDelay = 25 * time.Millisecond
	// handshakeEvictionDelay replaces the timeouts of a handshake while a quota is full. Its hello proves nothing.
	handshakeEvictionDelay = time.Second
	// tlsHandshakeRecord is the first byte of a TLS connection.
	tlsHandshakeRecord = 0x16
)

// firstPort sorts the connections to a process's first port by their first bytes. Go clients and HTTP have quotas
// of their own within that of the port, so the rest of it stays available to the cluster's processes.
type firstPort struct {
	budget                     DescriptorBudget
	clientQuota, httpQuota     *transport.Quota
	peerListener, httpListener *connListener
}

// openFirstPort accepts on p.Listener until the result's peerListener is closed.
func (p *Process) openFirstPort(exitOnError func(error)) *firstPort {
	budget := p.getBudget()
	quota := transport.NewQuota(budget.InboundPeerCount + budget.HandshakeCount + budget.GoClientCount + budget.HTTPCount)
	shared := quota.LimitListener(p.Listener)
	port := &firstPort{
		budget: budget, clientQuota: transport.NewQuota(budget.GoClientCount), httpQuota: transport.NewQuota(budget.HTTPCount),
		peerListener: newConnListener(shared.Addr()), httpListener: newConnListener(shared.Addr()),
	}
	port.peerListener.onClose = func() { _ = shared.Close() }
	endpoint := p.newEndpoint()
	go func() { exitOnError(endpoint.AcceptConns(shared, port.sortConn)) }()
	return port
}

func (f *firstPort) sortConn(accepted net.Conn) {
	conn := accepted.(*transport.QuotaConn)
	conn.AllowEviction(prefixEvictionDelay)
	prefix, err := peekPrefix(conn)
	if err != nil {
		_ = conn.Close()
		return
	}
	conn.ForbidEviction()
	isHTTP := prefix[0] != transport.FirstByte
	admitted, listener := conn, f.peerListener
	if isHTTP {
		admitted, listener = f.httpQuota.Admit(conn), f.httpListener
	} else if transport.IsExternalClient(prefix) {
		admitted = f.clientQuota.Admit(conn)
	}
	if admitted != nil {
		if !isHTTP { // Endpoint.Serve ends this after the handshake.
			conn.AllowEviction(handshakeEvictionDelay)
			admitted.AllowEviction(handshakeEvictionDelay)
		}
		listener.deliver(admitted)
		return
	}
	// The socket's send buffer is empty, so these writes do not block.
	if !isHTTP {
		_ = transport.WriteRefusal(conn, f.budget.GoClientCount)
	} else if prefix[0] != tlsHandshakeRecord {
		_, _ = fmt.Fprintf(conn, "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\n\r\n"+
			"the process is at its limit of %d HTTP connections\n", f.budget.HTTPCount)
	}
	// A close with unread input resets the connection, which may discard the refusal.
	conn.AllowEviction(0)
	_ = cmp.Or(conn.CloseWrite(), conn.SetReadDeadline(time.Now().Add(prefixTimeout)))
	_, _ = io.Copy(io.Discard, conn)
	_ = conn.Close()
}

// peekPrefix leaves the bytes in the socket.
func peekPrefix(conn transport.Socket) (prefix [transport.PrefixSize]byte, err error) {
	socket, err := conn.SyscallConn()
	if err = cmp.Or(err, conn.SetReadDeadline(time.Now().Add(prefixTimeout))); err != nil {
		return prefix, err
	}
	var peekErr error
	err = socket.Read(func(descriptor uintptr) bool {
		var count int
		if count, _, peekErr = syscall.Recvfrom(int(descriptor), prefix[:], syscall.MSG_PEEK); count == 0 {
			peekErr = io.EOF
		}
		return count == len(prefix) || peekErr != nil && !errors.Is(peekErr, syscall.EAGAIN)
	})
	return prefix, cmp.Or(err, peekErr, conn.SetReadDeadline(time.Time{}))
}
