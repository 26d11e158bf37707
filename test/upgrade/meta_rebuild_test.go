package upgrade

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

// The members of a released cluster have lost their disks, and the new binary is the first to start.
func TestForcedRebuildKeepsTheDataOfEachRelease(t *testing.T) {
	binary := buildBinary(t, "../..")
	for _, commit := range []string{firstRelease, secondRelease, thirdRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := startWithoutMetadata(t, binary, commit)
			c.waitForSuccess("meta rebuild --force")
			c.approveEveryPartition()
			c.requireReplies(c.readExpectation().Replies)
			c.requireOutputs(map[string]any{"status": map[string]any{"cluster_version": lastVersion}})
		})
	}
}

func TestRebuildOfEachReleaseWithARosterIsProven(t *testing.T) {
	binary := buildBinary(t, "../..")
	for _, commit := range []string{fourthRelease, lastRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := startWithoutMetadata(t, binary, commit)
			c.waitForSuccess("meta rebuild")
			c.requireReplies(c.readExpectation().Replies)
			c.waitForHealthyCount(partitionCount)
			c.requireOutputs(map[string]any{"status": map[string]any{"cluster_version": lastVersion}})
		})
	}
}

// The first start of the new binary migrates the metadata, and nodes hold it from then on.
func TestRebuildAfterTheMigrationIsProven(t *testing.T) {
	binary := buildBinary(t, "../..")
	for _, commit := range []string{firstRelease, secondRelease, thirdRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := extractStoppedCluster(t, binary, commit)
			c.startProcesses(createSharedMemoryDirectory(t))
			c.waitForHealthyCount(partitionCount)
			c.requireSuccess(nil, "meta add m0")
			expected := c.readExpectation().Replies
			written := generateValues(keyPrefix, keyCount, 7, "migrated")
			c.writeKeys(written)
			maps.Copy(expected, written)

			c.killProcesses()
			c.restartWithoutMetadata()
			c.waitForSuccess("meta rebuild")
			c.requireReplies(expected)
		})
	}
}

// approveEveryPartition waits until each partition has a loss report that counts all three copies, and approves those.
func (c *cluster) approveEveryPartition() {
	var diagnosed []partitionOutput
	c.waitUntil("every partition has a loss report", func() string {
		diagnosed = c.getPartitions("diagnose")
		isIncomplete := func(partition partitionOutput) bool { return partition.Loss == nil || len(partition.Survivors) < 3 }
		return describeUnless(len(diagnosed) == partitionCount && !slices.ContainsFunc(diagnosed, isIncomplete), diagnosed)
	})
	for _, partition := range diagnosed {
		c.requireSuccess(nil, "%s", formatApproval(partition))
	}
}

func extractStoppedCluster(t *testing.T, binary, commit string) *cluster {
	archive, err := os.ReadFile(goldenDirectory{name: "stopped"}.getArchivePath(commit))
	require.NoError(t, err)
	c := &cluster{t: t, binary: binary, directory: extractArchive(t, archive)}
	c.assignFreePorts()
	localtest.PrintLogsOnFailure(t, c.directory)
	t.Cleanup(c.killProcesses)
	return c
}

// startWithoutMetadata starts binary on a golden directory of commit, without the data of its members.
func startWithoutMetadata(t *testing.T, binary, commit string) *cluster {
	c := extractStoppedCluster(t, binary, commit)
	c.restartWithoutMetadata()
	return c
}

func (c *cluster) restartWithoutMetadata() {
	for _, name := range c.listProcesses() {
		if !isNode(name) {
			require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, name, "data")))
		}
	}
	c.startProcesses(createSharedMemoryDirectory(c.t))
}
