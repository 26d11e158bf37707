package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// openClusterPort starts the second listener, and gives node i the cluster port 14+i.
func (f *fixture) openClusterPort() {
	listener := porttest.OpenListener(f.t)
	f.clusterAddress = listener.Addr().String()
	go func() { _ = f.server.ServeClusterClients(listener) }()
	f.setClusterPorts(14, 15, 16)
}

// setClusterPorts returns once the slot table has ports.
func (f *fixture) setClusterPorts(ports ...uint16) {
	definition := &model.Definition{NodeNames: []string{"n0", "n1", "n2"}, ClusterClientPorts: ports}
	f.server.definition.Store(definition)
	routertest.WaitUntil(f.t, func() bool {
		table, err := f.server.waitForSlotTable()
		return err == nil && table.definition == definition
	})
}

func (f *fixture) dialClusterPort() *rawClient { return f.dialAddress(f.clusterAddress) }

func startClusterPortFixture(t *testing.T) *fixture {
	f := startFixture(t)
	f.openClusterPort()
	return f
}

func formatMoved(key []byte, port int) string {
	return fmt.Sprintf("-MOVED %d 127.0.0.1:%d", model.ComputeSlot(key), port)
}

func TestOnlyTheClusterPortRedirects(t *testing.T) {
	sockettest.Run(t, testOnlyTheClusterPortRedirects)
}

func testOnlyTheClusterPortRedirects(t *testing.T) {
	f := startClusterPortFixture(t)
	require.Equal(t, []int{0x31c3, 0x31c3, 12182},
		[]int{model.ComputeSlot([]byte("123456789")), model.ComputeSlot([]byte("a{123456789}{b}")), model.ComputeSlot([]byte("foo"))})
	own, foreign := f.cluster.FindKey(0), f.cluster.FindKey(1)
	for _, library := range []string{`""`, "ioredis", "redis-py", "go-redis", "node-redis"} {
		input := fmt.Sprintf("CLIENT SETINFO LIB-NAME %s\nEXISTS %s\nDEL %s\nEXISTS %[2]s %[3]s\nEXISTS %[3]s %[2]s\n", library, own, foreign)
		proxy, cluster := f.dialServer(), f.dialClusterPort()
		proxy.sendInput("%s", input)
		proxy.requireLines(`\+OK`, ":0", ":0", ":0", ":0")
		cluster.sendInput("%s", input)
		cluster.requireLines(`\+OK`, ":0", formatMoved(foreign, 15), ":0", formatMoved(foreign, 15))
	}
}

// SCAN returns keys in the order of their slots, so a standalone client can stay within one node's slots.
func TestProxyPortServesAClientWithTheKeysOfAClusterClientWhileSlotsMove(t *testing.T) {
	sockettest.Run(t, testProxyPortServesAClientWithTheKeysOfAClusterClientWhileSlotsMove)
}

func testProxyPortServesAClientWithTheKeysOfAClusterClientWhileSlotsMove(t *testing.T) {
	f := startClusterPortFixture(t)
	client := f.dialWithHandshake("client SETINFO LIB-NAME ioredis; client SETINFO LIB-VER 6.2.0")
	for node := range model.NodeID(3) {
		f.movePartition(0, node)
		time.Sleep(redirectionDelay)
		for index := range 1000 {
			if key := fmt.Append(nil, index); f.cluster.Config.GetKeyMap().FindPartition(key) == 0 {
				client.sendInput("EXISTS %s\n", key)
				client.requireLines(":0")
			}
		}
	}
}

func TestClusterPortsAreNamedOnceEveryServingNodeHasOne(t *testing.T) {
	sockettest.Run(t, testClusterPortsAreNamedOnceEveryServingNodeHasOne)
}

func testClusterPortsAreNamedOnceEveryServingNodeHasOne(t *testing.T) {
	f, ctx := startClusterPortFixture(t), t.Context()
	requireAddresses := func(firstPort int) {
		var addresses []string
		for _, slots := range f.newRedisClient().ClusterSlots(ctx).Val() { //nolint:staticcheck // Most libraries use this command.
			addresses = append(addresses, slots.Nodes[0].Addr)
		}
		require.Equal(t, []string{fmt.Sprint("127.0.0.1:", firstPort), fmt.Sprint("127.0.0.1:", firstPort+1)}, addresses[:2])
		client := f.dialClusterPort()
		client.sendInput("GET %s\n", f.cluster.FindKey(1))
		client.requireLines(formatMoved(f.cluster.FindKey(1), firstPort+1))
	}
	requireAddresses(14)
	f.setClusterPorts(14, 15)
	requireAddresses(4)
	f.movePartition(2, 0)
	f.movePartition(5, 0)
	time.Sleep(maxSlotTableAge)
	requireAddresses(14)
}

