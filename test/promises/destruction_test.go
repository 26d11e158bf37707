package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

// runRandomDestruction destroys data on any number of nodes at once, and approves each report that remains with all
// nodes up. Whatever is lost must be inside an approved report, and approvals must always restore service.
func runRandomDestruction(c *cluster) {
	var corruptedNodes []string
	for range 3 {
		for _, node := range c.nodes { // Images, and copies at different ballots.
			c.runLocal("kill", node)
			c.saveImage(node)
			c.runLoadFor(0, 150)
			c.runLocal("start", node)
		}
		c.restoreService() // Every node has registered a later run than its image.
		c.runLocal("kill", c.chooseNode())
		c.runLoadFor(0, 1000)
		c.runLocal(c.chooseOne("kill", "power-cut --torn"), c.chooseOne("nodes", "all"))
		for _, node := range c.nodes {
			switch c.random.IntN(8) {
			case 0:
				c.runLocal("wipe", node)
			case 1:
				c.restoreImage(node)
			case 2, 3, 4, 5:
				corruptedNodes = append(corruptedNodes, node)
				c.runLocal("corrupt", node, "--sectors", c.chooseOne("2", "20", "200"),
					"--mode", c.chooseOne("flip", "zero", "misdirect", "eio"), "--files", c.chooseOne("all", "log", "table"))
			}
		}
		for _, index := range c.random.Perm(nodeCount) {
			c.runLocal("start metas", c.nodes[index])
			c.runLoadFor(0, 200)
		}
		c.approveUntilHealthy(corruptedNodes)
	}
}

var (
	unreadableItemPattern = regexp.MustCompile(`quarantine item "([^"/]+)".*; remove its file`)
	purgeAdvicePattern    = regexp.MustCompile("quarantined tables .* `salvor (quarantine purge [^`]+)`")
)

// runScrub returns the exit code of a scrub, and follows its advice to remove each unreadable quarantine item. Only
// corruptedNodes may have such an item.
func (c *cluster) runScrub(corruptedNodes []string) int {
	var scrub struct{ Errors []string }
	exitCode, _ := c.runCommand(&scrub, "scrub", "--wait", "10s")
	for _, message := range scrub.Errors {
		node, _, _ := strings.Cut(message, ":")
		for _, match := range unreadableItemPattern.FindAllStringSubmatch(message, -1) {
			require.Equal(c.t, 3, exitCode, "exit code of a scrub that reports %s", message)
			require.True(c.t, slices.Contains(corruptedNodes, node), "no sector of %s was corrupted: %s", node, message)
			require.NoError(c.t, os.Remove(filepath.Join(c.directory, node, "data", "quarantine", match[1])))
			c.t.Log("removed the file after:", message)
		}
		for _, match := range purgeAdvicePattern.FindAllStringSubmatch(message, -1) {
			require.Equal(c.t, 3, exitCode, "exit code of a scrub that reports %s", message)
			require.True(c.t, slices.Contains(corruptedNodes, node), "no sector of %s was corrupted: %s", node, message)
			var purge struct {
				Kept []int `json:"kept_partitions"`
			}
			// These scenarios replay no lost write, so they give up those for which the purge keeps an item, as its error advises.
			if c.runCommand(&purge, strings.Fields(match[1])...); len(purge.Kept) > 0 {
				c.runCommand(nil, append(strings.Fields(match[1]), "--force")...)
			}
			c.t.Log("purged the items after:", message)
		}
	}
	return exitCode
}

// runUnreadableQuarantine zeroes a quarantine item. One scrub must name it, and the next must be clean.
func runUnreadableQuarantine(c *cluster) {
	runApprovedLoss(c)
	files, err := filepath.Glob(filepath.Join(c.directory, "n*", "data", "quarantine", "p*-*-*"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, files)
	content, err := os.ReadFile(files[0])
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(files[0], make([]byte, len(content)), 0o600))
	require.Equal(c.t, 3, c.runScrub(c.nodes), "exit code of the first scrub")
	require.NoFileExists(c.t, files[0])
	require.Zero(c.t, c.runScrub(nil), "exit code of the second scrub")
}

func (c *cluster) approveUntilHealthy(corruptedNodes []string) {
	c.waitUntil("approvals make every partition healthy and undamaged", func() (bool, any) {
		c.runLocal("start all")
		c.runCommand(nil, "recover", "--wait", "2s")
		scrubExitCode := c.runScrub(corruptedNodes)
		diagnosed := c.getPartitions("diagnose")
		for _, partition := range diagnosed {
			if partition.Loss != nil {
				c.approveLoss(partition.ID, *partition.Loss)
			}
		}
		counts := c.getStatus().Partitions
		return len(diagnosed) == 0 && scrubExitCode == 0 && counts["healthy"] == partitionCount,
			fmt.Sprint(counts, " diagnosed: ", len(diagnosed), " scrub exit code: ", scrubExitCode)
	})
}

// runMetadataLossWithGoneNode starts the nodes while the metadata service is empty, and rebuilds it without one node.
func runMetadataLossWithGoneNode(c *cluster) {
	goneNode := c.chooseNode()
	survivors := c.getOtherNodes(goneNode)
	c.runLocal("power-cut --torn all")
	c.runLocal("wipe metas")
	c.runLocal("start metas", strings.Join(survivors, " "))
	c.rebuildMetadata("--force", "--gone", goneNode)
	c.approveAllLosses()
	for _, node := range survivors {
		c.requireSuccess("GET", c.getKeys()[:50], node)
	}
}
