// Package resp serves the Redis protocol on a node. Every command passes through a router.Router, so the Go client
// and RESP share one retry policy. For the node's own partitions that is a function call, and its event loop writes the reply.
//
// The proxy port serves every key. The cluster port redirects to the owner of a key's slot, and scans only its own slots. The port
// alone decides that: no behaviour of a client does.
//
// Each connection has one goroutine that parses commands and adds them to a pipeline. The pipeline runs
// commands on different keys concurrently, runs those on one key in order, and writes replies in order.
//
// A command must not take effect long after its client has given up on it. So a connection ends at a pause of the
// process, and each attempt of a write that has waited starts only if its client is still connected.
package resp

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"math/bits"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/redcon"
	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

const (
	// MaxConnectionCount is the connection limit of a node with enough file descriptors.
	MaxConnectionCount = 4096
	// RefusalCount is the sockets that a Server holds, beyond its connection limit, to send that limit to clients.
	RefusalCount = 16
	// refusalEvictionDelay is how long a refused client may delay its TLS handshake while others wait for their refusal.
	refusalEvictionDelay = 100 * time.Millisecond
)

// limits are the bounds of a Server.
type limits struct {
	connectionCount int
	// connectionBytes is the memory of one connection above which it reads no further command.
	connectionBytes int64
	// sharedBytes bounds the memory of all connections beyond their privateBytes.
	sharedBytes int64
	// readAheadBytes bounds the input that all connections have read only to find its end. One connection gets half.
	readAheadBytes int64
	// requestTimeout is below the 5 s after which go-redis would itself resend a write of unknown outcome.
	requestTimeout time.Duration
	// clientTimeout is how long a client may take to send one command, or to accept one writeSize of replies.
	clientTimeout time.Duration
	// evictionDelay is the age from which a connection without authentication yields to a new one at the connection limit, which waits that long.
	evictionDelay time.Duration
	// shutdownTimeout is how long Close waits for outcomes, and then again for clients to accept replies.
	shutdownTimeout time.Duration
}

// getLateAge returns the wait after which a command starts only if its client is still connected.
func (l *limits) getLateAge() time.Duration { return l.requestTimeout / 8 }

var defaultLimits = limits{
	connectionCount: MaxConnectionCount,
	connectionBytes: 64 << 20,
	sharedBytes:     256 << 20,
	readAheadBytes:  128 << 20,
	requestTimeout:  4 * time.Second,
	clientTimeout:   20 * time.Second,
	evictionDelay:   time.Second,
	shutdownTimeout: time.Second,
}

// Server serves RESP connections. It opens no connection of its own until StartRouting, or until a command needs routes.
type Server struct {
	cluster        *config.Cluster
	endpoint       *transport.Endpoint
	nodeName       string
	limits         limits
	router         *router.Router
	cursors        cursorTable
	readClock      func() time.Duration
	pauses         *pauseDetector
	slotNotifier   *slotNotifier
	commandSpecs   []commandSpec
	refusalLimiter *rate.Limiter
	// sockets is shared by both ports.
	sockets *transport.Quota
	// sharedBytes is the memory of all connections beyond their privateBytes.
	sharedBytes atomic.Int64
	// definition is the argument of SetDefinition, or nil.
	definition atomic.Pointer[model.Definition]
	// lacksDefinition is set from RequireDefinition until SetDefinition.
	lacksDefinition atomic.Bool
	// readAheadBytes is the size of all inputQueues.
	readAheadBytes atomic.Int64
	// lease is the argument of SetLease, or 0.
	lease atomic.Int64
	// slotRetryDeadlines is indexed by a hash of the client's host, and belongs to paceSlotRequests.
	slotRetryDeadlines [256]atomic.Int64
	slotHistory        slotHistory
	replies            replyQueue
	// probeResults maps the index of a node to its last probeResult.
	probeResults sync.Map
	// readCtx ends when Close stops reading commands, and socketCtx when it closes the remaining sockets.
	readCtx, socketCtx        context.Context
	stopReading, closeSockets context.CancelFunc

	mutex            sync.Mutex
	connectionCount  int
	lastConnectionID int64
	connections      sync.WaitGroup
	// unauthenticated holds values of the type unauthenticatedSocket, oldest first.
	unauthenticated list.List
}

// NewServer returns the RESP server of the node nodeName. If endpoint has a credential, it requires TLS and AUTH.
func NewServer(cluster *config.Cluster, endpoint *transport.Endpoint, nodeName string, connectionCount int) *Server {
	limits := defaultLimits
	limits.connectionCount = connectionCount
	return newServer(cluster, endpoint, nodeName, limits, clock.Now)
}

