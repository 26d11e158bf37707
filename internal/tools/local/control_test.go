package local

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

const waitTimeout, waitInterval = time.Minute, 5 * time.Millisecond

func countLogLines(cluster *Cluster, name, text string) int {
	log, _ := os.ReadFile(cluster.GetLogFile(name))
	return strings.Count(string(log), text)
}

func waitForLogLines(t *testing.T, cluster *Cluster, name, text string, count int) {
	require.Eventually(t, func() bool { return countLogLines(cluster, name, text) == count }, waitTimeout, waitInterval)
}

// startTestCluster returns a cluster of m0, n0, n1 and n2 whose fake processes are ready.
func startTestCluster(t *testing.T) *Cluster {
	cluster := createTestCluster(t, Options{Nodes: 3, Metas: 1})
	require.NoError(t, cluster.Start(TargetAll))
	for _, name := range cluster.listProcesses() {
		waitForLogLines(t, cluster, name, "ready", 1)
	}
	return cluster
}

func requireRunning(t *testing.T, cluster *Cluster, expected ...string) {
	t.Helper()
	running, err := cluster.ListRunning(TargetAll)
	require.NoError(t, err)
	require.Equal(t, expected, running)
}

func TestProcessLifecycle(t *testing.T) {
	t.Setenv("GOMAXPROCS", "9999")
	cluster := startTestCluster(t)
	require.Zero(t, countLogLines(cluster, "n0", "GOMAXPROCS=9999"))
	original, err := cluster.findProcess("n0")
	require.NoError(t, err)
	requireState := func(expected processState) {
		state, err := original.readState()
		require.NoError(t, err)
		require.Equal(t, expected, state)
	}

	require.NoError(t, cluster.Pause("n0", "n1"))
	requireState(stateStopped)
	require.NoError(t, cluster.Start(TargetAll))
	requireState(stateStopped)
	require.NoError(t, cluster.Resume("n0"))
	requireState(stateRunning)

	require.NoError(t, cluster.Kill("n0"))
	require.NoError(t, cluster.Stop("n0", "n1"))
	requireRunning(t, cluster, "m0", "n2")
	require.Zero(t, countLogLines(cluster, "n0", "stopped gracefully"))
	require.Equal(t, 1, countLogLines(cluster, "n1", "stopped gracefully"))
	require.DirExists(t, cluster.getSharedMemoryDirectory("n0"))

	require.NoError(t, cluster.Start(TargetNodes))
	waitForLogLines(t, cluster, "n0", "ready", 2)
	waitForLogLines(t, cluster, "n1", "ready", 2)
	require.NoError(t, cluster.Down())
	requireRunning(t, cluster)
	require.Equal(t, 1, countLogLines(cluster, "n2", "ready"))
	require.NoDirExists(t, config.GetSharedMemoryDirectory(cluster.Config.ID))
}

func TestReusedPIDAndZombieAreNotRunning(t *testing.T) {
	cluster := createTestCluster(t, Options{})
	require.NoError(t, os.MkdirAll(cluster.GetDataDirectory("n0"), 0o755))
	unrelated := exec.Command("sleep", "60")
	require.NoError(t, unrelated.Start())
	require.NoError(t, cluster.writePIDFile("n0", unrelated.Process.Pid))
	requireRunning(t, cluster, "n0")
	genuine, err := os.ReadFile(cluster.getPIDFile("n0"))
	require.NoError(t, err)

	fields := strings.Fields(string(genuine))
	for _, stale := range []string{fmt.Sprintln(fields[0], 1, fields[2]), fmt.Sprintln(fields[0], fields[1], "earlier-boot"), ""} {
		require.NoError(t, os.WriteFile(cluster.getPIDFile("n0"), []byte(stale), 0o644))
		requireRunning(t, cluster)
		require.NoError(t, cluster.Kill("n0"))
	}

	require.NoError(t, os.WriteFile(cluster.getPIDFile("n0"), genuine, 0o644))
	requireRunning(t, cluster, "n0")
	require.NoError(t, cluster.Kill("n0"))
	requireRunning(t, cluster)
	require.NoDirExists(t, "/proc/"+fields[0], "the zombie was not reaped")
}

func TestForegroundProcessesDieWithTheLauncher(t *testing.T) {
	cluster := createTestCluster(t, Options{})
	require.ErrorContains(t, exec.Command(cluster.executable, "launcher", cluster.directory).Run(), "killed")
	require.FileExists(t, cluster.getPIDFile("n5"))
	require.Eventually(t, func() bool {
		running, err := cluster.ListRunning(TargetAll)
		return err == nil && len(running) == 0
	}, waitTimeout, waitInterval)
}

func TestUpShowsTheLogOfAnExitedProcessAndStopsTheRest(t *testing.T) {
	cluster := createTestCluster(t, Options{Nodes: 3, Metas: 1})
	require.NoError(t, os.WriteFile(filepath.Join(cluster.directory, crashFile), nil, 0o644))
	err := cluster.Up(t.Context())
	require.ErrorContains(t, err, "n1 exited during start-up")
	require.ErrorContains(t, err, "injected start-up failure")
	requireRunning(t, cluster)
}

func TestUpKeepsProcessesThatItDidNotStart(t *testing.T) {
	cluster := startTestCluster(t)
	require.NoError(t, cluster.Kill("n2"))
	ctx, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	require.ErrorContains(t, cluster.Up(ctx), "did not become healthy")
	requireRunning(t, cluster, "m0", "n0", "n1")
}

func TestUpRecoversAManualClusterAfterARestart(t *testing.T) {
	cluster := createTestCluster(t, Options{Nodes: 3, Metas: 1, Recovery: config.RecoveryManual})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, cluster.Up(ctx))
	require.NoError(t, cluster.Down())
	require.NoError(t, os.WriteFile(filepath.Join(cluster.directory, deadFile), nil, 0o644))
	require.NoError(t, cluster.Up(ctx))
	requireRunning(t, cluster, "m0", "n0", "n1", "n2")
}
