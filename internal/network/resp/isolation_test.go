package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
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

func TestIsolatedNodeGivesUpItsSlots(t *testing.T) {
	sockettest.Run(t, testIsolatedNodeGivesUpItsSlots)
}

func testIsolatedNodeGivesUpItsSlots(t *testing.T) {
	f := startFixture(t)
	observer := f.newRedisClient()
	f.waitForSlotOwners(observer, 0, 1, 2)
	standalone := f.dialServer()
	f.openClusterPort()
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
	routertest.WaitUntil(t, func() bool { return f.server.readSlotTable().isIsolated })
	client := f.dialClusterPort()
	client.sendInput("EXISTS %s\nSCAN 0\n", f.cluster.FindKey(0))
	client.requireLines("-MOVED .*", "-UNAVAILABLE the slots are unknown.*")
}

func TestNodeThatIsCutFromAllServersDoesNotAdvertiseItself(t *testing.T) {
	sockettest.Run(t, testNodeThatIsCutFromAllServersDoesNotAdvertiseItself)
}

func testNodeThatIsCutFromAllServersDoesNotAdvertiseItself(t *testing.T) {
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
	require.Contains(t, f.newRedisClient().ClusterNodes(t.Context()).Val(), " myself,master - 0 0 0 connected\n", "the node has no slots")
}
