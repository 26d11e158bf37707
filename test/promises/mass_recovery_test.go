package promises

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// massRecoveryCount is the number of recovering partitions from which the leader defers third copies.
const massRecoveryCount = 256

func (s statusOutput) getWritableCount() int {
	return s.Partitions["healthy"] + s.Partitions["degraded"]
}

func (s statusOutput) getAliveCount() (count int) {
	for _, node := range s.Nodes {
		if node.Alive {
			count++
		}
	}
	return count
}

// runMassRecovery cuts the power of most nodes, and injects a second fault in each stage of their recovery. Slow
// disks make the stages long enough for that. It ends during the handoffs to the preferred primaries.
func runMassRecovery(c *cluster) {
	total := int(c.record.PartitionCount)
	for _, hasReachedStage := range []func(outage, current statusOutput) bool{
		func(_, current statusOutput) bool { return current.getAliveCount() >= nodeCount-2 },
		func(outage, current statusOutput) bool { return current.Partitions["dead"] < outage.Partitions["dead"] },
		func(outage, current statusOutput) bool { return current.getWritableCount() > outage.getWritableCount() },
	} {
		nodes := strings.Fields(c.chooseTargets("n", nodeCount, nodeCount-1))
		c.runLocal("limit --disk-latency 40ms all")
		c.runLocal("power-cut --torn", strings.Join(nodes, " "))
		var outage statusOutput
		c.waitUntil("the outage is detected", func() (bool, any) {
			outage = c.getStatus()
			return outage.getAliveCount() == 1 && outage.Partitions["dead"] > massRecoveryCount, outage.Partitions
		})
		tool := c.newCommand("recover", "--wait", "1m")
		if c.mode == "manual" {
			require.NoError(c.t, tool.Start())
		}
		// The second wave returns copies of partitions that already have two assemblers.
		c.runLocal("start", strings.Join(nodes[:5], " "))
		c.runLoadFor(0, 300)
		c.runLocal("start nodes")
		current := c.getStatus()
		for deadline := time.Now().Add(conditionTimeout); current.Leader == "" || !hasReachedStage(outage, current); current = c.getStatus() {
			require.True(c.t, time.Now().Before(deadline), "the recovery has stalled at %v", current.Partitions)
		}
		targets := c.chooseOne(c.chooseOne(nodes...), current.Leader, current.Leader+" "+c.chooseOne(nodes...))
		c.runLocal(c.chooseOne("kill", "power-cut --torn"), targets)
		c.t.Log("second fault of", targets, "at", current.Partitions)
		require.Less(c.t, current.Partitions["healthy"], total, "healthy partitions before the second fault")
		c.runLoadFor(500, 2500)
		if c.mode == "manual" {
			_ = tool.Process.Kill() // The tool may have exited already.
			_ = tool.Wait()
		}
		c.removeFaultLimits("all")
		c.restoreService()
	}
	// On a slow machine, the handoffs may have finished during restoreService.
	expectedCount := min(total, c.countPreferredPrimaries()+4*nodeCount+1)
	c.waitUntil(fmt.Sprint(expectedCount, " partitions have their preferred primary"), func() (bool, any) {
		count := c.countPreferredPrimaries()
		return count >= expectedCount, count
	})
	c.runLocal("power-cut --torn", c.chooseNode(), c.getStatus().Leader)
}

// countPreferredPrimaries counts the healthy partitions whose primary is their first copy.
func (c *cluster) countPreferredPrimaries() (count int) {
	for _, partition := range c.getPartitions("partitions") {
		if partition.State == "healthy" && partition.Primary == partition.Copies[0] {
			count++
		}
	}
	return count
}
