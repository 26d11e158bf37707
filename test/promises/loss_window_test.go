package promises

import "strings"

// runApprovalDuringIsolation approves a loss while the write set is only cut off, and still acknowledges the load's writes.
// checkLossReports then compares the report's decrees and times with those writes.
func runApprovalDuringIsolation(c *cluster) {
	id, replicas := c.choosePartition()
	c.createStaleCopy(id, replicas[0], "kill")
	c.runLocal("isolate", replicas[1], replicas[2], "--from", "metas,"+strings.Join(c.getOtherNodes(replicas[1:]...), ","))
	c.waitForState(id, "dead")
	c.runLocal("start", replicas[0])
	c.waitUntil("the report of the stale copy is approved", func() (bool, any) {
		diagnosis := c.getDiagnosis(id)
		return len(diagnosis.Survivors) == 1 && c.approveLoss(id, *diagnosis.Loss) != 1, diagnosis
	})
	c.record.Approvals[0].IsolatedNodes = replicas[1:]
	c.requireSuccess("GET", c.getKeys(id), replicas[0])
}
