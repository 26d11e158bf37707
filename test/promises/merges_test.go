package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

// The scenarios of this file fail nodes while overwrites and deletes keep the tables of one partition merging.

const (
	// mergeKeyCount gives the partition 12 MiB, so that a full merge has three steps.
	mergeKeyCount    = 3072
	mergeWorkerCount = 4
	// With mergeBatchInterval, the workers write at most about 2 MB/s.
	mergeBatchSize     = 16
	mergeBatchInterval = 100 * time.Millisecond
)

// startMergeLoad fills one partition, and then overwrites and deletes its keys uniformly until c.stopLoad is called.
func (c *cluster) startMergeLoad() (id uint64) {
	id, _ = c.choosePartition()
	c.tableKeys = c.generateKeys(bulkKeyPrefix, id, mergeKeyCount)
	for keys := range slices.Chunk(c.tableKeys, 256) {
		c.requireSuccess("PUT", keys, c.nodes...)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for worker := range mergeWorkerCount {
		random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
		keys, nodes := selectKeys(c.tableKeys, mergeWorkerCount, worker), c.nodes
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(mergeBatchInterval) {
				node := nodes[random.IntN(len(nodes))]
				if socket, err := dialNode(c.addresses[node]); err == nil {
					c.executePipeline(socket, node, replyTimeout, generateMergePipeline(random, keys))
					socket.Close()
				}
			}
		})
	}
	stopMainLoad := c.stopLoad
	c.stopLoad = func() { cancel(); stopMainLoad(); workers.Wait() }
	c.runLoadFor(2000, 4000)
	return id
}

// generateMergePipeline reads each key before it writes it, so that no write hides a lost write or a lost delete.
func generateMergePipeline(random *rand.Rand, keys []string) (operations []operation) {
	for _, index := range random.Perm(len(keys))[:mergeBatchSize] {
		command := []string{"PUT", "PUT", "SET", "DEL"}[random.IntN(4)]
		operations = append(operations, operation{Command: "GET", Key: keys[index]}, operation{Command: command, Key: keys[index]})
	}
	return operations
}

// readFromEachReplica makes each replica of the partition in turn its lone reader, and reads every table key from it.
func (c *cluster) readFromEachReplica(id uint64) {
	c.restoreService()
	for index := range 3 {
		node := slices.Sorted(slices.Values(c.waitForState(id, "healthy").Replicas))[index]
		c.runLocal("kill", strings.Join(c.getOtherNodes(node), " "))
		c.waitUntilDown(c.getOtherNodes(node)...)
		if c.getPartition(id).hasReplica(node) { // A returning copy may have displaced it.
			c.requireSuccess("GET", c.tableKeys, node)
		}
		c.runLocal("start nodes")
		c.waitUntilHealthy()
	}
	var scrub scrubOutput
	c.requireExitCode(0, &scrub, "scrub", "--wait", "1m")
	require.Zero(c.t, scrub.Repaired, "repaired blocks, although no sector was corrupted")
}

func (p partitionOutput) hasReplica(nodes ...string) bool {
	return slices.ContainsFunc(p.Replicas, func(node string) bool { return slices.Contains(nodes, node) })
}

func (c *cluster) waitUntilReplaced(id uint64, nodes ...string) {
	c.t.Helper()
	c.waitForPartition(id, fmt.Sprint("is healthy without ", nodes), func(partition partitionOutput) bool {
		return partition.State == "healthy" && !partition.hasReplica(nodes...)
	})
}

// runLongOutageDuringMerges replaces two copies from a lone survivor. They return after merges have dropped the tombstones
// of keys that they hold: first alone, and then with the others.
func runLongOutageDuringMerges(c *cluster) {
	id := c.startMergeLoad()
	downNodes := c.recoverFromLoneSurvivor(id, c.chooseOne(c.waitForState(id, "healthy").Replicas...))
	c.waitUntilReplaced(id, downNodes...)
	c.runLoadFor(5000, 7000)
	c.runLocal("power-cut --torn nodes")
	c.requireUnproven(id, "only the two replaced copies are up", downNodes...)
	c.readFromEachReplica(id)
}

// runReturningCopiesDuringMerges returns old copies before, during and after the paced transfer of their replacements,
// and then fails a holder of the partition or the metadata leader.
func runReturningCopiesDuringMerges(c *cluster) {
	id := c.startMergeLoad()
	c.requireExitCode(0, nil, "rebuild", "set", "--rate", "5MB/s")
	for range 4 {
		replicas := c.waitForState(id, "healthy").Replicas
		c.runLocal(c.chooseOne("kill", "power-cut --torn", "isolate"), c.chooseOne(replicas...), c.chooseOne(replicas...))
		c.runLoadFor(1000, 7000)
		c.runLocal("heal")
		c.runLocal("start nodes")
		c.runLoadFor(0, 1500)
		holder := c.chooseOne(c.getPartition(id).Copies...)
		c.runLocal(c.chooseOne("kill", "power-cut --torn"), holder, c.chooseOne("", c.getStatus().Leader))
		c.runLoadFor(0, 1500)
		c.restoreService()
	}
	c.readFromEachReplica(id)
}

// runWipedBackupDuringMerges requires a copy to finish at a rate that is above the flush rate, while merges replace its tables.
func runWipedBackupDuringMerges(c *cluster) {
	id := c.startMergeLoad()
	c.requireExitCode(0, nil, "rebuild", "set", "--rate", "3MB/s")
	partition := c.waitForState(id, "healthy")
	backup := c.chooseOne(slices.DeleteFunc(partition.Replicas, func(node string) bool { return node == partition.Primary })...)
	c.runLocal("kill", backup)
	c.waitUntilDown(backup)
	c.runLocal("wipe", backup)
	c.readFromEachReplica(id)
}

// runPowerCutsDuringMerges interrupts flushes, merges and their installation, which slow disks prolong.
func runPowerCutsDuringMerges(c *cluster) {
	id := c.startMergeLoad()
	c.runLocal("limit --disk-bandwidth 20MB/s --disk-latency 2ms nodes")
	for range 6 {
		partition := c.waitForState(id, "healthy")
		c.runLoadFor(500, 2500)
		targets := c.chooseOne("nodes", "all", partition.Primary, c.chooseOne(partition.Replicas...))
		c.runLocal(c.chooseOne("kill", "power-cut --torn", "power-cut --torn"), targets)
		c.runLocal("start all")
		c.runLoadFor(0, 600) // The next fault falls between the opening and the read-back of the tables.
		c.runLocal("power-cut --torn", c.chooseOne(targets, c.chooseOne(partition.Replicas...)))
		c.restoreService()
	}
	c.removeFaultLimits("nodes")
	c.readFromEachReplica(id)
}

// runFullDisksDuringMerges leaves the replicas less free space than the partition's size, while one of them is down.
func runFullDisksDuringMerges(c *cluster) {
	id := c.startMergeLoad()
	replicas := c.waitForState(id, "healthy").Replicas
	c.runLocal("limit --disk-free", c.chooseOne("2MB", "6MB", "10MB"), strings.Join(replicas, " "))
	c.runLocal("power-cut --torn", c.chooseOne(replicas...))
	c.runLoadFor(5000, 8000)
	c.runLocal("power-cut --torn", c.chooseOne("nodes", c.chooseOne(replicas...)))
	c.runLocal("start nodes")
	c.runLoadFor(2000, 3000)
	c.removeFaultLimits("nodes")
	c.readFromEachReplica(id)
}
