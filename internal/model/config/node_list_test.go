package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzSplitNodeListAgreesWithTheLibrary(f *testing.F) {
	cluster := NewCluster(1)
	cluster.AddLoopbackProcesses(1, 3, 3, func(index int) int { return 1 + index })
	saved, err := cluster.encodeYAML()
	require.NoError(f, err)
	_, nodes, _ := splitNodeList(saved)
	require.Equal(f, cluster.Nodes, nodes)
	f.Add(saved)
	f.Add([]byte("id: a\nnodes:\n  - {name: null, zone: z-1, rack: 010}\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var split, whole Cluster
		if head, nodes, ok := splitNodeList(data); ok && DecodeYAML("", head, &split) == nil {
			split.Nodes = nodes
			require.NoError(t, DecodeYAML("", data, &whole))
			require.Equal(t, whole, split)
		}
	})
}
