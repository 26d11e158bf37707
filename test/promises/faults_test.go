package promises

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scenarios of this file stay inside the fault model, so everything must return without an approval.

func runOverlappingCrashes(c *cluster) {
	for range 10 {
		targets := c.chooseTargets("n", nodeCount, 1+c.random.IntN(5)) + " " + c.chooseTargets("m", 3, c.random.IntN(2))
		c.runLocal("start", targets)
		c.runLocal(c.chooseOne("kill", "stop", "power-cut --torn"), targets)
		c.runLoadFor(0, 900)
		c.runLocal("start", c.chooseOne("all", targets, "metas "+c.chooseNode()))
		if c.mode == "manual" {
			c.runCommand(nil, "recover")
		}
		c.runLoadFor(0, 700)
	}
}

func runPowerCutWithLyingDisk(c *cluster) {
	for range 3 {
		lyingNode := c.chooseNode()
		others := strings.Join(c.getOtherNodes(lyingNode)[:4+c.random.IntN(4)], " ") + c.chooseOne("", " metas")
		c.runLocal("pause", lyingNode, others)
		c.runLocal("power-cut --torn --lose-synced 800ms", lyingNode)
		c.runLocal("power-cut --torn", others)
		c.runLoadFor(0, 2000)
		c.runLocal("start metas", lyingNode, c.chooseTargets("r", rackCount, 1))
		c.runCommand(nil, "recover")
		c.runLoadFor(300, 1000)
		c.restoreService()
	}
}

func runPausedPrimary(c *cluster) {
	for range 2 {
		id := c.random.Uint64N(partitionCount)
		primary, keys := c.waitForState(id, "healthy").Primary, c.getKeys(id)[:20]
		c.runLocal("pause", primary)
		c.requireSuccess("PUT", keys, c.getOtherNodes(primary)...)
		if c.random.IntN(2) == 0 {
			c.runLocal("isolate", primary)
		}
		var requests sync.WaitGroup // These requests wait in the socket buffers of the former primary.
		requests.Go(func() { c.executeOnKeys(primary, "GET", keys[:10]) })
		requests.Go(func() { c.executeOnKeys(primary, "PUT", keys[10:]) })
		c.runLoadFor(100, 200)
		c.runLocal("resume", primary)
		c.runLoadFor(1000, 1500)
		c.restoreService()
		requests.Wait()
	}
}

func runNetworkCuts(c *cluster) {
	for range 4 {
		node, leader := c.chooseNode(), c.getStatus().Leader
		for range 2 {
			c.runLocal("isolate", c.chooseOne(node, node+" --one-way", node+" --from metas", node+" --from nodes",
				"metas --one-way --from "+node, strings.Join(c.getOtherNodes(node), " ")+" --one-way --from "+node,
				leader, leader+" "+node, leader+" --one-way", "r0 r1 --from r2,r3"))
			c.runLoadFor(500, 2200)
		}
		c.runLocal("heal")
		c.runLoadFor(0, 800)
	}
}

func runIsolationTimeout(c *cluster) {
	node := c.chooseNode()
	c.runLocal("isolate", node, "--from metas")
	window := refusalWindow{Node: node, From: c.getTime() + isolationTimeout, Reason: "isolation timeout"}
	c.runLocal("isolate", node, "--from nodes") // Forwarding to a current primary would be a correct answer.
	time.Sleep(isolationTimeout)
	c.executeOnKeys(node, "GET", c.getKeys()[:30])
	c.closeWindow(window)
	c.restoreService()
	c.runLocal("kill metas") // The metadata service is not on the data path.
	c.runLoadFor(2000, 2000)
	for _, command := range []string{"PUT", "GET"} {
		for _, op := range c.executeOnKeys(node, command, c.getKeys()[:50]) {
			assert.Equal(c.t, succeeded, op.Outcome, "without the metadata service: %+v", op)
		}
	}
}

func runWipeAndRestore(c *cluster) {
	node := c.chooseNode()
	c.runLocal(c.chooseOne("stop", "kill"), node)
	c.saveImage(node)
	c.restoreService()
	for _, destroy := range []func(){func() { c.restoreImage(node) }, func() { c.runLocal("wipe", node) }} {
		c.runLoadFor(500, 1000)
		c.runLocal(c.chooseOne("kill", "power-cut --torn"), c.chooseOne(node, "nodes", "all"))
		destroy()
		c.runLocal("start metas", node)
		c.runLoadFor(0, 1500)
		c.restoreService()
	}
}

func runBadSectors(c *cluster) {
	for _, mode := range []string{"flip", "zero", "misdirect", "eio"} {
		c.requireExitCode(0, nil, "checkpoint")
		c.runLoadFor(300, 600)
		rack := c.chooseTargets("r", rackCount, 1) // One rack holds at most one copy of a partition.
		if c.random.IntN(3) > 0 {
			c.runLocal(c.chooseOne("kill", "power-cut --torn"), c.chooseOne(rack, "nodes"))
		}
		c.runLocal("corrupt", rack, "--sectors", c.chooseOne("3", "30"), "--mode", mode, "--files", c.chooseOne("all", "log", "table"))
		c.restoreService()
		c.requireExitCode(0, nil, "scrub", "--wait", "1m")
	}
}

