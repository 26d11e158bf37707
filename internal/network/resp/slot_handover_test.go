package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// waitForReply repeats EXISTS key until the reply starts with prefix.
func (c *rawClient) waitForReply(key, prefix string) {
	require.NoError(c.t, c.socket.SetDeadline(time.Now().Add(routertest.Timeout)))
	routertest.WaitUntil(c.t, func() bool {
		c.sendInput("EXISTS %s\n", key)
		reply, err := c.reader.ReadString('\n')
		require.NoError(c.t, err)
		return strings.HasPrefix(reply, prefix)
	})
}

func TestNodeWithoutSlotsLosesItsClusterClients(t *testing.T) {
	f, keys := startFixture(t), listOwnedKeys()
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	redirected := f.dialWithKeys("ioredis", keys)
	standalone, refused := f.dialWithKeys("go-redis", append(listOwnedKeys(), "foo")), f.dialWithKeys("go-redis", keys)
	f.movePartition(0, 1)
	f.movePartition(3, 1)
	redirected.waitForReply(keys[0], "-MOVED")
	refused.sendInput("SET %s value\n", keys[0])
	refused.requireLines("-READONLY request not applied: .*")
	refused.requireEOF()
	standalone.sendInput("EXISTS %s\n", keys[0])
	standalone.requireLines(":0")
}

// A single read can be this node's part of a pipeline. After a lost connection, asynchronous redis-py resends commands of the other parts too.
func TestSlotMoveClosesNoConnectionOfRedisPy(t *testing.T) {
	f, keys := startFixture(t), listOwnedKeys()
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client, redirected := f.dialWithKeys("redis-py", keys), f.dialWithKeys("ioredis", keys)
	sequential := f.dialServer()
	sequential.sendInput("CLIENT SETINFO LIB-NAME redis-py\n")
	sequential.requireLines(`\+OK`)
	for _, key := range keys {
		sequential.waitForReply(key, ":0")
	}
	f.movePartition(0, 1)
	f.movePartition(3, 1)
	redirected.waitForReply(keys[0], "-MOVED")
	client.sendInput("DEL %s\nSET %[1]s value\n", keys[0])
	client.requireLines(":0", `\+OK`)
	knownbug.ExpectSymptom(t, 270, !sequential.isRedirected(keys[1]), "redis-py gets no signal that its slots are outdated")
}

// go-redis resends a whole pipeline after a lost connection, and its commands can arrive separately.
func TestPipelineThatHasWrittenKeepsItsConnection(t *testing.T) {
	f, keys := startFixture(t), listOwnedKeys()
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client, redirected := f.dialWithKeys("go-redis", keys), f.dialWithKeys("ioredis", keys)
	f.movePartition(0, 1)
	redirected.waitForReply(keys[0], "-MOVED")
	client.sendInput("SET %s value\nSET %s value\n", f.cluster.FindKey(3), keys[0])
	client.requireLines(`\+OK`, `\+OK`)
	client.sendInput("SET %s value\n", keys[0])
	client.requireLines(`\+OK`)
}

func TestIsolatedNodeGivesUpItsSlots(t *testing.T) {
	f := startFixture(t)
	observer := f.newRedisClient()
	f.waitForSlotOwners(observer, 0, 1, 2)
	standalone := f.dialWithKeys("redis-py", []string{"foo"})
	for _, member := range f.cluster.Members {
		member.Freeze()
	}
	f.enableRequestTimeout()
	failRequest := func(partition model.PartitionID) {
		standalone.waitForReply(string(f.cluster.FindKey(partition)), "-UNAVAILABLE")
	}
	f.cluster.Nodes[1].Stop()
	failRequest(1)
	failRequest(1) // Two request timeouts exceed the duration of an election.
	require.NoError(t, observer.ClusterShards(t.Context()).Err(), "one unreachable node in a metadata outage is no isolation")

	f.cluster.Nodes[2].Stop()
	failRequest(2)
	routertest.WaitUntil(t, func() bool {
		failRequest(1)
		return observer.ClusterShards(t.Context()).Err() != nil
	})
}

func TestNodeThatIsCutFromAllServersDoesNotAdvertiseItself(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(0, wire.RouteWritable, 1)
	f.cluster.SetRoute(3, wire.RouteWritable, 1)
	f.cluster.Nodes[1].Stop()
	f.cluster.Nodes[2].Stop()
	f.enableRequestTimeout()
	client := f.dialServer()
	for range 2 { // Each pass takes one request timeout, which outlasts a failover.
		client.sendInput("GET %s\nGET %s\n", f.cluster.FindKey(1), f.cluster.FindKey(2))
		client.requireLines("-.*", "-.*")
	}
	require.NotContains(t, f.newRedisClient().ClusterNodes(t.Context()).Val(), "myself")
}