func TestMovedSlotIsForwardedUntilTheRedirectionDelay(t *testing.T) {
	t.Parallel()
	newTopology := func(owner int) *topology {
		return &topology{owners: slices.Repeat(slotMap{owner}, model.SlotCount), servers: []int{owner}}
	}
	const movedAt = time.Hour
	for formerOwner, isPipelined := range []bool{false, true} { // This node has the index 0.
		table := newSlotTable(nil, newTopology(formerOwner), 0, false)
		table = newSlotTable(newSlotTable(table, newTopology(2), movedAt, false), newTopology(2), movedAt+time.Second, false)
		require.Equal(t, noRedirection, table.findRedirection(0, movedAt+redirectionDelay-1, isPipelined))
		require.Equal(t, 2, table.findRedirection(0, movedAt+redirectionDelay, isPipelined))
	}
}

// After a crash, ioredis sends that node's keys to random nodes, and asks for the slots only after MOVED. If crashes follow each other
// without one, it runs out of nodes.
func TestCommandAtAThirdNodeIsRedirectedAtOnceAfterAMove(t *testing.T) {
	sockettest.Run(t, testCommandAtAThirdNodeIsRedirectedAtOnceAfterAMove)
}

func testCommandAtAThirdNodeIsRedirectedAtOnceAfterAMove(t *testing.T) {
	f := startClusterPortFixture(t)
	client, key := f.dialClusterPort(), f.cluster.FindKey(1)
	f.movePartition(1, 2)
	client.sendInput("EXISTS %s\n", key)
	client.requireLines(formatMoved(key, 16))
	client.sendInput("EXISTS %s\nEXISTS %[1]s\n", key)
	client.requireLines(formatMoved(key, 16), formatMoved(key, 16))
}

// Neither the library nor the earlier keys of a connection matter.
func TestClusterPortRedirectsAfterAMove(t *testing.T) {
	sockettest.Run(t, testClusterPortRedirectsAfterAMove)
}

func testClusterPortRedirectsAfterAMove(t *testing.T) {
	f := startClusterPortFixture(t)
	key := f.cluster.FindKey(0)
	earlier := f.dialClusterPort().sendHandshake("CLIENT SETINFO LIB-NAME redis-py")
	f.movePartition(0, 2)
	time.Sleep(redirectionDelay)
	for _, client := range []*rawClient{earlier, f.dialClusterPort()} {
		client.sendInput("SET %s first\nSET %[1]s second\n", key)
		client.requireLines(formatMoved(key, 16), formatMoved(key, 16))
	}
	require.Zero(t, f.cluster.GetApplyCount(key))
}

// A node cannot tell where a pipeline ends, and a library resends a redirected first write after the second.
func TestNoCommandOvertakesARedirectedOne(t *testing.T) {
	for name, nextOwner := range map[string]model.NodeID{"the slot comes to this node": 0, "the slot goes to a third node": 2} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			f := startClusterPortFixture(t)
			client, key := f.dialClusterPort(), f.cluster.FindKey(1)
			client.sendInput("SET %s first\n", key)
			client.requireLines(formatMoved(key, 15))
			f.movePartition(1, nextOwner)
			for range 2 {
				client.sendInput("SET %s second\nGET %[1]s\nMULTI\nDEL %[1]s\nEXEC\nEXISTS %s\n", key, f.cluster.FindKey(0))
				client.requireLines("-TRYAGAIN: .*", "-TRYAGAIN: .*", `\+OK`, queued, "-TRYAGAIN: .*", ":0")
				time.Sleep(redirectionDelay)
			}
			require.Zero(t, f.cluster.GetApplyCount(key))
			time.Sleep(redirectionLifetime - 2*redirectionDelay)
			client.sendInput("EXISTS %s\n", key)
			client.requireLines(map[model.NodeID]string{0: ":0", 2: formatMoved(key, 16)}[nextOwner])
		})
	}
}

// A client that awaits each reply has long resent its command. The last command of a pipeline can arrive alone too.
func TestRedirectionOfALoneCommandEndsEarly(t *testing.T) {
	for input, expected := range map[string]string{"GET %s\n": ":0", "GET %s\nPING\n": "-TRYAGAIN: .*"} {
		sockettest.RunSubtest(t, input, func(t *testing.T) {
			f := startClusterPortFixture(t)
			client, key := f.dialClusterPort(), f.cluster.FindKey(1)
			client.sendInput(input, key)
			client.requireLines([]string{formatMoved(key, 15), `\+PONG`}[:strings.Count(input, "\n")]...)
			f.movePartition(1, 0)
			client.sendInput("EXISTS %s\n", key)
			client.requireLines("-TRYAGAIN: .*")
			time.Sleep(soloRedirectionLifetime)
			client.sendInput("EXISTS %s\n", key)
			client.requireLines(expected)
		})
	}
}

