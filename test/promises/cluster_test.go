package promises

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	nodeCount        = 8
	rackCount        = 4
	partitionCount   = 24 // The default, and the most partitions whose seals are recorded.
	isolationTimeout = 6 * time.Second
	lease            = 400 * time.Millisecond // The default setting.
	conditionTimeout = 60 * time.Second
)

// cluster drives one local cluster through the salvor binary.
type cluster struct {
	t                     *testing.T
	binary, currentBinary string // They differ only before an upgrade.
	directory             string
	mode                  string
	random                *rand.Rand
	nodes                 []string
	addresses             map[string]string
	generation            int
	transcript            bytes.Buffer
	stopLoad              func()
	keyCount              int
	// uniqueKeys were each written once, whatever the outcome. Every restoreService reads them.
	uniqueKeys []string
	// tableKeys belong to one partition, and fill the table that a scenario damages. Every restoreService reads them.
	tableKeys []string
	// logs has the processes' output by file name, also of the other cluster of a restore.
	logs               map[string][]byte
	archivePath        string
	looksUpPendingKeys bool
	// sourceApprovalCount counts the approvals of the record that precede a restore.
	sourceApprovalCount int

	// Each pipeline of the load holds a read lock of loadMutex, which guards suspendedPartitions.
	loadMutex           sync.RWMutex
	suspendedPartitions []uint64

	pipelineCount atomic.Int64
	mutex         sync.Mutex // Guards the operations of the record while the load runs.
	record        record
}

type statusOutput struct {
	Leader string
	Nodes  []struct {
		Name                            string
		ClientAddress                   string `json:"client_address"`
		Alive, Draining, Decommissioned bool
		Generation                      int
		MarkHolders                     []string `json:"mark_holders"`
		Version                         string
	}
	Metas      []struct{ Name, Version string }
	Partitions map[string]int
	Alarms     []any

	ClusterVersion int `json:"cluster_version"`
	Provisional    bool
	Metadata       struct {
		Quorum     bool
		WaitingFor []string `json:"waiting_for"`
	}
}

type partitionOutput struct {
	ID               uint64
	State, Primary   string
	Replicas, Copies []string
	Verdict, Reason  string
	RecoveryPoint    *position  `json:"recovery_point"`
	WaitingFor       []string   `json:"waiting_for"`
	MarkProofs       [][]string `json:"mark_proofs"`
	Loss             *lossReport
	Survivors        []struct{ Node string }
}

func (c *cluster) getTime() time.Duration { return time.Since(c.record.Start) }

func (c *cluster) getClusterFile() string { return filepath.Join(c.directory, "cluster.yaml") }

func (c *cluster) getDataPath(process string, elements ...string) string {
	return filepath.Join(c.directory, process, "data", filepath.Join(elements...))
}

func (c *cluster) readFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return string(content)
}

func (c *cluster) readLog(process string) string {
	return c.readFile(filepath.Join(c.directory, process, "log"))
}

