package writes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

const (
	nodeCount      = 5
	partitionCount = 20
	// workerCount is the number of closed loops of each protocol, and cycleCount what each completes in one phase.
	workerCount = 32
	cycleCount  = 40
	// waitTimeout only ends a hang. TestEveryWriteOutlastsTheFaultOfANode in internal/server has the time limits.
	waitTimeout = 2 * time.Minute
	// minRESPTimeout is the shortest time after which a node may give up on a command.
	minRESPTimeout = 2 * time.Second
	// faultyNode is the first node.
	faultyNode = "n0"
)

type testCluster struct {
	*local.Cluster
	// respClients is indexed by node. They never resend a command.
	respClients []*redis.Client
	goClient    *client.Client
}

func buildExecutable(t *testing.T) string {
	executable := filepath.Join(t.TempDir(), "salvor")
	output, err := exec.Command("go", "build", "-o", executable, "../../cmd/salvor").CombinedOutput()
	require.NoError(t, err, string(output))
	return executable
}

func startCluster(t *testing.T, executable string) *testCluster {
	cluster := localtest.CreateCluster(t, local.Options{
		Nodes: nodeCount, Racks: nodeCount, Partitions: partitionCount, Executable: executable, Foreground: true,
		Settings: config.Settings{MemoryTableSize: 256 << 10}, // Checkpoints replace entries throughout a test.
	})
	require.NoError(t, cluster.Up(t.Context()))
	file, err := config.Load(cluster.GetClusterFile())
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster}
	for _, node := range file.Nodes {
		respClient := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, ReadTimeout: waitTimeout, PoolSize: workerCount})
		t.Cleanup(func() { require.NoError(t, respClient.Close()) })
		c.respClients = append(c.respClients, respClient)
	}
	c.goClient, err = client.Open(t.Context(), cluster.GetClusterFile(), client.WithTimeout(waitTimeout))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.goClient.Close()) })
	return c
}

// runCycle sets key and deletes it. A delete that is applied twice, or that loses its result, reports an absent key.
func (c *testCluster) runCycle(ctx context.Context, worker int, key string) (existed bool, err error) {
	if worker < workerCount {
		if _, err = c.goClient.Put(ctx, []byte(key), []byte("value")); err == nil {
			existed, _, err = c.goClient.Delete(ctx, []byte(key))
		}
		return existed, err
	}
	respClient := c.respClients[1+worker%(nodeCount-1)]
	if err = respClient.Set(ctx, key, "value", 0).Err(); err != nil {
		return false, err
	}
	count, err := respClient.Del(ctx, key).Result()
	return count == 1, err
}

// isRESPTimeout reports whether err can follow from the time limits of a RESP port, which no client can raise. Those are
// the request timeout, and the gap after which a node takes itself for paused and closes its connections.
func isRESPTimeout(err error, elapsed time.Duration) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return elapsed >= minRESPTimeout && (isNetworkError || errors.Is(err, io.EOF) ||
		slices.ContainsFunc([]string{"TRYAGAIN", "UNKNOWN", "UNAVAILABLE"}, func(class string) bool { return redis.HasErrorPrefix(err, class) }))
}

// testFaultUnderLoad requires that every write of the Go client succeeds, and every write through the other nodes that is not late.
func testFaultUnderLoad(t *testing.T, c *testCluster, injectFault func() error) {
	group, ctx := errgroup.WithContext(t.Context())
	var isDone atomic.Bool
	cycleCounts := make([]atomic.Int64, 2*workerCount)
	for worker := range cycleCounts {
		group.Go(func() error {
			for attempt := 0; !isDone.Load(); attempt++ {
				key, startedAt := fmt.Sprint("key:", worker, ":", attempt), time.Now()
				switch existed, err := c.runCycle(ctx, worker, key); {
				case err == nil && existed:
					cycleCounts[worker].Add(1)
				case worker >= workerCount && isRESPTimeout(err, time.Since(startedAt)):
					t.Logf("worker %d, key %s: %v", worker, key, err)
				default:
					return fmt.Errorf("worker %d, key %s: existed: %v, error: %w", worker, key, existed, err)
				}
			}
			return nil
		})
	}
	defer func() {
		isDone.Store(true)
		require.NoError(t, group.Wait())
	}()
	waitForCycles := func() {
		targets := make([]int64, len(cycleCounts))
		for worker := range targets {
			targets[worker] = cycleCounts[worker].Load() + cycleCount
		}
		for worker, target := range targets {
			for count := cycleCounts[worker].Load(); count < target && ctx.Err() == nil; count = cycleCounts[worker].Load() {
				require.Eventually(t, func() bool { return ctx.Err() != nil || cycleCounts[worker].Load() > count }, waitTimeout, time.Millisecond,
					"worker %d has completed no cycle", worker)
			}
		}
	}
	waitForCycles()
	require.NoError(t, injectFault())
	waitForCycles()
}

// testUnknownFromIsolatedNode is the first half of row 56. The isolated node's writes wait in its connections.
func testUnknownFromIsolatedNode(t *testing.T, c *testCluster) {
	ctx, isolated, other := t.Context(), c.respClients[0], c.respClients[1]
	var keys []string
	for index := range 2 * partitionCount {
		keys = append(keys, fmt.Sprint("key", index))
	}
	setKeys := func(node *redis.Client, value string) []redis.Cmder {
		commands, _ := node.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for _, key := range keys {
				pipeline.Set(ctx, key, value, 0)
			}
			return nil
		})
		return commands
	}
	hasFailed := func(command redis.Cmder) bool { return command.Err() != nil }
	// A write is sent only on a connection that has answered within a second. A slow machine may need another round.
	require.Eventually(t, func() bool {
		if c.Heal(faultyNode) != nil || slices.ContainsFunc(setKeys(isolated, "initial"), hasFailed) ||
			c.Isolate([]string{faultyNode}, nil, false) != nil {
			return false
		}
		return slices.ContainsFunc(setKeys(isolated, "old"), func(command redis.Cmder) bool {
			return redis.HasErrorPrefix(command.Err(), "UNKNOWN")
		})
	}, waitTimeout, time.Millisecond)
	require.False(t, slices.ContainsFunc(setKeys(other, "new"), hasFailed))
	require.NoError(t, c.Heal(faultyNode))
	// These reads follow the old writes on the same connections.
	require.Eventually(t, func() bool { return isolated.MGet(ctx, keys...).Err() == nil }, waitTimeout, time.Millisecond)
	for _, key := range keys {
		require.NoError(t, other.Set(ctx, key+":barrier", "", 0).Err())
	}
	for _, key := range keys {
		require.Equal(t, "new", other.Get(ctx, key).Val(), key)
	}
}

func TestIncident56OnRealProcesses(t *testing.T) {
	executable := buildExecutable(t)
	tests := map[string]func(*testing.T, *testCluster){
		"kill": func(t *testing.T, c *testCluster) {
			testFaultUnderLoad(t, c, func() error { return c.Kill(faultyNode) })
		},
		"freeze": func(t *testing.T, c *testCluster) {
			testFaultUnderLoad(t, c, func() error { return c.Pause(faultyNode) })
		},
		"cut off": func(t *testing.T, c *testCluster) {
			testFaultUnderLoad(t, c, func() error { return c.Isolate([]string{faultyNode}, nil, false) })
		},
		"cut off from the nodes": func(t *testing.T, c *testCluster) {
			testFaultUnderLoad(t, c, func() error { return c.Isolate([]string{faultyNode}, []string{"nodes"}, false) })
		},
		"unknown from an isolated node": testUnknownFromIsolatedNode,
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(t, startCluster(t, executable)) })
	}
}
