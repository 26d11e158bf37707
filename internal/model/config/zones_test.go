package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZonesCoverWholeRacksAndAllNodes(t *testing.T) {
	cluster := NewCluster(8)
	cluster.AddLoopbackProcesses(3, 8, 4, func(index int) int { return 1 + index })
	require.ErrorContains(t, cluster.SpreadOverZones(5), "rack count of 4")
	require.NoError(t, cluster.SpreadOverZones(3))
	require.NoError(t, cluster.Validate())
	require.Equal(t, []string{"z0", "z1", "z2"}, cluster.ListZones())
	require.Equal(t, "z0", cluster.Nodes[7].Zone)
	require.Equal(t, "z2", cluster.Metas[2].Zone)

	for zone, expected := range map[string]string{"z1": "other processes of rack r3", "": "for all nodes or for none"} {
		cluster.Nodes[7].Zone = zone
		require.ErrorContains(t, cluster.Validate(), expected)
	}
	cluster.SetZone("r3", "no name")
	require.ErrorContains(t, cluster.Validate(), "ASCII letters")
}
