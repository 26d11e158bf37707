package promises

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scenarios of this file leave only copies up that lack the end of their partition's history, and do not know it.

// runGoneNodesWithLaterHistory rebuilds the metadata from a partition's former write set. An approval has moved the
// partition to three other nodes, which are named in --gone and return before any further approval.
func runGoneNodesWithLaterHistory(c *cluster) {
	id, formerNodes := c.choosePartition()
	c.runLocal("power-cut --torn", strings.Join(formerNodes, " "))
	c.waitUntilDown(formerNodes...)
	c.requireExitCode(0, nil, append([]string{"decommission"}, formerNodes...)...)
	c.nodes = c.getOtherNodes(formerNodes...)
	c.approveAllLosses()
	c.waitUntilHealthy()
	c.requireSuccess("PUT", c.getKeys(id), c.nodes...)
	goneNodes := c.waitForState(id, "healthy").Replicas
	c.runLocal("power-cut --torn all")
	window := refusalWindow{Partition: id, From: c.getTime(), Reason: "the write set after the approval is down"}
	c.runLocal("wipe metas")
	liveNodes := slices.Concat(c.getOtherNodes(goneNodes...), formerNodes)
	c.runLocal("start metas", strings.Join(liveNodes, " "))
	c.rebuildMetadata("--force", "--gone", strings.Join(goneNodes, ","))
	c.requireExitCode(3, nil, "recover", "--wait", "3s")
	c.closeWindowAfterProbes(window, liveNodes[0])
	c.runLocal("start all")
	c.rebuildMetadata()
	c.restartUntilSuccess("status")
}

// runLostCatalogs deletes the newest segments of two copies after a power cut, and zeroes the catalogs that list them.
func runLostCatalogs(c *cluster) {
	id, replicas := c.choosePartition()
	c.waitForMarkHolders()
	c.requireSuccess("PUT", c.getKeys(id), c.nodes...)
	c.runLocal("power-cut nodes")
	window := refusalWindow{Partition: id, From: c.getTime(), Reason: "both copies that are up have lost their newest segments"}
	for _, node := range replicas[:2] {
		catalog := c.getDataPath(node, "log", "catalog")
		size := len(c.readFile(catalog))
		c.applyMistake(deleteFile, node, append(selectNewestSegments(c, node, id), "log/catalog"))
		require.NoError(c.t, os.WriteFile(catalog, make([]byte, size), 0o600))
	}
	c.runLocal("start", strings.Join(c.getOtherNodes(replicas[2]), " "))
	c.runLoadFor(3000, 3000)
	c.requireExitCode(3, nil, "recover", "--partition", fmt.Sprint(id))
	c.closeWindowAfterProbes(window, c.getOtherNodes(replicas...)[0])
	c.runLocal("kill", replicas[0], replicas[1])
	for _, node := range replicas[:2] { // A node may have refused to start.
		require.NoError(c.t, os.WriteFile(c.getDataPath(node, "accept-lost-files"), nil, 0o600))
	}
}

// runContradiction has two disks of a write set lose acknowledged writes, which is outside the fault model. The return
// of the third copy must stop the partition until an approval, also across a power cut. The record omits those writes.
func runContradiction(c *cluster) {
	id, replicas := c.choosePartition()
	c.stopLoad()
	c.runLoadFor(4000, 4000) // The disks must lose no write of the load.
	keys, start, operationCount := c.generateKeys("contradicted:", id, 20), c.getTime(), len(c.record.Operations)
	c.requireSuccess("PUT", keys[1:], c.nodes...)
	lastDecree := c.getLastAcknowledgedDecree(id)
	c.requireSuccess("PUT", keys[:1], c.nodes...) // Every copy now knows the other writes to be committed.
	c.record.Operations = c.record.Operations[:operationCount]
	c.runLocal("pause nodes")
	c.cutPowerWithLostSyncs(replicas[0]+" "+replicas[1], start)
	c.runLocal("power-cut nodes")
	c.waitUntilDown(c.nodes...)
	c.runLocal("start", strings.Join(c.getOtherNodes(replicas[2]), " "))
	c.requireExitCode(0, nil, "recover", "--partition", fmt.Sprint(id), "--wait", "1m")
	c.requireSuccess("PUT", c.getKeys(id), replicas[0])
	c.stopLoad = c.startLoad(true)

	var loss *lossReport
	for _, command := range []string{"start " + replicas[2], "power-cut --torn all"} {
		c.runLocal(command)
		c.runLocal("start all")
		c.waitUntil("the loss report names the lost keys", func() (bool, any) {
			c.runCommand(nil, "recover")
			diagnosed := c.getPartitions("diagnose", "--partition", fmt.Sprint(id))
			if len(diagnosed) != 1 || diagnosed[0].Loss == nil {
				return false, diagnosed
			}
			loss = diagnosed[0].Loss
			return slices.Contains(loss.Keys, keys[1]), loss
		})
		assert.Subset(c.t, loss.Keys, keys[1:])
		assert.GreaterOrEqual(c.t, loss.LastDecree, lastDecree)
		c.closeWindowAfterProbes(refusalWindow{Partition: id, From: c.getTime() + lease, Reason: "a copy contradicts the history"}, replicas[0])
	}
	c.requireExitCode(0, nil, "recover", "--partition", fmt.Sprint(id), "--accept-loss", loss.Token)
	var export struct{ Writes []exportedWrite }
	c.requireExitCode(0, &export, "quarantine", "export", "--partition", fmt.Sprint(id))
	for _, key := range keys {
		assert.True(c.t, slices.ContainsFunc(export.Writes, func(write exportedWrite) bool { return write.Key == key }),
			"the quarantine lacks key %s", key)
	}
}

// runSecondBootstrap starts the members and two nodes on empty mount points. A bootstrap must be refused while the other
// nodes are down, and when they are up with their data.
func runSecondBootstrap(c *cluster) {
	emptyNodes := strings.Fields(c.chooseTargets("n", nodeCount, 2))
	c.runLocal("power-cut --torn all")
	window := refusalWindow{Node: emptyNodes[0], From: c.getTime(), Reason: "every member runs on an empty directory"}
	mountDisks := c.startOnEmptyDirectories(append([]string{"m0", "m1", "m2"}, emptyNodes...)...)
	for _, command := range []string{"kill", "start"} {
		c.runLocal(command, strings.Join(c.getOtherNodes(emptyNodes...), " "))
		c.requireExitCode(1, nil, "bootstrap")
	}
	c.executeOnKeys(emptyNodes[0], "GET", c.getKeys()[:30])
	c.closeWindow(window)
	mountDisks()
}
