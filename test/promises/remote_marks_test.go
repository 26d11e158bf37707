package promises

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// runLoneSurvivorOfPowerCut requires a partition to be rebuilt from one copy without an approval.
func runLoneSurvivorOfPowerCut(c *cluster) {
	id, replicas := c.choosePartition()
	c.waitForOutsideHolder(replicas[0], replicas)
	c.runLocal("power-cut --torn all")
	c.runLocal("wipe", replicas[1], replicas[2])
	c.runLocal("start metas", strings.Join(c.getOtherNodes(replicas[1:]...), " "))
	c.requireExitCode(0, nil, "recover", "--partition", fmt.Sprint(id), "--wait", "1m")
	c.requireSuccess("GET", c.getKeys(id), replicas[0])
}

func runLoneSurvivorBelowItsMark(c *cluster) {
	id, replicas := c.choosePartition()
	c.waitForOutsideHolder(replicas[0], replicas)
	c.requireSuccess("PUT", c.getKeys(id), c.nodes...)
	c.runLocal("pause nodes")
	c.runLocal("power-cut --torn --lose-synced 1s", replicas[0])
	c.runLocal("power-cut --torn nodes")
	c.requireUnproven(id, "the only copy that is up has lost synced writes", c.getOtherNodes(replicas[1:]...)...)
	c.waitForAlarm(replicas[0], "remote mark")
}

// waitForMarkHolders exceeds the second in which a run of a node gets its holders. A scenario that needs one also calls waitForOutsideHolder.
func (c *cluster) waitForMarkHolders() { c.runLoadFor(2500, 3000) }

// waitForOutsideHolder waits until node has kept a mark holder that is not one of replicas for a lease, with all partitions healthy.
// A holder that stores no mark is dropped in half that time. A stall of the machine can drop every holder for 10 s, so
// TestNodeGetsAHolderWithinASecond checks the documented delays, in simulated time.
func (c *cluster) waitForOutsideHolder(node string, replicas []string) {
	var listedSince map[string]time.Duration
	c.waitUntil(fmt.Sprint(node, " has a mark holder outside ", replicas), func() (bool, any) {
		requestTime, previous := c.getTime(), listedSince
		status := c.getStatus()
		listedSince = map[string]time.Duration{}
		if status.Partitions["healthy"] != int(c.record.PartitionCount) {
			return false, status.Partitions
		}
		holders := status.Nodes[slices.Index(c.nodes, node)].MarkHolders
		for _, holder := range holders {
			listedSince[holder] = cmp.Or(previous[holder], c.getTime())
		}
		return slices.ContainsFunc(holders, func(holder string) bool {
			return !slices.Contains(replicas, holder) && requestTime-listedSince[holder] >= lease
		}), holders
	})
}

// cutPowerWithLostSyncs cuts the power of node, whose disk loses at least what it has synced since the record time start.
func (c *cluster) cutPowerWithLostSyncs(node string, start time.Duration) {
	const launchDelay, maxDuration = time.Second, 10 * time.Second
	c.runLocal("power-cut --torn --lose-synced", min(c.getTime()-start+launchDelay, maxDuration).String(), node)
}

// loseAcknowledgedWrites writes the partition through liveNodes, and cuts their power. The disk of lyingNode loses those writes.
func (c *cluster) loseAcknowledgedWrites(id uint64, lyingNode string, liveNodes ...string) {
	start := c.getTime()
	c.requireSuccess("PUT", c.getKeys(id), liveNodes...)
	c.runLocal("pause", strings.Join(liveNodes, " "))
	c.cutPowerWithLostSyncs(lyingNode, start)
	c.runLocal("power-cut --torn", strings.Join(liveNodes, " "))
}

// findMarkHolders returns the holders of survivor outside the partition's write set. It starts survivor, while no other node answers.
func (c *cluster) findMarkHolders(id uint64, survivor string) (holders []string) {
	c.runLocal("start", survivor)
	c.waitUntil("mark_proofs names a holder of "+survivor, func() (bool, any) {
		diagnosed := c.getPartitions("diagnose", "--partition", fmt.Sprint(id))
		if len(diagnosed) == 1 && len(diagnosed[0].Survivors) == 1 && diagnosed[0].Survivors[0].Node == survivor {
			holders = slices.Concat(diagnosed[0].MarkProofs...)
		}
		return len(holders) > 0, diagnosed
	})
	return holders
}

