package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A replica whose role changes during a fetch asks IsFetched, and then discards its own data unless it knows of a lost block.
func TestFileIsNotFetchedBeforeItsLostBlocksAreKnown(t *testing.T) {
	c := newMemoryCluster(t, 4096, 2)
	defer c.close()
	source, target := c.nodes[0], c.nodes[1]
	manifest := source.buildManifest(nil, generateEntries(200, 200, 1))
	source.damageBlock(manifest.Files[0], 2)
	target.Fetch(testPartition, manifest, source.id, CatchUp, func(error) {})
	c.runUntil(func() bool { return target.IsFetched(testPartition, manifest) })
	require.Len(t, target.GetLostBlocks(testPartition, manifest), 1)
}
