package promises

import (
	"fmt"
	"strings"
)

// runRandomDestruction destroys data on any number of nodes at once, and approves each report that remains with all
// nodes up. Whatever is lost must be inside an approved report, and approvals must always restore service.
func runRandomDestruction(c *cluster) {
	for range 3 {
		for _, node := range c.nodes { // Images, and copies at different ballots.
			c.runLocal("kill", node)
			c.saveImage(node)
			c.runLoadFor(0, 150)
			c.runLocal("start", node)
		}
		c.restoreService() // Every node has registered a later run than its image.
		c.runLocal("kill", c.chooseNode())
		c.runLoadFor(0, 1000)
		c.runLocal(c.chooseOne("kill", "power-cut --torn"), c.chooseOne("nodes", "all"))
		for _, node := range c.nodes {
			switch c.random.IntN(8) {
			case 0:
				c.runLocal("wipe", node)
			case 1:
				c.restoreImage(node)
			case 2, 3, 4, 5:
				c.runLocal("corrupt", node, "--sectors", c.chooseOne("2", "20", "200"),
					"--mode", c.chooseOne("flip", "zero", "misdirect", "eio"), "--files", c.chooseOne("all", "log", "table"))
			}
		}
		for _, index := range c.random.Perm(nodeCount) {
			c.runLocal("start metas", c.nodes[index])
			c.runLoadFor(0, 200)
		}
		c.approveUntilHealthy()
	}
}

func (c *cluster) approveUntilHealthy() {
	c.waitUntil("approvals make every partition healthy and undamaged", func() (bool, any) {
		c.runLocal("start all")
		c.runCommand(nil, "recover", "--wait", "2s")
		scrubExitCode, _ := c.runCommand(nil, "scrub", "--wait", "10s")
		diagnosed := c.getPartitions("diagnose")
		for _, partition := range diagnosed {
			if partition.Loss != nil {
				c.approveLoss(partition.ID, *partition.Loss)
			}
		}
		counts := c.getStatus().Partitions
		return len(diagnosed) == 0 && scrubExitCode == 0 && counts["healthy"] == partitionCount,
			fmt.Sprint(counts, " diagnosed: ", len(diagnosed), " scrub exit code: ", scrubExitCode)
	})
}

// runMetadataLossWithGoneNode starts the nodes while the metadata service is empty, and rebuilds it without one node.
func runMetadataLossWithGoneNode(c *cluster) {
	goneNode := c.chooseNode()
	survivors := c.getOtherNodes(goneNode)
	c.runLocal("power-cut --torn all")
	c.runLocal("wipe metas")
	c.runLocal("start metas", strings.Join(survivors, " "))
	c.rebuildMetadata("--gone", goneNode)
	c.approveAllLosses()
	for _, node := range survivors {
		c.requireSuccess("GET", c.getKeys()[:50], node)
	}
}