func runFailedAndFullDisks(c *cluster) {
	targets := c.chooseTargets("n", nodeCount, 1+c.random.IntN(4)) + " " + c.chooseTargets("m", 3, 1)
	c.runLocal("disk-fail", targets)
	c.runLoadFor(2000, 3000)
	c.runLocal("kill", targets)
	c.restoreService()
	targets = c.chooseOne("nodes", "all", c.chooseTargets("r", rackCount, 2))
	c.runLocal("limit --disk-free 4KB", targets)
	c.runCommand(nil, "checkpoint", "--wait", "2s")
	c.runLoadFor(2000, 3000)
	c.runLocal("power-cut --torn", c.chooseTargets("r", rackCount, 2))
	c.runLocal("start all")
	c.runLoadFor(1000, 2000)
	c.removeFaultLimits(targets)
}

// runFullDisksServeReads fills every disk. A node with a full disk is still a witness and a lone reader.
func runFullDisksServeReads(c *cluster) {
	c.runLocal("limit --disk-free 1MB nodes")
	socket, err := dialNode(c.addresses[c.chooseNode()])
	require.NoError(c.t, err)
	defer socket.Close()
	c.waitUntil("a write of 500 kB fails", func() (bool, any) {
		require.NoError(c.t, socket.sendCommands(replyTimeout, []string{"SET", "large", strings.Repeat("x", 500_000)}))
		result, err := socket.readReply()
		require.NoError(c.t, err)
		return result.Type == '-', result
	})
	c.runLoadFor(2000, 2000)
	c.runCommand(nil, "recover")
	c.requireSuccess("GET", c.getKeys()[:50], c.nodes...)
	c.removeFaultLimits("nodes")
}

func runMetadataFaults(c *cluster) {
	member := c.chooseTargets("m", 3, 1)
	c.runLocal("stop", member)
	c.saveImage(member)
	c.restoreService()
	for _, destroy := range []func(){
		func() { c.restoreImage(member) },
		func() { c.runLocal("wipe", member) },
		func() { c.runLocal("corrupt --sectors 3", member) },
	} {
		c.runLocal("kill", c.chooseNode())
		c.runLoadFor(500, 1000)
		c.runLocal("power-cut --torn metas", c.chooseOne("", "nodes"))
		destroy()
		c.restoreService()
		c.runLoadFor(2000, 2000)
	}
}

// runInterruptedRecovery checks P5. In manual mode all evidence is present and constant before the first attempt,
// so the decisions must also equal those of the diagnosis.
func runInterruptedRecovery(c *cluster) {
	c.runLocal("power-cut --torn nodes")
	c.runLocal("limit --disk-latency 15ms all")
	c.runLocal("start nodes")
	var diagnosed []partitionOutput
	if c.mode == "manual" {
		c.waitUntil("all partitions are proven", func() (bool, any) {
			diagnosed = c.getPartitions("diagnose")
			provenCount := 0
			for _, partition := range diagnosed {
				if partition.Verdict == "proven" && len(partition.Survivors) == 3 {
					provenCount++
				}
			}
			return provenCount == partitionCount, provenCount
		})
		c.closeWindowAfterProbes(refusalWindow{From: c.getTime(), Reason: "manual mode"}, c.nodes[0])
	}
	start := c.getTime()
	for range 3 {
		leader, tool := c.getStatus().Leader, c.newCommand("recover", "--wait", "1m")
		require.NoError(c.t, tool.Start())
		c.runLoadFor(10, 120)
		_ = tool.Process.Kill() // The tool may have exited already.
		_ = tool.Wait()
		c.runLocal(c.chooseOne("kill", "power-cut --torn"), leader)
		c.runLocal("start", leader)
	}
	c.removeFaultLimits("all")
	c.requireExitCode(0, nil, "recover", "--wait", "1m")
	c.recordSeals()
	for _, partition := range diagnosed {
		for _, sealed := range c.record.Seals {
			if sealed.Partition == partition.ID && sealed.Time > start {
				assert.Equal(c.t, *partition.RecoveryPoint, sealed.Point, fmt.Sprint("seal of partition ", partition.ID))
				break
			}
		}
	}
}

func runMetadataLoss(c *cluster) {
	isRollback := c.random.IntN(2) == 0
	members := []string{"m0", "m1", "m2"}
	c.runLocal("stop metas")
	for _, member := range members {
		c.saveImage(member)
	}
	c.restoreService()
	c.runLocal("kill", c.chooseNode()) // This node returns with stale records and stale data.
	c.requireSuccess("PUT", c.getKeys()[:200], c.nodes...)
	c.runLocal("power-cut --torn metas", c.chooseOne("", "nodes"))
	for _, member := range members {
		if isRollback {
			c.restoreImage(member)
		} else {
			c.runLocal("wipe", member)
		}
	}
	c.runLocal("start all")
	c.rebuildMetadata()
	c.requireExitCode(0, nil, "recover", "--wait", "1m")
}

func (c *cluster) rebuildMetadata(arguments ...string) {
	c.runLoadFor(2000, 3000)
	c.waitUntil("meta rebuild succeeds", func() (bool, any) {
		exitCode, output := c.runCommand(nil, append([]string{"meta", "rebuild"}, arguments...)...)
		return exitCode == 0, output
	})
	c.generation++
}
