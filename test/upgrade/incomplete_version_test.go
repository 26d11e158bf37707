package upgrade

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// incompleteCommit supports cluster version 3, but lacks some of its fields.
const incompleteCommit = "3f2b902"

func TestRollingUpgradeFromAnIncompleteVersionIsRefused(t *testing.T) {
	if !*runsRollingUpgrade {
		t.Skip("needs -rolling")
	}
	c := startRollingCluster(t, buildBinary(t, extractRelease(t, incompleteCommit)), buildBinary(t, "../.."))
	c.waitForSuccess("upgrade finalize")
	c.requireOutputs(map[string]any{"status": map[string]any{"cluster_version": 3.0}})

	c.endProcess("m0", syscall.SIGTERM)
	c.requireRefusedStart(c.newBinary, "m0")
	c.startProcess(c.oldBinary, "m0", c.sharedMemoryDirectory)
	c.endProcess("m1", syscall.SIGTERM) // The quorum now needs m0.
	c.verifyService("the refusal of a new member")

	for _, name := range c.listProcesses() {
		if name != "m1" {
			c.endProcess(name, syscall.SIGTERM)
		}
	}
	c.binary = c.newBinary
	c.startProcesses(c.sharedMemoryDirectory)
	c.verifyService("a full stop")
}

// requireRefusedStart runs binary as the stopped process name, which must exit with the advice to stop every process.
func (c *rollingCluster) requireRefusedStart(binary, name string) {
	c.startProcess(binary, name, c.sharedMemoryDirectory)
	started := c.processes[name]
	delete(c.processes, name)
	c.t.Cleanup(func() { _ = started.Process.Kill() }) // It has exited, unless the test fails.
	c.waitUntil(name+" exits", func() string {
		select {
		case <-started.exited:
			return ""
		default:
			return "it runs"
		}
	})
	require.Equal(c.t, 1, started.ProcessState.ExitCode())
	log, err := os.ReadFile(filepath.Join(c.directory, name, "log"))
	require.NoError(c.t, err)
	require.Contains(c.t, string(log), "stop every process")
}
