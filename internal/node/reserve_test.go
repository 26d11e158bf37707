package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// EXPIRE may rewrite 1/24 of the tables, which the log holds too. The smallest step of a merge writes up to 6 MiB and needs as
// much again as its margin, while the node may hold the output of its own merge.
func TestReserveOfASmallDiskHoldsTheRewrittenValuesAndTheirMerge(t *testing.T) {
	const stepSize = 6 << 20
	for tableBytes := int64(128 << 20); tableBytes < 1<<32; tableBytes *= 2 {
		require.Greater(t, getMergeReserve(tableBytes, 8), 2*tableBytes/24+3*stepSize)
	}
}