// recoverFromLoneSurvivor cuts all power, and leaves the other replicas of the partition down. The partition must be
// sealed by the rule remote_mark, and then accept writes. It returns the nodes that are down.
func (c *cluster) recoverFromLoneSurvivor(id uint64, survivor string) (downNodes []string) {
	c.waitForMarkHolders()
	c.waitUntil("no copy moves during the wait for a mark holder", func() (bool, any) {
		replicas := c.waitForState(id, "healthy").Replicas
		if !slices.Contains(replicas, survivor) { // The balancer has moved the copy of survivor.
			survivor = replicas[0]
		}
		downNodes = slices.DeleteFunc(slices.Clone(replicas), func(node string) bool { return node == survivor })
		c.waitForOutsideHolder(survivor, downNodes)
		return slices.Equal(replicas, c.getPartition(id).Replicas), replicas
	})
	c.runLocal("power-cut --torn all")
	start := c.getTime()
	c.runLocal("start metas", strings.Join(c.getOtherNodes(downNodes...), " "))
	c.requireExitCode(0, nil, "recover", "--partition", fmt.Sprint(id), "--wait", "1m")
	c.requireSuccess("GET", c.getKeys(id), survivor)
	c.recordSeals()
	index := slices.IndexFunc(c.record.Seals, func(sealed seal) bool { return sealed.Partition == id && sealed.Time > start })
	require.NotEqual(c.t, -1, index, "index of a seal of partition %d after the power cut", id)
	require.Equal(c.t, "remote_mark", c.record.Seals[index].Rule)
	c.requireSuccess("PUT", selectKeys(c.getKeys(id), 4, c.random.IntN(4)), survivor)
	return downNodes
}

// runSuccessiveLoneSurvivors passes a partition through three lone survivors, and wipes the other copies each time.
func runSuccessiveLoneSurvivors(c *cluster) {
	id, _ := c.choosePartition()
	survivor := ""
	for range 3 {
		survivor = c.chooseOne(slices.DeleteFunc(c.waitForState(id, "healthy").Replicas, func(node string) bool { return node == survivor })...)
		c.runLocal("wipe", strings.Join(c.recoverFromLoneSurvivor(id, survivor), " "))
		c.restoreService()
	}
}

// runRepeatedPowerCutsOfLoneSurvivor cuts the power again before the seal, while one copy serves reads, during the second
// copy and after the first writes. The old copies return last.
func runRepeatedPowerCutsOfLoneSurvivor(c *cluster) {
	id, replicas := c.choosePartition()
	liveNodes := c.getOtherNodes(replicas[1:]...)
	c.waitForMarkHolders()
	c.runLocal("power-cut --torn all")
	for _, milliseconds := range []int{500, 2500, 5000, 8000} {
		c.runLocal("start metas", strings.Join(liveNodes, " "))
		c.runLoadFor(milliseconds, milliseconds+1500)
		c.runCommand(nil, "recover")
		c.executeOnKeys(replicas[0], "GET", c.getKeys(id))
		c.executeOnKeys(replicas[0], "PUT", selectKeys(c.getKeys(id), 4, c.random.IntN(4)))
		c.runLocal("power-cut --torn", c.chooseOne("all", "nodes", replicas[0]))
	}
	c.runLocal("power-cut --torn nodes")
	c.runLocal("start metas", replicas[1], replicas[2])
	c.runLoadFor(2500, 3000)
	c.runCommand(nil, "recover")
	c.executeOnKeys(replicas[1], "GET", c.getKeys(id))
}

// runRestartsOfLyingSurvivor restarts a node that has lost acknowledged writes. Its later runs have verified tails and
// reach their own marks, which proves nothing about the lost writes.
func runRestartsOfLyingSurvivor(c *cluster) {
	id, replicas := c.choosePartition()
	liveNodes := c.getOtherNodes(replicas[1:]...)
	c.waitForMarkHolders()
	c.loseAcknowledgedWrites(id, replicas[0], c.nodes...)
	c.requireUnproven(id, "the only copy that is up has lost synced writes", liveNodes...)
	for _, fault := range []string{c.chooseOne("stop ", "kill ") + replicas[0], "power-cut --torn all"} {
		c.runLocal(fault)
		c.runLocal("start metas")
		c.requireUnproven(id, "the only copy that is up has lost synced writes in an earlier run", liveNodes...)
	}
}

