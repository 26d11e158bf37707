package engine_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCompactionLeavesAFileWithLostRecordsAlone(t *testing.T) {
	deletion := []model.Entry{{Kind: model.EntryDelete, Key: []byte("key00000001")}}
	runs := [][]model.Entry{enginetest.GenerateEntries(80, 20, 1), enginetest.GenerateEntries(80, 60, 2), enginetest.GenerateEntries(1, 10, 3), deletion}
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, runs...)
	c := enginetest.CloneCluster(t, image, 2)
	defer c.Close()
	n, content := c.Nodes[0], enginetest.ComputeContent(runs...)
	for _, holder := range c.Nodes {
		holder.DamageBlock(manifest.Files[2], 0)
	}
	require.True(t, table.NeedsFullMerge(manifest, 0))

	c.Nodes[1].Isolated = true
	_, applied := n.CompactManifest(manifest).Apply(manifest)
	require.False(t, applied)
	require.Len(t, n.ListFiles(), len(manifest.Files))
	lost := n.GetLostBlocks(enginetest.Partition, manifest)
	require.Len(t, lost, 1)

	c.Nodes[1].Isolated = false
	c.RunFor(2 * transfer.LostRetryInterval)
	_, applied = n.CompactManifest(manifest).Apply(manifest)
	require.False(t, applied)
	require.Len(t, n.ListFiles(), len(manifest.Files))

	n = n.Restart()
	require.EqualValues(t, 1, n.ScrubManifest(manifest, false).Unrepairable)
	require.Equal(t, lost, n.GetLostBlocks(enginetest.Partition, manifest))
	damagedKeys := n.RequireValuesOrDamage(manifest, content)
	require.Equal(t, "key00000002", damagedKeys[0], "newer writes inside the range are served")
	_, found, err := n.GetValue(manifest, "key00000001")
	require.NoError(t, err)
	require.False(t, found)
	pairs, err := n.ScanPairs(manifest, string(lost[0].Keys.End)+"\x00", 1000)
	require.NoError(t, err)
	require.Len(t, pairs, len(content)-len(damagedKeys)-1)

	manifest = n.BuildManifest(manifest, nil, lost...)
	for _, key := range damagedKeys {
		delete(content, key)
	}
	n.RequireContent(manifest, content)
	manifest, _ = n.CompactManifest(manifest).Apply(manifest)
	n.RequireContent(manifest, content)
	require.Empty(t, manifest.Gaps)
}

func TestCompactionIsPacedUntilItIsCancelled(t *testing.T) {
	n := newSalvageNode(t)
	manifest := n.BuildRuns(enginetest.GenerateEntries(3000, 1000, 1), enginetest.GenerateEntries(3000, 1000, 2))
	for partition := range model.PartitionID(100) {
		n.Merges.SetBacklog(partition, mergequeue.Backlog{Size: 1}) // The rate is then 1 MiB/s.
	}
	var results []error
	isCancelled := false
	request := engine.CompactionRequest{Manifest: manifest, ID: n.Cluster.AllocateID(), IsCancelled: func() bool { return isCancelled }}
	n.Compact(enginetest.Partition, request, func(_ table.Compaction, err error) { results = append(results, err) })
	n.Cluster.RunFor(2 * time.Second)
	require.Empty(t, results)

	isCancelled = true
	n.Cluster.RunFor(time.Second)
	require.Equal(t, []error{context.Canceled}, results)
	require.Len(t, n.ListFiles(), len(manifest.Files))
}

func TestCompactionUsesTheBudgetAboveItsFloor(t *testing.T) {
	n := newSalvageNode(t)
	manifest := n.BuildRuns(enginetest.GenerateEntries(3000, 1000, 1), enginetest.GenerateEntries(3000, 1000, 2))
	for partition := range model.PartitionID(100) {
		n.Merges.SetBacklog(partition, mergequeue.Backlog{Size: 1}) // The rate is then 1 MiB/s.
	}
	var noteRequest func()
	noteRequest = func() {
		n.Scheduler.Inbound.NoteRequest(ioscheduler.CopyPriority)
		n.RunAfter(0, noteRequest)
	}
	noteRequest()
	measureMerge := func(workRate int64) time.Duration {
		// A merge gets a sixteenth of a rebuild's rate.
		n.SetBudget(ioscheduler.Settings{Budget: wire.Budget{FixedRate: 16 * workRate}})
		var elapsed time.Duration
		startedAt := n.Host.Now()
		n.Compact(enginetest.Partition, engine.CompactionRequest{Manifest: manifest, ID: n.Cluster.AllocateID()}, func(_ table.Compaction, err error) {
			require.NoError(t, err)
			elapsed = n.Host.Now() - startedAt
		})
		n.Cluster.RunFor(time.Minute)
		return elapsed
	}
	unlimited := measureMerge(1 << 30)
	require.InEpsilon(t, 2*unlimited, measureMerge(512<<10), 0.2)
	require.InEpsilon(t, 4*unlimited, measureMerge(1), 0.2, "the floor is a quarter of the rate")
}

func TestCompactionRepairsInputsInline(t *testing.T) {
	runs := [][]model.Entry{enginetest.GenerateEntries(80, 60, 1), enginetest.GenerateEntries(80, 60, 2)}
	image, manifest := enginetest.BuildImage(t, enginetest.BlockSize, runs...)
	c := enginetest.CloneCluster(t, image, 2)
	defer c.Close()
	n := c.Nodes[0]
	for block := range int64(10) {
		n.DamageBlock(manifest.Files[block%2], 2*block)
	}
	manifest, applied := n.CompactManifest(manifest).Apply(manifest)
	require.True(t, applied)
	require.EqualValues(t, 10*enginetest.BlockSize, n.GetStats().BytesCopied)
	n.RequireContent(manifest, enginetest.ComputeContent(runs...))
}
