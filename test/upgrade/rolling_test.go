package upgrade

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

var runsRollingUpgrade = flag.Bool("rolling", false, "run the rolling upgrade from the commit "+lastRelease)

// rollingCluster is a cluster under load whose processes each run the old or the new binary.
type rollingCluster struct {
	*cluster
	oldBinary, newBinary  string
	sharedMemoryDirectory string
	// expected holds the keys that each step overwrites, and stepCount counts those steps.
	expected  replies
	stepCount int
	loads     []*exec.Cmd
}

func TestRollingUpgrade(t *testing.T) {
	if !*runsRollingUpgrade {
		t.Skip("needs -rolling")
	}
	newBinary, sourceDirectory := buildBinary(t, "../.."), extractRelease(t, lastRelease)
	oldBinaries := map[string]string{"released": buildBinary(t, sourceDirectory)}
	makeDecoderStrict(t, sourceDirectory)
	oldBinaries["strict"] = buildBinary(t, sourceDirectory)
	t.Run("drill", func(t *testing.T) {
		t.Parallel()
		verifyDrillOfRelease(t, oldBinaries["released"], newBinary)
	})
	t.Run("decommissioned_node", func(t *testing.T) {
		t.Parallel()
		startRollingCluster(t, oldBinaries["released"], newBinary, 0).verifyFeedBesideAnOldNode()
	})
	t.Run("approval", func(t *testing.T) {
		t.Parallel()
		startRollingCluster(t, oldBinaries["released"], newBinary, 0).verifyApprovalUnderOldMembers()
	})
	// Each order leaves old and new nodes under members of one program.
	orders := map[string][]string{"members_first": {"m0", "m1", "m2", "n0", "n1"}, "nodes_first": {"n0", "n1"}}
	// With remote marks, the strict decoder also gets the messages to and from mark holders.
	holderCounts := map[string]int{"released": 0, "strict": 6}
	for variant, oldBinary := range oldBinaries {
		for order, firstNames := range orders {
			t.Run(variant+"/"+order, func(t *testing.T) {
				t.Parallel()
				startRollingCluster(t, oldBinary, newBinary, holderCounts[variant]).verifyUpgrade(firstNames)
			})
		}
	}
}

func startRollingCluster(t *testing.T, oldBinary, newBinary string, holderCount int) *rollingCluster {
	// The directory is on tmpfs, because verifyCommands permits no error, and other programs can stall a disk.
	c := &rollingCluster{
		cluster: &cluster{t: t, binary: oldBinary, directory: createSharedMemoryDirectory(t)}, oldBinary: oldBinary, newBinary: newBinary,
		expected: replies{},
	}
	c.requireSuccess(nil, "init --cluster %s --nodes 4 --racks 4 --partitions %d --set log_size=4MiB --set mark_holders=%d",
		c.getClusterFile(), partitionCount, holderCount)
	withoutCredentials := regexp.MustCompile(`(?m)^credentials:.*\n`).ReplaceAllString(c.readClusterFile(), "")
	c.writeClusterFile(strings.ReplaceAll(withoutCredentials, "127.0.0.1", goldenHost))
	c.assignFreePorts()
	c.sharedMemoryDirectory = createSharedMemoryDirectory(t)
	localtest.PrintLogsOnFailure(t, c.directory)
	t.Cleanup(c.killProcesses)
	c.startProcesses(c.sharedMemoryDirectory)
	c.waitUntil("the bootstrap succeeds", func() string { // Its timeout can end before the processes have started.
		exitCode, output := c.runCommand(nil, "bootstrap")
		require.True(t, exitCode == 0 || admin.IsRepeatableBootstrapFailure(output), "salvor bootstrap: %s", output)
		return describeUnless(exitCode == 0, output)
	})
	c.verifyService("the bootstrap")
	return c
}

