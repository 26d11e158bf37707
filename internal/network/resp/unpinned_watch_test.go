package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// readWatchReply watches a key of the node's own slots, and returns the line of the reply.
func (c *rawClient) readWatchReply() string {
	c.sendInput("WATCH %s\n", listOwnedKeys()[0])
	reply, err := c.reader.ReadString('\n')
	require.NoError(c.t, err)
	return reply
}

func TestWatchIsRefusedOnceTheKeysIdentifyTheClusterClientOfIORedis(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client := f.dialWithKeys("ioredis", listOwnedKeys())
	require.Regexp(t, "^-ERR WATCH is refused", client.readWatchReply())
	client.sendInput("MULTI\nSET foo a\nEXEC\n")
	client.requireLines(`\+OK`, queued, "-EXECABORT .*")

	require.Equal(t, "+OK\r\n", f.dialWithKeys("ioredis", append(listOwnedKeys(), "foo")).readWatchReply(), "a standalone client uses any slot")
	standalone := f.dialWithKeys("ioredis", listOwnedKeys())
	standalone.sendInput("WATCH foo\n") // The slot of foo has never been this node's.
	standalone.requireLines(`\+OK`)
	require.Equal(t, "+OK\r\n", f.dialWithKeys("redis-py", listOwnedKeys()).readWatchReply(), "redis-py keeps the connection of a watch")
}

// With RESP2, both clients of ioredis send the same bytes until their keys differ.
func TestWatchOfAnUnidentifiedClusterClientOfIORedis(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	knownbug.ExpectSymptom(t, 5501, f.dialWithKeys("ioredis", listOwnedKeys()[:1]).readWatchReply() == "+OK\r\n",
		"a cluster client gets a watch that its EXEC may bypass")
}

func TestPauseFailsAWatchedTransactionOnItsOwnConnection(t *testing.T) {
	limits := defaultLimits
	limits.requestTimeout = routertest.Timeout // It bounds the wait for EXEC.
	t.Parallel()
	f := startServer(t, routertest.Start(t, 6), limits)
	const commands = "SET other late\nMULTI\nSET key late\nEXEC\n"
	during, after := f.dialServer(), f.dialServer()
	for _, client := range []*rawClient{during, after} {
		client.sendInput("WATCH key\n")
		client.requireLines(`\+OK`)
	}
	f.stopClock(maxBusyGap, func() { during.sendInput(commands) })
	for _, client := range []*rawClient{during, after} {
		client.requireLines("-TRYAGAIN .*paused.*", `\+OK`, queued, `\*-1`)
		client.requireEOF()
		if client == during {
			after.sendInput(commands)
		}
	}
	require.Zero(t, f.cluster.GetApplyCount([]byte("key"))+f.cluster.GetApplyCount([]byte("other")))
}

func TestPausedConnectionStartsNoFurtherWatch(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("WATCH key\n")
	client.requireLines(`\+OK`)
	f.stopClock(maxBusyGap, func() {})
	client.sendInput("WATCH other\n")
	client.requireLines("-TRYAGAIN .*paused.*")
	client.requireClosedWithoutReply()
}

func TestStalledCommandClosesAPausedConnection(t *testing.T) {
	limits := defaultLimits
	limits.clientTimeout = time.Second
	t.Parallel()
	f := startServer(t, routertest.Start(t, 6), limits)
	client := f.dialServer()
	client.sendInput("WATCH key\n")
	client.requireLines(`\+OK`)
	f.stopClock(maxBusyGap, func() { client.sendInput("*2\r\n$3\r\nGET\r\n") })
	client.requireClosedWithoutReply()
}
