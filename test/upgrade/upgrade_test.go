package upgrade

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

func TestGoldenDirectoriesOpenWhole(t *testing.T) {
	binary := buildBinary(t, "../..")
	for _, commit := range releases {
		verifyRelease(t, binary, commit)
	}
}

// verifyRelease upgrades each directory of commit twice: "salvor bootstrap" is not needed, and does no harm. The second
// time it also finalizes the upgrade.
func verifyRelease(t *testing.T, binary, commit string) {
	for _, golden := range listGoldenDirectories(commit) {
		for _, runsBootstrap := range []bool{false, true} {
			t.Run(fmt.Sprint(commit, "/", golden.name, "/bootstrap=", runsBootstrap), func(t *testing.T) {
				t.Parallel()
				archive, err := os.ReadFile(golden.getArchivePath(commit))
				require.NoError(t, err)
				c, restartProcesses := startGoldenDirectory(t, binary, golden, archive)
				if runsBootstrap {
					var bootstrap struct{ Created bool }
					c.waitForReadyMembers()
					c.requireSuccess(&bootstrap, "bootstrap")
					require.False(t, bootstrap.Created, "bootstrap created the partitions of an existing cluster")
				}
				if golden.finishRecovery != nil {
					golden.finishRecovery(c)
				}
				isFinalized := c.verifyGoldenDirectory(restartProcesses, runsBootstrap)
				c.requireOutputs(map[string]any{"status": map[string]any{
					"cluster_version": map[bool]float64{false: lastVersion, true: currentVersion}[isFinalized],
				}})
				c.requireOutputs(map[string]any{"settings": map[string]any{"settings": map[string]any{"isolation_timeout": "5s"}}})
			})
		}
	}
}

// startGoldenDirectory starts binary on a copy of archive. restartProcesses ends all processes as a power cut does.
func startGoldenDirectory(t *testing.T, binary string, golden goldenDirectory, archive []byte) (c *cluster, restartProcesses func()) {
	c = &cluster{t: t, binary: binary, directory: extractArchive(t, archive)}
	c.assignFreePorts()
	localtest.PrintLogsOnFailure(t, c.directory)
	if golden.isLocalCluster {
		lockSharedMemory(t, golden)
		t.Cleanup(func() { c.requireSuccess(nil, "local down") })
		c.requireSuccess(nil, "local start all")
		return c, func() {
			c.requireSuccess(nil, "local power-cut --torn all")
			c.requireSuccess(nil, "local start all")
		}
	}
	sharedMemoryDirectory := createSharedMemoryDirectory(t)
	stopProcesses := func() {
		c.killProcesses()
		require.NoError(t, os.RemoveAll(sharedMemoryDirectory))
	}
	t.Cleanup(stopProcesses)
	c.startProcesses(sharedMemoryDirectory)
	return c, func() {
		stopProcesses()
		c.startProcesses(sharedMemoryDirectory)
	}
}

// lockSharedMemory excludes other runs of this test: all copies of a local cluster use the directory of its ID in /dev/shm.
func lockSharedMemory(t *testing.T, golden goldenDirectory) {
	file, err := os.OpenFile("/dev/shm/salvor-upgrade-"+golden.name+".lock", os.O_RDONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	require.NoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
}

func (c *cluster) readExpectation() (expected expectation) {
	content, err := os.ReadFile(filepath.Join(c.directory, expectationFile))
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(content, &expected))
	return expected
}

// verifyGoldenDirectory requires the recorded state, also after a scrub, new tables and a restart. It then approves the
// remaining losses, and requires a cluster without damage. With finalizes, the last writes and restart follow "salvor upgrade finalize".
// It also finalizes if the diagnosis asks for that, and reports whether it has.
func (c *cluster) verifyGoldenDirectory(restartProcesses func(), finalizes bool) (isFinalized bool) {
	expected := c.readExpectation()
	requireExpectedState := func() {
		c.requireReplies(expected.Replies)
		c.requireCommandReplies(expected.CommandReplies)
		c.waitForHealthyCount(partitionCount - expected.DeadCount)
		c.requireOutputs(expected.Outputs)
		c.requireOutputs(expected.OutputsBeforeApproval)
	}
	writeKeys := func(values replies) {
		c.writeKeys(values)
		maps.Copy(expected.Replies, values)
	}
	// Each round of writes gives one more table, so that a merge reads the released binary's tables.
	writeTables := func(versions ...string) {
		deadPartitions := map[int]bool{}
		for key, reply := range expected.Replies {
			deadPartitions[getPartition(key)] = deadPartitions[getPartition(key)] || reply == unavailableReply
		}
		for _, version := range versions {
			writeKeys(generateValues("upgraded", 2*keyCount, 1, version).filter(func(key, _ string) bool {
				return !deadPartitions[getPartition(key)]
			}))
			if expected.DeadCount == 0 {
				c.waitForSuccess("checkpoint")
			}
		}
	}

	requireExpectedState()
	c.runCommand(nil, "scrub")
	writeTables("a", "b", "c", "d")
	restartProcesses()
	requireExpectedState()

	c.waitUntil("no loss report remains", func() string {
		diagnosed := c.getPartitions("diagnose")
		for _, partition := range diagnosed {
			require.NotEmpty(c.t, expected.RepliesAfterApproval, "partition %d has an unexpected diagnosis", partition.ID)
			if partition.Loss != nil {
				c.runCommand(nil, formatApproval(partition)) // A token that has changed is refused, and read again.
			}
		}
		_, output := c.runCommand(nil, "diagnose")
		if strings.Contains(output, "salvor upgrade finalize") && !isFinalized {
			c.waitForSuccess("upgrade finalize")
			isFinalized = true
		}
		return describeUnless(len(diagnosed) == 0, output)
	})
	maps.Copy(expected.Replies, expected.RepliesAfterApproval)
	expected.DeadCount, expected.OutputsBeforeApproval = 0, nil
	requireExpectedState()
	if finalizes && !isFinalized {
		c.waitForSuccess("upgrade finalize")
	}
	writeKeys(generateValues(keyPrefix, keyCount, 7, "overwritten"))
	writeKeys(generateValues(keyPrefix, keyCount, 11, "").replaceAll(absentReply))
	writeTables("e")
	restartProcesses()
	requireExpectedState()
	c.requireSuccess(nil, "scrub")
	c.requireSuccess(nil, "diagnose")
	c.requireScan(expected.Replies)
	return isFinalized || finalizes
}
