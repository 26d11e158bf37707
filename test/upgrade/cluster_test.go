package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

const (
	conditionTimeout = 90 * time.Second
	partitionCount   = 4
	// goldenHost is the host of every address in the golden directories. No test listens on it.
	goldenHost = "127.96.0.9"
)

var (
	goldenAddressPattern = regexp.MustCompile(regexp.QuoteMeta(goldenHost) + `:\d+`)
	processNamePattern   = regexp.MustCompile(`name: (\w+)`)
)

// cluster runs one binary on one cluster directory.
type cluster struct {
	t                 *testing.T
	binary, directory string
	processes         map[string]*process
}

func (c *cluster) getClusterFile() string { return filepath.Join(c.directory, "cluster.yaml") }

func (c *cluster) readClusterFile() string {
	content, err := os.ReadFile(c.getClusterFile())
	require.NoError(c.t, err)
	return string(content)
}

func (c *cluster) writeClusterFile(content string) {
	require.NoError(c.t, os.WriteFile(c.getClusterFile(), []byte(content), 0o600))
}

// assignFreePorts replaces every address by one that stays reserved while its process is down.
func (c *cluster) assignFreePorts() {
	c.writeClusterFile(goldenAddressPattern.ReplaceAllStringFunc(c.readClusterFile(), func(string) string {
		return porttest.ReserveAddress(c.t)
	}))
}

func (c *cluster) listProcesses() (names []string) {
	for _, match := range processNamePattern.FindAllStringSubmatch(c.readClusterFile(), -1) {
		names = append(names, match[1])
	}
	return names
}

func (c *cluster) newCommand(arguments ...string) *exec.Cmd {
	if arguments[0] == "local" {
		arguments = slices.Concat(arguments, []string{"--dir", c.directory})
	}
	command := exec.Command(c.binary, arguments...)
	command.Env = append(os.Environ(), "SALVOR_CLUSTER="+c.getClusterFile())
	return command
}

// runCommand runs salvor with the space-separated words of commandLine, and decodes its output into result, which may
// be nil.
func (c *cluster) runCommand(result any, commandLine string) (exitCode int, output string) {
	command := c.newCommand(append(strings.Fields(commandLine), "--json")...)
	stdout, err := command.Output()
	require.NotNil(c.t, command.ProcessState, "salvor %s: %v", commandLine, err)
	var compact bytes.Buffer
	require.NoError(c.t, json.Compact(&compact, stdout), "salvor %s printed %q", commandLine, stdout)
	if result != nil {
		require.NoError(c.t, json.Unmarshal(stdout, result))
	}
	return command.ProcessState.ExitCode(), compact.String()
}

func (c *cluster) requireSuccess(result any, format string, arguments ...any) {
	c.t.Helper()
	commandLine := fmt.Sprintf(format, arguments...)
	exitCode, output := c.runCommand(result, commandLine)
	require.Zero(c.t, exitCode, "exit code of salvor %s: %.1500s", commandLine, output)
}

// waitUntil polls getDifference until it returns "".
func (c *cluster) waitUntil(description string, getDifference func() string) {
	c.t.Helper()
	for deadline := time.Now().Add(conditionTimeout); ; time.Sleep(50 * time.Millisecond) {
		c.requireProcessesRun()
		difference := getDifference()
		if difference == "" {
			return
		}
		require.True(c.t, time.Now().Before(deadline),
			"timeout after %v waiting until %s: %.3000s", conditionTimeout, description, difference)
	}
}

// describeUnless returns the result of a condition for waitUntil.
func describeUnless(isSatisfied bool, state any) string {
	if isSatisfied {
		return ""
	}
	return fmt.Sprintf("the state is %+v", state)
}

// waitForSuccess repeats a command until it exits with 0.
func (c *cluster) waitForSuccess(commandLine string) {
	c.t.Helper()
	c.waitUntil("salvor "+commandLine+" exits with 0", func() string {
		if exitCode, output := c.runCommand(nil, commandLine); exitCode != 0 {
			return fmt.Sprint("exit code ", exitCode, ": ", output)
		}
		return ""
	})
}

type partitionOutput struct {
	ID             int
	State, Primary string
	Replicas       []string
	Survivors      []struct{ Node string }
	WaitingFor     []string `json:"waiting_for"`
	Loss           *struct{ Token string }
}

func (c *cluster) getPartitions(commandLine string) []partitionOutput {
	var output struct{ Partitions []partitionOutput }
	c.runCommand(&output, commandLine)
	return output.Partitions
}

// waitForHealthyCount waits until count partitions are healthy.
func (c *cluster) waitForHealthyCount(count int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint(count, " partitions are healthy"), func() string {
		var status struct{ Partitions map[string]int }
		if _, output := c.runCommand(&status, "status"); status.Partitions["healthy"] != count {
			return output
		}
		return ""
	})
}
