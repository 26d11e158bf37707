package process

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// hasStoredID reports whether the identity file of the node name has a definition. Only that can name another node.
func (c *cluster) hasStoredID(name string) bool {
	identity, err := os.ReadFile(filepath.Join(c.GetDataDirectory(name), "identity"))
	return err == nil && bytes.Contains(identity, msgp.AppendString(nil, "n0"))
}

func (c *cluster) waitForNodes(names ...string) {
	c.waitForStatus(func(status *api.Status) bool {
		return !status.Provisional && !slices.ContainsFunc(names, func(name string) bool {
			return !slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Name == name && node.Alive })
		})
	})
}

// forceRebuildAfterJoins lets n5, n3 and n4 join in that order, which is not the cluster file's, while n0 is down. It kills all processes
// once n4 is registered and beforeKill has returned, and forces a rebuild with only n0. The disk of n4 has joinLatency meanwhile.
func forceRebuildAfterJoins(t *testing.T, joinLatency time.Duration, beforeKill func(*cluster)) *cluster {
	c := createCluster(t, local.Options{Nodes: 6, Metas: 1, Partitions: 6, Foreground: true})
	saveNodes := func(count int) {
		file := *c.Config
		file.Nodes = file.Nodes[:count]
		require.NoError(t, file.Save(c.GetClusterFile()))
	}
	saveNodes(3)
	require.NoError(t, c.Start("m0", "n0", "n1", "n2"))
	require.True(t, c.repeatCommand("bootstrap"))
	c.waitForMembers("m0")
	require.NoError(t, c.Kill("n0"))
	saveNodes(6)
	require.NoError(t, c.Limit(local.Limits{DiskLatency: &joinLatency}, "n4"))
	for _, name := range []string{"n5", "n3", "n4"} {
		require.NoError(t, c.Start(name))
		c.waitForNodes(name)
	}
	require.Eventually(t, func() bool { return c.hasStoredID("n5") && c.hasStoredID("n3") }, testTimeout, 10*time.Millisecond)
	beforeKill(c)

	require.NoError(t, c.Kill("all"))
	require.NoError(t, c.Limit(local.Limits{}, "n4"))
	require.NoError(t, c.Wipe("m0"))
	require.NoError(t, c.Start("m0", "n0"))
	require.True(t, c.repeatCommand("meta", "rebuild", "--force", "--gone", "n1,n2,n3,n4,n5"))
	return c
}

// A repetition needs the node IDs of the log.
func TestRepeatedRebuildProvesNodesThatJoinedInAnotherOrder(t *testing.T) {
	t.Parallel()
	c := forceRebuildAfterJoins(t, 0, func(c *cluster) {
		require.Eventually(t, func() bool { return c.hasStoredID("n4") }, testTimeout, 10*time.Millisecond)
	})
	require.NoError(t, c.Start("nodes"))
	c.waitForNodes("n0", "n1", "n2", "n3", "n4", "n5")
	var result api.MetaRebuild
	c.requireSuccess(&result, "meta", "rebuild")
	require.Equal(t, 6, result.Complete)
	c.waitForMembers("m0")
}

// n4 returns first, and registers with the ID that the order of the file gives it, which the log has for n3.
func TestRepeatedRebuildAfterANodeHasNotStoredItsID(t *testing.T) {
	t.Parallel()
	c := forceRebuildAfterJoins(t, 100*time.Millisecond, func(*cluster) {})
	lacksID := !c.hasStoredID("n4")
	require.NoError(t, c.Start("n4"))
	c.waitForNodes("n4")
	require.NoError(t, c.Start("nodes"))
	c.waitForNodes("n0", "n1", "n2", "n3", "n4", "n5")
	var result struct {
		api.MetaRebuild
		Error string `json:"error"`
	}
	isRefused := func() bool {
		return lacksID && strings.Contains(result.Error, "the rebuild has no proof: the forced rebuild has kept")
	}
	require.Eventually(t, func() bool { return c.runCommand(&result, "meta", "rebuild") == 0 || isRefused() }, testTimeout, 50*time.Millisecond)
	if lacksID {
		knownbug.ExpectSymptom(t, 7044, result.Complete == 0, "the repetition proves nothing")
	} else {
		require.Equal(t, 6, result.Complete)
	}
}
