package transfer

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// buildImage returns a disk that holds one run for each list of entries.
func buildImage(t *testing.T, blockSize int, runs ...[]proto.Entry) (*vfs.Memory, *proto.Manifest) {
	image := vfs.NewMemory()
	c := newCluster(t, blockSize, image)
	defer c.close()
	return image, c.nodes[0].buildRuns(runs...)
}

func cloneCluster(t *testing.T, image *vfs.Memory, nodeCount int) *testCluster {
	fileSystems := make([]vfs.FS, nodeCount)
	for index := range fileSystems {
		fileSystems[index] = image.Clone()
	}
	c := newCluster(t, testBlockSize, fileSystems...)
	// The identifiers of the image's files are taken.
	c.sequence = 1 << 20
	return c
}

func getBlockIndexes(lost []proto.LostBlock) (indexes []int64) {
	for _, block := range lost {
		indexes = append(indexes, block.Block)
	}
	return indexes
}

func TestEveryAssignmentOfDamageToFourBlocks(t *testing.T) {
	t.Parallel()
	entries := generateEntries(16, 100, 1)
	image, manifest := buildImage(t, testBlockSize, entries)
	file, content := manifest.Files[0], computeContent(entries)
	blocks := []int64{0, 2, 3, 5}
	recoveredCount := 0
	for assignment := range 1 << (3 * len(blocks)) {
		c := cloneCluster(t, image, 3)
		var expectedLost []int64
		var expectedRepairCount int64
		for index, block := range blocks {
			copies := assignment >> (3 * index) & 7
			for _, n := range c.nodes {
				if copies>>n.id&1 == 1 {
					n.damageBlock(file, block)
				}
			}
			if copies == 7 {
				expectedLost = append(expectedLost, block)
			} else if copies&1 == 1 {
				expectedRepairCount++
			}
		}
		n := c.nodes[0]
		counts := n.scrubManifest(manifest, false)
		require.Equal(t, expectedRepairCount, counts.Repaired)
		require.Equal(t, expectedRepairCount*testBlockSize, n.GetStats().BytesCopied)
		require.EqualValues(t, len(expectedLost), counts.Unrepairable)
		require.Equal(t, expectedLost, getBlockIndexes(n.GetLostBlocks(testPartition, manifest)))
		if len(n.requireValuesOrDamage(manifest, content)) == 0 {
			recoveredCount++
		}
		c.close()
	}
	require.Equal(t, 7*7*7*7, recoveredCount)
}

func TestEverySectorInEveryModeIsRepaired(t *testing.T) {
	t.Parallel()
	entries := generateEntries(150, 400, 1)
	image, manifest := buildImage(t, vfs.SectorSize, entries)
	file, content := manifest.Files[0], computeContent(entries)
	original, err := vfs.ReadFile(image, getPath(file))
	require.NoError(t, err)
	for offset := int64(0); offset < file.Size; offset += vfs.SectorSize {
		for _, mode := range []string{"flip", "zero", "misdirect", "eio", "truncate"} {
			for _, readFirst := range []bool{false, true} {
				disk := &faultyFS{FS: image.Clone()}
				c := newCluster(t, 0, disk, image.Clone())
				n := c.nodes[0]
				switch mode {
				case "flip":
					n.overwriteBytes(file, offset+100, []byte{original[offset+100] ^ 4})
				case "zero":
					n.overwriteBytes(file, offset, make([]byte, vfs.SectorSize))
				case "misdirect":
					n.overwriteBytes(file, offset, original[(offset+vfs.SectorSize)%file.Size:][:vfs.SectorSize])
				case "eio":
					disk.unreadableOffsets = []int64{offset}
				case "truncate":
					require.NoError(t, vfs.WriteAtomic(disk, getPath(file), original[:offset]))
				}
				if readFirst {
					require.Empty(t, n.requireValuesOrDamage(manifest, content))
				}
				counts := n.scrubManifest(manifest, false)
				require.Zero(t, counts.Unrepairable)
				require.True(t, bytes.Equal(original, n.readFile(file)), "mode %s, offset %d", mode, offset)
				if mode != "truncate" {
					require.LessOrEqual(t, n.GetStats().BytesCopied, int64(vfs.SectorSize))
					require.True(t, readFirst || counts.Repaired == 1)
				}
				c.close()
			}
		}
	}
}