// logStep adds an action other than a salvor command to the transcript.
func (c *cluster) logStep(format string, arguments ...any) {
	fmt.Fprintf(&c.transcript, "%.3f %s\n", c.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (c *cluster) newCommand(arguments ...string) *exec.Cmd {
	return c.newPlainCommand(slices.Concat(arguments, []string{"--json"})...)
}

// newPlainCommand is newCommand without --json.
func (c *cluster) newPlainCommand(arguments ...string) *exec.Cmd {
	if arguments[0] == "local" {
		arguments = slices.Concat(arguments, []string{"--dir", c.directory})
	}
	command := exec.Command(c.binary, arguments...)
	command.Env = append(os.Environ(), "SALVOR_CLUSTER="+c.getClusterFile())
	return command
}

// runCommand returns the exit code, and decodes standard output into result, which may be nil. The output must be
// exactly one JSON document.
func (c *cluster) runCommand(result any, arguments ...string) (exitCode int, output string) {
	command, start := c.newCommand(arguments...), c.getTime()
	stdout, err := command.Output()
	require.NotNil(c.t, command.ProcessState, "salvor %v: %v", arguments, err)
	var compact bytes.Buffer
	require.NoError(c.t, json.Compact(&compact, stdout), "salvor %v printed %q", arguments, stdout)
	exitCode, output = command.ProcessState.ExitCode(), compact.String()
	fmt.Fprintf(&c.transcript, "%s %.3f..%.3f %v: exit code %d: %s\n", c.record.Start.Add(start).Format(time.StampMilli),
		start.Seconds(), c.getTime().Seconds(), arguments, exitCode, output)
	if result != nil {
		require.NoError(c.t, json.Unmarshal(stdout, result))
	}
	return exitCode, output
}

func (c *cluster) requireExitCode(expected int, result any, arguments ...string) {
	c.t.Helper()
	exitCode, output := c.runCommand(result, arguments...)
	require.Equal(c.t, expected, exitCode, "exit code of salvor %v: %.1500s", arguments, output)
}

func (c *cluster) tryCommand(arguments ...string) (bool, any) {
	exitCode, output := c.runCommand(nil, arguments...)
	return exitCode == 0, output[max(0, len(output)-1500):]
}

// startCluster creates the cluster in c.directory, with further flags of "salvor local up".
func (c *cluster) startCluster(nodeCount int, flags ...string) {
	c.runLocal(fmt.Sprintf("up --nodes %d --racks %d --partitions %d --recovery %s --set isolation_timeout=%v",
		nodeCount, rackCount, c.record.PartitionCount, c.mode, isolationTimeout), strings.Join(flags, " "))
	c.runLocal("limit --disk-latency", baseDiskLatency, "all")
	c.nodes, c.addresses = nil, map[string]string{}
	for _, node := range c.getStatus().Nodes {
		c.nodes, c.addresses[node.Name] = append(c.nodes, node.Name), node.ClientAddress
	}
}

// baseDiskLatency is that of a disk without a fault. On tmpfs, a power cut would otherwise almost never strike during a sync.
const baseDiskLatency = "1ms"

// removeFaultLimits removes every limit of the space-separated targets, except baseDiskLatency.
func (c *cluster) removeFaultLimits(targets string) {
	c.t.Helper()
	c.runLocal("limit", targets)
	c.runLocal("limit --disk-latency", baseDiskLatency, targets)
}

// runLocal runs "salvor local" with the space-separated words of the arguments.
func (c *cluster) runLocal(arguments ...string) {
	c.t.Helper()
	c.requireExitCode(0, nil, strings.Fields("local "+strings.Join(arguments, " "))...)
}

func (c *cluster) waitUntil(description string, condition func() (satisfied bool, state any)) {
	c.t.Helper()
	for deadline := time.Now().Add(conditionTimeout); ; time.Sleep(100 * time.Millisecond) {
		satisfied, state := condition()
		if satisfied {
			return
		}
		if !time.Now().Before(deadline) {
			require.FailNow(c.t, fmt.Sprintf("timeout after %v waiting until %s: %s\nlast state: %+v",
				conditionTimeout, description, c.describeCluster(), state))
		}
	}
}

// describeCluster returns the rebuild, the status with its alarms, and the partitions that are neither healthy nor dead, in one line
// each. CI shows only the first lines of a failure.
func (c *cluster) describeCluster() string {
	var lines []string
	for _, arguments := range [][]string{{"rebuild", "status"}, {"status"}} {
		output, _ := c.newPlainCommand(arguments...).CombinedOutput() // The output describes an error too.
		output = routineStatusPattern.ReplaceAll(output, nil)
		lines = append(lines, strings.Join(strings.Fields(strings.ReplaceAll(string(output), "\n", "; ")), " "))
	}
	partitions := "partitions:"
	for _, partition := range c.getPartitions("partitions") {
		if partition.State != "healthy" && partition.State != "dead" {
			partitions += fmt.Sprintf(" %d %s on %v of %v;", partition.ID, partition.State, partition.Replicas, partition.Copies)
		}
	}
	return strings.Join(append(lines, partitions), "\n")
}

var routineStatusPattern = regexp.MustCompile(`(?m)^(RESP on|Cluster version|  program|  Next:|Deadline|Latency budget).*\n`)

// runLoadFor leaves the current faults in effect for a random duration in [minimum, maximum] milliseconds.
func (c *cluster) runLoadFor(minimum, maximum int) {
	time.Sleep(time.Duration(minimum+c.random.IntN(maximum-minimum+1)) * time.Millisecond)
}

func (c *cluster) getStatus() (status statusOutput) {
	c.runCommand(&status, "status")
	return status
}

func (c *cluster) getPartitions(arguments ...string) []partitionOutput {
	var output struct{ Partitions []partitionOutput }
	c.runCommand(&output, arguments...)
	return output.Partitions
}

func (c *cluster) waitForPartition(id uint64, description string, condition func(partitionOutput) bool) (partition partitionOutput) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("partition ", id, " ", description), func() (bool, any) {
		partitions := c.getPartitions("partitions")
		if len(partitions) == 0 {
			return false, "no answer"
		}
		partition = partitions[id]
		return condition(partition), partition
	})
	return partition
}

