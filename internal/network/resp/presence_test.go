package resp

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startWithoutTimeout returns a fixture whose requests outlast the test, and in which partition 0 is reconfiguring.
func startWithoutTimeout(t *testing.T, limits limits) *fixture {
	if sockettest.FindNetwork(t) == nil {
		t.Parallel()
	}
	f := startServer(t, routertest.Start(t, 6), limits)
	f.server.SetLease(time.Hour)
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	return f
}

// waitForLateAge sleeps in steps, so that a stall, in which the server does not run either, counts as one step.
func (f *fixture) waitForLateAge() {
	const stepCount = 25
	for range stepCount {
		time.Sleep(f.server.limits.getLateAge() * 5 / 4 / stepCount)
	}
}

// sendWaitingWrite returns once the router holds a write of partition 0.
func (f *fixture) sendWaitingWrite() *rawClient {
	client := f.dialServer()
	client.sendInput("SET %s old\nEXISTS %s\n", f.cluster.FindKey(0), f.cluster.FindKey(1))
	f.cluster.Nodes[1].WaitForRequests(1)
	return client
}

// fillSocket repeats command until the server's receive buffer and the client's send buffer are full.
func (c *rawClient) fillSocket(command string) {
	for input := []byte(strings.Repeat(command, 1<<12)); ; {
		require.NoError(c.t, c.socket.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		if _, err := c.socket.Write(input); err != nil {
			return
		}
	}
}

func (f *fixture) requireNeverApplied(key []byte) {
	routertest.WaitUntil(f.t, func() bool { return f.server.getConnectionCount() == 0 })
	require.Zero(f.t, f.cluster.GetApplyCount(key))
}

func TestBlockedPipelineOfClosedClientStartsNoWrite(t *testing.T) {
	for name, sendRest := range map[string]func(client *rawClient, key []byte){
		"reads": func(c *rawClient, key []byte) {
			c.sendInput("%s", strings.Repeat(fmt.Sprintf("GET %s\n", key), maxPendingGets+1))
		},
		"writes": func(c *rawClient, key []byte) {
			c.sendInput("%s", strings.Repeat(fmt.Sprintf("DEL %s\n", key), maxPipelineLength))
		},
		"scan": func(c *rawClient, _ []byte) { c.sendInput("SCAN 0\n") },
		"quit": func(c *rawClient, _ []byte) { c.sendInput("QUIT\n") },
	} {
		sockettest.RunSubtest(t, name, func(t *testing.T) { requireNoWriteAfterClose(t, sendRest) })
	}
	t.Run("hidden_close", func(t *testing.T) { // Only TCP delivers a close behind the input.
		requireNoWriteAfterClose(t, func(c *rawClient, key []byte) { c.fillSocket(fmt.Sprintf("SET %s old\n", key)) })
	})
}

func requireNoWriteAfterClose(t *testing.T, sendRest func(client *rawClient, key []byte)) {
	f := startWithoutTimeout(t, defaultLimits)
	client, key := f.sendWaitingWrite(), f.cluster.FindKey(0)
	sendRest(client, key)
	f.waitForLateAge()
	require.NoError(t, client.socket.Close())
	f.waitForLateAge()
	f.cluster.SetRoute(0, wire.RouteWritable, 0)
	f.requireNeverApplied(key)
}

func TestBlockedPipelineOfClosedClientRetriesNoWrite(t *testing.T) {
	sockettest.Run(t, testBlockedPipelineOfClosedClientRetriesNoWrite)
}

func testBlockedPipelineOfClosedClientRetriesNoWrite(t *testing.T) {
	f := startWithoutTimeout(t, defaultLimits)
	f.cluster.Nodes[0].Intercept(func(*wire.Request) *wire.Response { return &wire.Response{Status: wire.StatusTryAgain} })
	f.cluster.SetRoute(0, wire.RouteWritable, 0)
	client := f.sendWaitingWrite()
	client.sendInput("QUIT\n")
	f.cluster.Nodes[0].WaitForRequests(2)
	f.waitForLateAge()
	require.NoError(t, client.socket.(transport.Socket).CloseWrite())
	client.requireLines("-TRYAGAIN .*client closed.*", ":0", `\+OK`)
}

func TestBackloggedWriteWithHiddenCloseDoesNotStart(t *testing.T) {
	for _, valueSize := range []int{3, 2 * openWindowBytes} {
		t.Run(fmt.Sprint(valueSize), func(t *testing.T) {
			f := startWithoutTimeout(t, defaultLimits)
			listener := porttest.OpenListener(t)
			f.address = listener.Addr().String()
			closed, connected, key := f.dialServer(), f.dialServer(), f.cluster.FindKey(1)
			closed.sendInput("%s", encodeCommand("SET", string(key), strings.Repeat("v", valueSize)))
			closed.fillSocket(fmt.Sprintf("GET %s\n", key))
			require.NoError(t, closed.socket.Close())
			connected.sendInput("%sQUIT\n", encodeCommand("SET", string(f.cluster.FindKey(2)), strings.Repeat("v", valueSize)))
			f.waitForLateAge()
			f.waitForLateAge() // The client's kernel may use a small rest of the window only after a timeout.
			go func() { _ = f.server.Serve(listener) }()
			connected.requireLines(`\+OK`, `\+OK`)
			f.requireNeverApplied(key)
		})
	}
}

// No reply can be sent, so no reset reveals the close when the pipeline reads on.
func TestBufferedWriteWithHiddenCloseDoesNotStart(t *testing.T) {
	f := startWithoutTimeout(t, defaultLimits)
	f.cluster.SetRoute(3, wire.RouteReconfiguring, 0)
	client, key, read := f.sendWaitingWrite(), f.cluster.FindKey(2), fmt.Sprintf("GET %s\n", f.cluster.FindKey(3))
	client.sendInput("%sSET %s old\nSCAN 0\n", strings.Repeat(read, maxPendingGets+1), key)
	client.fillSocket(read)
	require.NoError(t, client.socket.Close())
	f.waitForLateAge()
	f.waitForLateAge()
	f.cluster.SetRoute(3, wire.RouteWritable, 0)
	f.waitForLateAge()
	f.cluster.SetRoute(0, wire.RouteWritable, 0)
	f.requireNeverApplied(key)
}

func TestLongPipelineOfConnectedClientOutlastsAFailover(t *testing.T) {
	for _, readAheadBytes := range []int64{defaultLimits.readAheadBytes, 0} {
		sockettest.RunSubtest(t, fmt.Sprint(readAheadBytes), func(t *testing.T) {
			limits := defaultLimits
			limits.readAheadBytes = readAheadBytes
			f := startWithoutTimeout(t, limits)
			client := f.sendWaitingWrite()
			const echoCount = 8 * maxPipelineLength
			input := new(bytes.Buffer)
			for index := range echoCount {
				fmt.Fprintf(input, "ECHO %0100d\n", index)
			}
			// These commands fill the pipeline, the parser's buffer, and openWindowBytes of the socket's.
			client.sendInput("%s", input.Next(input.Len()/8+maxLineSize+2*openWindowBytes))
			var isSent atomic.Bool
			go func() { _, err := input.WriteTo(client.socket); isSent.Store(err == nil) }()
			f.waitForLateAge()
			f.cluster.SetRoute(0, wire.RouteWritable, 0)
			if readAheadBytes == 0 {
				client.requireLines("-TRYAGAIN .*unread input.*")
			} else {
				client.requireLines(`\+OK`)
			}
			client.requireLines(":0")
			for index := range echoCount {
				expected := fmt.Sprintf("$100\r\n%0100d\r\n", index)
				reply, err := client.reader.Peek(len(expected))
				require.NoError(t, err)
				require.Equal(t, expected, string(reply))
				_, _ = client.reader.Discard(len(reply))
			}
			routertest.WaitUntil(t, isSent.Load)
		})
	}
}
