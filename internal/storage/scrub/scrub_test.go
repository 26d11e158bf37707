package scrub_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestThrottledScrubKeepsItsRate(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 1)
	counts := c.Nodes[0].ScrubManifest(manifest, true)
	require.Equal(t, enginetest.GetLayout(manifest.Files[0]).BlockCount, counts.Checked)
	require.InDelta(t, float64(manifest.Files[0].Size)/scrub.MinRate, c.Time.Seconds(), 0.5)
}

func TestIncident39ScrubReadsTheDevice(t *testing.T) {
	for _, mode := range fault.Modes {
		// The page cache has the only good copy.
		c, disks, manifest, _ := enginetest.NewDiskCluster(t, 1)
		n, file := c.Nodes[0], manifest.Files[0]
		for _, index := range []int{3, int(file.Size/vfs.SectorSize) - 1} {
			require.NoError(t, fault.DamageCachedSector(n.FS, enginetest.GetSector(file, index), mode, 1))
		}
		counts := n.ScrubManifest(manifest, false)
		require.Equal(t, []int64{2, 0}, []int64{counts.Repaired, counts.Unrepairable}, mode)
		n.RequireIntactDevice(disks[0], manifest)
	}
}

func TestIncident37OneBadSectorCostsOneBlock(t *testing.T) {
	c, disks, manifest, _ := enginetest.NewDiskCluster(t, 3)
	c.Replicate(manifest)
	for index, n := range c.Nodes {
		require.NoError(t, fault.DamageSector(n.FS, enginetest.GetSector(manifest.Files[0], 10*index), fault.ModeEIO, 0))
		n.CutPower(disks[index], fault.PowerCut{})
	}
	counts := c.Nodes[0].ScrubManifest(manifest, false)
	require.Equal(t, []int64{1, 0}, []int64{counts.Repaired, counts.Unrepairable})
	c.Nodes[0].RequireIntactDevice(disks[0], manifest)
}
