package upgrade

import (
	"fmt"
	"slices"
	"syscall"
)

// verifyApprovalUnderOldMembers continues partition 0 from a stale copy, while only the members run the old program.
func (c *rollingCluster) verifyApprovalUnderOldMembers() {
	c.waitForSuccess("settings set isolation_timeout=5s replace_lone_after=1s")
	c.restartProcesses(c.newBinary, slices.DeleteFunc(c.listProcesses(), func(name string) bool { return !isNode(name) })...)
	replicas := c.getPartitions("partitions")[0].Replicas
	c.endProcess(replicas[0], syscall.SIGKILL)
	c.overwriteKeys()
	for _, name := range replicas[1:] {
		c.endProcess(name, syscall.SIGKILL)
	}
	c.startProcess(c.newBinary, replicas[0], c.sharedMemoryDirectory)
	c.waitForProcess(replicas[0])
	c.waitUntil("the loss of partition 0 is approved", func() string {
		if diagnosed := c.getPartitions("diagnose --partition 0"); len(diagnosed) == 1 && diagnosed[0].Loss != nil {
			c.runCommand(nil, formatApproval(diagnosed[0])+" --wait 100ms")
		}
		var history struct{ Approvals []any }
		_, output := c.runCommand(&history, "history --partition 0")
		return describeUnless(len(history.Approvals) > 0, output)
	})
	isOpen := func() bool {
		partitions := c.getPartitions("partitions")
		return len(partitions) > 0 && slices.Contains([]string{"degraded", "healthy"}, partitions[0].State)
	}
	c.waitUntil("partition 0 is open", func() string { return describeUnless(isOpen(), fmt.Sprint(c.getPartitions("diagnose --partition 0"))) })
}