// The only copy stands for a sector that is bad on every copy.
func TestOneLostSectorAffectsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	older, newer := generateEntries(80, 20, 1), generateEntries(80, 60, 2)
	image, manifest := buildImage(t, testBlockSize, older, newer)
	file, content := manifest.Files[0], computeContent(newer)
	for offset := int64(0); offset < file.Size; offset += testBlockSize {
		c := cloneCluster(t, image, 1)
		n := c.nodes[0]
		n.overwriteBytes(file, offset, []byte("overwritten block"))
		damagedKeys := n.requireValuesOrDamage(manifest, content)
		lost := n.GetLostBlocks(testPartition, manifest)
		reportedKeys := slices.DeleteFunc(getSortedKeys(content), func(key string) bool { return !isInLostRange(lost, key) })
		require.ElementsMatch(t, reportedKeys, damagedKeys)
		if offset+testBlockSize > file.DataSize {
			require.Empty(t, damagedKeys, "metadata at offset %d", offset)
		} else {
			require.NotEmpty(t, damagedKeys)
			require.LessOrEqual(t, len(damagedKeys), 3*testBlockSize/60)
		}
		c.close()
	}
}

func TestEveryBlockLostOnAllCopies(t *testing.T) {
	t.Parallel()
	older, newer := generateEntries(80, 20, 1), generateEntries(80, 60, 2)
	image, manifest := buildImage(t, testBlockSize, older, newer)
	file := manifest.Files[0]
	for block := range getLayout(file).BlockCount {
		t.Run(fmt.Sprint(block), func(t *testing.T) {
			c := cloneCluster(t, image, 2)
			defer c.close()
			c.nodes[0].damageBlock(file, block)
			learner := c.startNode(1, vfs.NewMemory())
			require.NoError(t, learner.fetchManifest(manifest, 0, Recovery))
			lost := learner.GetLostBlocks(testPartition, manifest)
			require.Equal(t, []int64{block}, getBlockIndexes(lost))
			content := computeContent(newer)
			learner.requireValuesOrDamage(manifest, content)

			approved := learner.buildManifest(manifest, nil, lost...)
			require.Empty(t, learner.GetLostBlocks(testPartition, approved))
			require.Zero(t, learner.scrubManifest(approved, false).Unrepairable)
			for key, expected := range content {
				value, found, err := learner.getValue(approved, key)
				require.NoError(t, err)
				require.True(t, value == expected || !found && isInLostRange(lost, key), "key %q", key)
			}
		})
	}
}

func TestBlocksBelowBadPagesAreMerged(t *testing.T) {
	entries := generateEntries(80, 60, 1)
	image, manifest := buildImage(t, testBlockSize, entries)
	file := manifest.Files[0]
	c := cloneCluster(t, image, 3)
	defer c.close()
	// Node 0 has every data block and no page; node 1 has the pages and no data block.
	for block := range getLayout(file).BlockCount {
		if getLayout(file).IsPage(block) {
			c.nodes[0].damageBlock(file, block)
		} else {
			c.nodes[1].damageBlock(file, block)
		}
	}
	c.filter = func(from, to proto.NodeID, _ proto.Message) bool { return from == 2 || to == 2 }
	learner := c.startNode(2, vfs.NewMemory())
	require.NoError(t, learner.fetchManifest(manifest, 0, Recovery))
	require.Empty(t, learner.GetLostBlocks(testPartition, manifest))
	learner.isolated = true
	learner.requireContent(manifest, computeContent(entries))
}

func TestMissingFileIsRestored(t *testing.T) {
	entries := generateEntries(80, 60, 1)
	image, manifest := buildImage(t, testBlockSize, entries)
	c := cloneCluster(t, image, 2)
	defer c.close()
	n, file := c.nodes[0], manifest.Files[0]
	require.NoError(t, n.fs.Remove(getPath(file)))
	require.Empty(t, n.requireValuesOrDamage(manifest, computeContent(entries[:3])))
	require.False(t, n.HasFiles(testPartition, manifest))
	require.Zero(t, n.scrubManifest(manifest, false).Unrepairable)
	require.True(t, n.HasFiles(testPartition, manifest))
	require.Equal(t, c.nodes[1].readFile(file), n.readFile(file))
}

