package process

import (
	"bufio"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncident67ServerSurvivesSIGHUPAndAClosedStandardError(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for role, name := range map[string]string{"node": "n0", "meta": "m0"} {
		command := c.newServerCommand(role, name)
		pipe, err := command.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		line, _ := bufio.NewReader(pipe).ReadString('\n')
		require.Contains(t, line, "started")
		require.NoError(t, pipe.Close())
		require.NoError(t, command.Process.Signal(syscall.SIGHUP))
		// A server logs its clean stop.
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait(), role)
	}
}