// This node has no connection to the owner, and the routes still name it.
func TestCommandWaitsForTheFailoverInsteadOfARedirectionToADeadNode(t *testing.T) {
	for name, stopNode := range map[string]func(*routertest.Node){"crash": (*routertest.Node).Stop, "silence": (*routertest.Node).IgnoreRequests} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			f := startClusterPortFixture(t)
			stopNode(f.cluster.Nodes[1])
			client := f.dialClusterPort()
			client.sendInput("EXISTS %s\n", f.cluster.FindKey(1))
			time.Sleep(2 * probeTimeout)
			f.movePartition(1, 2)
			client.requireLines(":0")
		})
	}
}

func TestSlotWithoutAServerIsNotRedirected(t *testing.T) {
	sockettest.Run(t, testSlotWithoutAServerIsNotRedirected)
}

func testSlotWithoutAServerIsNotRedirected(t *testing.T) {
	f := startClusterPortFixture(t)
	f.cluster.SetRoute(4, wire.RouteReconfiguring, 0)
	f.waitForServer(4, router.ServerPending)
	client := f.dialClusterPort()
	client.sendInput("EXISTS %s\n", f.cluster.FindKey(4))
	time.Sleep(time.Second)
	f.movePartition(4, 0)
	client.requireLines(":0")
}

func TestTransactionIsRedirectedAsAWhole(t *testing.T) {
	sockettest.Run(t, testTransactionIsRedirectedAsAWhole)
}

func testTransactionIsRedirectedAsAWhole(t *testing.T) {
	f := startClusterPortFixture(t)
	client, key := f.dialClusterPort(), f.cluster.FindKey(1)
	client.sendInput("MULTI\nPING\nSET %s a\nGET %[1]s\nEXEC\nMULTI\nPING\nEXEC\n", key)
	client.requireLines(`\+OK`, queued, queued, queued, formatMoved(key, 15), `\+OK`, queued, `\*1`, `\+PONG`)
	require.Zero(t, f.cluster.GetApplyCount(key))
}

func TestTransactionOfRedisPyIsNotRedirected(t *testing.T) {
	sockettest.Run(t, testTransactionOfRedisPyIsNotRedirected)
}

func testTransactionOfRedisPyIsNotRedirected(t *testing.T) {
	f := startClusterPortFixture(t)
	client := f.dialClusterPort().sendHandshake("CLIENT SETINFO LIB-NAME redis-py")
	client.sendInput("MULTI\nSET %s a\nEXEC\n", f.cluster.FindKey(1))
	client.requireLines(`\+OK`, queued, `\*1`, `\+OK`)
}

func TestTransactionWithAWatchIsNotRedirected(t *testing.T) {
	sockettest.Run(t, testTransactionWithAWatchIsNotRedirected)
}

func testTransactionWithAWatchIsNotRedirected(t *testing.T) {
	f := startClusterPortFixture(t)
	client, key := f.dialClusterPort(), f.cluster.FindKey(1)
	client.sendInput("WATCH %s\nEXISTS %[1]s\nMULTI\nSET %[1]s a\nEXEC\nEXISTS %[1]s\n", key)
	client.requireLines(`\+OK`, ":0", `\+OK`, queued, `\*1`, `\+OK`, formatMoved(key, 15))
}

// ioredis takes the host of MOVED for another node unless it equals the one in CLUSTER SLOTS.
func TestRedirectionHasTheIPv6HostOfTheSlotMap(t *testing.T) {
	sockettest.Run(t, testRedirectionHasTheIPv6HostOfTheSlotMap)
}

func testRedirectionHasTheIPv6HostOfTheSlotMap(t *testing.T) {
	cluster := routertest.Start(t, 6)
	address := cluster.Config.Nodes[1].GetAddress(1)
	address.ClientAddress = "[::1]:5"
	cluster.SetRoutes(nil, address)
	f := startServer(t, cluster, defaultLimits)
	f.openClusterPort()
	client := f.dialClusterPort()
	client.sendInput("EXISTS foo\n")
	client.requireLines("-MOVED 12182 ::1:15")
}

func TestPushNamesThePortsThatItsClientUses(t *testing.T) {
	sockettest.Run(t, testPushNamesThePortsThatItsClientUses)
}

func testPushNamesThePortsThatItsClientUses(t *testing.T) {
	f := startClusterPortFixture(t)
	const handshake = "HELLO 3; CLIENT MAINT_NOTIFICATIONS ON"
	clients := map[string]*rawClient{"5": f.dialWithHandshake(handshake), "15": f.dialClusterPort().sendHandshake(handshake)}
	f.cluster.SetRoutes([]wire.Route{{Partition: 1}, {Partition: 4}})
	for port, client := range clients {
		client.requireLines(">3", `\+SMIGRATED`, `:\d+`, `\*\d`, `\*3`, `\$\d+`, "127.0.0.1:"+port)
	}
}
