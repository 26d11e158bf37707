// Package routertest runs fake metadata members and nodes on loopback, for tests of the clients. All fake
// nodes share one in-memory store, and serve every partition unless a test intercepts their requests.
package routertest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Timeout bounds every wait of a test in real time. It only ends a hang, so it exceeds any stall of a busy machine.
const Timeout = 2 * time.Minute

// SimulatedTimeout replaces Timeout within sockettest.Run.
const SimulatedTimeout = 20 * time.Second

func getTimeout(t testing.TB) time.Duration {
	if sockettest.FindNetwork(t) != nil {
		return SimulatedTimeout
	}
	return Timeout
}

// Cluster has three members and three nodes. At first m0 leads, and node p mod 3 serves partition p.
type Cluster struct {
	Config  *config.Cluster
	Members []*Member
	Nodes   []*Node
	// AcceptedCount counts the connections that all processes have accepted.
	AcceptedCount atomic.Int64

	t testing.TB
	// mutex guards the fields below, and those of Member.
	mutex     sync.Mutex
	leader    string
	routes    []wire.Route
	addresses []wire.NodeAddress

	storeMutex sync.Mutex
	store      []*transaction.Memory
	receipts   map[receiptKey]wire.Response
	// lastAttempts holds the highest request ID of each write.
	lastAttempts map[receiptKey]uint64
	applyCounts  map[string]int
	lastDecree   model.Decree
}

// Start starts a cluster that stops with the test.
func Start(t testing.TB, partitionCount int) *Cluster {
	c := &Cluster{
		t: t, Config: config.NewCluster(partitionCount), leader: "m0",
		receipts: map[receiptKey]wire.Response{}, lastAttempts: map[receiptKey]uint64{}, applyCounts: map[string]int{},
	}
	for partition := range model.PartitionID(partitionCount) {
		c.routes = append(c.routes, wire.Route{Partition: partition, State: wire.RouteWritable, Node: model.NodeID(partition % 3)})
		c.store = append(c.store, &transaction.Memory{Records: map[string]transaction.Record{}})
	}
	for index := range 3 {
		member, node := startMember(c, fmt.Sprint("m", index)), startNode(c, fmt.Sprint("n", index))
		c.Members, c.Nodes = append(c.Members, member), append(c.Nodes, node)
		// Nothing listens at the admin and client addresses.
		c.Config.Metas = append(c.Config.Metas, config.Meta{
			Name: member.name, Address: member.address, AdminAddress: fmt.Sprint("127.0.0.1:", 1+index),
		})
		c.Config.Nodes = append(c.Config.Nodes, config.Node{
			Name: node.name, Rack: fmt.Sprint("r", index), Address: node.address, ClientAddress: fmt.Sprint("127.0.0.1:", 4+index),
		})
		c.addresses = append(c.addresses, c.Config.Nodes[index].GetAddress(model.NodeID(index)))
	}
	return c
}

// FindKey returns a key of partition.
func (c *Cluster) FindKey(partition model.PartitionID) []byte {
	for index := 0; ; index++ {
		if key := fmt.Append(nil, "key", index); c.Config.GetKeyMap().FindPartition(key) == partition {
			return key
		}
	}
}

// WaitUntil fails the test unless condition becomes true.
func WaitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, getTimeout(t), time.Millisecond)
}

// Receive returns the next element of channel, or fails the test.
func Receive[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case element := <-channel:
		return element
	case <-time.After(getTimeout(t)):
		require.FailNow(t, "channel delivered nothing before the timeout")
		panic("unreachable")
	}
}
