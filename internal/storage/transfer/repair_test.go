package transfer_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestEveryAssignmentOfDamageToFourBlocks(t *testing.T) {
	t.Parallel()
	entries := enginetest.GenerateEntries(16, 100, 1)
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, entries)
	file, content := manifest.Files[0], enginetest.ComputeContent(entries)
	blocks := []int64{0, 2, 3, 5}
	recoveredCount := 0
	for assignment := range 1 << (3 * len(blocks)) {
		c := enginetest.CloneCluster(t, image, 3)
		var expectedLost []int64
		var expectedRepairCount int64
		for index, block := range blocks {
			copies := assignment >> (3 * index) & 7
			for _, n := range c.Nodes {
				if copies>>n.ID&1 == 1 {
					n.DamageBlock(file, block)
				}
			}
			if copies == 7 {
				expectedLost = append(expectedLost, block)
			} else if copies&1 == 1 {
				expectedRepairCount++
			}
		}
		n := c.Nodes[0]
		counts := n.ScrubManifest(manifest, false)
		require.Equal(t, expectedRepairCount, counts.Repaired)
		require.Equal(t, expectedRepairCount*enginetest.BlockSize, n.GetStats().BytesCopied)
		require.EqualValues(t, len(expectedLost), counts.Unrepairable)
		require.Equal(t, expectedLost, enginetest.GetBlockIndexes(n.GetLostBlocks(enginetest.Partition, manifest)))
		if len(n.RequireValuesOrDamage(manifest, content)) == 0 {
			recoveredCount++
		}
		c.Close()
	}
	require.Equal(t, 7*7*7*7, recoveredCount)
}

func TestEverySectorInEveryModeIsRepaired(t *testing.T) {
	t.Parallel()
	entries := enginetest.GenerateEntries(150, 400, 1)
	image, manifest := enginetest.BuildImage(t, vfs.SectorSize, entries)
	file, content := manifest.Files[0], enginetest.ComputeContent(entries)
	original, err := vfs.ReadFile(image, enginetest.GetPath(file))
	require.NoError(t, err)
	for offset := int64(0); offset < file.Size; offset += vfs.SectorSize {
		for _, mode := range []string{"flip", "zero", "misdirect", "eio", "truncate"} {
			for _, readFirst := range []bool{false, true} {
				disk := &faultyFS{FS: image.Clone()}
				c := enginetest.NewCluster(t, 0, disk, image.Clone())
				n := c.Nodes[0]
				switch mode {
				case "flip":
					n.OverwriteBytes(file, offset+100, []byte{original[offset+100] ^ 4})
				case "zero":
					n.OverwriteBytes(file, offset, make([]byte, vfs.SectorSize))
				case "misdirect":
					n.OverwriteBytes(file, offset, original[(offset+vfs.SectorSize)%file.Size:][:vfs.SectorSize])
				case "eio":
					disk.unreadableOffsets = []int64{offset}
				case "truncate":
					require.NoError(t, vfs.WriteAtomic(disk, enginetest.GetPath(file), original[:offset]))
				}
				if readFirst {
					require.Empty(t, n.RequireValuesOrDamage(manifest, content))
				}
				counts := n.ScrubManifest(manifest, false)
				require.Zero(t, counts.Unrepairable)
				require.True(t, bytes.Equal(original, n.ReadFile(file)), "mode %s, offset %d", mode, offset)
				if mode != "truncate" {
					require.LessOrEqual(t, n.GetStats().BytesCopied, int64(vfs.SectorSize))
					require.True(t, readFirst || counts.Repaired == 1)
				}
				c.Close()
			}
		}
	}
}

// The only copy stands for a sector that is bad on every copy.
func TestOneLostSectorAffectsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	older, newer := enginetest.GenerateEntries(80, 20, 1), enginetest.GenerateEntries(80, 60, 2)
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, older, newer)
	file, content := manifest.Files[0], enginetest.ComputeContent(newer)
	for offset := int64(0); offset < file.Size; offset += enginetest.BlockSize {
		c := enginetest.CloneCluster(t, image, 1)
		n := c.Nodes[0]
		n.OverwriteBytes(file, offset, []byte("overwritten block"))
		damagedKeys := n.RequireValuesOrDamage(manifest, content)
		lost := n.GetLostBlocks(enginetest.Partition, manifest)
		reportedKeys := slices.DeleteFunc(enginetest.GetSortedKeys(content), func(key string) bool { return !enginetest.IsInLostRange(lost, key) })
		require.ElementsMatch(t, reportedKeys, damagedKeys)
		if offset+enginetest.BlockSize > file.DataSize {
			require.Empty(t, damagedKeys, "metadata at offset %d", offset)
		} else {
			require.NotEmpty(t, damagedKeys)
			require.LessOrEqual(t, len(damagedKeys), 3*enginetest.BlockSize/60)
		}
		c.Close()
	}
}

