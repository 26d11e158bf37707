package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheIsAQuarterOfTheNodesShare(t *testing.T) {
	for _, test := range []struct {
		limit     uint64
		nodeCount int
		expected  int64
	}{{512 << 20, 1, 128 << 20}, {128 << 30, 1, 8 << 30}, {128 << 30, 8, 4 << 30}, {128 << 30, 1000, 32 << 20}, {1 << 30, 1000, 1 << 20}} {
		require.Equal(t, test.expected, computeCacheSize(test.limit, test.nodeCount), "%+v", test)
	}
	require.Greater(t, GetCacheSize(1), int64(minCacheSize))
}
