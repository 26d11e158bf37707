package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A one-block table is bad on every node, and only node 2 has its filter.
func TestFilterOfALostBlockIsRepairedFromAnyHolder(t *testing.T) {
	for _, variant := range []string{fault.ModeZero, fault.ModeEIO, "missing file", "new copy"} {
		t.Run(variant, func(t *testing.T) {
			disk := enginetest.NewDisk()
			c := enginetest.NewCluster(t, 0, disk.FS(), enginetest.NewDisk().FS(), enginetest.NewDisk().FS())
			t.Cleanup(c.Close)
			older, updates := generateSparseRuns()
			updates = numberEntries(1000, []model.Entry{updates[1], updates[40]})
			manifest, content := c.Nodes[2].BuildRuns(older, updates), enginetest.ComputeContent(older, updates)
			file, lostKeys := manifest.Files[0], []string{string(updates[0].Key), string(updates[1].Key)}
			require.Equal(t, file.BlockSize, file.Size)
			require.NoError(t, c.Nodes[1].FetchManifest(manifest, 2, transfer.CatchUp))
			if variant != "new copy" {
				require.NoError(t, c.Nodes[0].FetchManifest(manifest, 2, transfer.CatchUp))
			}
			c.Nodes[1].OverwriteBytes(file, 0, make([]byte, file.Size))
			c.Nodes[2].DamageBlock(file, 0)
			switch variant {
			case "new copy":
				require.NoError(t, c.Nodes[0].FetchManifest(manifest, 1, transfer.CatchUp))
			case "missing file":
				require.NoError(t, disk.FS().Remove(enginetest.GetPath(file)))
			default:
				require.NoError(t, fault.DamageSector(disk.FS(), enginetest.GetSector(file, 0), variant, 1))
			}

			n := c.Nodes[0].Restart()
			_, _, err := n.GetValue(manifest, string(older[500].Key))
			require.NoError(t, err, "the read that starts the repair")
			if variant == fault.ModeZero || variant == "new copy" {
				c.Nodes[2].Isolated = true
				n = n.CutPower(disk, fault.PowerCut{})
			}
			require.Equal(t, lostKeys, n.RequireValuesOrDamage(manifest, content))

			lost := n.GetLostBlocks(enginetest.Partition, manifest)
			var segments []model.FilterSegment
			c.RunCall(func(finish func()) {
				n.ReadLostFilterSegments(enginetest.Partition, manifest, lost, func(found []model.FilterSegment, readError error) {
					segments, err = found, readError
					finish()
				})
			})
			require.NoError(t, err)
			n.RequireContent(table.HideLostBlocks(manifest, lost, table.GapDeleted, segments...), removeKeys(content, lostKeys))
		})
	}
}

func TestReceivedFilterSegmentCompletesABlock(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, 0, 2)
	t.Cleanup(c.Close)
	entries := numberEntries(0, enginetest.GenerateEntries(2, 256, 1))
	manifest := c.Nodes[0].BuildRuns(entries)
	require.NoError(t, c.Nodes[1].FetchManifest(manifest, 0, transfer.CatchUp))
	file := manifest.Files[0]
	c.Nodes[0].OverwriteBytes(file, file.PayloadSize-100, []byte("bad filter"))
	c.Nodes[1].DamageBlock(file, 0)
	require.Zero(t, c.Nodes[0].ScrubManifest(manifest, false).Unrepairable)
	require.Empty(t, c.Nodes[0].RequireValuesOrDamage(manifest, enginetest.ComputeContent(entries)))
}

// An accepted segment of zeros would exclude every key, so the older values would replace the lost ones.
func TestReceivedFilterSegmentNeedsItsChecksum(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, 0, 1)
	t.Cleanup(c.Close)
	older, updates := generateSparseRuns()
	n := c.Nodes[0]
	manifest := n.BuildRuns(older, updates[:2])
	file := manifest.Files[0]
	n.DamageBlock(file, 0)
	_, err := n.Store.WriteExtent(enginetest.Partition, &file, wire.Extent{Data: make([]byte, file.BlockSize), Unverified: true})
	require.NoError(t, err)
	require.Len(t, n.Restart().RequireValuesOrDamage(manifest, enginetest.ComputeContent(older, updates[:2])), 2)
}