func (c *rollingCluster) verifyUpgrade(firstNames []string) {
	c.startLoad(c.oldBinary, "go")
	c.startLoad(c.oldBinary, "resp")
	c.startLoad(c.newBinary, "go")

	c.restartProcesses(c.newBinary, firstNames...)
	c.verifyMixedCluster()
	c.restartProcesses(c.newBinary, "m0")
	c.verifyCommands(c.oldBinary)
	c.verifyCommands(c.newBinary)
	exitCode, output := c.runCommand(nil, "upgrade finalize")
	require.Equal(c.t, 1, exitCode, "exit code of upgrade finalize in a mixed cluster: %s", output)

	// The new binary writes every directory, also in a recovery, before the rollback.
	c.restartProcesses(c.newBinary, c.listProcesses()...)
	c.cutPower()
	c.restartProcesses(c.oldBinary, c.listProcesses()...)
	c.cutPower()
	c.verifyCommands(c.oldBinary)

	c.restartProcesses(c.newBinary, slices.Concat(firstNames, c.listProcesses())...)
	c.binary = c.newBinary
	c.waitForSuccess("upgrade finalize")
	c.requireOutputs(map[string]any{"status": map[string]any{"cluster_version": currentVersion}})
	c.failNode("n0", false)
	c.failNode("n2", true)
	c.cutPower()
	c.verifyLoads()
	c.verifyCommands(c.oldBinary)
	c.verifyOldCommandWithoutQuorum()
}

// verifyOldCommandWithoutQuorum adds the cluster ports, which the old binary cannot decode, and ends the quorum.
func (c *rollingCluster) verifyOldCommandWithoutQuorum() {
	former := c.readClusterFile()
	for _, name := range slices.DeleteFunc(c.listProcesses(), func(name string) bool { return !isNode(name) }) {
		_, port, _ := strings.Cut(porttest.ReserveAddress(c.t), ":")
		c.writeClusterFile(strings.Replace(c.readClusterFile(), "name: "+name+",", "name: "+name+", cluster_client_port: "+port+",", 1))
		c.binary = c.newBinary
		c.failNode(name, false)
		c.waitUntil(name+" has a cluster port", func() string {
			_, output := c.runCommand(nil, "status")
			return describeUnless(strings.Contains(output, `"cluster_client_port":`+port+","), output)
		})
	}
	c.writeClusterFile(former)
	c.endProcess("m0", syscall.SIGKILL)
	c.endProcess("m1", syscall.SIGKILL)
	c.binary = c.oldBinary
	c.waitUntil("the old command refuses the cluster version", func() string {
		exitCode, output := c.runCommand(nil, "status")
		require.NotContains(c.t, output, `"provisional":true`)
		return describeUnless(exitCode != 0 && strings.Contains(output, "supports versions"), output)
	})
}

// verifyMixedCluster fails over from, and rebuilds, a new node and an old one, and recovers from a power cut.
func (c *rollingCluster) verifyMixedCluster() {
	for _, losesDisk := range []bool{false, true} {
		c.failNode("n0", losesDisk)
		c.failNode("n3", losesDisk)
	}
	c.failNode(c.getPartitions("partitions")[0].Primary, false)
	c.cutPower()
}

// verifyService requires that the keys of earlier steps are intact, and that every partition becomes healthy. Each call
// adds a table, so merges run too.
func (c *rollingCluster) verifyService(step string) {
	c.t.Helper()
	c.t.Logf("step %d: after %s", c.stepCount, step)
	c.requireReplies(c.expected)
	c.overwriteKeys()
	c.waitForHealthyCount(partitionCount)
	c.waitForSuccess("checkpoint")
}

func (c *rollingCluster) overwriteKeys() {
	c.t.Helper()
	values := generateValues(keyPrefix, keyCount, 1+c.stepCount%7, fmt.Sprint("step ", c.stepCount))
	c.writeKeys(values)
	maps.Copy(c.expected, values)
	c.stepCount++
}

// restartProcesses restarts, one at a time, each of the named processes that does not run binary.
func (c *rollingCluster) restartProcesses(binary string, names ...string) {
	for _, name := range names {
		if c.processes[name].Path == binary {
			continue
		}
		if isNode(name) {
			c.waitForSuccess("drain " + name)
		}
		c.endProcess(name, syscall.SIGTERM)
		c.startProcess(binary, name, c.sharedMemoryDirectory)
		c.waitForProcess(name)
	}
	c.verifyService(fmt.Sprint("the restart of ", names, ", new binary: ", binary == c.newBinary))
}

