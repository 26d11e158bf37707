package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpreadOverHostsKeepsEachHostInOneRack(t *testing.T) {
	cluster := NewCluster(1)
	cluster.AddLoopbackProcesses(1, 12, 3, func(index int) int { return 1 + index })
	for _, hostCount := range []int{-3, 4, 15} {
		require.ErrorContains(t, cluster.SpreadOverHosts(hostCount), "hosts: expected a multiple of the rack count of 3, up to the node count of 12")
	}
	require.NoError(t, cluster.SpreadOverHosts(6))
	require.NoError(t, cluster.Validate())
	require.Equal(t, 2, cluster.CountNodesOnHost(cluster.Nodes[0]))
}

func TestNodesOfOneHostAreCountedAndShareARack(t *testing.T) {
	cluster := NewCluster(1)
	cluster.AddLoopbackProcesses(1, 6, 3, func(index int) int { return 1 + index })
	cluster.Nodes[0].Host, cluster.Nodes[3].Host = "h0", "h0"
	require.NoError(t, cluster.Validate())
	require.Equal(t, 2, cluster.CountNodesOnHost(cluster.Nodes[0]))
	require.Equal(t, 1, cluster.CountNodesOnHost(cluster.Nodes[1]))

	cluster.Nodes[1].Host = "h0"
	require.ErrorContains(t, cluster.Validate(), `nodes[1].rack: expected "r0" as for the other nodes of host h0, found "r1"`)
	cluster.Nodes[1].Host = "h 1"
	require.ErrorContains(t, cluster.Validate(), "nodes[1].host: expected 1 to 63")
}
