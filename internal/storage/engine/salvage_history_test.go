package engine_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

const salvageKeyCount, salvageSeedCount = 150, 150

func formatSalvageKey(index int) string { return fmt.Sprintf("key%08d", index) }

// appendRandomRuns returns runs with count further runs of sets and deletes, whose values name branch. The digests chain.
func appendRandomRuns(random *rand.Rand, runs [][]model.Entry, count int, branch string) [][]model.Entry {
	runs = slices.Clone(runs)
	var last model.Position
	if entries := slices.Concat(runs...); len(entries) > 0 {
		last = entries[len(entries)-1].Position()
	}
	for range count {
		entries := make([]model.Entry, 1+random.IntN(salvageKeyCount))
		for index := range entries {
			entry := model.Entry{Ballot: 1, Decree: last.Decree + 1, Kind: model.EntryDelete, Key: []byte(formatSalvageKey(random.IntN(salvageKeyCount)))}
			if random.IntN(8) > 0 {
				entry.Kind, entry.Value = model.EntrySet, fmt.Appendf(nil, "%s %d ", branch, entry.Decree)
				for range 32 {
					entry.Value = fmt.Appendf(entry.Value, "%x", random.Uint64())
				}
			}
			entry.Digest = entry.ComputeDigest(enginetest.Partition, last.Digest)
			entries[index], last = entry, entry.Position()
		}
		runs = append(runs, entries)
	}
	return runs
}

// buildMergedRuns is BuildRuns after random merges of adjacent runs.
func buildMergedRuns(random *rand.Rand, n *enginetest.Node, runs [][]model.Entry) *model.Manifest {
	var merged [][]model.Entry
	for _, run := range runs {
		if last := len(merged) - 1; last >= 0 && random.IntN(3) == 0 {
			merged[last] = slices.Concat(merged[last], run)
		} else {
			merged = append(merged, run)
		}
	}
	return n.BuildRuns(merged...)
}

// damageRandomBlocks damages count blocks of manifest's files.
func damageRandomBlocks(random *rand.Rand, n *enginetest.Node, manifest *model.Manifest, count int) {
	for ; count > 0 && len(manifest.Files) > 0; count-- {
		file := manifest.Files[random.IntN(len(manifest.Files))]
		n.DamageBlock(file, random.Int64N(file.Size/file.BlockSize))
	}
}

// listDamagedKeys requires that each key has its value in expected, is absent like there, or fails. It returns those that fail.
func listDamagedKeys(t *testing.T, n *enginetest.Node, manifest *model.Manifest, expected map[string]string) (damaged []string) {
	t.Helper()
	for index := range salvageKeyCount {
		key := formatSalvageKey(index)
		value, _, err := n.GetValue(manifest, key)
		if errors.Is(err, table.ErrDamaged) {
			require.True(t, enginetest.IsInLostRange(n.GetLostBlocks(enginetest.Partition, manifest), key), "%s is in no report", key)
			damaged = append(damaged, key)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected[key], value, "value of %s", key)
	}
	return damaged
}

func runSalvageSeeds(t *testing.T, check func(*testing.T, *rand.Rand, *enginetest.Node)) {
	t.Parallel()
	for seed := range uint64(salvageSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { check(t, rand.New(rand.NewPCG(seed, 0)), newSalvageNode(t)) })
	}
}

// Both branches have the same ballot, and fork before, at or after the last write of a lost table.
func TestSalvageTakesNothingFromAnotherHistory(t *testing.T) {
	runSalvageSeeds(t, func(t *testing.T, random *rand.Rand, n *enginetest.Node) {
		shared := appendRandomRuns(random, nil, random.IntN(3), "shared")
		kept, foreign := appendRandomRuns(random, shared, 2+random.IntN(3), "kept"), appendRandomRuns(random, shared, 1+random.IntN(2), "foreign")
		target, base := buildMergedRuns(random, n, kept), buildMergedRuns(random, n, foreign)
		damageRandomBlocks(random, n, target, 4)
		n.ScrubManifest(target, false)
		listDamagedKeys(t, n, n.SalvageManifest(target, base, nil), enginetest.ComputeContent(kept...))
	})
}

