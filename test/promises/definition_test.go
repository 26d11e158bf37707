package promises

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

// The scenarios of this file change the cluster file, the stored definition and the set of nodes.

var (
	nodeLinePattern = regexp.MustCompile(`(?m)^  - \{name: (n\d+),.*\n`)
	addressPattern  = regexp.MustCompile(`127\.0\.0\.1:\d+`)
)

// editClusterFile replaces the content of the cluster file, until restoreFile is called.
func (c *cluster) editClusterFile(edit func(content string) string) (restoreFile func()) {
	original := c.readFile(c.getClusterFile())
	writeFile := func(content string) {
		c.logStep("the cluster file is:\n%s", content)
		require.NoError(c.t, os.WriteFile(c.getClusterFile()+".new", []byte(content), 0o644))
		require.NoError(c.t, os.Rename(c.getClusterFile()+".new", c.getClusterFile()))
	}
	edited := edit(original)
	require.NotEqual(c.t, original, edited)
	writeFile(edited)
	return func() { writeFile(original) }
}

func editNodeLine(content, node string, edit func(line string) string) string {
	return nodeLinePattern.ReplaceAllStringFunc(content, func(line string) string {
		if nodeLinePattern.FindStringSubmatch(line)[1] == node {
			return edit(line)
		}
		return line
	})
}

func (c *cluster) getGenerations() map[string]int {
	generations := map[string]int{}
	for _, node := range c.getStatus().Nodes {
		generations[node.Name] = node.Generation
	}
	return generations
}

// runReorderedClusterFile restarts the cluster with its nodes in another order, and then without the line of n0.
func runReorderedClusterFile(c *cluster) {
	generations, nodes := c.getGenerations(), c.nodes
	for _, targets := range []string{"all", "nodes", "metas"} {
		c.runLocal(c.chooseOne("stop", "kill"), targets)
		c.editClusterFile(func(content string) string {
			lines := nodeLinePattern.FindAllString(content, -1)
			return nodeLinePattern.ReplaceAllString(content, "") + strings.Join(slices.Concat(lines[3:], lines[:3]), "")
		})
		c.restoreService()
	}
	c.requireExitCode(0, nil, "decommission", "n0")
	c.waitUntilHealthy()
	c.runLocal("stop all")
	restoreFile := c.editClusterFile(func(content string) string {
		return editNodeLine(content, "n0", func(string) string { return "" })
	})
	c.nodes = c.getOtherNodes("n0")
	c.restoreService()
	c.runLocal("stop all")
	restoreFile()
	c.runLocal("start metas")
	c.requireExitCode(0, nil, "recommission", "n0")
	c.nodes = nodes
	c.restoreService()
	assert.Equal(c.t, generations, c.getGenerations())
}

// probeIsolatedPrimary cuts off a primary, calls whileIsolated, and reads from that primary as soon as its successor
// has acknowledged writes.
func (c *cluster) probeIsolatedPrimary(whileIsolated func()) {
	id := c.random.Uint64N(partitionCount)
	primary, keys := c.waitForState(id, "healthy").Primary, c.getKeys(id)[:5]
	c.runLocal("isolate", primary)
	whileIsolated()
	c.requireSuccess("PUT", keys, c.getOtherNodes(primary)...)
	c.executeOnKeys(primary, "GET", keys)
	c.restoreService()
}

func (c *cluster) getSetting(name string) string {
	var output struct{ Settings map[string]string }
	c.requireExitCode(0, &output, "settings")
	return output.Settings[name]
}

// runEditedClusterFile restarts some processes with a file that disagrees with the stored definition.
func runEditedClusterFile(c *cluster) {
	for _, edit := range []struct{ targets, lease string }{{"nodes", "5s"}, {"metas", "300ms"}} {
		c.runLocal("stop", edit.targets)
		restoreFile := c.editClusterFile(func(content string) string {
			return strings.Replace(content, "lease: 400ms", "lease: "+edit.lease, 1)
		})
		c.runLocal("start", edit.targets)
		restoreFile()
		c.restoreService()
		c.probeIsolatedPrimary(func() {})
	}
	assert.Equal(c.t, lease.String(), c.getSetting("lease"))

	node := c.chooseNode() // With another partition count, it would store keys in the wrong partitions.
	c.runLocal("stop", node)
	restoreFile := c.editClusterFile(func(content string) string {
		return strings.Replace(content, fmt.Sprint("partitions: ", partitionCount), "partitions: 17", 1)
	})
	c.runLocal("start", node)
	c.runLoadFor(2000, 2000)
	c.runLocal("kill", node)
	restoreFile()
	assert.Regexp(c.t, fmt.Sprintf(`\b17\b.*\b%d\b|\b%[1]d\b.*\b17\b`, partitionCount), c.readLog(node),
		"the log of %s must name both partition counts", node)
}

// runLeaseChanges shortens the lease while a primary that is cut off holds a long one, also across an election.
func runLeaseChanges(c *cluster) {
	setLease := func(value string) {
		c.requireExitCode(0, nil, "settings", "set", "lease="+value)
		require.Equal(c.t, value, c.getSetting("lease"))
	}
	for _, fault := range []string{"", "kill", "power-cut --torn"} {
		setLease("5s")
		c.runLoadFor(2000, 2000)
		c.probeIsolatedPrimary(func() {
			setLease("1s")
			if fault != "" {
				c.runLocal(fault, c.chooseOne("metas", c.getStatus().Leader))
				c.runLocal("start metas")
			}
		})
	}
	c.probeIsolatedPrimary(func() { setLease("5s") })
	c.requireExitCode(1, nil, "settings", "set", fmt.Sprint("lease=", 2*isolationTimeout))
	setLease(lease.String())
}

