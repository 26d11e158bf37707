package promises

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
)

// The scenarios of this file make a node slow or partly unreachable, while its process keeps running.

// impairment starts a fault of node, which lasts until endFault is called.
type impairment func(c *cluster, node string) (endFault func())

func newLimitFault(flags string) impairment {
	return func(c *cluster, node string) func() {
		c.runLocal("limit", flags, node)
		return func() { c.removeFaultLimits(node) }
	}
}

// startPauses pauses node for 2 s in every 3.
func (c *cluster) startPauses(node string) (endFault func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			assert.NoError(c.t, c.newCommand("local", "pause", node).Run())
			time.Sleep(2 * time.Second)
			assert.NoError(c.t, c.newCommand("local", "resume", node).Run())
		}
	})
	return func() { cancel(); worker.Wait() }
}

func (c *cluster) waitUntilEvicted(nodes ...string) {
	c.t.Helper()
	c.waitUntil("every partition is writable without "+strings.Join(nodes, " and "), func() (bool, any) {
		partitions := c.getPartitions("partitions")
		index := slices.IndexFunc(partitions, func(partition partitionOutput) bool {
			return partition.hasReplica(nodes...) || partition.State != "healthy" && partition.State != "degraded"
		})
		if index >= 0 {
			return false, partitions[index]
		}
		return len(partitions) > 0, "no answer"
	})
}

// newImpairedNode returns a scenario in which a node must lose its roles, be named, and rejoin once its fault ends.
// After a second eviction it is the only node up, and must not serve its stale copy.
func newImpairedNode(startFault impairment) func(*cluster) {
	return func(c *cluster) {
		id, replicas := c.choosePartition()
		node, others := replicas[0], c.getOtherNodes(replicas[0])
		runEviction := func(whileEvicted func()) {
			defer startFault(c, node)()
			c.waitForAlarm(node, "impaired")
			c.waitUntilEvicted(node)
			c.requireSuccess("PUT", c.getKeys(), others...)
			c.executeOnKeys(node, "GET", c.getKeys(id)[:20])
			whileEvicted()
		}
		runEviction(func() {})
		c.restoreService()
		runEviction(func() { c.runLocal("power-cut --torn", strings.Join(others, " ")) })
		c.requireUnproven(id, "only an evicted replica is up", node)
	}
}

// runAsymmetricCuts cuts one direction of the busiest primary's traffic. The node must lose its roles and stay out, and
// the clients of other nodes must get no UNKNOWN.
func runAsymmetricCuts(c *cluster) {
	for _, cut := range []string{"OTHERS --from NODE", "OTHERS metas --from NODE", "NODE --from nodes"} {
		id := c.record.getPartition(formatKey(0))
		fault := nodeFault{Node: c.waitForState(id, "healthy").Primary, From: c.getTime()}
		others := c.getOtherNodes(fault.Node)
		c.runLocal("isolate --one-way", strings.NewReplacer("OTHERS", strings.Join(others, " "), "NODE", fault.Node).Replace(cut))
		c.waitUntilEvicted(fault.Node)
		for range 10 {
			c.runLoadFor(400, 400)
			for _, partition := range c.getPartitions("partitions") {
				assert.NotContains(c.t, partition.Replicas, fault.Node, "replicas of partition %d during the cut %q", partition.ID, cut)
			}
		}
		c.restoreService()
		fault.To = c.getTime()
		c.record.SingleFaults = append(c.record.SingleFaults, fault)
	}
}

// runFaultsNearLeaseExpiry ends each pause or cut of a primary, alone or with the leader, between half a lease and five
// leases after its start. Readers poll that primary for keys that are written through another node meanwhile.
func runFaultsNearLeaseExpiry(c *cluster) {
	for range 10 {
		id := c.random.Uint64N(partitionCount)
		primary := c.waitForPartition(id, "has a primary", func(partition partitionOutput) bool { return partition.Primary != "" }).Primary
		writer, keys := c.chooseOne(c.getOtherNodes(primary)...), c.getKeys(id)[20:23]
		targets := primary + " " + c.chooseOne("", "", c.getStatus().Leader)
		fault := c.chooseOne("pause", "pause", "isolate", "isolate --from metas", "isolate --one-way")
		c.runLocal(fault, targets)
		var requests sync.WaitGroup
		for range 10 + c.random.IntN(90) {
			requests.Go(func() { c.executeOnKeys(writer, "PUT", keys) })
			requests.Go(func() { c.executeOnKeys(primary, "GET", keys) })
			time.Sleep(lease / 20)
		}
		if fault == "pause" {
			c.runLocal("resume", targets)
		}
		c.runLocal("heal")
		requests.Wait()
		c.runCommand(nil, "recover")
	}
}

// runUnreachableRebuildTarget requires the copies of a dead node to be replaced while another node reaches only the members.
func runUnreachableRebuildTarget(c *cluster) {
	c.requireExitCode(0, nil, "checkpoint")
	id, replicas := c.choosePartition()
	unreachableNode := c.chooseOne(c.getOtherNodes(replicas...)...)
	c.runLocal("isolate --from nodes", unreachableNode)
	c.runLoadFor(0, 1500)
	c.runLocal("kill", replicas[0])
	c.waitUntilReplaced(id, replicas[0], unreachableNode)
	c.waitUntilEvicted(replicas[0], unreachableNode)
	c.requireSuccess("PUT", c.getKeys(), c.getOtherNodes(replicas[0], unreachableNode)...)
}
