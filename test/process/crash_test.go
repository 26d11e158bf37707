package process

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *cluster) newServerCommand(role, name string) *exec.Cmd {
	return exec.CommandContext(c.newContext(), os.Args[0], role,
		"--cluster", c.GetClusterFile(), "--name", name, "--data-dir", c.t.TempDir())
}

func TestIncident44CrashIsNotWrongUsageAndRestarts(t *testing.T) {
	t.Parallel()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}))
	c := newCluster(t)
	for role, name := range map[string]string{"node": "n0", "meta": "m0"} {
		for signal, expected := range map[syscall.Signal]string{
			syscall.SIGUSR1: "panic: the test sent",
			syscall.SIGUSR2: "out of memory|too many address space collisions for -race mode",
		} {
			command := c.newServerCommand(role, name)
			pipe, err := command.StderrPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			log := bufio.NewReader(pipe)
			line, _ := log.ReadString('\n')
			require.Contains(t, line, "started")
			require.NoError(t, command.Process.Signal(signal))
			rest, _ := io.ReadAll(log)
			require.Regexp(t, expected, string(rest))
			require.Error(t, command.Wait())
			require.Equal(t, syscall.SIGABRT, command.ProcessState.Sys().(syscall.WaitStatus).Signal())
		}
		command := c.newServerCommand(role, "unknown")
		require.Error(t, command.Run())
		require.Equal(t, 2, command.ProcessState.ExitCode())

		unit, err := os.ReadFile("../../deploy/salvor-" + role + "@.service")
		require.NoError(t, err)
		require.Contains(t, string(unit), "\nRestart=on-failure\n")
		require.NotContains(t, string(unit), "RestartPreventExitStatus")
	}
}