// runClonedDirectory restarts a copy of a running node's directory on other ports whenever it exits.
func runClonedDirectory(c *cluster) {
	node, generations := c.chooseNode(), c.getGenerations()
	c.runLocal("pause", node)
	c.saveImage(node)
	c.runLocal("resume", node)
	c.waitUntilHealthy()
	processID, cloneFile := c.getProcessID(node), filepath.Join(c.directory, "clone.yaml")
	var cloneAddress string // The last address of the line is for clients.
	require.NoError(c.t, os.WriteFile(cloneFile, []byte(editNodeLine(c.readFile(c.getClusterFile()), node, func(line string) string {
		return addressPattern.ReplaceAllStringFunc(line, func(string) string {
			cloneAddress = porttest.ReserveAddress(c.t)
			return cloneAddress
		})
	})), 0o644))
	sharedMemory, err := os.MkdirTemp("/dev/shm", "salvor-clone-")
	require.NoError(c.t, err)
	defer os.RemoveAll(sharedMemory)
	for range 3 {
		clone := c.newPlainCommand("node", "--name", node, "--cluster", cloneFile, "--data-dir", filepath.Join(c.directory, node, "image"),
			"--shared-memory-dir", sharedMemory)
		var output bytes.Buffer
		clone.Stderr = &output
		require.NoError(c.t, clone.Start())
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
		context.AfterFunc(ctx, func() { _ = clone.Process.Kill() }) // The clone may have exited already.
		if socket, err := dialNode(cloneAddress); err == nil {
			c.executePipeline(socket, "clone", time.Second, newOperations("GET", c.getKeys()[:50]))
			socket.Close()
		}
		_ = clone.Wait() // The exit code is checked below.
		cancel()
		c.logStep("the clone ended with %v:\n%s", clone.ProcessState, &output)
		assert.Equal(c.t, 1, clone.ProcessState.ExitCode(), "exit code of the clone: %s", &output)
		c.waitForAlarm(node)
	}
	c.restoreService()
	assert.Equal(c.t, processID, c.getProcessID(node), "process of %s", node)
	assert.Equal(c.t, generations, c.getGenerations())
}

// runRecommission decommissions too many nodes, and then every replica of a partition while they are down.
func runRecommission(c *cluster) {
	countDecommissioned := func() (count int) {
		for _, node := range c.getStatus().Nodes {
			if node.Decommissioned {
				count++
			}
		}
		return count
	}
	c.requireExitCode(1, nil, append([]string{"decommission"}, c.nodes...)...)
	c.requireExitCode(1, nil, append([]string{"decommission"}, c.nodes[2:]...)...)
	require.Zero(c.t, countDecommissioned())
	for _, fault := range []string{"", "power-cut --torn"} {
		_, replicas := c.choosePartition()
		if fault != "" {
			c.runLocal(fault, strings.Join(replicas, " "))
		}
		c.requireExitCode(0, nil, append([]string{"decommission"}, replicas...)...)
		require.Equal(c.t, len(replicas), countDecommissioned())
		c.runLoadFor(0, 3000)
		c.runLocal("start all")
		c.runLoadFor(0, 2000)
		c.requireExitCode(0, nil, append([]string{"recommission"}, replicas...)...)
		require.Zero(c.t, countDecommissioned())
		c.restoreService()
	}
}

// runRollingUpgradeFromPreviousBinary gives the nodes the current binary, and then the members.
func runRollingUpgradeFromPreviousBinary(c *cluster) {
	c.binary = c.currentBinary
	runRollingRestart(c)
	c.stopLoad = c.startLoad(false)
	runRollingUpgrade(c)
}

// runRollingUpgrade follows the documented procedure, once the nodes have c.binary. The restarts of the members and
// the finalization must fail no request.
func runRollingUpgrade(c *cluster) {
	start := c.getTime()
	for _, member := range []string{"m0", "m1", "m2"} {
		c.runLocal("stop", member)
		c.runLoadFor(500, 1500)
		c.runLocal("start", member)
		c.runLoadFor(1000, 1000)
	}
	c.waitUntil("upgrade finalize succeeds", func() (bool, any) {
		exitCode, output := c.runCommand(nil, "upgrade", "finalize")
		return exitCode == 0, output
	})
	status := c.getStatus()
	require.Len(c.t, status.Metas, 3)
	for _, member := range status.Metas {
		assert.NotEmpty(c.t, member.Version, "version of %s", member.Name)
	}
	for _, node := range status.Nodes {
		assert.NotEmpty(c.t, node.Version, "version of %s", node.Name)
	}
	c.stopLoad()
	failures := filterOperations(c.record.Operations, func(op operation) bool { return op.Call > start && op.Outcome != succeeded })
	assert.Empty(c.t, failures[:min(len(failures), 4)], "of %d failures during the restarts of the members", len(failures))
	c.stopLoad = c.startLoad(false)
	runRollingRestart(c)
}
