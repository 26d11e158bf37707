package resp

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

type fixture struct {
	t       testing.TB
	cluster *routertest.Cluster
	server  *Server
	address string
	// clusterAddress is empty until openClusterPort.
	clusterAddress string
	// clockOffset is the time that the server's clock has skipped.
	clockOffset atomic.Int64
	// clockGate stops every goroutine of the server at its next clock reading.
	clockGate sync.RWMutex
}

func startServer(t testing.TB, cluster *routertest.Cluster, limits limits) *fixture {
	listener := porttest.OpenListener(t)
	f := &fixture{t: t, cluster: cluster, address: listener.Addr().String()}
	server := newTestServer(t, cluster.Config, &transport.Endpoint{ClusterID: cluster.Config.ID, Name: "n0"}, limits, f.readClock)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		require.NoError(t, routertest.Receive(t, served))
		require.Zero(t, server.sharedBytes.Load())
		require.Zero(t, server.readAheadBytes.Load())
	})
	f.server = server
	return f
}

// newTestServer returns a server with limits. A test of the kernel's TCP runs in real time, where a stall of the process must end no
// command and no connection, so its server has no timeouts and detects no pause.
func newTestServer(t testing.TB, cluster *config.Cluster, endpoint *transport.Endpoint, limits limits, readClock func() time.Duration) *Server {
	if sockettest.FindNetwork(t) != nil {
		return newServer(cluster, endpoint, "n0", limits, readClock)
	}
	limits.clientTimeout = time.Hour
	server := newServer(cluster, endpoint, "n0", limits, readClock)
	server.SetLease(time.Hour) // Unlike requestTimeout, the lease leaves the late age as it is.
	server.pauses.observedAt.Store(math.MaxInt64)
	return server
}

func (f *fixture) readClock() time.Duration {
	f.clockGate.RLock()
	defer f.clockGate.RUnlock()
	return clock.Now() + time.Duration(f.clockOffset.Load())
}

func startFixture(t *testing.T) *fixture {
	return startServer(t, routertest.Start(t, 6), defaultLimits)
}

// newRedisClient returns a client that sends each command once.
func (f *fixture) newRedisClient() *redis.Client {
	return newRedisClient(f.t, &redis.Options{Addr: f.address, MaxRetries: -1})
}

// newRedisClient returns a client that also dials within sockettest.Run.
func newRedisClient(t testing.TB, options *redis.Options) *redis.Client {
	options.Dialer = func(ctx context.Context, _, address string) (net.Conn, error) {
		socket, err := sockettest.Dial(ctx, address)
		if err != nil || options.TLSConfig == nil {
			return socket, err
		}
		return tls.Client(socket, options.TLSConfig), nil
	}
	client := redis.NewClient(options)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// rawClient sends bytes, and compares reply lines.
type rawClient struct {
	t      testing.TB
	socket net.Conn
	reader *bufio.Reader
}

func (f *fixture) dialServer() *rawClient { return f.dialAddress(f.address) }

func (f *fixture) dialAddress(address string) *rawClient {
	socket, err := sockettest.Dial(f.t.Context(), address)
	require.NoError(f.t, err)
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(routertest.Timeout)))
	f.t.Cleanup(func() { _ = socket.Close() })
	return &rawClient{t: f.t, socket: socket, reader: bufio.NewReader(socket)}
}

// sendInput allows routertest.Timeout for this input and its replies.
func (c *rawClient) sendInput(format string, arguments ...any) {
	require.NoError(c.t, c.socket.SetDeadline(time.Now().Add(routertest.Timeout)))
	_, err := fmt.Fprintf(c.socket, format, arguments...)
	require.NoError(c.t, err)
}

// requireLines reads one line for each regular expression, which must match all of it.
func (c *rawClient) requireLines(patterns ...string) {
	c.t.Helper()
	for _, pattern := range patterns {
		line, err := c.reader.ReadString('\n')
		require.NoError(c.t, err)
		require.Regexp(c.t, "^"+pattern+"\r\n$", line)
	}
}

