package promises

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *cluster) startArchive() {
	c.createStore()
	c.requireExitCode(0, nil, "settings", "set", "archive="+c.getArchiveURL())
	c.requireExitCode(0, nil, "archive", "sync")
}

// waitForArchive waits until the archive has every earlier write. Unlike a sync, it causes no upload of a table.
func (c *cluster) waitForArchive() {
	const reportAge = 2 * time.Second
	start := time.Now()
	c.waitUntil("the lag of the archive is below the time since the last write", func() (bool, any) {
		var status struct {
			LagSeconds float64 `json:"lag_seconds"`
		}
		elapsed := time.Since(start) - reportAge
		c.requireExitCode(0, &status, "archive", "status", "--brief")
		return status.LagSeconds < elapsed.Seconds(), status
	})
}

// destroyNodes wipes nodes, and starts them again or leaves them down.
func (c *cluster) destroyNodes(nodes []string) {
	c.runLocal("kill", strings.Join(nodes, " "))
	c.waitUntilDown(nodes...)
	c.runLocal("wipe", strings.Join(nodes, " "))
	if c.random.IntN(2) == 0 {
		c.runLocal("start all")
	}
}

// runBlocksFromArchive damages two tables on every copy. Only the older one is certain to be uploaded.
func runBlocksFromArchive(c *cluster) {
	id := c.random.Uint64N(partitionCount)
	c.startTableKeyLoad(id)
	c.requireSuccess("PUT", c.tableKeys, c.nodes...)
	c.requireExitCode(0, nil, "checkpoint")
	c.startArchive()
	c.requireSuccess("PUT", selectKeys(c.tableKeys, 5, 0), c.nodes...)
	c.requireSuccess("DEL", selectKeys(c.tableKeys, 20, 1), c.nodes...)
	c.requireExitCode(0, nil, "checkpoint")
	c.waitForArchive()
	c.runLocal("stop nodes")
	c.waitUntilDown(c.nodes...)
	for _, node := range c.nodes {
		for name, size := range c.listTables(node, id) {
			if size > 2*damagedBlockIndex*tableBlockSize {
				c.damageTable(node, name)
			}
		}
	}
	c.restoreService()
	c.waitUntil("no block is lost", func() (bool, any) { return c.runScrub(nil) == 0, nil })
}

// runSealFromArchive destroys every copy of a read-only partition, which must return without an approval.
func runSealFromArchive(c *cluster) {
	c.startArchive()
	c.runLoadFor(500, 1500)
	id, replicas := c.choosePartition()
	c.requireExitCode(0, nil, "rebuild", "pause")
	c.runLocal("kill", strings.Join(c.getOtherNodes(replicas[0]), " "))
	c.waitForState(id, "read_only")
	c.waitForArchive()
	c.destroyNodes(replicas)
	c.runLocal("start", strings.Join(c.getOtherNodes(replicas...), " "))
	c.requireExitCode(0, nil, "rebuild", "resume")
	c.requireExitCode(0, nil, "recover", "--partition", fmt.Sprint(id), "--wait", "1m")
	c.requireSuccess("GET", c.getKeys(id), c.getOtherNodes(replicas...)...)
	c.runLocal("start all")
	c.runCommand(nil, "recover", "--wait", "3s")
	for _, other := range c.getPartitions("diagnose") { // Other partitions may have had the same copies.
		if other.Loss != nil && other.ID != id {
			require.Zero(c.t, c.approveLoss(other.ID, *other.Loss))
		}
	}
}

// runApprovalFromArchive destroys every copy under load. The report must start after the writes that a sync has archived.
func runApprovalFromArchive(c *cluster) {
	c.startArchive()
	id, _ := c.choosePartition()
	writeTime := time.Now()
	c.requireSuccess("PUT", c.getKeys(id), c.nodes...)
	c.requireExitCode(0, nil, "archive", "sync")
	c.runLoadFor(500, 2500)
	c.runLocal("power-cut --torn nodes")
	c.waitUntilDown(c.nodes...)
	replicas := c.getPartition(id).Copies
	c.destroyNodes(replicas)
	c.runLocal("start", strings.Join(c.getOtherNodes(replicas...), " "))
	c.waitUntil("the report includes the archive", func() (bool, any) {
		diagnosis := c.getDiagnosis(id)
		return strings.Contains(diagnosis.Reason, "the archive reaches"), diagnosis
	})
	loss := *c.getDiagnosis(id).Loss
	require.True(c.t, loss.FromTime.After(writeTime), "the loss starts at %v, before the archived write at %v", loss.FromTime, writeTime)
	c.approveLoss(id, loss)
	c.requireSuccess("GET", c.getKeys(id), c.getOtherNodes(replicas...)...)
	c.runLocal("start all")
	c.approveAllLosses()
}
