package engine_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// numberEntries gives entries the decrees after the decree after.
func numberEntries(after model.Decree, entries []model.Entry) []model.Entry {
	for index := range entries {
		entries[index].Decree = after + model.Decree(index) + 1
	}
	return entries
}

// loseBlocks damages blocks of manifest's oldest file, and returns the manifest's lost blocks.
func loseBlocks(n *enginetest.Node, manifest *model.Manifest, blocks ...int64) []model.LostBlock {
	for _, block := range blocks {
		n.DamageBlock(manifest.Files[len(manifest.Files)-1], block)
	}
	n.ScrubManifest(manifest, false)
	return n.GetLostBlocks(enginetest.Partition, manifest)
}

func newSalvageNode(t *testing.T) *enginetest.Node {
	t.Parallel()
	cluster := enginetest.NewMemoryCluster(t, 4096, 1)
	t.Cleanup(cluster.Close)
	return cluster.Nodes[0]
}

func TestSalvageKeepsNewerWritesAndDeletes(t *testing.T) {
	n := newSalvageNode(t)
	oldest := numberEntries(0, enginetest.GenerateEntries(200, 256, 1))
	lost := numberEntries(200, append(enginetest.GenerateEntries(100, 256, 2), model.Entry{Kind: model.EntryDelete, Key: oldest[1].Key}))
	newest := numberEntries(301, append(enginetest.GenerateEntries(1, 256, 3), model.Entry{Kind: model.EntryDelete, Key: oldest[2].Key}))
	target := n.BuildRuns(oldest, lost, newest)
	n.DamageBlock(target.Files[1], 0)
	require.Positive(t, n.ScrubManifest(target, false).Unrepairable)

	salvaged := n.SalvageManifest(target, &model.Manifest{Position: oldest[199].Position(), Files: target.Files[2:]}, lost)
	require.Empty(t, n.GetLostBlocks(enginetest.Partition, salvaged))
	n.RequireContent(salvaged, enginetest.ComputeContent(oldest, lost, newest))
}

func TestSalvageRefusesAnUnprovenCopy(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(100, 256, 1))
	target := n.BuildRuns(entries)
	loseBlocks(n, target, 0)
	require.Same(t, target, n.SalvageManifest(target, &model.Manifest{}, entries[:99]), "the copy lacks an entry")

	diverged := slices.Clone(entries)
	diverged[99].Digest[0]++
	require.Same(t, target, n.SalvageManifest(target, &model.Manifest{}, diverged), "the copy has another history")

	target = n.BuildRuns(entries)
	target.Files[0].Through = model.Position{}
	require.NotEmpty(t, loseBlocks(n, target, 0))
	require.Same(t, target, n.SalvageManifest(target, &model.Manifest{}, entries), "the table's position is unknown")
}

// The loss of the first table is approved. The table that replaces it is then lost too, and its key range spans the absent keys.
func TestSalvageDoesNotRestoreApprovedKeys(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(100, 256, 1))
	first := n.BuildRuns(entries)
	approved := n.BuildManifest(first, nil, loseBlocks(n, first, 2)...)
	require.NotEmpty(t, loseBlocks(n, approved, 0, 1, 2))
	require.Same(t, approved, n.SalvageManifest(approved, &model.Manifest{}, entries))
}

func TestSalvageKeepsAGapThatTheOlderCopyHasToo(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(100, 256, 1))
	base := n.BuildRuns(entries)
	gap := model.Gap{Lost: model.LostBlock{Keys: table.GetFileKeys(&base.Files[0])}, Through: base.Position}
	base.Gaps = []model.Gap{gap}
	target := &model.Manifest{Position: base.Position, Gaps: base.Gaps}
	require.Same(t, target, n.SalvageManifest(target, base, nil))
	base.AcceptedBlocks = []model.LostBlock{gap.Lost} // Only the extraction now finds the gap.
	require.Same(t, target, n.SalvageManifest(target, base, nil))
}

// A copy that missed an approval can read the block, and an approval of cluster version 1 does not name the block's keys.
func TestBuildDeletesAReadableBlockWithoutItsKeys(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(100, 256, 1))
	manifest := n.BuildRuns(entries)
	ranges, err := n.Store.FindKeyRanges(enginetest.Partition, &manifest.Files[0], []int64{2})
	require.NoError(t, err)
	content := enginetest.ComputeContent(entries)
	maps.DeleteFunc(content, func(key, _ string) bool { return ranges[0].Contains([]byte(key)) })
	require.Less(t, len(content), len(entries))
	n.RequireContent(n.BuildManifest(manifest, nil, model.LostBlock{File: manifest.Files[0].ID, Block: 2}), content)
}

