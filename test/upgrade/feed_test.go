package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

// verifyFeedBesideAnOldNode finishes the upgrade while the decommissioned n3 still runs the old binary, which cannot follow it.
func (c *rollingCluster) verifyFeedBesideAnOldNode() {
	c.waitForSuccess("decommission n3")
	c.restartProcesses(c.newBinary, slices.DeleteFunc(c.listProcesses(), func(name string) bool { return name == "n3" })...)
	c.binary = c.newBinary
	old := c.processes["n3"]
	delete(c.processes, "n3")
	defer old.Process.Kill() //nolint:errcheck // It may have exited.
	c.waitForSuccess("upgrade finalize")
	c.waitUntil("n3 has refused the cluster version", func() string {
		log, err := os.ReadFile(filepath.Join(c.directory, "n3", "log"))
		require.NoError(c.t, err)
		return describeUnless(refusalPattern.Match(log), string(log))
	})

	// Separate files keep a warning from splitting an event.
	feed, directory := c.newCommand("feed"), c.t.TempDir()
	events, err := os.Create(filepath.Join(directory, "events"))
	require.NoError(c.t, err)
	defer events.Close()
	warnings, err := os.Create(filepath.Join(directory, "warnings"))
	require.NoError(c.t, err)
	defer warnings.Close()
	feed.Stdout, feed.Stderr = events, warnings
	require.NoError(c.t, feed.Start())
	defer func() {
		_ = feed.Process.Kill()
		_ = feed.Wait()
	}()
	readOutput := func(file *os.File) string {
		content, err := os.ReadFile(file.Name())
		require.NoError(c.t, err)
		return string(content)
	}
	c.waitUntil("the feed has started", func() string {
		c.writeKeys(replies{"feed:start": "started"})
		return describeUnless(strings.Contains(readOutput(events), "started"), readOutput(warnings))
	})

	values := generateValues("feed", keyCount, 1, "after the upgrade")
	c.writeKeys(values)
	c.waitUntil("the feed has delivered every later write", func() string {
		text := readOutput(events)
		missing := values.filter(func(_, value string) bool { return !strings.Contains(text, value) })
		return describeUnless(len(missing) == 0, fmt.Sprint(len(missing), " missing values, and the warnings ", readOutput(warnings)))
	})
}

// refusalPattern matches the two ways in which the old binary meets the new version: in the definition, or in an unknown field.
var refusalPattern = regexp.MustCompile(`the cluster has version \d+, and program|it needs a newer program`)
