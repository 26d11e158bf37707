package promises

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scenarios of this file fail a disk as Linux does: through the page cache, or with errors that are no damage.

const (
	// A key with bulkKeyPrefix has an incompressible value of one table block.
	bulkKeyPrefix = "bulk:"
	bulkKeyCount  = 400
)

type scrubOutput struct {
	Repaired     int `json:"blocks_repaired"`
	Unrepairable int `json:"blocks_unrepairable"`
}

// writeBulkKeys gives one partition most of the cluster's table blocks. The load does not touch them.
func (c *cluster) writeBulkKeys(id uint64) {
	c.tableKeys = c.generateKeys(bulkKeyPrefix, id, bulkKeyCount)
	c.requireSuccess("PUT", c.tableKeys, c.nodes...)
}

// restartUntilSuccess repeats a command, and restarts each process that exits meanwhile, as its unit does.
func (c *cluster) restartUntilSuccess(arguments ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint(arguments, " succeeds with all partitions healthy"), func() (bool, any) {
		c.runLocal("start all")
		c.runCommand(nil, "recover")
		exitCode, output := c.runCommand(nil, arguments...)
		status := c.getStatus()
		return exitCode == 0 && status.Partitions["healthy"] == int(c.record.PartitionCount),
			fmt.Sprint(output, status.Partitions, status.Alarms)
	})
}

func (c *cluster) getProcessID(process string) string {
	return c.readFile(filepath.Join(c.directory, process, "pid"))
}

// runBadSectorsInOneFolio makes different sectors of the same folios unreadable on all copies.
func runBadSectorsInOneFolio(c *cluster) {
	id, replicas := c.choosePartition()
	c.writeBulkKeys(id)
	c.requireExitCode(0, nil, "checkpoint")
	c.runLocal("stop nodes")
	c.runLocal("corrupt --mode eio --files table --sectors 6", strings.Join(replicas, " "))
	c.runLocal("corrupt --mode eio --files log --sectors 1", strings.Join(replicas, " "))
	c.runLocal("stop metas")
	c.runLocal("corrupt --mode eio --sectors 1 metas")
	c.restoreService()
	c.requireExitCode(0, nil, "scrub", "--wait", "1m")
	var scrub scrubOutput
	c.requireExitCode(0, &scrub, "scrub", "--wait", "1m")
	assert.Zero(c.t, scrub.Repaired, "blocks that a second scrub repaired")
}

// runFailedTableSyncs has two replicas in turn fetch the same table with a failed sync, and restart without a reboot.
// It then leaves only what their devices hold. With more than one partition, the two would fail on different tables.
func runFailedTableSyncs(c *cluster) {
	c.stopLoad() // Otherwise the failure could hit a flush, and not the fetch.
	for index, options := range []string{"", "--partial", "--no-space"} {
		id, replicas := c.choosePartition()
		keys := c.generateKeys(fmt.Sprint(bulkKeyPrefix, index, ":"), id, bulkKeyCount/8)
		c.tableKeys = append(c.tableKeys, keys...)
		c.requireSuccess("PUT", keys, c.nodes...)
		c.requireExitCode(0, nil, "checkpoint")
		for _, node := range replicas[:2] {
			c.runLocal("kill", node)
			c.waitUntilDown(node)
			c.runLocal("wipe", node)
			c.runLocal("sync-fail --files table", options, node)
			c.restartUntilSuccess("status")
		}
		c.runLocal("power-cut nodes")
		c.runLocal("wipe", replicas[2])
		c.restoreService()
		c.requireExitCode(0, nil, "scrub", "--wait", "1m")
	}
}

// runFailedLogSyncs fails one sync of every log, the members' too. The processes restart on pages that their devices
// never got, and acknowledge further writes before the power fails.
func runFailedLogSyncs(c *cluster) {
	for _, options := range []string{"", "--partial", "--no-space"} {
		c.runLocal("sync-fail --files log nodes", options)
		c.runLocal("sync-fail", options, c.chooseTargets("m", 3, 2+c.random.IntN(2)))
		c.runLoadFor(500, 1000)
		for range 3 { // Each registration syncs the members' logs.
			c.runLocal("kill", c.chooseNode())
			c.restartUntilSuccess("status")
		}
		c.requireSuccess("PUT", c.addUniqueKeys(200), c.nodes...)
		c.runLocal("power-cut all")
		c.restartUntilSuccess("status")
		c.restoreService()
	}
}

// runCachedBadSectors damages sectors under cached pages. A scrub must find and repair them before the cache is lost.
func runCachedBadSectors(c *cluster) {
	id, replicas := c.choosePartition()
	c.writeBulkKeys(id)
	for _, mode := range []string{"eio", "flip"} {
		c.requireExitCode(0, nil, "checkpoint")
		c.stopLoad() // A merge would replace the damaged table.
		c.requireExitCode(0, nil, "scrub", "--wait", "1m")
		c.runLocal("corrupt --cached --files table --sectors 10 --mode", mode, replicas[0])
		var scrub scrubOutput
		c.requireExitCode(0, &scrub, "scrub", "--wait", "1m")
		assert.Positive(c.t, scrub.Repaired, "blocks repaired under cached pages with mode %s", mode)
		c.runLocal("evict-cache all")
		c.requireExitCode(0, &scrub, "scrub", "--wait", "1m")
		assert.Zero(c.t, scrub.Repaired, "blocks repaired after the eviction with mode %s", mode)
	}
}