func TestEveryBlockLostOnAllCopies(t *testing.T) {
	t.Parallel()
	older, newer := enginetest.GenerateEntries(80, 20, 1), enginetest.GenerateEntries(80, 60, 2)
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, older, newer)
	file := manifest.Files[0]
	for block := range enginetest.GetLayout(file).BlockCount {
		t.Run(fmt.Sprint(block), func(t *testing.T) {
			c := enginetest.CloneCluster(t, image, 2)
			defer c.Close()
			c.Nodes[0].DamageBlock(file, block)
			learner := c.StartNode(1, vfs.NewMemory())
			require.NoError(t, learner.FetchManifest(manifest, 0, transfer.Recovery))
			lost := learner.GetLostBlocks(enginetest.Partition, manifest)
			require.Equal(t, []int64{block}, enginetest.GetBlockIndexes(lost))
			content := enginetest.ComputeContent(newer)
			learner.RequireValuesOrDamage(manifest, content)

			approved := learner.BuildManifest(manifest, nil, lost...)
			require.Empty(t, learner.GetLostBlocks(enginetest.Partition, approved))
			require.Zero(t, learner.ScrubManifest(approved, false).Unrepairable)
			for key, expected := range content {
				value, found, err := learner.GetValue(approved, key)
				require.NoError(t, err)
				require.True(t, value == expected || !found && enginetest.IsInLostRange(lost, key), "key %q", key)
			}
		})
	}
}

func TestBlocksBelowBadPagesAreMerged(t *testing.T) {
	entries := enginetest.GenerateEntries(80, 60, 1)
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, entries)
	file := manifest.Files[0]
	c := enginetest.CloneCluster(t, image, 3)
	defer c.Close()
	// Node 0 has every data block and no page; node 1 has the pages and no data block.
	for block := range enginetest.GetLayout(file).BlockCount {
		if enginetest.GetLayout(file).IsPage(block) {
			c.Nodes[0].DamageBlock(file, block)
		} else {
			c.Nodes[1].DamageBlock(file, block)
		}
	}
	c.Filter = func(from, to model.NodeID, _ wire.Message) bool { return from == 2 || to == 2 }
	learner := c.StartNode(2, vfs.NewMemory())
	require.NoError(t, learner.FetchManifest(manifest, 0, transfer.Recovery))
	require.Empty(t, learner.GetLostBlocks(enginetest.Partition, manifest))
	learner.Isolated = true
	learner.RequireContent(manifest, enginetest.ComputeContent(entries))
}

func TestMissingFileIsRestored(t *testing.T) {
	entries := enginetest.GenerateEntries(80, 60, 1)
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, entries)
	c := enginetest.CloneCluster(t, image, 2)
	defer c.Close()
	n, file := c.Nodes[0], manifest.Files[0]
	require.NoError(t, n.FS.Remove(enginetest.GetPath(file)))
	require.Empty(t, n.RequireValuesOrDamage(manifest, enginetest.ComputeContent(entries[:3])))
	require.False(t, n.HasFiles(enginetest.Partition, manifest))
	require.Zero(t, n.ScrubManifest(manifest, false).Unrepairable)
	require.True(t, n.HasFiles(enginetest.Partition, manifest))
	require.Equal(t, c.Nodes[1].ReadFile(file), n.ReadFile(file))
}

func TestLostBlockReturnsWithItsHolder(t *testing.T) {
	entries := enginetest.GenerateEntries(80, 60, 1)
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, entries)
	c := enginetest.CloneCluster(t, image, 5)
	defer c.Close()
	n := c.Nodes[0]
	n.DamageBlock(manifest.Files[0], 0)
	for _, holder := range c.Nodes[1:] {
		holder.Stop()
	}
	_, _, err := n.GetValue(manifest, string(entries[0].Key))
	require.ErrorIs(t, err, table.ErrDamaged)
	require.Equal(t, transfer.UrgentSilenceTimeout, c.Time)
	_, err = n.ScanPairs(manifest, "", 1)
	require.ErrorIs(t, err, table.ErrDamaged)
	require.Equal(t, transfer.UrgentSilenceTimeout, c.Time, "a known lost block fails at once")

	newer := enginetest.GenerateEntries(1, 10, 2)
	manifest = n.BuildManifest(manifest, newer)
	require.Empty(t, n.RequireValuesOrDamage(manifest, enginetest.ComputeContent(newer)))

	c.Nodes[4].Restart()
	c.RunUntil(func() bool { return len(n.GetLostBlocks(enginetest.Partition, manifest)) == 0 })
	n.RequireContent(manifest, enginetest.ComputeContent(entries, newer))
	c.RunFor(time.Minute)
	require.Empty(t, n.Timers)
	require.Zero(t, n.CountPulls())
}
