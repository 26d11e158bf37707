package resp

import (
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestSlotsAreCoveredAndMoveOnlyFromTheNodeThatFails(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		isLive := append(rapid.SliceOfN(rapid.Bool(), 1, 200).Draw(t, "isLive"), true)
		before, failed := spreadSlots(isLive), rapid.IntRange(0, len(isLive)-2).Draw(t, "failed")
		isLive[failed] = false
		after, nextSlot := spreadSlots(isLive), 0
		for block, owner := range before {
			require.True(t, owner == failed || owner == after[block])
		}
		for _, slots := range after.listRanges(func(int) bool { return true }) {
			require.True(t, slots.first == nextSlot && slots.last >= slots.first && isLive[slots.owner], "%+v", slots)
			nextSlot = slots.last + 1
		}
		require.Equal(t, model.SlotCount, nextSlot)
	})
}

// waitForSlotOwners waits until CLUSTER SLOTS names exactly the expected nodes.
func (f *fixture) waitForSlotOwners(client *redis.Client, expected ...model.NodeID) {
	var addresses []string
	for _, id := range expected {
		addresses = append(addresses, f.cluster.Config.Nodes[id].ClientAddress)
	}
	routertest.WaitUntil(f.t, func() bool {
		var owners []string
		for _, slots := range client.ClusterSlots(f.t.Context()).Val() { //nolint:staticcheck // Most libraries use this command.
			owners = append(owners, slots.Nodes[0].Addr)
		}
		slices.Sort(owners)
		return slices.Equal(addresses, slices.Compact(owners))
	})
}

func TestClusterCommandsFollowTheRoutes(t *testing.T) {
	sockettest.Run(t, testClusterCommandsFollowTheRoutes)
}

func testClusterCommandsFollowTheRoutes(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	client := f.newRedisClient()
	f.waitForSlotOwners(client, 0, 1, 2)
	shards, err := client.ClusterShards(ctx).Result()
	require.NoError(t, err)
	require.Len(t, shards, 3)
	require.Equal(t, []redis.SlotRange{{Start: 0, End: 2730}, {Start: 8192, End: 10922}}, shards[0].Slots)
	require.Contains(t, client.ClusterNodes(ctx).Val(), client.ClusterMyID(ctx).Val()+" 127.0.0.1:4@0 myself,master - 0 0 0 connected 0-2730 8192-10922\n")
	require.Contains(t, client.ClusterInfo(ctx).Val(), "cluster_size:3\r\n")

	f.cluster.SetRoutes([]wire.Route{{Partition: 1}, {Partition: 4}})
	f.waitForSlotOwners(client, 0, 2)
	f.cluster.SetRoutes([]wire.Route{{Partition: 0}, {Partition: 3}})
	f.waitForSlotOwners(client, 2)
	f.cluster.SetRoutes([]wire.Route{{Partition: 2}, {Partition: 5}})
	f.waitForSlotOwners(client, 0)
}

func TestSlotsOmitAnUnreachableNodeBeforeTheRoutesChange(t *testing.T) {
	sockettest.Run(t, testSlotsOmitAnUnreachableNodeBeforeTheRoutesChange)
}

func testSlotsOmitAnUnreachableNodeBeforeTheRoutesChange(t *testing.T) {
	f := startFixture(t)
	f.cluster.Nodes[1].Stop()
	f.dialServer().sendInput("GET %s\n", f.cluster.FindKey(1))
	f.waitForSlotOwners(f.newRedisClient(), 0, 2)
}

func TestEveryNodePushesAMigrationUnderOneID(t *testing.T) {
	sockettest.Run(t, testEveryNodePushesAMigrationUnderOneID)
}

