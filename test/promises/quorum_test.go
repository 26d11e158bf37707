package promises

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scenarios of this file fail metadata members together with nodes.

// requireProvisionalReports requires status and diagnose to name downMembers, and to offer no approval.
func (c *cluster) requireProvisionalReports(downMembers []string) {
	c.waitUntil("status is provisional", func() (bool, any) {
		status := c.getStatus()
		return status.Provisional, status.Metadata
	})
	var status statusOutput
	c.requireExitCode(0, &status, "status")
	assert.False(c.t, status.Metadata.Quorum, "metadata.quorum")
	assert.ElementsMatch(c.t, downMembers, status.Metadata.WaitingFor, "metadata.waiting_for")
	var diagnosis struct {
		Provisional bool
		Partitions  []partitionOutput
	}
	c.requireExitCode(3, &diagnosis, "diagnose")
	assert.True(c.t, diagnosis.Provisional, "provisional of diagnose")
	for _, partition := range diagnosis.Partitions {
		if partition.Loss != nil {
			assert.Empty(c.t, partition.Loss.Token, "token of the provisional report of partition %d", partition.ID)
		}
	}
}

// runQuorumLoss requires service without a quorum until the isolation timeout, and none after it. A node fails in between.
func runQuorumLoss(c *cluster) {
	c.waitForMarkHolders()
	members, fault := c.chooseTargets("m", 3, 2+c.random.IntN(2)), c.chooseOne("pause", "power-cut --torn")
	c.runLocal(fault, members)
	expiry := c.getTime() + isolationTimeout
	c.runLoadFor(1000, 1000)
	for _, command := range []string{"PUT", "GET"} {
		for _, op := range c.executeOnKeys(c.chooseNode(), command, c.getKeys()[:100]) {
			require.Equal(c.t, succeeded, op.Outcome, "without a quorum: %+v", op)
		}
	}
	failedNode := c.chooseNode()
	c.runLocal("power-cut --torn", failedNode)
	c.requireProvisionalReports(strings.Fields(members))
	c.runLocal("start", failedNode)
	time.Sleep(expiry - c.getTime())
	c.closeWindowAfterProbes(refusalWindow{From: expiry, Reason: "no quorum for the isolation timeout"}, c.getOtherNodes(failedNode)[0])
	assert.Equal(c.t, partitionCount, c.getStatus().Partitions["dead"], "dead partitions after the isolation timeout")
	for _, node := range c.nodes {
		c.closeWindow(refusalWindow{Node: node, From: expiry, Reason: "no quorum for the isolation timeout"})
	}
	if fault == "pause" {
		c.runLocal("resume", members)
	}
}

// runOutageWithoutQuorum returns one member and most nodes from a power cut. Nothing may serve before a second member
// starts, and no provisional recovery point may be below an acknowledged write.
func runOutageWithoutQuorum(c *cluster) {
	c.waitForMarkHolders()
	members, liveNodes := strings.Fields(c.chooseTargets("m", 3, 3)), strings.Fields(c.chooseTargets("n", nodeCount, 5))
	c.runLocal("power-cut --torn all")
	start := c.getTime()
	c.runLocal("start", members[0], strings.Join(liveNodes, " "))
	c.requireProvisionalReports(members[1:])
	c.closeWindowAfterProbes(refusalWindow{From: start, Reason: "no quorum since the power cut"}, liveNodes[0])
	proven := slices.DeleteFunc(c.getPartitions("diagnose"), func(partition partitionOutput) bool { return partition.Verdict != "proven" })
	require.NotEmpty(c.t, proven, "partitions that the provisional diagnosis proves")
	for _, node := range liveNodes {
		c.closeWindow(refusalWindow{Node: node, From: start, Reason: "no quorum since the power cut"})
	}
	for _, partition := range proven {
		assert.GreaterOrEqual(c.t, partition.RecoveryPoint.Decree, c.getLastAcknowledgedDecree(partition.ID),
			"provisional recovery point of partition %d", partition.ID)
	}
	c.runLocal("start", members[1])
	for _, partition := range proven {
		c.requireExitCode(0, nil, "recover", "--partition", fmt.Sprint(partition.ID), "--wait", "1m")
		c.requireSuccess("GET", c.getKeys(partition.ID), liveNodes...)
	}
}

// runLeaderInMinority cuts the metadata leader and one or two replicas off from all other processes. Clients use both sides.
func runLeaderInMinority(c *cluster) {
	for _, replicaCount := range []int{1, 2} {
		id := c.random.Uint64N(partitionCount)
		minority, leader := c.waitForState(id, "healthy").Replicas[:replicaCount], c.getStatus().Leader
		majority := c.getOtherNodes(minority...)
		followers := slices.DeleteFunc([]string{"m0", "m1", "m2"}, func(member string) bool { return member == leader })
		c.runLocal("isolate", leader, strings.Join(minority, " "), "--from", strings.Join(slices.Concat(majority, followers), ","))
		c.requireSuccess("PUT", c.getKeys(id), majority...)
		for _, node := range minority {
			c.executeOnKeys(node, "GET", c.getKeys(id)[:20])
		}
		c.restoreService()
	}
}

// runZoneLoss requires every partition to keep two replicas without each zone and its member.
func runZoneLoss(c *cluster) {
	c.requireExitCode(0, nil, "rebuild", "pause") // A new copy would hide two copies in one zone.
	for _, zone := range strings.Fields(c.chooseTargets("z", 3, 3)) {
		c.runLocal("pause", zone) // The machines reset no connection.
		c.waitUntil("every partition is degraded", func() (bool, any) {
			counts := c.getStatus().Partitions
			return counts["degraded"] == partitionCount, counts
		})
		c.runLocal("power-cut --torn", zone)
		c.requireSuccess("GET", c.getKeys(), c.nodes...)
		c.requireSuccess("PUT", c.getKeys(), c.nodes...)
		c.restoreService()
	}
}
