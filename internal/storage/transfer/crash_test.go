package transfer_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestCompleteFilesSurvivePowerCutAtEveryStep(t *testing.T) {
	entries := enginetest.GenerateEntries(100, 200, 1)
	for _, operation := range []string{"build", "fetch"} {
		for step, succeeded := 1, false; !succeeded; step++ {
			for seed := range uint64(8) {
				disk := enginetest.NewDisk()
				c := enginetest.NewCluster(t, 0, vfs.NewMemory(), disk.FS())
				manifest, n := c.Nodes[0].BuildManifest(nil, entries), c.Nodes[1]
				disk.FailFromMutation(step)
				var err error
				if operation == "build" {
					// The same identifier and entries give the same file.
					c.Sequence = 0
					_, err = n.TryBuild(nil, entries)
				} else {
					err = n.FetchManifest(manifest, 0, transfer.Checkpoint)
				}
				succeeded = err == nil
				n = n.CutPower(disk, fault.PowerCut{Torn: seed > 0, Seed: seed})
				require.True(t, !succeeded || n.HasFiles(enginetest.Partition, manifest), "%s, step %d", operation, step)
				// A fetch trusts a complete file, so this also checks that no torn file has a complete name.
				require.NoError(t, n.FetchManifest(manifest, 0, transfer.Checkpoint))
				n.Retain(enginetest.Partition, []*model.Manifest{manifest})
				require.Len(t, n.ListFiles(), 1)
				require.True(t, bytes.Equal(c.Nodes[0].ReadFile(manifest.Files[0]), n.ReadFile(manifest.Files[0])))
				c.Close()
			}
		}
	}
}

func TestFetchKeepsSyncedBlocksAcrossPowerCut(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 2)
	disk, file := enginetest.NewDisk(), manifest.Files[0]
	n := c.StartNode(1, disk.FS())
	startFetch(n, manifest, transfer.CatchUp)
	c.RunUntil(func() bool { return n.GetStats().BytesRemaining < 1<<20 })
	n = n.CutPower(disk, fault.PowerCut{})
	require.NoError(t, n.FetchManifest(manifest, 0, transfer.CatchUp))
	require.Positive(t, n.GetStats().BytesCopied)
	require.Less(t, n.GetStats().BytesCopied, file.Size/2)
	require.True(t, bytes.Equal(c.Nodes[0].ReadFile(file), n.ReadFile(file)))
}

func TestRepairIsDurable(t *testing.T) {
	disk, entries := enginetest.NewDisk(), enginetest.GenerateEntries(100, 200, 1)
	c := enginetest.NewCluster(t, 0, disk.FS(), vfs.NewMemory())
	defer c.Close()
	n := c.Nodes[0]
	manifest := n.BuildManifest(nil, entries)
	c.Replicate(manifest)
	for _, mode := range fault.Modes {
		_, err := disk.Corrupt(fault.Corruption{Sectors: 100, Mode: mode})
		require.NoError(t, err)
		require.Positive(t, n.ScrubManifest(manifest, false).Repaired)
		n = n.CutPower(disk, fault.PowerCut{})
		counts := n.ScrubManifest(manifest, false)
		require.Zero(t, counts.Repaired+counts.Unrepairable, "mode %s", mode)
	}
}