func TestLostBlockReturnsWithItsHolder(t *testing.T) {
	entries := generateEntries(80, 60, 1)
	image, manifest := buildImage(t, testBlockSize, entries)
	c := cloneCluster(t, image, 5)
	defer c.close()
	n := c.nodes[0]
	n.damageBlock(manifest.Files[0], 0)
	for _, holder := range c.nodes[1:] {
		holder.stop()
	}
	_, _, err := n.getValue(manifest, string(entries[0].Key))
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, urgentSilenceTimeout, c.now)
	_, err = n.scanPairs(manifest, "", 1)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, urgentSilenceTimeout, c.now, "a known lost block fails at once")

	newer := generateEntries(1, 10, 2)
	manifest = n.buildManifest(manifest, newer)
	require.Empty(t, n.requireValuesOrDamage(manifest, computeContent(newer)))

	c.nodes[4].restart()
	c.runUntil(func() bool { return len(n.GetLostBlocks(testPartition, manifest)) == 0 })
	n.requireContent(manifest, computeContent(entries, newer))
	c.runFor(time.Minute)
	require.Empty(t, n.timers)
	require.Empty(t, n.pulls)
}

func TestCompactionWaitsForHoldersThenCarriesGap(t *testing.T) {
	deletion := []proto.Entry{{Kind: proto.EntryDelete, Key: []byte("key00000001")}}
	runs := [][]proto.Entry{generateEntries(80, 20, 1), generateEntries(80, 60, 2), generateEntries(1, 10, 3), deletion}
	image, manifest := buildImage(t, testBlockSize, runs...)
	c := cloneCluster(t, image, 2)
	defer c.close()
	n, content := c.nodes[0], computeContent(runs...)
	for _, holder := range c.nodes {
		holder.damageBlock(manifest.Files[2], 0)
	}
	require.True(t, NeedsCompaction(manifest))

	c.nodes[1].isolated = true
	_, applied := n.compactManifest(manifest).Apply(manifest)
	require.False(t, applied)
	require.Len(t, n.listFiles(), len(manifest.Files))
	lost := n.GetLostBlocks(testPartition, manifest)
	require.Len(t, lost, 1)

	c.nodes[1].isolated = false
	c.runFor(2 * lostRetryInterval)
	manifest, applied = n.compactManifest(manifest).Apply(manifest)
	require.True(t, applied)
	n.Retain(testPartition, []*proto.Manifest{manifest})
	require.Len(t, n.listFiles(), 1)

	n = n.restart()
	require.Equal(t, lost, n.GetLostBlocks(testPartition, manifest))
	require.EqualValues(t, 1, n.scrubManifest(manifest, false).Unrepairable)
	damagedKeys := n.requireValuesOrDamage(manifest, content)
	require.Equal(t, "key00000002", damagedKeys[0], "newer writes inside the range are served")
	_, found, err := n.getValue(manifest, "key00000001")
	require.NoError(t, err)
	require.False(t, found)
	pairs, err := n.scanPairs(manifest, string(lost[0].Keys.End)+"\x00", 1000)
	require.NoError(t, err)
	require.Len(t, pairs, len(content)-len(damagedKeys)-1)

	manifest = n.buildManifest(manifest, nil, lost...)
	for _, key := range damagedKeys {
		delete(content, key)
	}
	n.requireContent(manifest, content)
	require.Empty(t, manifest.Gaps)
}

func TestCompactionRepairsInputsInline(t *testing.T) {
	runs := [][]proto.Entry{generateEntries(80, 60, 1), generateEntries(80, 60, 2)}
	image, manifest := buildImage(t, testBlockSize, runs...)
	c := cloneCluster(t, image, 2)
	defer c.close()
	n := c.nodes[0]
	for block := range int64(10) {
		n.damageBlock(manifest.Files[block%2], 2*block)
	}
	manifest, applied := n.compactManifest(manifest).Apply(manifest)
	require.True(t, applied)
	require.EqualValues(t, 10*testBlockSize, n.GetStats().BytesCopied)
	n.requireContent(manifest, computeContent(runs...))
}

func TestThrottledScrubKeepsItsRate(t *testing.T) {
	c, manifest := newLargeTable(t, 1)
	counts := c.nodes[0].scrubManifest(manifest, true)
	require.Equal(t, getLayout(manifest.Files[0]).BlockCount, counts.Checked)
	require.InDelta(t, float64(manifest.Files[0].Size)/throttledScrubRate, c.now.Seconds(), 0.5)
}
