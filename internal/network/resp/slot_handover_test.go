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

func TestNodeWithoutSlotsKeepsAClusterClient(t *testing.T) {
	f, keys := startFixture(t), listOwnedKeys()
	observer := f.newRedisClient()
	f.waitForSlotOwners(observer, 0, 1, 2)
	client, redirected := f.dialWithKeys("redis-py", keys), f.dialWithKeys("ioredis", keys)
	f.cluster.SetRoute(0, wire.RouteWritable, 1)
	f.cluster.SetRoute(3, wire.RouteWritable, 1)
	f.waitForSlotOwners(observer, 1, 2)
	redirected.waitForReply(keys[0], "-MOVED")
	client.sendInput("EXISTS %s\n", keys[0])
	reply, err := client.reader.ReadString('\n')
	require.NoError(t, err)
	knownbug.ExpectSymptom(t, 270, !strings.HasPrefix(reply, "-"), "a node without slots keeps the cluster client of redis-py")
}

func TestIsolatedNodeGivesUpItsSlots(t *testing.T) {
	f := startFixture(t)
	observer := f.newRedisClient()
	f.waitForSlotOwners(observer, 0, 1, 2)
	standalone := f.dialWithKeys("redis-py", []string{"foo"})
	for _, member := range f.cluster.Members {
		member.Freeze()
	}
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
	client := f.dialServer()
	for range 2 { // Each pass takes one request timeout, which outlasts a failover.
		client.sendInput("GET %s\nGET %s\n", f.cluster.FindKey(1), f.cluster.FindKey(2))
		client.requireLines("-.*", "-.*")
	}
	require.NotContains(t, f.newRedisClient().ClusterNodes(t.Context()).Val(), "myself")
}