func (c *rawClient) requireEOF() {
	c.t.Helper()
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func encodeCommand(arguments ...string) []byte {
	encoded := redcon.AppendArray(nil, len(arguments))
	for _, argument := range arguments {
		encoded = redcon.AppendBulkString(encoded, argument)
	}
	return encoded
}

func TestCommandsWithoutKeysOpenNoConnection(t *testing.T) {
	sockettest.Run(t, testCommandsWithoutKeysOpenNoConnection)
}

func testCommandsWithoutKeysOpenNoConnection(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("\r\n*0\r\nping\nECHO \"a\\x41 b\"\r\nAUTH secret\nAUTH default secret\nAUTH other secret\nHELLO 4\nHELLO 3 X\n")
	client.requireLines(`\+PONG`, `\$4`, "aA b", "-ERR AUTH .*", `\+OK`, "-WRONGPASS .*", "-NOPROTO .*", "-ERR unsupported .*")
	client.sendInput("CONFIG GET save\nSET key value EY 5\nGET\nINFO salvor\nQUIT\nPING\n")
	client.requireLines("-ERR unknown command 'CONFIG'", "-ERR syntax error", "-ERR wrong number.*",
		`\$\d+`, "# Salvor", "node:n0", "partition_count:6", "key_hash:unknown", "", "", `\+OK`)
	client.requireEOF()
	require.Zero(t, f.cluster.AcceptedCount.Load())
}

func TestHelloChangesOnlyLaterReplies(t *testing.T) {
	sockettest.Run(t, testHelloChangesOnlyLaterReplies)
}

func testHelloChangesOnlyLaterReplies(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("GET missing\nHELLO 3 AUTH default secret SETNAME name\nGET missing\n")
	client.requireLines(`\$-1`, "%7", `\$6`, "server", `\$6`, "salvor", `\$7`, "version", `\$5`, ".*", `\$5`, "proto", ":3",
		`\$2`, "id", ":1", `\$4`, "mode", `\$7`, "cluster", `\$4`, "role", `\$6`, "master", `\$7`, "modules", `\*0`, "_")
}

func TestErrorsHaveTheirPrefixes(t *testing.T) {
	sockettest.Run(t, testErrorsHaveTheirPrefixes)
}

func testErrorsHaveTheirPrefixes(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(0, wire.RouteUnavailable, 0)
	f.cluster.SetRoute(3, wire.RouteReadOnly, 0)
	for node, status := range map[int]wire.Status{1: wire.StatusDamaged, 2: wire.StatusUnknown} {
		f.cluster.Nodes[node].Intercept(func(*wire.Request) *wire.Response {
			return &wire.Response{Status: status, Detail: "two\r\nlines"}
		})
	}
	client, key := f.dialServer(), f.cluster.FindKey
	client.sendInput("GET %s\nSET %s v\nGET %[2]s\nMGET %[2]s %s\nPUT %s v\n", key(0), key(3), key(1), key(2))
	client.requireLines("-UNAVAILABLE .*", "-READONLY .*", `\$-1`, "-DAMAGED .*lines", "-UNKNOWN .*lines")
}

func TestPartlyAppliedDelIsUnknown(t *testing.T) {
	sockettest.Run(t, testPartlyAppliedDelIsUnknown)
}

func testPartlyAppliedDelIsUnknown(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(0, wire.RouteUnavailable, 0)
	f.cluster.Nodes[2].Intercept(func(*wire.Request) *wire.Response { return &wire.Response{Status: wire.StatusUnknown} })
	client, key := f.dialServer(), f.cluster.FindKey
	client.sendInput("SET %s v\n", key(1))
	client.requireLines(`\+OK`)
	client.sendInput("DEL %[1]s %[2]s\nEXISTS %[2]s\nDEL %[2]s %[1]s\nEXISTS %[2]s\nDEL %[3]s %[1]s\n", key(0), key(1), key(2))
	client.requireLines("-UNAVAILABLE .*", ":1", "-UNKNOWN DEL was applied to at least 1 of 2 keys: UNAVAILABLE .*", ":0", "-UNKNOWN .*")
}

func TestOversizedInputIsRefusedBeforeItArrives(t *testing.T) {
	sockettest.Run(t, testOversizedInputIsRefusedBeforeItArrives)
}

func testOversizedInputIsRefusedBeforeItArrives(t *testing.T) {
	client := startFixture(t).dialServer()
	for _, test := range []struct{ start, expected, rest string }{
		{
			"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1048577\r\n",
			"-ERR value has 1048577 bytes, limit is 1048576", strings.Repeat("v", 1048577) + "\r\n",
		},
		{"*3\r\n$3\r\nSET\r\n$4097\r\n", "-ERR key has 4097 bytes, limit is 4096", strings.Repeat("k", 4097) + "\r\n$1\r\nv\r\n"},
		{"*70001\r\n$3\r\nDEL\r\n", "-ERR command has 70000 arguments, limit is 65536", strings.Repeat("$1\r\nk\r\n", 70000)},
		{
			string(encodeCommand(append([]string{"DEL"}, slices.Repeat([]string{strings.Repeat("k", 4096)}, 4096)...)...)),
			"-ERR command is larger .*", "",
		},
		{"GET " + strings.Repeat("k", 4097) + "\r\n", "-ERR key has 4097 bytes.*", ""},
	} {
		client.sendInput("%s", test.start)
		client.requireLines(test.expected)
		client.sendInput("%sEXISTS k\r\n", test.rest)
		client.requireLines(":0")
	}
}

func TestProtocolErrorEndsOnlyItsConnection(t *testing.T) {
	sockettest.Run(t, testProtocolErrorEndsOnlyItsConnection)
}

func testProtocolErrorEndsOnlyItsConnection(t *testing.T) {
	f := startFixture(t)
	other := f.dialServer()
	for _, input := range []string{
		"*x\r\n", "*-1\r\n", "*99999999999\r\n", "*1\r\n:1\r\n", "*1\r\n$-1\r\n", "*1\r\n$4\r\nPINGxx", "*1\r\n$9999999999\r\n",
		"GET \"key\r\n", strings.Repeat("x", 2*maxLineSize), "POST / HTTP/1.1\r\nSET key value\r\n",
	} {
		client := f.dialServer()
		client.sendInput("GET key\r\n%s", input)
		client.requireLines(`\$-1`, "-ERR Protocol error: .*")
		client.requireEOF()
		other.sendInput("PING\r\n")
		other.requireLines(`\+PONG`)
	}
}

func TestClientsThatNeverReadHoldBoundedMemory(t *testing.T) {
	sockettest.Run(t, testClientsThatNeverReadHoldBoundedMemory)
}

func testClientsThatNeverReadHoldBoundedMemory(t *testing.T) {
	limits := defaultLimits
	limits.connectionBytes, limits.sharedBytes = 64<<20, 8<<20
	f := startServer(t, routertest.Start(t, 6), limits)
	client := f.dialServer()
	client.sendInput("%s", encodeCommand("SET", "large", strings.Repeat("v", model.MaxValueSize)))
	client.requireLines(`\+OK`)
	var stalled []*rawClient
	for range 4 {
		stalled = append(stalled, f.dialServer())
		stalled[len(stalled)-1].sendInput("%s", strings.Repeat("GET large\n", 2000))
	}
	routertest.WaitUntil(t, func() bool { return f.server.sharedBytes.Load() > limits.sharedBytes-2*model.MaxValueSize })
	for range 200 {
		client.sendInput("SET small v\nGET small\n")
		client.requireLines(`\+OK`, `\$1`, "v")
		// Each of the other connections can pass the limit by one concurrent reservation.
		require.LessOrEqual(t, f.server.sharedBytes.Load(), limits.sharedBytes+4*model.MaxValueSize)
	}
	for _, client := range stalled {
		require.NoError(t, client.socket.Close())
	}
	routertest.WaitUntil(t, func() bool { return f.server.sharedBytes.Load() == 0 })
}

func TestStalledClientsAreDisconnected(t *testing.T) {
	sockettest.Run(t, testStalledClientsAreDisconnected)
}

func testStalledClientsAreDisconnected(t *testing.T) {
	limits := defaultLimits
	limits.connectionBytes = 1 << 20
	f := startServer(t, routertest.Start(t, 6), limits)
	idle, incomplete, neverReading := f.dialServer(), f.dialServer(), f.dialServer()
	idle.sendInput("PING\n")
	idle.requireLines(`\+PONG`)
	start := time.Now()
	incomplete.sendInput("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1000000\r\n")
	incomplete.requireEOF()
	require.Equal(t, limits.clientTimeout, time.Since(start))
	var err error
	for command := encodeCommand("ECHO", strings.Repeat("v", 1<<16)); err == nil; {
		_, err = neverReading.socket.Write(command)
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Equal(t, 2*limits.clientTimeout, time.Since(start))
	idle.sendInput("PING\n")
	idle.requireLines(`\+PONG`)
}

func TestConnectionLimitIsReported(t *testing.T) {
	sockettest.Run(t, testConnectionLimitIsReported)
}

func testConnectionLimitIsReported(t *testing.T) {
	limits := defaultLimits
	limits.connectionCount = 1
	f := startServer(t, routertest.Start(t, 6), limits)
	first := f.dialServer()
	first.sendInput("PING\n")
	first.requireLines(`\+PONG`)
	second := f.dialServer()
	second.requireLines("-TRYAGAIN .*connection limit")
	second.requireEOF()
}

func TestCloseAnswersCommandsInFlight(t *testing.T) {
	sockettest.Run(t, testCloseAnswersCommandsInFlight)
}

func testCloseAnswersCommandsInFlight(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(2, wire.RouteReconfiguring, 0)
	f.cluster.Nodes[1].IgnoreRequests()
	f.cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		<-f.server.readCtx.Done()
		return f.cluster.ApplyRequest(request)
	})
	client, key := f.dialServer(), f.cluster.FindKey
	client.sendInput("SET %s v\nSET %s v\nSET %s v\n", key(2), key(0), key(1))
	f.cluster.Nodes[0].WaitForRequests(1)
	f.cluster.Nodes[1].WaitForRequests(1)
	start := time.Now()
	f.server.Close()
	require.LessOrEqual(t, time.Since(start), 2*defaultLimits.shutdownTimeout)
	client.requireLines("-TRYAGAIN .*", `\+OK`, "-UNKNOWN .*")
	client.requireEOF()
}