// runLyingMarkHolder gives an intact lone survivor a holder that has lost its newest marks.
func runLyingMarkHolder(c *cluster) {
	id, replicas := c.choosePartition()
	c.waitForMarkHolders()
	c.waitForOutsideHolder(replicas[0], replicas)
	start := c.getTime()
	c.requireSuccess("PUT", c.getKeys(id), c.nodes...)
	c.runLocal("pause nodes")
	c.runLocal("power-cut --torn", replicas[0])
	holder := c.chooseOne(c.findMarkHolders(id, replicas[0])...)
	c.cutPowerWithLostSyncs(holder, start)
	c.runLocal("power-cut --torn", strings.Join(c.getOtherNodes(replicas[0]), " "))
	c.runLocal("start", holder)
	c.runLoadFor(2500, 3000)
	c.runCommand(nil, "recover")
	c.executeOnKeys(holder, "GET", c.getKeys())
	c.runLoadFor(1000, 7000)
}

// newLostMarkHolder returns a scenario in which the lone survivor has lost acknowledged writes, and destroyDisk has
// removed the marks from the only holder that is up.
func newLostMarkHolder(destroyDisk func(c *cluster, node string)) func(*cluster) {
	return func(c *cluster) {
		id, replicas := c.choosePartition()
		c.waitForMarkHolders()
		for _, node := range c.getOtherNodes(replicas...) { // These images hold marks of the survivor's current run.
			c.runLocal("kill", node)
			c.saveImage(node)
			c.runLocal("start", node)
		}
		c.restoreService()
		c.waitForMarkHolders()
		c.waitForOutsideHolder(replicas[0], replicas)
		c.loseAcknowledgedWrites(id, replicas[0], c.nodes...)
		holder := c.chooseOne(c.findMarkHolders(id, replicas[0])...)
		destroyDisk(c, holder)
		c.requireUnproven(id, "the only copy that is up has lost synced writes, and its holder its marks", replicas[0], holder)
	}
}

// runFormerMarkHolders returns the holders that were replaced before the lost writes. The survivor's log reaches their marks.
func runFormerMarkHolders(c *cluster) {
	id, replicas := c.choosePartition()
	c.waitForMarkHolders()
	c.runLocal(c.chooseOne("stop", "kill", "power-cut --torn"), strings.Join(c.getOtherNodes(replicas...), " "))
	c.requireSuccess("PUT", c.getKeys(id), replicas...)
	c.waitForMarkHolders()
	c.loseAcknowledgedWrites(id, replicas[0], replicas...)
	c.requireUnproven(id, "only a lying disk and its former holders are up", c.getOtherNodes(replicas[1:]...)...)
}

// runDisabledRemoteMarks loses writes after mark_holders=0. The marks from before that change must prove nothing.
func runDisabledRemoteMarks(c *cluster) {
	id, replicas := c.choosePartition()
	c.waitForMarkHolders()
	c.requireExitCode(0, nil, "settings", "set", "mark_holders=0")
	c.waitForMarkHolders()
	c.loseAcknowledgedWrites(id, replicas[0], c.nodes...)
	c.requireExitCode(0, nil, "settings", "set", "mark_holders=3")
	c.requireUnproven(id, "the only copy that is up had no mark holders", c.getOtherNodes(replicas[1:]...)...)
}

// runLoneImageWithMemory starts a snapshot as the only witness. Its tail is verified, and only its holders contradict it.
func runLoneImageWithMemory(c *cluster) {
	id, replicas := c.choosePartition()
	c.waitForMarkHolders()
	c.waitForOutsideHolder(replicas[0], replicas)
	c.revertToSnapshot(replicas[0])
	holders := c.getOtherNodes(replicas...)
	c.runLocal("start metas", strings.Join(holders, " "))
	c.waitUntil("the holders are up", func() (bool, any) {
		count := c.getStatus().getAliveCount()
		return count == len(holders), count
	})
	c.requireUnproven(id, "the only copy that is up is an image with memory", replicas[0])
}

// runRandomPowerCutsWithLyingDisk starts a random subset of the nodes after each power cut. The same disk lies each time.
func runRandomPowerCutsWithLyingDisk(c *cluster) {
	lyingNode, liveNodes := c.chooseNode(), "nodes"
	for range 6 {
		c.runLocal("pause", liveNodes)
		c.runLocal("power-cut --torn --lose-synced", c.chooseOne("300ms", "1s", "4s"), lyingNode)
		c.runLocal("power-cut --torn", c.chooseOne("nodes", "all"))
		liveNodes = lyingNode + " " + c.chooseTargets("n", nodeCount, 2+c.random.IntN(5))
		c.runLocal("start metas", liveNodes)
		c.runLoadFor(200, 3500)
		c.runCommand(nil, "recover")
		c.executeOnKeys(lyingNode, "GET", c.getKeys())
		c.runLoadFor(0, 4000)
	}
}