// The older copy has every write, in random tables with bad blocks of their own and in entries, of which some are damaged.
func TestDamageOfADonorCostsOnlyItsOwnKeys(t *testing.T) {
	runSalvageSeeds(t, func(t *testing.T, random *rand.Rand, n *enginetest.Node) {
		runs := appendRandomRuns(random, nil, 2+random.IntN(3), "kept")
		flushedCount, expected := random.IntN(len(runs)+1), enginetest.ComputeContent(runs...)
		target, base := n.BuildRuns(slices.Concat(runs...)), buildMergedRuns(random, n, runs[:flushedCount])
		file := target.Files[0]
		for block := range file.Size / file.BlockSize {
			if random.IntN(2) == 0 {
				n.DamageBlock(file, block)
			}
		}
		n.ScrubManifest(target, false)
		damageRandomBlocks(random, n, base, random.IntN(3))

		request := engine.SalvageRequest{Target: target, Base: base, Ranges: n.ListLostRanges(enginetest.Partition, target), ID: n.Cluster.AllocateID()}
		isLastWriteDamaged := map[string]bool{}
		for _, entry := range slices.Concat(runs[flushedCount:]...) {
			if isLastWriteDamaged[string(entry.Key)] = random.IntN(30) == 0; isLastWriteDamaged[string(entry.Key)] {
				request.AddDamagedEntry(entry)
			} else {
				request.AddEntry(entry)
			}
		}
		salvaged := runSalvage(t, n, request)
		n.ScrubManifest(base, false)
		for _, key := range listDamagedKeys(t, n, salvaged, expected) {
			isDamaged, isLogged := isLastWriteDamaged[key]
			if _, exists := expected[key]; exists && !isDamaged {
				_, _, err := n.GetValue(base, key)
				require.True(t, !isLogged && errors.Is(err, table.ErrDamaged), "the older copy can read %s", key)
			}
		}

		// A further salvage from the same copy must end, and one from an intact copy fills the rest.
		request.Target, request.ID = salvaged, n.Cluster.AllocateID()
		require.Same(t, salvaged, runSalvage(t, n, request))
		require.Empty(t, listDamagedKeys(t, n, n.SalvageManifest(salvaged, &model.Manifest{}, slices.Concat(runs...)), expected))
	})
}

func runSalvage(t *testing.T, n *enginetest.Node, request engine.SalvageRequest) (salvaged *model.Manifest) {
	n.Cluster.RunCall(func(finish func()) {
		n.Salvage(enginetest.Partition, request, func(result *model.Manifest, err error) {
			require.NoError(t, err)
			salvaged = result
			finish()
		})
	})
	return salvaged
}

// The older copy has the lost table's input, and a later table that the partition has since merged with further writes.
func TestCheckpointBeyondALostTableSalvagesWhatItsDigestProves(t *testing.T) {
	n := newSalvageNode(t)
	oldest := numberEntries(0, enginetest.GenerateEntries(200, 256, 1))
	later := numberEntries(200, enginetest.GenerateEntries(3, 256, 2))
	target := n.BuildRuns(oldest, later)
	loseBlocks(n, target, 0, 8)
	expected := enginetest.ComputeContent(oldest, later)
	n.RequireContent(n.SalvageManifest(target, n.BuildRuns(oldest, later[:2]), nil), expected)

	foreign := numberEntries(200, []model.Entry{{Kind: model.EntryDelete, Key: oldest[5].Key}})
	damaged := n.RequireValuesOrDamage(n.SalvageManifest(target, n.BuildRuns(oldest, foreign), nil), expected)
	require.Contains(t, damaged, string(oldest[5].Key))
	require.Less(t, strings.Compare(damaged[len(damaged)-1], string(oldest[50].Key)), 0, "the other block is salvaged")
}

func TestSalvageOmitsATableThatItsDonorLacks(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(salvageKeyCount, 256, 1))
	target, base := n.BuildRuns(entries), n.BuildRuns(entries[:20], entries[20:])
	loseBlocks(n, target, 0, 1, 2)
	base.Files[1].ID = n.Cluster.AllocateID()
	salvaged := runSalvage(t, n, engine.SalvageRequest{Target: target, Base: base, Absent: base.Files[1:], ID: n.Cluster.AllocateID()})
	require.Len(t, listDamagedKeys(t, n, salvaged, enginetest.ComputeContent(entries)), 20)
}

// The older copy has lost the whole range of the gap, except for one element in its entries.
func TestSalvageCountsNoOrphanAsProgress(t *testing.T) {
	for isDeleted, name := range map[bool]string{false: "live", true: "deleted"} {
		t.Run(name, func(t *testing.T) {
			n, owner := newSalvageNode(t), []byte("hash")
			element := append(model.AppendElementPrefix(nil, owner, 1), "field"...)
			entries := []model.Entry{
				model.NewOperationEntry(model.Operation{Key: owner, Type: model.TypeHash, Value: (&model.CollectionHeader{Incarnation: 1}).Append(nil)}),
				model.NewOperationEntry(model.Operation{Key: element, Type: model.TypeElement, Value: []byte("value")}),
			}
			if isDeleted {
				entries = append(entries, model.Entry{Kind: model.EntryDelete, Key: owner})
			}
			entries = numberEntries(0, entries)
			target, base := n.BuildRuns(slices.Delete(slices.Clone(entries), 1, 2)), n.BuildRuns(entries[:1])
			lost := model.LostBlock{File: n.Cluster.AllocateID(), Keys: model.GetOwnedRange(owner)}
			target.Position, target.Gaps = entries[len(entries)-1].Position(), []model.Gap{{Lost: lost, Through: entries[1].Position(), Depth: 1}}
			lost.File = n.Cluster.AllocateID()
			base.Gaps = []model.Gap{{Lost: lost}}
			require.Equal(t, isDeleted, n.SalvageManifest(target, base, entries[1:]) == target, "the salvage has changed nothing")
		})
	}
}