func newServer(cluster *config.Cluster, endpoint *transport.Endpoint, nodeName string, limits limits, readClock func() time.Duration) *Server {
	server := &Server{cluster: cluster, endpoint: endpoint, nodeName: nodeName, limits: limits, readClock: readClock}
	server.router = router.New(cluster, endpoint, router.Config{
		Timeout: limits.requestTimeout, MaxPendingRequests: 1 << 17, MaxPendingBytes: int(limits.sharedBytes), AfterSuccesses: server.replies.flushPipelines,
	})
	server.sockets = transport.NewQuota(limits.connectionCount + RefusalCount)
	server.refusalLimiter = rate.NewLimiter(refusedBytesPerSecond, 2*maxCommandBytes)
	server.cursors.handleBits = cursorBits - bits.Len(uint(cluster.Partitions-1))
	server.readCtx, server.stopReading = context.WithCancel(context.Background())
	server.socketCtx, server.closeSockets = context.WithCancel(context.Background())
	server.pauses = startPauseDetector(server.socketCtx, readClock)
	server.slotNotifier, server.commandSpecs = &slotNotifier{subscribers: make(map[*pipeline]portKind)}, commandSpecs
	return server
}

// StartRouting subscribes to routes, so that the first command can be served even if the metadata service is down by then.
func (s *Server) StartRouting() { s.router.Start() }

// SetDirectory is router.Router.SetDirectory.
func (s *Server) SetDirectory(directory *discovery.Directory) { s.router.SetDirectory(directory) }

// SetLocalNode is router.Router.SetLocalNode.
func (s *Server) SetLocalNode(node router.LocalNode) { s.router.SetLocalNode(node) }

// portKind is the port on which a connection has arrived.
type portKind uint8

const (
	proxyPort portKind = iota
	clusterPort
	portKindCount
)

// Serve serves the proxy port on a *net.TCPListener. It returns nil once listener is closed, which Close does too.
func (s *Server) Serve(listener net.Listener) error { return s.servePort(listener, proxyPort) }

// ServeClusterClients is Serve for the cluster port.
func (s *Server) ServeClusterClients(listener net.Listener) error {
	go s.followSlotOwners()
	return s.servePort(listener, clusterPort)
}

func (s *Server) servePort(listener net.Listener, port portKind) error {
	limited := s.sockets.LimitListener(listener)
	defer context.AfterFunc(s.readCtx, func() { _ = limited.Close() })()
	return s.endpoint.AcceptConns(&periodListener{Listener: limited, socket: listener.(tcpListener), server: s, pauses: s.pauses},
		func(socket net.Conn) { s.handleSocket(socket, port) })
}

func (s *Server) handleSocket(socket net.Conn, port portKind) {
	client := socket.(*clientSocket)
	if credential := s.endpoint.Credential; credential != nil {
		socket = client.startTLS(credential.NewServerConfig(tls.NoClientCert))
	}
	id, isAdmitted := s.waitForAdmission(client)
	if !isAdmitted {
		_ = socket.SetDeadline(time.Now().Add(s.limits.shutdownTimeout)) // The write may begin with a TLS handshake.
		client.AllowEviction(refusalEvictionDelay)
		_, _ = socket.Write(redcon.AppendError(nil, fmt.Sprintf(
			"TRYAGAIN max number of clients reached: the node is stopping, or has %d connections, its connection limit", s.limits.connectionCount)))
		client.AllowEviction(0)
		closeGracefully(socket)
		return
	}
	defer s.removeConnection()
	defer s.forbidEviction(client)
	interruptRead := func() { _ = socket.SetReadDeadline(time.Now()) }
	defer context.AfterFunc(s.readCtx, interruptRead)()
	defer context.AfterFunc(client.period, interruptRead)()
	defer context.AfterFunc(s.socketCtx, func() { _ = socket.Close() })()
	newConnection(s, socket, client, id, port).serveCommands()
}

func (s *Server) addConnection(client *clientSocket) (id int64, isAdmitted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readCtx.Err() != nil || s.connectionCount >= s.limits.connectionCount && !s.evictUnauthenticated() {
		return 0, false
	}
	if s.endpoint.Credential != nil {
		client.unauthenticated = s.unauthenticated.PushBack(unauthenticatedSocket{client, s.readClock()})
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
	defer time.AfterFunc(s.limits.shutdownTimeout, func() {
		s.router.Close() // Like UNKNOWN, the end of a connection must follow the expiry of its writes.
		time.AfterFunc(s.limits.shutdownTimeout, s.closeSockets)
	}).Stop()
	s.connections.Wait()
	s.router.Close()
	s.closeSockets()
}
