package transfer

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/fault"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

func newDisk() *fault.Disk { return fault.NewDisk(func() time.Duration { return 0 }) }

func (n *testNode) cutPower(disk *fault.Disk, cut fault.PowerCut) *testNode {
	require.NoError(n.cluster.t, disk.CutPower(cut))
	return n.cluster.startNode(n.id, disk.FS())
}

func TestCompleteFilesSurvivePowerCutAtEveryStep(t *testing.T) {
	entries := generateEntries(100, 200, 1)
	for _, operation := range []string{"build", "fetch"} {
		for step, succeeded := 1, false; !succeeded; step++ {
			for seed := range uint64(8) {
				disk := newDisk()
				c := newCluster(t, 0, vfs.NewMemory(), disk.FS())
				manifest, n := c.nodes[0].buildManifest(nil, entries), c.nodes[1]
				disk.FailFromMutation(step)
				var err error
				if operation == "build" {
					// The same identifier and entries give the same file.
					c.sequence = 0
					_, err = n.tryBuild(nil, entries)
				} else {
					err = n.fetchManifest(manifest, 0, Checkpoint)
				}
				succeeded = err == nil
				n = n.cutPower(disk, fault.PowerCut{Torn: seed > 0, Seed: seed})
				require.True(t, !succeeded || n.HasFiles(testPartition, manifest), "%s, step %d", operation, step)
				// A fetch trusts a complete file, so this also checks that no torn file has a complete name.
				require.NoError(t, n.fetchManifest(manifest, 0, Checkpoint))
				n.Retain(testPartition, []*proto.Manifest{manifest})
				require.Len(t, n.listFiles(), 1)
				require.True(t, bytes.Equal(c.nodes[0].readFile(manifest.Files[0]), n.readFile(manifest.Files[0])))
				c.close()
			}
		}
	}
}

func TestFetchKeepsSyncedBlocksAcrossPowerCut(t *testing.T) {
	c, manifest := newLargeTable(t, 2)
	disk, file := newDisk(), manifest.Files[0]
	n := c.startNode(1, disk.FS())
	n.startFetch(manifest, CatchUp)
	c.runUntil(func() bool { return n.GetStats().BytesRemaining < 1<<20 })
	n = n.cutPower(disk, fault.PowerCut{})
	require.NoError(t, n.fetchManifest(manifest, 0, CatchUp))
	require.Positive(t, n.GetStats().BytesCopied)
	require.Less(t, n.GetStats().BytesCopied, file.Size/2)
	require.True(t, bytes.Equal(c.nodes[0].readFile(file), n.readFile(file)))
}

func TestRepairIsDurable(t *testing.T) {
	disk, entries := newDisk(), generateEntries(100, 200, 1)
	c := newCluster(t, 0, disk.FS(), vfs.NewMemory())
	defer c.close()
	n := c.nodes[0]
	manifest := n.buildManifest(nil, entries)
	c.replicate(manifest)
	for _, mode := range fault.Modes {
		_, err := disk.Corrupt(fault.Corruption{Sectors: 100, Mode: mode})
		require.NoError(t, err)
		require.Positive(t, n.scrubManifest(manifest, false).Repaired)
		n = n.cutPower(disk, fault.PowerCut{})
		counts := n.scrubManifest(manifest, false)
		require.Zero(t, counts.Repaired+counts.Unrepairable, "mode %s", mode)
	}
}
