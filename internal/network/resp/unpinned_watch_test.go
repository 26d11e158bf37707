package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// readWatchReply sends WATCH, and returns the line of its reply.
func (c *rawClient) readWatchReply() string {
	c.sendInput("WATCH foo\n")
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
	require.Equal(t, "+OK\r\n", f.dialWithKeys("redis-py", listOwnedKeys()).readWatchReply(), "redis-py keeps the connection of a watch")
}

// With RESP2, both clients of ioredis send the same bytes until their keys differ.
func TestWatchOfAnUnidentifiedClusterClientOfIORedis(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	knownbug.ExpectSymptom(t, 5501, f.dialWithKeys("ioredis", listOwnedKeys()[:1]).readWatchReply() == "+OK\r\n",
		"a cluster client gets a watch that its EXEC may bypass")
}