func testEveryNodePushesAMigrationUnderOneID(t *testing.T) {
	first := startFixture(t)
	var clients []*rawClient
	for _, f := range []*fixture{first, startServer(t, first.cluster, defaultLimits)} {
		f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
		client := f.dialServer()
		client.sendInput("CLIENT MAINT_NOTIFICATIONS ON\nHELLO 3\nCLIENT MAINT_NOTIFICATIONS ON\nGET key\n")
		client.requireLines("-ERR notifications need RESP3.*", "%7")
		client.requireLines(append(slices.Repeat([]string{".*"}, 25), `\+OK`, "_")...)
		clients = append(clients, client)
	}
	first.cluster.SetRoutes([]wire.Route{{Partition: 1}, {Partition: 4}})
	var ids []string
	for _, client := range clients {
		client.requireLines(">3", `\+SMIGRATED`)
		id, err := client.reader.ReadString('\n')
		require.NoError(t, err)
		ids = append(ids, id)
		client.requireLines(`\*\d`, `\*3`, `\$11`, "127.0.0.1:5", `\$11`, "127.0.0.1:4", `\$\d+`, `0-[-,\d]+`)
	}
	require.Equal(t, ids[0], ids[1])
}

func TestCommandDescribesTheTable(t *testing.T) {
	sockettest.Run(t, testCommandDescribesTheTable)
}

func testCommandDescribesTheTable(t *testing.T) {
	commands, err := startFixture(t).newRedisClient().Command(t.Context()).Result()
	require.NoError(t, err)
	require.Len(t, commands, len(commandSpecs))
	for name, expected := range map[string]string{
		"get": "2 [readonly] 1 1", "mget": "-2 [readonly] 1 -1", "del": "-2 [write] 1 -1", "echo": "2 [] 0 0",
	} {
		found := commands[name]
		require.Equal(t, expected, fmt.Sprint(found.Arity, found.Flags, found.FirstKeyPos, found.LastKeyPos), name)
	}
	require.EqualValues(t, 1, commands["put"].LastKeyPos)
}

func TestClientNameLastsUntilReset(t *testing.T) {
	sockettest.Run(t, testClientNameLastsUntilReset)
}

func testClientNameLastsUntilReset(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("CLIENT SETNAME scanner\nCLIENT SETNAME \"a b\"\nCLIENT SETINFO LIB-VER 7\nCLIENT GETNAME\nCLIENT KILL x\n" +
		"CLIENT SETNAME\nRESET\nCLIENT GETNAME\n")
	client.requireLines(`\+OK`, "-ERR Client names .*", `\+OK`, `\$7`, "scanner", "-ERR unknown subcommand 'KILL'.*",
		"-ERR wrong number .*", `\+RESET`, `\$-1`)
}

// movePartition returns once the connections' next commands see that node serves partition.
func (f *fixture) movePartition(partition model.PartitionID, node model.NodeID) {
	f.cluster.SetRoute(partition, wire.RouteWritable, node)
	f.waitForServer(partition, int(node))
}

func (f *fixture) waitForServer(partition model.PartitionID, server int) {
	routertest.WaitUntil(f.t, func() bool {
		table, err := f.server.waitForSlotTable()
		return err == nil && table != nil && table.servers[partition] == server
	})
}

func TestClusterNodesHasThisNodeWithoutSlots(t *testing.T) {
	sockettest.Run(t, testClusterNodesHasThisNodeWithoutSlots)
}

func testClusterNodesHasThisNodeWithoutSlots(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	client := f.newRedisClient()
	f.movePartition(0, 1)
	f.movePartition(3, 1)
	require.Contains(t, client.ClusterNodes(ctx).Val(), client.ClusterMyID(ctx).Val()+" 127.0.0.1:4@0 myself,master - 0 0 0 connected\n")
	require.Len(t, client.ClusterShards(ctx).Val(), 2)
	require.Contains(t, client.ClusterInfo(ctx).Val(), "cluster_size:2\r\n")
}

func TestClusterShardsHasOnlyTheTLSPortOfASecureNode(t *testing.T) {
	sockettest.Run(t, testClusterShardsHasOnlyTheTLSPortOfASecureNode)
}

func testClusterShardsHasOnlyTheTLSPortOfASecureNode(t *testing.T) {
	f := startSecureServer(t, defaultLimits)
	client := newRedisClient(t, &redis.Options{Addr: f.address, TLSConfig: f.tlsConfig, Password: f.password})
	defer client.Close()
	shards := fmt.Sprint(client.Do(t.Context(), "CLUSTER", "SHARDS").Val())
	require.Contains(t, shards, " tls-port:")
	require.NotContains(t, shards, " port:")
}
