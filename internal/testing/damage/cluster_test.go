package damage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// valueSize fits one entry into one sector, and about four into a table block.
	valueSize = 1000
	// conditionTimeout is in simulated time, and exceeds the product's isolation timeout.
	conditionTimeout = time.Minute
)

// testCluster is a simulated cluster whose operations must succeed.
type testCluster struct {
	*sim.Cluster
	t      *testing.T
	random *rand.Rand
	// latest maps each key to its last acknowledged write.
	latest map[string]*sim.Call
}

// startCluster returns a healthy cluster. Unless options.Configure is set, it checkpoints only on request.
func startCluster(t *testing.T, options sim.Options) *testCluster {
	options.Seed += *sweepSeed << 32
	if options.Configure == nil {
		options.Configure = func(settings *config.Settings) { settings.MemoryTableSize = 16 << 20 }
	}
	if *printsTrace {
		options.Trace = func(line string) { t.Log(line) }
	}
	c := &testCluster{
		Cluster: sim.NewCluster(options), t: t, random: rand.New(rand.NewPCG(options.Seed, 1)), latest: make(map[string]*sim.Call),
	}
	t.Cleanup(func() {
		c.Close()
		*c = testCluster{} // Package testing keeps this function until the whole sweep has ended.
	})
	c.SetValueSize(valueSize)
	c.waitUntilHealthy()
	return c
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	isMet := c.RunUntil(conditionTimeout, condition)
	require.NoError(c.t, c.Err())
	require.True(c.t, isMet, "timeout while waiting until %s", description)
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil("every partition is healthy", c.IsHealthy)
}

func (c *testCluster) getPrimary(partition model.PartitionID) *sim.Node {
	return c.Nodes[c.GetRecord(partition).FindServer().Node]
}

// listBackups returns the nodes other than partition's primary.
func (c *testCluster) listBackups(partition model.PartitionID) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *sim.Node) bool { return node == c.getPrimary(partition) })
}

func formatKey(index int) string { return fmt.Sprintf("key%05d", index) }

// putKeys writes the keys from first to before end. Each write is in a frame of its own.
func (c *testCluster) putKeys(first, end int) (calls []*sim.Call) {
	c.t.Helper()
	for index := first; index < end; index++ {
		call := c.Put(formatKey(index))
		require.NoError(c.t, c.Err())
		require.True(c.t, call.IsOK(), "write of %s: %+v", call.Key, call.Response)
		c.latest[call.Key], calls = call, append(calls, call)
	}
	return calls
}

func (c *testCluster) listKeys() []string { return slices.Sorted(maps.Keys(c.latest)) }

func (c *testCluster) getValue(key string) uint64 {
	c.t.Helper()
	call := c.Get(key)
	require.NoError(c.t, c.Err())
	require.True(c.t, call.IsOK(), "read of %s: %+v", key, call.Response)
	return call.Value
}

func (c *testCluster) requireLatestValues() {
	c.t.Helper()
	for _, key := range c.listKeys() {
		require.Equal(c.t, c.latest[key].Value, c.getValue(key), key)
	}
}

func (c *testCluster) requireValidHistory() {
	c.t.Helper()
	_, err := c.VerifyHistory()
	require.NoError(c.t, err)
}

func (c *testCluster) runTask(kind wire.TaskKind) api.TaskState {
	c.t.Helper()
	state, err := c.RunTask(kind)
	require.NoError(c.t, err)
	require.Empty(c.t, state.Errors)
	return state
}

func (c *testCluster) hasEqualCheckpoints() bool {
	for partition := range model.PartitionID(c.Config.Partitions) {
		for _, node := range c.Nodes[1:] {
			if !slices.Equal(node.GetReplica(partition).GetManifest().Files, c.Nodes[0].GetReplica(partition).GetManifest().Files) {
				return false
			}
		}
	}
	return true
}

// requireRepair requires that a scrub leaves nothing unrepairable, and that a second scrub finds nothing.
func (c *testCluster) requireRepair() {
	c.t.Helper()
	c.waitUntil("the copies have the same checkpoint", c.hasEqualCheckpoints) // A scrub covers only the installed one.
	first := c.runTask(wire.TaskScrub)
	require.Zero(c.t, first.BlocksUnrepairable, "first scrub")
	second := c.runTask(wire.TaskScrub)
	require.Empty(c.t, second.Unreachable)
	require.Positive(c.t, second.BlocksChecked)
	require.Zero(c.t, second.BlocksRepaired+second.BlocksUnrepairable, "second scrub: %+v", second)
}

func (c *testCluster) cutPowerOfAll() {
	for _, node := range c.Nodes {
		node.CutPower(fault.PowerCut{Torn: c.random.IntN(2) == 0, Seed: c.random.Uint64()})
	}
}

// startAll starts the stopped nodes in a random order, together or up to a second apart, and waits until they
// have registered.
func (c *testCluster) startAll() {
	c.t.Helper()
	maxDelay := []time.Duration{1, time.Second}[c.random.IntN(2)]
	for _, index := range c.random.Perm(len(c.Nodes)) {
		c.startNode(c.Nodes[index])
		c.Run(time.Duration(c.random.Int64N(int64(maxDelay))))
	}
	c.waitUntil("every node has a lease", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(node *sim.Node) bool { return !node.HasLease() })
	})
}

func (c *testCluster) startNode(node *sim.Node) {
	c.t.Helper()
	node.Start()
	require.NoError(c.t, node.ExitErr)
}

func (c *testCluster) diagnose(partition model.PartitionID) api.PartitionDiagnosis {
	c.t.Helper()
	diagnosis, err := c.Diagnose(partition)
	require.NoError(c.t, err)
	return diagnosis
}

// approveLoss approves a report of partition 0, and waits until nothing is at risk.
func (c *testCluster) approveLoss(loss *api.Loss) {
	c.t.Helper()
	_, err := c.Approve(0, loss.Token)
	require.NoError(c.t, err)
	c.waitUntilHealthy()
	c.waitUntil("no copy needs a lost block", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(node *sim.Node) bool {
			return len(node.GetReplica(0).GetEvidence(0, model.Member{}).LostBlocks) > 0
		})
	})
	require.Nil(c.t, c.diagnose(0).Loss)
}
