package process

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// n0 has missed that n5, n3 and n4 joined in that order, which is not the cluster file's. A repetition needs the node IDs of the log.
func TestRepeatedRebuildProvesNodesThatJoinedInAnotherOrder(t *testing.T) {
	c := createCluster(t, local.Options{Nodes: 6, Metas: 1, Partitions: 6, Foreground: true})
	saveNodes := func(count int) {
		file := *c.Config
		file.Nodes = file.Nodes[:count]
		require.NoError(t, file.Save(c.GetClusterFile()))
	}
	waitForNodes := func(names ...string) {
		c.waitForStatus(func(status *api.Status) bool {
			return !status.Provisional && !slices.ContainsFunc(names, func(name string) bool {
				return !slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Name == name && node.Alive })
			})
		})
	}
	saveNodes(3)
	require.NoError(t, c.Start("m0", "n0", "n1", "n2"))
	require.True(t, c.repeatCommand("bootstrap"))
	c.waitForMembers("m0")
	require.NoError(t, c.Kill("n0"))
	saveNodes(6)
	for _, name := range []string{"n5", "n3", "n4"} {
		require.NoError(t, c.Start(name))
		waitForNodes(name)
	}

	require.NoError(t, c.Kill("all"))
	require.NoError(t, c.Wipe("m0"))
	require.NoError(t, c.Start("m0", "n0"))
	require.True(t, c.repeatCommand("meta", "rebuild", "--force", "--gone", "n1,n2,n3,n4,n5"))
	require.NoError(t, c.Start("nodes"))
	waitForNodes("n0", "n1", "n2", "n3", "n4", "n5")
	var result api.MetaRebuild
	c.requireSuccess(&result, "meta", "rebuild")
	require.Equal(t, 6, result.Complete)
	c.waitForMembers("m0")
}
