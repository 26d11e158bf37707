package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// A replica whose role changes during a fetch asks IsFetched, and then discards its own data unless it knows of a lost block.
func TestFileIsNotFetchedBeforeItsLostBlocksAreKnown(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, 4096, 2)
	defer c.Close()
	source, target := c.Nodes[0], c.Nodes[1]
	manifest := source.BuildManifest(nil, enginetest.GenerateEntries(200, 200, 1))
	source.DamageBlock(manifest.Files[0], 2)
	target.Fetch(enginetest.Partition, manifest, source.ID, transfer.CatchUp, func(error) {})
	c.RunUntil(func() bool { return target.IsFetched(enginetest.Partition, manifest) })
	require.Len(t, target.GetLostBlocks(enginetest.Partition, manifest), 1)
}
