package server

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/metrics"
)

// These tests have the time limits that test/writes and test/runbook, which run the same faults on real processes, cannot have.

const (
	// workerCount is the number of closed loops of each protocol, and cycleCount what each completes before and after a fault.
	workerCount, cycleCount = 32, 10
	cycleInterval           = 100 * time.Millisecond
	faultyNode              = "n0"
	// maxFailoverLatency is far below the timeouts of the clients. The failure detection takes half of it.
	maxFailoverLatency = time.Second
	// maxImpairmentLatency applies to a node that the leader still hears. The probes of its peers take a second to find it.
	maxImpairmentLatency = 1500 * time.Millisecond
)

// loadedCluster has three members and five nodes, and clients with their default timeouts.
type loadedCluster struct {
	*testCluster
	cycleCounts []atomic.Int64
	stopLoad    func()
}

// startLoadedCluster runs workers that set and delete keys, until stopLoad. It fails the test at any error, and if a request takes
// longer than maxLatency. With usesRESP, further workers send commands to the nodes other than faultyNode.
func startLoadedCluster(t *testing.T, usesRESP bool, maxLatency time.Duration) *loadedCluster {
	c := &loadedCluster{testCluster: newClusterOfSize(t, true, 3, 5, 20), cycleCounts: make([]atomic.Int64, workerCount)}
	c.Settings.MemoryTableSize = 256 << 10
	for _, name := range []string{"m0", "m1", "m2", "n0", "n1", "n2", "n3", "n4"} {
		c.startProcess(name, nil)
	}
	c.waitUntilHealthy()
	store := c.openStore("client")
	var respClients []*redis.Client
	if usesRESP {
		c.cycleCounts = make([]atomic.Int64, 2*workerCount)
		for node := 1; node < len(c.Nodes); node++ {
			respClients = append(respClients, c.openRedisClient(node, c.readPassword("client")))
		}
	}
	var workers sync.WaitGroup
	var isDone atomic.Bool
	for worker := range c.cycleCounts {
		setKey := func(key string) error {
			_, err := store.Put(context.Background(), []byte(key), []byte("value"))
			return err
		}
		deleteKey := func(key string) (bool, error) {
			existed, _, err := store.Delete(context.Background(), []byte(key))
			return existed, err
		}
		if worker >= workerCount {
			respClient := respClients[worker%len(respClients)]
			setKey = func(key string) error { return respClient.Set(context.Background(), key, "value", 0).Err() }
			deleteKey = func(key string) (bool, error) {
				count, err := respClient.Del(context.Background(), key).Result()
				return count == 1, err
			}
		}
		workers.Go(func() {
			for ; !isDone.Load(); time.Sleep(cycleInterval) {
				key, startedAt := fmt.Sprint("key:", worker, ":", c.cycleCounts[worker].Load()), time.Now()
				setErr, setLatency := setKey(key), time.Since(startedAt)
				existed, deleteErr := deleteKey(key)
				latency := max(setLatency, time.Since(startedAt)-setLatency)
				if !assert.NoError(t, errors.Join(setErr, deleteErr), key) || !assert.True(t, existed, key) || !assert.LessOrEqual(t, latency, maxLatency, key) {
					return
				}
				c.cycleCounts[worker].Add(1)
			}
		})
	}
	c.stopLoad = func() { isDone.Store(true); workers.Wait() }
	t.Cleanup(c.stopLoad)
	c.waitForCycles()
	return c
}

// waitForCycles waits until each worker has completed cycleCount further cycles.
func (c *loadedCluster) waitForCycles() {
	targets := make([]int64, len(c.cycleCounts))
	for worker := range targets {
		targets[worker] = c.cycleCounts[worker].Load() + cycleCount
	}
	for worker, target := range targets {
		require.Eventually(c.t, func() bool { return c.t.Failed() || c.cycleCounts[worker].Load() >= target }, testTimeout, cycleInterval)
	}
}

func TestEveryWriteOutlastsTheFaultOfANode(t *testing.T) {
	t.Parallel()
	involvesNode := func(name, peer string) bool { return name == faultyNode || peer == faultyNode }
	for description, fault := range map[string]linkFault{
		"kill": func(name, peer string) (bool, error) {
			if involvesNode(name, peer) {
				return false, syscall.ECONNRESET
			}
			return false, nil
		},
		"freeze":  func(name, peer string) (bool, error) { return involvesNode(name, peer), nil },
		"cut off": func(name, peer string) (bool, error) { return involvesNode(name, peer) && peer != "", nil },
		"cut off from the nodes": func(name, peer string) (bool, error) {
			return involvesNode(name, peer) && strings.HasPrefix(name, "n") && strings.HasPrefix(peer, "n"), nil
		},
	} {
		sockettest.RunSubtest(t, description, func(t *testing.T) {
			maxLatency := maxFailoverLatency
			if isBlocked, err := fault(faultyNode, "m0"); !isBlocked && err == nil {
				maxLatency = maxImpairmentLatency
			}
			c := startLoadedCluster(t, true, maxLatency)
			defer c.setFault(noFault)
			defer c.stopLoad()
			c.setFault(fault)
			c.waitForCycles()
		})
	}
}

// The node's own connections stay usable, so only those that its peers have dialed show the fault.
func TestNodeWithABlockedPortLosesItsPrimaries(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"n0", "n2", "n4"} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			c := startLoadedCluster(t, false, maxImpairmentLatency)
			defer c.blockedAddress.Store(nil)
			defer c.stopLoad()
			operator := c.openAdminClient("operator")
			countPrimaries := func() (primaryCount int) {
				list, err := operator.GetPartitions(t.Context())
				require.NoError(t, err)
				for _, partition := range list.Partitions {
					if partition.Primary != nil && *partition.Primary == name {
						primaryCount++
					}
				}
				return primaryCount
			}
			require.Positive(t, countPrimaries())
			c.blockedAddress.Store(&c.processes[name].address)
			time.Sleep(maxImpairmentLatency)
			require.Zero(t, countPrimaries())
			c.waitForCycles()
		})
	}
}

func TestEveryWriteOutlastsARollingRestart(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		c := startLoadedCluster(t, false, maxFailoverLatency)
		defer c.stopLoad()
		operator := c.openAdminClient("operator")
		for _, name := range []string{"m0", "m1", "m2", "n0", "n1", "n2", "n3", "n4"} {
			if _, isNode := c.FindNode(name); isNode {
				ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
				defer cancel()
				state, err := operator.Drain(ctx, name, func(*api.DrainState) {})
				require.NoError(t, err)
				require.True(t, state.Done, name)
			}
			c.processes[name].stop()
			c.startProcess(name, nil)
			c.waitForState(c.processes[name].address, metrics.StateReady)
		}
		c.waitUntilHealthy()
		c.waitForCycles()
	})
}
