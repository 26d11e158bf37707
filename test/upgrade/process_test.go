package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// process is a server that runs as in a deployment: without the fault layer.
type process struct {
	*exec.Cmd
	// exited is closed once ProcessState is set.
	exited chan struct{}
}

func isNode(name string) bool { return strings.HasPrefix(name, "n") }

func createSharedMemoryDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "salvor-upgrade-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func (c *cluster) startProcess(binary, name, sharedMemoryDirectory string) {
	arguments := []string{"meta"}
	if isNode(name) {
		arguments = []string{"node", "--shared-memory-dir", filepath.Join(sharedMemoryDirectory, name)}
	}
	require.NoError(c.t, os.MkdirAll(filepath.Join(c.directory, name), 0o700))
	log, err := os.OpenFile(filepath.Join(c.directory, name, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	defer log.Close()
	command := c.newCommand(append(arguments, "--name", name, "--data-dir", filepath.Join(c.directory, name, "data"))...)
	command.Path, command.Stderr, command.Env = binary, log, append(command.Env, "GOMAXPROCS=2")
	require.NoError(c.t, command.Start())
	started := &process{command, make(chan struct{})}
	c.processes[name] = started
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(started.exited)
	}()
}

func (c *cluster) startProcesses(sharedMemoryDirectory string) {
	c.processes = map[string]*process{}
	for _, name := range c.listProcesses() {
		c.startProcess(c.binary, name, sharedMemoryDirectory)
	}
}

// endProcess sends SIGKILL or SIGTERM, and requires that the process ends because of it.
func (c *cluster) endProcess(name string, signal syscall.Signal) {
	ended := c.processes[name]
	delete(c.processes, name)
	_ = ended.Process.Signal(signal) // An earlier exit is reported below.
	<-ended.exited
	if state := ended.ProcessState; state.Sys().(syscall.WaitStatus).Signal() != signal && (signal != syscall.SIGTERM || !state.Success()) {
		c.t.Errorf("%v ended with %v", ended.Args, state)
	}
}

func (c *cluster) killProcesses() {
	for _, running := range c.processes {
		_ = running.Process.Kill() // endProcess reports an earlier exit.
	}
	for name := range c.processes {
		c.endProcess(name, syscall.SIGKILL)
	}
}

func (c *cluster) requireProcessesRun() {
	c.t.Helper()
	for name, running := range c.processes {
		select {
		case <-running.exited:
			c.t.Fatalf("%s ended with %v", name, running.ProcessState)
		default:
		}
	}
}