// runSyncWithoutSpace fails one sync of a table with ENOSPC. Every node must rejoin without a restart.
func runSyncWithoutSpace(c *cluster) {
	c.runLocal("sync-fail --files table --no-space nodes")
	c.runCommand(nil, "checkpoint", "--wait", "3s")
	c.waitUntil("a checkpoint succeeds, all partitions are healthy, and no alarm remains", func() (bool, any) {
		c.runCommand(nil, "recover")
		exitCode, output := c.runCommand(nil, "checkpoint", "--wait", "5s")
		status := c.getStatus()
		return exitCode == 0 && status.Partitions["healthy"] == partitionCount && len(status.Alarms) == 0,
			fmt.Sprint(output, status.Partitions, status.Alarms)
	})
}

// runUnreadableTables denies a primary its tables. The others must serve, and no tool may report damage or success.
func runUnreadableTables(c *cluster) {
	id, _ := c.choosePartition()
	c.writeBulkKeys(id)
	c.requireExitCode(0, nil, "checkpoint")
	node := c.waitForState(id, "healthy").Primary
	c.runLocal("deny --path tables", node)
	var scrub scrubOutput
	exitCode, output := c.runCommand(&scrub, "scrub", "--wait", "10s")
	assert.Equal(c.t, 3, exitCode, "exit code of the scrub: %s", output)
	assert.Zero(c.t, scrub.Unrepairable)
	assert.Contains(c.t, output, "permission denied")
	c.waitForAlarm(node, "permission denied")
	c.waitForPartition(id, "is writable with a primary other than "+node, func(partition partitionOutput) bool {
		return partition.State == "degraded" && partition.Primary != node
	})
	c.requireSuccess("GET", c.tableKeys, c.nodes...)
	c.requireSuccess("PUT", c.getKeys(), c.nodes...)
	c.runLocal("allow", node)
	c.restoreService()
	c.requireExitCode(0, nil, "scrub", "--wait", "1m")
}

// runExhaustedDescriptors lets no process open a file for a while. None may exit, and none may report damage.
func runExhaustedDescriptors(c *cluster) {
	id, _ := c.choosePartition()
	c.writeBulkKeys(id)
	processIDs := map[string]string{}
	for _, node := range c.nodes {
		processIDs[node] = c.getProcessID(node)
	}
	c.runLocal("deny --descriptors all")
	c.runCommand(nil, "checkpoint", "--wait", "2s")
	var scrub scrubOutput
	c.runCommand(&scrub, "scrub", "--wait", "2s")
	assert.Zero(c.t, scrub.Unrepairable)
	c.runLoadFor(3000, 3000)
	c.runLocal("allow all")
	c.restoreService()
	for node, processID := range processIDs {
		require.Equal(c.t, processID, c.getProcessID(node), "process of %s", node)
	}
	c.requireExitCode(0, &scrub, "scrub", "--wait", "1m")
	assert.Zero(c.t, scrub.Repaired)
}

// runIdleConnections opens more connections than a node has descriptors. It must stay a replica that stores tables.
func runIdleConnections(c *cluster) {
	const descriptorLimit = 1024
	node := c.chooseNode()
	c.runLocal("stop", node)
	start := c.newCommand("local", "start", node)
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit)
	output, err := exec.Command("sh", append([]string{"-c", script, "sh"}, start.Args...)...).Output()
	require.NoError(c.t, err, "%s", output)
	c.restoreService()
	processID := c.getProcessID(node)
	for range descriptorLimit + 100 {
		if socket, err := dialNode(c.addresses[node]); err == nil { // The node may refuse it.
			defer socket.Close()
		}
	}
	for range 3 {
		c.requireSuccess("PUT", c.getKeys(), c.getOtherNodes(node)...)
		c.requireExitCode(0, nil, "checkpoint")
	}
	var scrub scrubOutput
	c.requireExitCode(0, &scrub, "scrub", "--wait", "1m")
	assert.Zero(c.t, scrub.Repaired)
	c.runLocal("start all")
	assert.Equal(c.t, processID, c.getProcessID(node), "process of %s", node)
	c.waitUntilHealthy()
}

// runRandomDiskErrors mixes the faults of this file with crashes. Sectors go bad on one node only, so no data is destroyed.
func runRandomDiskErrors(c *cluster) {
	damagedNode := c.chooseNode()
	c.requireExitCode(0, nil, "checkpoint")
	for range 25 {
		nodes := c.chooseTargets("n", nodeCount, 1+c.random.IntN(4))
		targets := nodes + " " + c.chooseTargets("m", 3, c.random.IntN(3))
		c.runLocal("start all")
		c.runLocal(c.chooseOne(
			"sync-fail --files "+c.chooseOne("all", "log", "table")+c.chooseOne(" ", " --partial ", " --no-space ")+targets,
			"deny --path "+c.chooseOne("tables ", "log ", "identity ")+nodes,
			"deny --descriptors "+targets,
			"corrupt --cached --files table --sectors 5 --mode "+c.chooseOne("eio ", "flip ")+damagedNode,
			"allow all", "allow all", "evict-cache all", "kill "+targets, "power-cut --torn "+targets,
		))
		c.runLoadFor(100, 900)
	}
	c.runLocal("allow all")
	for range 2 { // A failure that is still pending occurs during these steps.
		c.runLocal("kill", c.chooseNode())
		c.restartUntilSuccess("checkpoint", "--wait", "5s")
	}
	c.restartUntilSuccess("scrub", "--wait", "20s")
}
