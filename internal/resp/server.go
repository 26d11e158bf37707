// Package resp serves the Redis protocol on a node. It forwards every command through a router.Router,
// also for the node's own partitions, so the Go client and RESP share one retry policy.
//
// Each connection has one goroutine that parses commands and adds them to a pipeline. The pipeline runs
// commands on different keys concurrently, runs those on one key in order, and writes replies in order.
package resp

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/credentials"
	"github.com/pinecrest-freight/salvor/internal/router"
	"github.com/pinecrest-freight/salvor/internal/transport"
)

// RefusalCount is the sockets that a Server holds, beyond its connection limit, to send that limit to clients.
const RefusalCount = 16

// limits are the bounds of a Server.
type limits struct {
	connectionCount int
	// connectionBytes is the memory of one connection above which it reads no further command.
	connectionBytes int64
	// sharedBytes bounds the memory of all connections beyond their privateBytes.
	sharedBytes int64
	// requestTimeout is below the 5 s after which go-redis would itself resend a write of unknown outcome.
	requestTimeout time.Duration
	// clientTimeout is how long a client may take to send one command, or to accept one writeSize of replies.
	clientTimeout time.Duration
	// shutdownTimeout is how long Close waits for outcomes, and then again for clients to accept replies.
	shutdownTimeout time.Duration
}

var defaultLimits = limits{
	connectionCount: 4096,
	connectionBytes: 64 << 20,
	sharedBytes:     256 << 20,
	requestTimeout:  4 * time.Second,
	clientTimeout:   20 * time.Second,
	shutdownTimeout: time.Second,
}

// Server serves RESP connections. It opens no connection of its own until the first command on a key.
type Server struct {
	cluster  *config.Cluster
	endpoint *transport.Endpoint
	nodeName string
	limits   limits
	router   *router.Router
	cursors  cursorTable
	// sharedBytes is the memory of all connections beyond their privateBytes.
	sharedBytes atomic.Int64
	// readCtx ends when Close stops reading commands, and socketCtx when it closes the remaining sockets.
	readCtx, socketCtx        context.Context
	stopReading, closeSockets context.CancelFunc

	mutex            sync.Mutex
	connectionCount  int
	lastConnectionID int64
	connections      sync.WaitGroup
}

// NewServer returns the RESP server of the node nodeName. If endpoint has a credential, it requires TLS and AUTH.
func NewServer(cluster *config.Cluster, endpoint *transport.Endpoint, nodeName string) *Server {
	return newServer(cluster, endpoint, nodeName, defaultLimits)
}

func newServer(cluster *config.Cluster, endpoint *transport.Endpoint, nodeName string, limits limits) *Server {
	server := &Server{cluster: cluster, endpoint: endpoint, nodeName: nodeName, limits: limits}
	server.router = router.New(cluster, endpoint, router.Config{
		Timeout: limits.requestTimeout, MaxPendingRequests: 1 << 17, MaxPendingBytes: int(limits.sharedBytes),
	})
	server.readCtx, server.stopReading = context.WithCancel(context.Background())
	server.socketCtx, server.closeSockets = context.WithCancel(context.Background())
	return server
}

// Serve accepts connections. It returns nil once listener is closed, which Close does too.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.readCtx, func() { _ = listener.Close() })()
	return s.endpoint.AcceptConns(listener, s.handleSocket)
}

func (s *Server) handleSocket(socket net.Conn) {
	if credential := s.endpoint.Credential; credential != nil {
		socket = credentials.Conn{Conn: tls.Server(socket, credential.NewServerConfig(tls.NoClientCert))}
	}
	id, isAdmitted := s.addConnection()
	if !isAdmitted {
		_ = socket.SetDeadline(time.Now().Add(s.limits.shutdownTimeout)) // The write may begin with a TLS handshake.
		_, _ = socket.Write(redcon.AppendError(nil, "TRYAGAIN the node is stopping or at its connection limit"))
		closeGracefully(socket)
		return
	}
	defer s.removeConnection()
	defer context.AfterFunc(s.readCtx, func() { _ = socket.SetReadDeadline(time.Now()) })()
	defer context.AfterFunc(s.socketCtx, func() { _ = socket.Close() })()
	newConnection(s, socket, id).serveCommands()
}

func (s *Server) addConnection() (id int64, isAdmitted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readCtx.Err() != nil || s.connectionCount >= s.limits.connectionCount {
		return 0, false
	}
	s.connections.Add(1)
	s.connectionCount++
	s.lastConnectionID++
	return s.lastConnectionID, true
}

func (s *Server) removeConnection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connectionCount--
	s.connections.Done()
}

func (s *Server) getConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connectionCount
}

// Close stops reading commands, answers those in flight, and closes every connection. A command without an
// outcome after one second is answered with TRYAGAIN or UNKNOWN.
func (s *Server) Close() {
	s.mutex.Lock()
	s.stopReading()
	s.mutex.Unlock()
	defer time.AfterFunc(s.limits.shutdownTimeout, s.router.Close).Stop()
	defer time.AfterFunc(2*s.limits.shutdownTimeout, s.closeSockets).Stop()
	s.connections.Wait()
	s.router.Close()
}
