package transfer

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// numberEntries gives entries the decrees after the decree after.
func numberEntries(after proto.Decree, entries []proto.Entry) []proto.Entry {
	for index := range entries {
		entries[index].Decree = after + proto.Decree(index) + 1
	}
	return entries
}

// loseBlocks damages blocks of manifest's oldest file, and returns the manifest's lost blocks.
func (n *testNode) loseBlocks(manifest *proto.Manifest, blocks ...int64) []proto.LostBlock {
	for _, block := range blocks {
		n.damageBlock(manifest.Files[len(manifest.Files)-1], block)
	}
	n.scrubManifest(manifest, false)
	return n.GetLostBlocks(testPartition, manifest)
}

func newSalvageNode(t *testing.T) *testNode {
	t.Parallel()
	cluster := newMemoryCluster(t, 4096, 1)
	t.Cleanup(cluster.close)
	return cluster.nodes[0]
}

func TestSalvageKeepsNewerWritesAndDeletes(t *testing.T) {
	n := newSalvageNode(t)
	oldest := numberEntries(0, generateEntries(200, 256, 1))
	lost := numberEntries(200, append(generateEntries(100, 256, 2), proto.Entry{Kind: proto.EntryDelete, Key: oldest[1].Key}))
	newest := numberEntries(301, append(generateEntries(1, 256, 3), proto.Entry{Kind: proto.EntryDelete, Key: oldest[2].Key}))
	target := n.buildRuns(oldest, lost, newest)
	n.damageBlock(target.Files[1], 0)
	require.Positive(t, n.scrubManifest(target, false).Unrepairable)

	salvaged := n.salvageManifest(target, &proto.Manifest{Position: oldest[199].Position(), Files: target.Files[2:]}, lost)
	require.Empty(t, n.GetLostBlocks(testPartition, salvaged))
	n.requireContent(salvaged, computeContent(oldest, lost, newest))
}

func TestSalvageRefusesAnUnprovenCopy(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, generateEntries(100, 256, 1))
	target := n.buildRuns(entries)
	n.loseBlocks(target, 0)
	require.Same(t, target, n.salvageManifest(target, &proto.Manifest{}, entries[:99]), "the copy lacks an entry")

	diverged := slices.Clone(entries)
	diverged[99].Digest[0]++
	require.Same(t, target, n.salvageManifest(target, &proto.Manifest{}, diverged), "the copy has another history")

	target = n.buildRuns(entries)
	target.Files[0].Through = proto.Position{}
	require.NotEmpty(t, n.loseBlocks(target, 0))
	require.Same(t, target, n.salvageManifest(target, &proto.Manifest{}, entries), "the table's position is unknown")
}

// The loss of the first table is approved. The table that replaces it is then lost too, and its key range spans the absent keys.
func TestSalvageDoesNotRestoreApprovedKeys(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, generateEntries(100, 256, 1))
	first := n.buildRuns(entries)
	approved := n.buildManifest(first, nil, n.loseBlocks(first, 2)...)
	require.NotEmpty(t, n.loseBlocks(approved, 0, 1, 2))
	require.Same(t, approved, n.salvageManifest(approved, &proto.Manifest{}, entries))
}

func TestSalvageKeepsAGapThatTheOlderCopyHasToo(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, generateEntries(100, 256, 1))
	base := n.buildRuns(entries)
	gap := proto.Gap{Lost: proto.LostBlock{Keys: table.GetFileKeys(&base.Files[0])}, Through: base.Position}
	base.Gaps = []proto.Gap{gap}
	target := &proto.Manifest{Position: base.Position, Gaps: base.Gaps}
	require.Same(t, target, n.salvageManifest(target, base, nil))
}

// A copy that missed an approval can read the block, and an approval of cluster version 1 does not name the block's keys.
func TestBuildDeletesAReadableBlockWithoutItsKeys(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, generateEntries(100, 256, 1))
	manifest := n.buildRuns(entries)
	ranges, err := n.store.FindKeyRanges(testPartition, &manifest.Files[0], []int64{2})
	require.NoError(t, err)
	content := computeContent(entries)
	maps.DeleteFunc(content, func(key, _ string) bool { return ranges[0].Contains([]byte(key)) })
	require.Less(t, len(content), len(entries))
	n.requireContent(n.buildManifest(manifest, nil, proto.LostBlock{File: manifest.Files[0].ID, Block: 2}), content)
}
