package engine_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
)

// Both copies of one mirrored block are bad. A page costs nothing. Any other block costs only keys that have failed before the approval.
func TestLossOfAMirroredBlockIsRepairedOrVisible(t *testing.T) {
	entries := enginetest.GenerateEntries(1500, 256, 1)
	content := enginetest.ComputeContent(entries)
	image, manifest := enginetest.BuildImage(t, 1024, entries)
	file := manifest.Files[0]
	layout := enginetest.GetLayout(file)
	for block := file.DataSize / file.BlockSize; block < layout.BlockCount; block++ {
		for _, isCached := range []bool{false, true} {
			t.Run(fmt.Sprint(block, isCached), func(t *testing.T) {
				c := enginetest.CloneCluster(t, image, 1)
				defer c.Close()
				n := c.Nodes[0]
				if isCached {
					n.RequireContent(manifest, content)
				}
				n.DamageBlock(file, block)
				if !isCached && layout.IsPage(block) {
					n.RequireContent(manifest, content)
				}
				n.ScrubManifest(manifest, false)
				failingKeys, lost := n.RequireValuesOrDamage(manifest, content), n.GetLostBlocks(enginetest.Partition, manifest)
				if layout.IsPage(block) {
					require.Empty(t, lost)
					require.Equal(t, enginetest.CloneCluster(t, image, 1).Nodes[0].ReadFile(file), n.ReadFile(file))
					return
				}
				cold := n.Restart()
				require.Equal(t, cold.RequireValuesOrDamage(manifest, content), slices.Clip(failingKeys), "the caches hide no damage")
			})
		}
	}
}

func TestCachedPageIsRestoredAlthoughABlockBelowItIsBad(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, 1024, 1)
	defer c.Close()
	n, entries := c.Nodes[0], enginetest.GenerateEntries(1500, 256, 1)
	manifest := n.BuildRuns(entries)
	file := manifest.Files[0]
	n.ScrubManifest(manifest, false)
	n.DamageBlock(file, 1)
	n.DamageBlock(file, (file.PayloadSize+file.BlockSize-1)/file.BlockSize)
	n.ScrubManifest(manifest, false)
	require.Equal(t, []int64{1}, enginetest.GetBlockIndexes(n.GetLostBlocks(enginetest.Partition, manifest)))
}

func TestAllPagesAreComputedFromThePayload(t *testing.T) {
	entries := enginetest.GenerateEntries(1500, 256, 1)
	image, manifest := enginetest.BuildImage(t, 1024, entries)
	c, file := enginetest.CloneCluster(t, image, 1), manifest.Files[0]
	defer c.Close()
	n, layout := c.Nodes[0], enginetest.GetLayout(file)
	intact := n.ReadFile(file)
	for block := layout.BlockCount - 1; layout.IsPage(block); block-- {
		n.DamageBlock(file, block)
	}
	n.RequireContent(manifest, enginetest.ComputeContent(entries))
	n.ScrubManifest(manifest, false)
	require.Empty(t, n.GetLostBlocks(enginetest.Partition, manifest))
	require.Equal(t, intact, n.ReadFile(file))
}
