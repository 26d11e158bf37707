package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A rebuild fetches copies for an hour, and a learner that has missed a merge must not wait for its end.
func TestFullNodeHasSpaceForACatchUpBesideOtherCopies(t *testing.T) {
	const partitionSize, tableSize, freeSize = 10 << 30, 4200 << 30, 600 << 30
	require.Less(t, 8*partitionSize+getCatchUpMargin(tableSize, 8*partitionSize), int64(freeSize))
	require.EqualValues(t, partitionSize, getCatchUpMargin(3*partitionSize, 2*partitionSize), "a node with few partitions keeps a third")
}
