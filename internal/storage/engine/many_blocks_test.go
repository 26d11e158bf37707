package engine_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// measureCPUTime returns the processor time of work, which the load of the machine hardly changes.
func measureCPUTime(t *testing.T, work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	work()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

// These run on the event loop. With 32 times the blocks, a quadratic one takes 32 times as long as 32 small calls.
func TestWorkForLostBlocksIsNotQuadratic(t *testing.T) {
	const smallCount, factor = 1024, 32
	n := newSalvageNode(t)
	blocks := make([]model.LostBlock, factor*smallCount)
	gaps := make([]model.Gap, len(blocks))
	for index := range blocks {
		key := fmt.Appendf(nil, "key%06d", index)
		blocks[index] = model.LostBlock{Block: int64(index), Keys: model.KeyRange{Start: key, End: key}}
		gaps[index] = model.Gap{Lost: blocks[index], Through: model.Position{Decree: 1}}
	}
	for name, work := range map[string]func(*model.Manifest){
		"ListSalvageInputs": func(manifest *model.Manifest) {
			require.Nil(t, n.ListSalvageInputs(enginetest.Partition, engine.SalvageRequest{Target: manifest, Base: manifest}))
		},
		"AddEntry": func(manifest *model.Manifest) {
			request := engine.SalvageRequest{Ranges: manifest.Gaps}
			for range manifest.Gaps {
				request.AddEntry(model.Entry{Decree: 2, Key: []byte("other")})
			}
		},
		"HideLostBlocks": func(manifest *model.Manifest) {
			require.True(t, table.HideLostBlocks(manifest, blocks[:len(manifest.Gaps)], table.GapDeleted).IsEmpty())
		},
	} {
		measureCalls := func(callCount int) time.Duration {
			return measureCPUTime(t, func() {
				for range callCount {
					work(&model.Manifest{Position: model.Position{Decree: 2}, Gaps: gaps[:len(gaps)/callCount]})
				}
			})
		}
		require.Less(t, measureCalls(1), 8*measureCalls(factor)+time.Second, name)
	}
}

func TestSalvageOfManyBlocksWritesFewTables(t *testing.T) {
	n := newSalvageNode(t)
	older, updates := numberEntries(0, enginetest.GenerateEntries(1000, 256, 1)), enginetest.GenerateEntries(1000, 256, 2)
	for index := 0; index < len(updates); index += 3 {
		updates[index].Kind, updates[index].Value = model.EntryDelete, nil
	}
	updates = numberEntries(1000, updates)
	for stride, gapCount := range map[int64]int{1: 1, 5: 8} {
		base := n.BuildRuns(older)
		target := n.BuildRuns(older, updates)
		for block := range int64(8) {
			n.DamageBlock(target.Files[0], stride*block)
		}
		n.ScrubManifest(target, false)
		salvaged := n.SalvageManifest(target, base, updates)
		n.RequireContent(salvaged, enginetest.ComputeContent(older, updates))
		require.Len(t, salvaged.Files, len(target.Files)+1)
		require.Len(t, salvaged.Gaps, gapCount)
	}
}

// Nobody has read the bad block of the older copy yet.
func TestSalvageOmitsOnlyTheGapsThatTheOlderCopyCannotRead(t *testing.T) {
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(1000, 256, 1))
	base, target := n.BuildRuns(entries), n.BuildRuns(entries)
	for block := range int64(8) {
		n.DamageBlock(target.Files[0], 5*block)
	}
	n.ScrubManifest(target, false)
	n.DamageBlock(base.Files[0], 15)
	salvaged := n.SalvageManifest(target, base, nil)
	require.Equal(t, []int64{15}, enginetest.GetBlockIndexes(n.GetLostBlocks(enginetest.Partition, salvaged)))
	require.False(t, slices.ContainsFunc(salvaged.Gaps, func(gap model.Gap) bool { return gap.Accepted }), "no older table needs to be hidden")
	require.Less(t, len(n.RequireValuesOrDamage(salvaged, enginetest.ComputeContent(entries))), 40)
}

func TestSalvageOfScatteredBlocksWithLongKeys(t *testing.T) {
	const blockCount, maxManifestSize = 400, 3 << 20
	n := newSalvageNode(t)
	entries := numberEntries(0, enginetest.GenerateEntries(4*blockCount, 4096, 1))
	for index := range entries {
		entries[index].Key = fmt.Appendf(nil, "%-*s", model.MaxKeySize, entries[index].Key)
	}
	target := n.BuildRuns([]model.Entry{entries[0], entries[len(entries)-1]}, entries[1:2])
	target.Files = slices.Concat(n.BuildRuns(entries).Files, target.Files)
	target.Position = target.Files[0].Through
	file := target.Files[0]
	for block := range int64(blockCount) {
		n.DamageBlock(file, block*(file.DataSize/file.BlockSize)/blockCount)
	}
	n.ScrubManifest(target, false)
	salvaged := n.SalvageManifest(target, &model.Manifest{}, entries)
	require.Zero(t, n.CountLostBlocks(enginetest.Partition, salvaged))
	require.LessOrEqual(t, len(model.Append(nil, salvaged)), maxManifestSize)
	n.RequireContent(salvaged, enginetest.ComputeContent(entries))
}

// The older table has live, overwritten and deleted keys, both within the lost ranges and between them.
func TestJoinedGapsKeepTheOlderRecordsBetweenThem(t *testing.T) {
	const blockCount, maxManifestSize = 400, 3 << 20
	n := newSalvageNode(t)
	older, updates := enginetest.GenerateEntries(6*blockCount, 64, 1), []model.Entry{}
	for index, update := range enginetest.GenerateEntries(len(older), 8192, 2) {
		older[index].Key = fmt.Appendf(nil, "%-*s", model.MaxKeySize, older[index].Key)
		if update.Key = older[index].Key; index%5 == 0 {
			update.Kind, update.Value = model.EntryDelete, nil
		}
		if index%5 != 1 {
			updates = append(updates, update)
		}
	}
	older, updates = numberEntries(0, older), numberEntries(model.Decree(len(older)), updates)
	for _, hasOlderDamage := range []bool{false, true} {
		target := n.BuildRuns(older, updates)
		olderIndex := slices.IndexFunc(target.Files, func(file model.TableFile) bool { return file.Through != target.Files[0].Through })
		base, file := &model.Manifest{Position: older[len(older)-1].Position(), Files: target.Files[olderIndex:]}, target.Files[0]
		for block := range int64(blockCount) {
			n.DamageBlock(file, block*(file.DataSize/file.BlockSize)/blockCount)
		}
		if hasOlderDamage {
			n.DamageBlock(base.Files[0], base.Files[0].DataSize/file.BlockSize/3)
		}
		n.ScrubManifest(target, false)
		salvaged := n.SalvageManifest(target, base, updates)
		require.LessOrEqual(t, len(model.Append(nil, salvaged)), maxManifestSize)
		if content := enginetest.ComputeContent(older, updates); hasOlderDamage {
			damagedCount := len(n.RequireValuesOrDamage(salvaged, content))
			require.Positive(t, damagedCount)
			require.Less(t, damagedCount, 100)
		} else {
			n.RequireContent(salvaged, content)
		}
	}
}
