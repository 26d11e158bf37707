package upgrade

import (
	"os"
	"path/filepath"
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
			c.waitUntil("every partition has a loss report", func() string {
				diagnosed := c.getPartitions("diagnose")
				return describeUnless(len(diagnosed) == partitionCount, diagnosed)
			})
			for _, partition := range c.getPartitions("diagnose") {
				c.requireSuccess(nil, "%s", formatApproval(partition))
			}
			c.requireReplies(c.readExpectation().Replies)
			c.requireOutputs(map[string]any{"status": map[string]any{"cluster_version": 4.0}})
		})
	}
}

func TestRebuildOfTheLastReleaseIsProven(t *testing.T) {
	t.Parallel()
	c := startWithoutMetadata(t, buildBinary(t, "../.."), lastRelease)
	c.waitForSuccess("meta rebuild")
	c.requireReplies(c.readExpectation().Replies)
	c.waitForHealthyCount(partitionCount)
}

// startWithoutMetadata starts binary on a golden directory of commit, without the data of its members.
func startWithoutMetadata(t *testing.T, binary, commit string) *cluster {
	archive, err := os.ReadFile(goldenDirectory{name: "stopped"}.getArchivePath(commit))
	require.NoError(t, err)
	c := &cluster{t: t, binary: binary, directory: extractArchive(t, archive)}
	c.assignFreePorts()
	for _, name := range c.listProcesses() {
		if !isNode(name) {
			require.NoError(t, os.RemoveAll(filepath.Join(c.directory, name, "data")))
		}
	}
	localtest.PrintLogsOnFailure(t, c.directory)
	t.Cleanup(c.killProcesses)
	c.startProcesses(createSharedMemoryDirectory(t))
	return c
}
