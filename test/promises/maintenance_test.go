package promises

import (
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runRollingRestart drains and restarts every node without waiting for its catch-up. Only drain keeps the partitions
// writable, so no request through another node may be refused or fail.
func runRollingRestart(c *cluster) {
	start := c.getTime()
	outages := map[string]refusalWindow{}
	for _, index := range c.random.Perm(nodeCount) {
		node := c.nodes[index]
		c.requireExitCode(0, nil, "drain", node, "--wait", "1m")
		// The previous node is draining until it registers, and a drain that shares no partition with it does not wait for that.
		c.waitUntil("status names exactly "+node+" as draining", func() (bool, any) {
			var draining []string
			for _, listed := range c.getStatus().Nodes {
				if listed.Draining {
					draining = append(draining, listed.Name)
				}
			}
			return slices.Equal(draining, []string{node}), draining
		})
		stopTime := c.getTime()
		c.runLocal(c.chooseOne("stop", "kill"), node)
		c.runLoadFor(100, 600)
		c.runLocal("start", node)
		outages[node] = refusalWindow{From: stopTime, To: c.getTime()}
	}
	c.waitUntilHealthy()
	c.runLoadFor(1000, 1000)
	c.stopLoad()
	failures := filterOperations(c.record.Operations, func(op operation) bool {
		outage := outages[op.Node]
		overlapsOutage := op.Return > outage.From && op.Call < outage.To
		return op.Call > start && op.Outcome != succeeded && !overlapsOutage
	})
	assert.Empty(c.t, failures[:min(len(failures), 4)], "of %d failures outside the outage of the client's node", len(failures))
}

// newUpgrade returns a scenario that ends all processes of the previous binary with localCommand, when they have
// tables and logs, and continues with the current binary.
func newUpgrade(localCommand string) func(*cluster) {
	return func(c *cluster) {
		c.runLocal("kill", c.chooseNode())
		c.runLoadFor(1000, 1500)
		c.restoreService()
		c.requireExitCode(0, nil, "checkpoint")
		c.runLoadFor(1000, 1500)
		c.runLocal(localCommand, "all")
		c.binary = c.currentBinary
		c.restoreService()
		c.requireExitCode(0, nil, "scrub", "--wait", "1m")
	}
}

// runUpgradeWithFaults fails processes while both binaries run, rolls all of them back, and then completes the upgrade.
func runUpgradeWithFaults(c *cluster) {
	id := c.startMergeLoad()
	previous := c.binary
	restartWith := func(binary, fault, targets string) {
		c.binary = binary
		c.runLocal(fault, targets)
		c.runLoadFor(0, 2000)
		c.restoreService()
	}
	for _, targets := range []string{"m0 r0", "m1 m2 r1", "r2 r3"} {
		restartWith(c.currentBinary, c.chooseOne("stop", "kill", "power-cut --torn"), targets)
	}
	restartWith(previous, c.chooseOne("stop", "kill"), "all")
	restartWith(c.currentBinary, "power-cut --torn", "all")
	require.Equal(c.t, 5, c.getStatus().ClusterVersion, "cluster version before upgrade finalize")
	c.restartUntilSuccess("upgrade", "finalize")
	require.Equal(c.t, 6, c.getStatus().ClusterVersion, "cluster version after upgrade finalize")
	c.requireExitCode(0, nil, "settings", "set", "lease=400ms", "replace_lone_after=5s", "mark_holders=3")
	c.recoverFromLoneSurvivor(id, c.chooseOne(c.waitForState(id, "healthy").Replicas...))
}

// runPacedDecommission decommissions a node, and interrupts the paced rebuild with a power cut. Afterwards, the
// remaining nodes must hold three copies of every partition without the disk of the decommissioned node.
func runPacedDecommission(c *cluster) {
	c.requireExitCode(0, nil, "checkpoint")
	c.requireExitCode(0, nil, "rebuild", "set", "--rate", "20KB/s")
	_, replicas := c.choosePartition()
	node := replicas[0]
	remainingNodes := c.getOtherNodes(node)
	c.requireExitCode(0, nil, "rebuild", "pause")
	c.requireExitCode(0, nil, "decommission", node)
	c.runLoadFor(1000, 1000)
	c.requireSuccess("PUT", c.getKeys(), remainingNodes...)
	// The documented procedure stops the node as soon as every partition is healthy.
	assert.Less(c.t, c.getStatus().Partitions["healthy"], partitionCount, "healthy partitions while %s is still a replica", node)
	c.requireExitCode(0, nil, "rebuild", "resume")
	c.runLoadFor(300, 800)
	c.runCommand(nil, "rebuild", "status")
	c.runLocal("power-cut --torn", c.chooseOne(remainingNodes...), c.getStatus().Leader)
	c.runLocal("start all")
	c.waitUntilHealthy()
	for id := range uint64(partitionCount) {
		c.waitForPartition(id, "is healthy without "+node, func(partition partitionOutput) bool {
			return partition.State == "healthy" && !slices.Contains(partition.Replicas, node)
		})
	}
	c.runLocal("kill", node)
	c.runLocal("wipe", node)
	c.nodes = remainingNodes
}

// runHangupSignal requires every server to keep running after SIGHUP.
func runHangupSignal(c *cluster) {
	processIDs := map[string]string{}
	for _, process := range append([]string{"m0", "m1", "m2"}, c.nodes...) {
		processIDs[process] = c.getProcessID(process)
		processID, err := strconv.Atoi(strings.Fields(processIDs[process])[0])
		require.NoError(c.t, err)
		require.Greater(c.t, processID, 1, "process ID of %s", process)
		require.NoError(c.t, syscall.Kill(processID, syscall.SIGHUP))
	}
	c.runLoadFor(1000, 1000)
	c.runLocal("start all")
	for process, processID := range processIDs {
		assert.Equal(c.t, processID, c.getProcessID(process), "process of %s", process)
	}
}