// A second block is lost after the entries have been selected for the first.
func TestSalvageFillsOnlyTheRangesWhoseEntriesItHas(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(200, 256, 1))
	target := n.BuildRuns(entries)
	loseBlocks(n, target, 0)
	request := engine.SalvageRequest{
		Target: target, Base: &model.Manifest{}, Ranges: n.ListLostRanges(enginetest.Partition, target), ID: n.Cluster.AllocateID(),
	}
	for _, entry := range entries {
		request.AddEntry(entry)
	}
	require.Less(t, len(request.Entries), len(entries)/2)
	lost := loseBlocks(n, target, 8)
	n.Cluster.RunCall(func(finish func()) {
		n.Salvage(enginetest.Partition, request, func(salvaged *model.Manifest, err error) {
			require.NoError(t, err)
			require.Equal(t, lost[1:], n.GetLostBlocks(enginetest.Partition, salvaged))
			finish()
		})
	})
}

// The first lost table has only a delete, of a key between two older tables. Their merge spans the key, and is then lost too.
func TestSecondSalvageDoesNotRestoreAKeyThatTheFirstFoundDeleted(t *testing.T) {
	n := newSalvageNode(t)
	entries := enginetest.GenerateEntries(3, 256, 1)
	entries = numberEntries(0, []model.Entry{entries[0], entries[2], entries[1], {Kind: model.EntryDelete, Key: entries[1].Key}})
	target := n.BuildRuns(entries[:1], entries[1:2], entries[2:])
	n.DamageBlock(target.Files[0], 0)
	require.Positive(t, n.ScrubManifest(target, false).Unrepairable)
	target = n.SalvageManifest(target, &model.Manifest{}, entries)
	require.Len(t, target.Files, 2)

	merge := n.Store.NewMerge(enginetest.Partition, target, target.Files, n.Cluster.AllocateID())
	for isFinished := false; !isFinished; {
		var err error
		isFinished, err = merge.Advance()
		require.NoError(t, err)
	}
	target, _ = merge.GetResult().Apply(target)
	require.Len(t, target.Files, 1)
	require.NotEmpty(t, loseBlocks(n, target, 0))
	n.RequireContent(n.SalvageManifest(target, n.BuildRuns(entries[:3]), entries[3:]), enginetest.ComputeContent(entries))
}

// The holder returns before the periodic retry. The older copy has only the writes of block 0, so a gap of block 12 would stay lost.
func TestSalvageMakesNoGapOfABlockThatAHolderSupplies(t *testing.T) {
	t.Parallel()
	for _, isRepairedFirst := range []bool{true, false} {
		cluster := enginetest.NewMemoryCluster(t, 4096, 2)
		t.Cleanup(cluster.Close)
		n, holder := cluster.Nodes[0], cluster.Nodes[1]
		entries := numberEntries(0, enginetest.GenerateEntries(400, 256, 1))
		target := n.BuildRuns(entries)
		cluster.Replicate(target)
		holder.DamageBlock(target.Files[0], 0)
		holder.Stop()
		require.Len(t, loseBlocks(n, target, 0, 12), 2)
		holder.Restart()

		request := engine.SalvageRequest{
			Target: target, Base: &model.Manifest{}, Entries: entries, ID: cluster.AllocateID(),
			Ranges: n.ListLostRanges(enginetest.Partition, target)[:1],
		}
		if isRepairedFirst {
			cluster.RunCall(func(finish func()) {
				n.RepairBeforeSalvage(enginetest.Partition, request, func(unrepairable []model.LostBlock) {
					request.Unrepairable = unrepairable
					finish()
				})
			})
		}
		var salvaged *model.Manifest
		cluster.RunCall(func(finish func()) {
			n.Salvage(enginetest.Partition, request, func(result *model.Manifest, err error) {
				require.NoError(t, err)
				salvaged = result
				finish()
			})
		})
		require.Empty(t, n.GetLostBlocks(enginetest.Partition, salvaged), "isRepairedFirst=%t", isRepairedFirst)
	}
}
