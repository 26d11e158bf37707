package local

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func readConditions(t *testing.T, cluster *Cluster, name string) (current fault.Conditions) {
	require.NoError(t, fault.UpdateConditions(cluster.getFaultDirectory(name), func(conditions *fault.Conditions) {
		current = *conditions
	}))
	return current
}

func TestPowerCutLosesSharedMemoryAndUnsyncedFiles(t *testing.T) {
	cluster := startTestCluster(t)
	require.NoError(t, cluster.CutPower(fault.PowerCut{}, "n0", "m0"))
	requireRunning(t, cluster, "n1", "n2")
	require.FileExists(t, filepath.Join(cluster.GetDataDirectory("n0"), "synced"))
	require.NoFileExists(t, filepath.Join(cluster.GetDataDirectory("n0"), "unsynced"))
	require.NoDirExists(t, cluster.getSharedMemoryDirectory("n0"))
	require.FileExists(t, filepath.Join(cluster.GetDataDirectory("n1"), "unsynced"))
	require.DirExists(t, cluster.getSharedMemoryDirectory("n1"))
}

func TestWipeChangesNothingWhileATargetRuns(t *testing.T) {
	cluster := startTestCluster(t)
	require.NoError(t, cluster.Kill("n0"))
	require.ErrorContains(t, cluster.Wipe("n0", "n1"), "n1 is running")
	require.FileExists(t, filepath.Join(cluster.GetDataDirectory("n0"), "synced"))
	require.NoError(t, cluster.Wipe("n0"))
	require.NoFileExists(t, filepath.Join(cluster.GetDataDirectory("n0"), "synced"))
	require.NoDirExists(t, cluster.getSharedMemoryDirectory("n0"))
}

func TestOneSeedDamagesEachTargetDifferently(t *testing.T) {
	cluster := startTestCluster(t)
	damaged, err := cluster.Corrupt(fault.Corruption{Sectors: 4, Mode: "flip", Files: "all", Seed: 1}, "n0", "n1")
	require.NoError(t, err)
	require.Len(t, damaged["n0"], 4)
	require.Len(t, damaged["n1"], 4)
	require.NotEqual(t, damaged["n0"], damaged["n1"])
}

func TestDiskFailureEndsAtTheNextStartAndLimitsDoNot(t *testing.T) {
	cluster := startTestCluster(t)
	require.NoError(t, cluster.Limit(Limits{DiskFreeBytes: new(int64(1 << 30))}, "n0"))
	require.NoError(t, cluster.Limit(Limits{DiskLatency: new(time.Millisecond)}, "n0"))
	require.NoError(t, cluster.FailDisk("n0"))
	require.NoError(t, cluster.Start("n0"))
	require.True(t, readConditions(t, cluster, "n0").DiskFailed)

	require.NoError(t, cluster.Kill("n0"))
	require.NoError(t, cluster.Start("n0"))
	waitForLogLines(t, cluster, "n0", "ready", 2)
	conditions := readConditions(t, cluster, "n0")
	require.False(t, conditions.DiskFailed)
	require.Equal(t, time.Millisecond, conditions.DiskLatency)
	require.NotNil(t, conditions.DiskFreeBytes)

	require.NoError(t, cluster.Limit(Limits{}, "n0"))
	require.Zero(t, readConditions(t, cluster, "n0"))
}

func TestIsolateAndHeal(t *testing.T) {
	cluster := createTestCluster(t, Options{Nodes: 3, Racks: 2, Metas: 1})
	requireBlocked := func(expected map[string][]string) {
		t.Helper()
		for _, name := range cluster.listProcesses() {
			require.ElementsMatch(t, expected[name], readConditions(t, cluster, name).BlockedPeers, name)
		}
	}
	require.NoError(t, cluster.Isolate([]string{"r0"}, nil, false))
	requireBlocked(map[string][]string{"n0": {"m0", "n1"}, "n2": {"m0", "n1"}, "m0": {"n0", "n2"}, "n1": {"n0", "n2"}})
	require.NoError(t, cluster.Heal("n2"))
	requireBlocked(map[string][]string{"n0": {"m0", "n1"}, "m0": {"n0"}, "n1": {"n0"}})
	require.NoError(t, cluster.Heal())
	requireBlocked(nil)

	require.NoError(t, cluster.Isolate([]string{"n1"}, []string{"nodes"}, true))
	requireBlocked(map[string][]string{"n1": {"n0", "n2"}})
	require.ErrorContains(t, cluster.Isolate([]string{"all"}, nil, false), "covers every process")
}