// getPartition waits for a metadata leader.
func (c *cluster) getPartition(id uint64) partitionOutput {
	c.t.Helper()
	return c.waitForPartition(id, "is listed", func(partitionOutput) bool { return true })
}

func (c *cluster) waitForState(id uint64, state string) partitionOutput {
	c.t.Helper()
	return c.waitForPartition(id, "is "+state, func(partition partitionOutput) bool { return partition.State == state })
}

// waitUntilDown waits until the leader has detected the failure of nodes. Before that, recover finds nothing dead.
func (c *cluster) waitUntilDown(nodes ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint(nodes, " are down"), func() (bool, any) {
		status := c.getStatus()
		for _, node := range status.Nodes {
			if node.Alive && slices.Contains(nodes, node.Name) {
				return false, node
			}
		}
		return len(status.Nodes) > 0, "no answer"
	})
}

// restoreService ends all faults, and requires three replicas, writes and reads everywhere without an approval.
func (c *cluster) restoreService() {
	c.t.Helper()
	c.runLocal("heal")
	c.runLocal("start all")
	c.waitUntilHealthy()
	probeKeys := make([]string, c.record.PartitionCount)
	for _, key := range slices.Backward(c.getKeys()) {
		probeKeys[c.record.getPartition(key)] = key
	}
	require.NotContains(c.t, probeKeys, "", "a partition has none of the %d keys", c.keyCount)
	for keys := range slices.Chunk(slices.Concat(c.getKeys(), c.uniqueKeys, c.tableKeys), keyCount) {
		c.requireSuccess("GET", keys, c.nodes...)
	}
	c.readExpiringKeys()
	for _, node := range c.nodes { // Every node must route to every partition.
		c.requireSuccess("PUT", probeKeys, node)
	}
	c.waitUntilHealthy() // The first status may have predated the detection of the fault.
	c.recordSeals()
}

func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil("all partitions are healthy", func() (bool, any) {
		if c.mode == "manual" {
			c.runCommand(nil, "recover", "--wait", "5s")
		}
		status := c.getStatus()
		return status.Partitions["healthy"] == int(c.record.PartitionCount), fmt.Sprint(status.Partitions, status.Alarms)
	})
}

// waitForAlarm waits until one alarm of salvor status contains all of texts.
func (c *cluster) waitForAlarm(texts ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("an alarm contains %q", texts), func() (bool, any) {
		status := c.getStatus()
		return status.hasAlarm(texts...), status.Alarms
	})
}

func (s statusOutput) hasAlarm(texts ...string) bool {
	return slices.ContainsFunc(s.Alarms, func(alarm any) bool {
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(fmt.Sprint(alarm), text) })
	})
}

func (c *cluster) recordSeals() {
	for partition := range min(c.record.PartitionCount, partitionCount) {
		var history struct {
			Seals []struct {
				Epoch         uint64
				Rule          string
				Time          time.Time
				RecoveryPoint position `json:"recovery_point"`
			}
		}
		c.requireExitCode(0, &history, "history", "--partition", fmt.Sprint(partition))
		for _, entry := range history.Seals {
			c.record.Seals = append(c.record.Seals,
				seal{partition, c.generation, entry.Epoch, c.record.correctTime(entry.Time).Sub(c.record.Start), entry.RecoveryPoint, entry.Rule})
		}
	}
}

func (c *cluster) chooseNode() string { return c.chooseOne(c.nodes...) }

func (c *cluster) chooseOne(options ...string) string { return options[c.random.IntN(len(options))] }

// chooseTargets returns count distinct names out of prefix0 to prefix(total-1), separated by spaces.
func (c *cluster) chooseTargets(prefix string, total, count int) string {
	var names []string
	for _, index := range c.random.Perm(total)[:count] {
		names = append(names, fmt.Sprint(prefix, index))
	}
	return strings.Join(names, " ")
}

func (c *cluster) getOtherNodes(excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node string) bool { return slices.Contains(excluded, node) })
}

func (c *cluster) copyDirectory(process, source, destination string) {
	source, destination = filepath.Join(c.directory, process, source), filepath.Join(c.directory, process, destination)
	require.NoError(c.t, os.RemoveAll(destination))
	require.NoError(c.t, os.CopyFS(destination, os.DirFS(source)))
	c.logStep("copied %s to %s", source, destination)
}

func (c *cluster) saveImage(process string)    { c.copyDirectory(process, "data", "image") }
func (c *cluster) restoreImage(process string) { c.copyDirectory(process, "image", "data") }
