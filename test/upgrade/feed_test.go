package upgrade

import (
	"bufio"
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
)

// verifyFeedBesideAnOldNode finishes the upgrade while the decommissioned n3 still runs the old binary.
func (c *rollingCluster) verifyFeedBesideAnOldNode() {
	c.waitForSuccess("decommission n3")
	c.restartProcesses(c.newBinary, slices.DeleteFunc(c.listProcesses(), func(name string) bool { return name == "n3" })...)
	c.binary = c.newBinary
	c.waitForSuccess("upgrade finalize")

	feed := c.newCommand("feed")
	errorOutput, err := feed.StderrPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, feed.Start())
	defer time.AfterFunc(2*time.Minute, func() { _ = feed.Process.Kill() }).Stop()
	defer func() {
		_ = feed.Process.Kill()
		_ = feed.Wait()
	}()
	for lines := bufio.NewScanner(errorOutput); ; {
		require.True(c.t, lines.Scan(), "the feed has ended")
		if c.t.Log(lines.Text()); unreachableOldNode.MatchString(lines.Text()) {
			return
		}
	}
}

var unreachableOldNode = regexp.MustCompile(`keeps trying.*node n3 supports at most`)
