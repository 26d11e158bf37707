package promises

import (
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scenarios of this file return a copy after the cluster has gone on without it.

// runFormerCopyOfUnreadBlock returns a replaced copy while nobody knows that a block is bad on all three replicas.
func runFormerCopyOfUnreadBlock(c *cluster) {
	id, replicas := c.choosePartition()
	formerNode, others := replicas[0], c.getOtherNodes(replicas[0])
	c.tableKeys = c.generateKeys(tableKeyPrefix, id, tableKeyCount)
	c.requireExitCode(0, nil, "checkpoint")
	defer c.suspendWrites(id)() // A write of the load would put the last write of the table beyond the former copy.
	c.requireSuccess("PUT", c.tableKeys, c.nodes...)
	if c.random.IntN(2) == 0 {
		c.requireExitCode(0, nil, "checkpoint")
	}
	c.runLocal("kill", formerNode)
	primary := c.waitForPartition(id, "is healthy without "+formerNode, func(partition partitionOutput) bool {
		return partition.State == "healthy" && !slices.Contains(partition.Replicas, formerNode)
	}).Primary
	c.requireExitCode(0, nil, "checkpoint")
	table := c.getLargestTable(primary, id)
	c.runLocal("power-cut nodes")
	c.waitUntilDown(c.nodes...)
	for _, node := range others {
		if _, found := c.listTables(node, id)[table]; found {
			c.damageTable(node, table)
		}
	}
	c.runLocal("start", c.chooseOne("nodes", strings.Join(others, " ")))
	c.waitUntilHealthy()
	c.runLocal("start nodes")
	c.runLoadFor(3000, 3000)
	c.restoreService()
}

// runApprovalOutlivesItsCopies destroys every copy that has applied the approval of a block. Whatever the operator then
// approves for the copy that still has the block, its keys stay absent.
func runApprovalOutlivesItsCopies(c *cluster) {
	block := c.createLostBlock(lostBlockOptions{holdsTable: true, isIdle: true})
	others := c.getOtherNodes(block.formerNode)
	c.approveLostBlock(block, others...)
	replicas := c.getPartitions("partitions")[block.partition].Replicas
	if c.random.IntN(2) == 0 { // The copy gets the log entries, and perhaps not the new table.
		c.runLocal("limit --bandwidth 10KB/s", block.formerNode)
		c.runLocal("start", block.formerNode)
		c.runLoadFor(500, 3000)
	}
	c.runLocal("kill", strings.Join(replicas, " "))
	c.runLocal("wipe", strings.Join(replicas, " "))
	c.removeFaultLimits(block.formerNode)
	c.approveUntilHealthy(nil)
}

// runExportOfDecommissionedNodes approves the loss of a whole partition whose disks are intact. Its writes must be in
// the offline export of those disks, and in the quarantine once the nodes start again.
func runExportOfDecommissionedNodes(c *cluster) {
	id, replicas := c.choosePartition()
	c.requireExitCode(0, nil, "checkpoint")
	defer c.suspendWrites(id)()
	c.requireSuccess("PUT", selectKeys(c.getKeys(id), 2, 0), c.nodes...)
	c.requireSuccess("GET", c.getKeys(id), c.nodes...)
	expected := map[string]string{}
	for _, op := range c.executeOnKeys(replicas[0], "GET", c.getKeys(id)) {
		require.Equal(c.t, succeeded, op.Outcome, "%+v", op)
		expected[op.Key] = op.Value
	}
	findMissingKey := func(writes []exportedWrite) string {
		values, decrees := map[string]string{}, map[string]uint64{}
		for _, write := range writes {
			if write.Partition == id && write.Decree >= decrees[write.Key] {
				values[write.Key], decrees[write.Key] = c.decodeExportedValue(write), write.Decree
			}
		}
		for key, value := range expected {
			if values[key] != value {
				return fmt.Sprintf("key %s has the exported value %q, expected %q", key, values[key], value)
			}
		}
		return ""
	}

	c.runLocal("power-cut --torn", strings.Join(replicas, " "))
	c.waitUntilDown(replicas...)
	c.requireExitCode(0, nil, append([]string{"decommission"}, replicas...)...)
	c.nodes = c.getOtherNodes(replicas...)
	c.approveAllLosses()
	c.waitUntilHealthy()
	assert.Empty(c.t, findMissingKey(c.exportDirectory(replicas[0])), "offline export of %s", replicas[0])
	c.runLocal("start all")
	c.waitUntil("the quarantine export has the last value of every key", func() (bool, any) {
		var export struct{ Writes []exportedWrite }
		if exitCode, output := c.runCommand(&export, "quarantine", "export", "--partition", fmt.Sprint(id)); exitCode != 0 {
			return false, output // A node has yet to register.
		}
		missing := findMissingKey(export.Writes)
		return missing == "", missing
	})
	c.waitForAlarm(replicas[0], "quarantine")
}