// waitForProcess waits until status shows the program that the named process runs.
func (c *rollingCluster) waitForProcess(name string) {
	list, expected := "metas", map[string]any{"name": name, "max_cluster_version": lastVersion}
	if c.processes[name].Path == c.newBinary {
		expected["max_cluster_version"] = currentVersion
	}
	if isNode(name) {
		list, expected["alive"], expected["draining"] = "nodes", true, false
	}
	c.requireOutputs(map[string]any{"status": map[string]any{list: []any{expected}}})
}

// failNode kills a node, writes and flushes without it, and starts it again.
func (c *rollingCluster) failNode(name string, losesDisk bool) {
	binary := c.processes[name].Path
	c.endProcess(name, syscall.SIGKILL)
	c.overwriteKeys()
	c.waitForSuccess("checkpoint")
	if losesDisk {
		require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, name, "data")))
	}
	c.startProcess(binary, name, c.sharedMemoryDirectory)
	c.waitForProcess(name)
	c.verifyService(fmt.Sprint("the failure of ", name, ", disk lost: ", losesDisk))
}

// cutPower kills every process, removes the shared memory, and starts each with the binary that it ran.
func (c *rollingCluster) cutPower() {
	previous := maps.Clone(c.processes)
	c.killProcesses()
	require.NoError(c.t, os.RemoveAll(c.sharedMemoryDirectory))
	for name, process := range previous {
		c.startProcess(process.Path, name, c.sharedMemoryDirectory)
	}
	c.verifyService("a power cut")
}

// verifyCommands makes binary the operator's, and requires its commands and its Go client to work without an error.
func (c *rollingCluster) verifyCommands(binary string) {
	c.binary = binary
	for _, commandLine := range []string{
		"status", "partitions", "diagnose", "diagnose --partition 0", "history --partition 0", "recover", "settings", "scrub",
		"quarantine list", "rebuild status", "rebuild set --deadline 50m", "settings set replace_after=11m", "ok-to-stop n0",
	} {
		c.waitForSuccess(commandLine)
	}
	var report loadReport
	c.requireSuccess(&report, "load --duration 300ms --rate 300 --conditional-share 0.5 --no-history")
	require.Positive(c.t, report.Total.Writes.Count)
	require.Empty(c.t, report.Total.Errors)
}

type loadReport struct {
	Total struct {
		Errors map[string]int
		Writes struct{ Count int }
	}
}

func (c *rollingCluster) getHistoryPath(index int) string {
	return filepath.Join(c.directory, fmt.Sprintf("history-%d.jsonl", index))
}

func (c *rollingCluster) startLoad(binary, protocol string) {
	load := c.newCommand("load", "--json", "--duration", "0", "--rate", "150", "--keys", "500",
		"--protocol", protocol, "--history", c.getHistoryPath(len(c.loads)))
	load.Path, load.Stdout, load.Stderr = binary, &bytes.Buffer{}, &bytes.Buffer{}
	require.NoError(c.t, load.Start())
	c.loads = append(c.loads, load)
	c.t.Cleanup(func() {
		_ = load.Process.Kill() // verifyLoads may have ended it.
		_ = load.Wait()
	})
}

// verifyLoads ends the loads, and checks their histories for lost writes and linearizability.
func (c *rollingCluster) verifyLoads() {
	for index, load := range c.loads {
		require.NoError(c.t, load.Process.Signal(os.Interrupt))
		err := load.Wait()
		progress := fmt.Sprint(load.Stderr)
		require.NoError(c.t, err, "%v: %.3000s", load.Args, progress[max(0, strings.Index(progress, "panic:")):])
		var report loadReport
		require.NoError(c.t, json.Unmarshal([]byte(fmt.Sprint(load.Stdout)), &report))
		require.Positive(c.t, report.Total.Writes.Count)
		c.requireSuccess(nil, "check --cluster %s %s", c.getClusterFile(), c.getHistoryPath(index))
	}
}
