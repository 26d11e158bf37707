package transfer_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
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

func getPayloadBytes(file model.TableFile) int64 {
	return enginetest.GetLayout(file).BlockCount * file.BlockSize
}

// startFetch starts a fetch from node 0 that must succeed if it ends.
func startFetch(n *enginetest.Node, manifest *model.Manifest, urgency transfer.Urgency) (finished *bool, cancel func()) {
	finished = new(bool)
	return finished, n.Fetch(enginetest.Partition, manifest, 0, urgency, func(err error) {
		require.NoError(n.Cluster.T, err)
		*finished = true
	})
}

func runUntilCopied(n *enginetest.Node, size int64) {
	n.Cluster.RunUntil(func() bool { return n.GetStats().BytesCopied >= size })
}

func TestSmallFileTakesOneRoundTrip(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, 0, 3)
	defer c.Close()
	manifest := c.Nodes[0].BuildManifest(nil, enginetest.GenerateEntries(100, 200, 1))
	messageCount := 0
	c.Filter = func(model.NodeID, model.NodeID, wire.Message) bool { messageCount++; return true }
	require.False(t, c.Nodes[1].HasFiles(enginetest.Partition, manifest))
	require.NoError(t, c.Nodes[1].FetchManifest(manifest, 0, transfer.Checkpoint))
	require.Equal(t, 2, messageCount)
	require.Zero(t, c.Time)
	file := manifest.Files[0]
	require.Equal(t, transfer.Stats{BytesShipped: getPayloadBytes(file), TableBytes: file.Size}, c.Nodes[1].GetStats())
	require.Equal(t, c.Nodes[0].ReadFile(file), c.Nodes[1].ReadFile(file))
	require.True(t, c.Nodes[1].Restart().HasFiles(enginetest.Partition, manifest))
}

func TestReturningNodeCopiesOnlyMissedFiles(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 2)
	c.Replicate(manifest)
	manifest = c.Nodes[0].BuildManifest(manifest, enginetest.GenerateEntries(10, 4000, 2))
	returned := c.Nodes[1].Restart()
	require.NoError(t, returned.FetchManifest(manifest, 0, transfer.CatchUp))
	require.Len(t, manifest.Files, 2)
	require.Equal(t, getPayloadBytes(manifest.Files[0]), returned.GetStats().BytesCopied)
}

func TestLargeFileStreamsFromSeveralHoldersWithinWindow(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 4)
	require.NoError(t, c.Nodes[1].FetchManifest(manifest, 0, transfer.Checkpoint))
	c.Nodes[2].Stop()
	target, blockCounts := c.Nodes[3], map[model.NodeID]int64{}
	c.Filter = func(_, to model.NodeID, message wire.Message) bool {
		if request, ok := message.(*wire.BlockRequest); ok {
			blockCounts[to] += request.Count
			require.LessOrEqual(t, target.GetPeerBytes(to), int64(transfer.MaxPeerWindow))
		}
		return true
	}
	require.NoError(t, target.FetchManifest(manifest, 0, transfer.CatchUp))
	require.Positive(t, blockCounts[0])
	require.Positive(t, blockCounts[1])
	require.Zero(t, blockCounts[2], "a dead holder receives only probes")
	require.Equal(t, getPayloadBytes(manifest.Files[0]), target.GetStats().BytesCopied)
	require.Zero(t, target.GetAdmittedBytes())
}

func TestFetchResumesAfterCrash(t *testing.T) {
	for _, crashed := range []string{"source", "target"} {
		t.Run(crashed, func(t *testing.T) {
			c, manifest := enginetest.NewLargeTable(t, 2)
			file, target := manifest.Files[0], c.Nodes[1]
			finished, _ := startFetch(target, manifest, transfer.CatchUp)
			runUntilCopied(target, file.Size/2)
			c.Nodes[0].Stop()
			c.RunFor(time.Minute)
			require.False(t, *finished || target.HasFiles(enginetest.Partition, manifest), "a half-copied file counts as complete")
			stats := target.GetStats()
			require.Equal(t, getPayloadBytes(file), stats.BytesCopied+stats.BytesRemaining)
			expectedBytes := getPayloadBytes(file)
			if crashed == "target" {
				target, expectedBytes = target.Restart(), stats.BytesRemaining
				require.False(t, target.HasFiles(enginetest.Partition, manifest))
				finished, _ = startFetch(target, manifest, transfer.CatchUp)
			}
			source := c.Nodes[0].Restart()
			c.RunUntil(func() bool { return *finished })
			require.Equal(t, expectedBytes, target.GetStats().BytesCopied)
			require.True(t, bytes.Equal(source.ReadFile(file), target.ReadFile(file)))
		})
	}
}

func TestPartialHolderServesItsBlocksAndReportsNoDamage(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 3)
	file := manifest.Files[0]
	_, cancel := startFetch(c.Nodes[1], manifest, transfer.CatchUp)
	runUntilCopied(c.Nodes[1], file.Size/2)
	cancel()
	c.Nodes[0].Stop()
	finished, _ := startFetch(c.Nodes[2], manifest, transfer.Recovery)
	c.RunFor(10 * time.Second)
	require.False(t, *finished)
	require.Equal(t, c.Nodes[1].GetStats().BytesCopied, c.Nodes[2].GetStats().BytesCopied)
	c.Nodes[0].Restart()
	c.RunUntil(func() bool { return *finished })
	require.Equal(t, getPayloadBytes(file), c.Nodes[2].GetStats().BytesCopied)
}

func TestFetchSurvivesLossAndReordering(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 3)
	c.Random = rand.New(rand.NewPCG(1, 2))
	c.Filter = func(model.NodeID, model.NodeID, wire.Message) bool { return c.Random.IntN(3) > 0 }
	c.Replicate(manifest)
	for _, n := range c.Nodes[1:] {
		require.True(t, bytes.Equal(c.Nodes[0].ReadFile(manifest.Files[0]), n.ReadFile(manifest.Files[0])))
		require.Zero(t, n.GetAdmittedBytes())
	}
}

func TestFetchAdaptsToSlowHolder(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 2)
	target := c.Nodes[1]
	c.Filter = func(from, _ model.NodeID, message wire.Message) bool {
		if from == 0 {
			target.RunAfter(3*time.Second, func() { target.HandleMessage(0, message) })
		}
		return from != 0
	}
	require.NoError(t, target.FetchManifest(manifest, 0, transfer.CatchUp))
	require.Empty(t, target.GetLostBlocks(enginetest.Partition, manifest))
}

func TestOverlappingFetchesShareOneCopy(t *testing.T) {
	c, manifest := enginetest.NewLargeTable(t, 2)
	target := c.Nodes[1]
	firstFinished, cancelFirst := startFetch(target, manifest, transfer.CatchUp)
	secondFinished, _ := startFetch(target, manifest, transfer.Recovery)
	runUntilCopied(target, 1)
	cancelFirst()
	c.RunUntil(func() bool { return *secondFinished })
	require.False(t, *firstFinished)
	require.Equal(t, getPayloadBytes(manifest.Files[0]), target.GetStats().BytesCopied)
}

func TestFetchRestartsAfterCancelAtEveryStep(t *testing.T) {
	entries := enginetest.GenerateEntries(50, 100, 1)
	for stepCount := range 12 {
		for _, retain := range []bool{false, true} {
			c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 2)
			manifest, target := c.Nodes[0].BuildManifest(nil, entries), c.Nodes[1]
			_, cancel := startFetch(target, manifest, transfer.CatchUp)
			for range stepCount {
				c.RunStep()
			}
			cancel()
			if retain {
				target.Retain(enginetest.Partition, nil)
			}
			require.NoError(t, target.FetchManifest(manifest, 0, transfer.CatchUp))
			require.Len(t, target.ListFiles(), 1)
			require.Equal(t, c.Nodes[0].ReadFile(manifest.Files[0]), target.ReadFile(manifest.Files[0]))
			require.Empty(t, target.GetPinCounts(enginetest.Partition))
			c.Close()
		}
	}
}

func TestRecoveryIsNotQueuedBehindCatchUp(t *testing.T) {
	c, large := enginetest.NewLargeTable(t, 2)
	small := c.Nodes[0].BuildManifest(nil, enginetest.GenerateEntries(10, 100, 2))
	// The background requests are never answered, so they fill their window.
	c.Filter = func(_, _ model.NodeID, message wire.Message) bool {
		request, ok := message.(*wire.BlockRequest)
		return !ok || request.Urgent || request.First+request.Count == enginetest.GetLayout(request.File).BlockCount
	}
	target := c.Nodes[1]
	startFetch(target, large, transfer.CatchUp)
	c.RunFor(0)
	require.Greater(t, target.GetAdmittedBytes()[transfer.BackgroundClass]+transfer.MaxRequestSize, target.GetPeerWindow(0))
	require.NoError(t, target.FetchManifest(small, 0, transfer.Recovery))
	require.Zero(t, c.Time)
}

func TestValidBlocksOfOtherOriginsAreRejected(t *testing.T) {
	entries := enginetest.GenerateEntries(50, 100, 1)
	for _, origin := range []string{"version", "file", "offset"} {
		t.Run(origin, func(t *testing.T) {
			c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 3)
			defer c.Close()
			manifest := c.Nodes[0].BuildManifest(nil, entries)
			file := manifest.Files[0]
			require.NoError(t, c.Nodes[1].FetchManifest(manifest, 0, transfer.Checkpoint))
			if origin == "version" {
				c.Sequence = 0
			}
			wrong := c.Nodes[0].ReadFile(c.Nodes[0].BuildManifest(nil, enginetest.GenerateEntries(50, 100, 2)).Files[0])
			if origin == "offset" {
				wrong = c.Nodes[0].ReadFile(file)[enginetest.BlockSize:]
			}
			c.Filter = func(from, _ model.NodeID, message wire.Message) bool {
				if reply, ok := message.(*wire.BlockReply); ok && from == 0 {
					for _, extent := range reply.Extents {
						if extent.First <= 3 && int64(len(extent.Data)) > (3-extent.First)*enginetest.BlockSize {
							copy(extent.Data[(3-extent.First)*enginetest.BlockSize:], wrong[3*enginetest.BlockSize:4*enginetest.BlockSize])
						}
					}
				}
				return true
			}
			c.Nodes[1].Isolated = true
			finished, _ := startFetch(c.Nodes[2], manifest, transfer.Recovery)
			c.RunFor(10 * time.Second)
			require.False(t, *finished)
			c.Nodes[1].Isolated = false
			c.RunUntil(func() bool { return *finished })
			require.Equal(t, c.Nodes[1].ReadFile(file), c.Nodes[2].ReadFile(file))
		})
	}
}

func TestFailedSourceDiskIsNotReportedAsDamage(t *testing.T) {
	disk := newFaultyFS()
	c := enginetest.NewCluster(t, enginetest.BlockSize, disk, vfs.NewMemory())
	defer c.Close()
	entries := enginetest.GenerateEntries(50, 100, 1)
	manifest := c.Nodes[0].BuildManifest(nil, entries)
	disk.failed = true
	finished, _ := startFetch(c.Nodes[1], manifest, transfer.Recovery)
	c.RunFor(10 * time.Second)
	require.False(t, *finished)
	disk.failed = false
	c.RunUntil(func() bool { return *finished })
	c.Nodes[1].RequireContent(manifest, enginetest.ComputeContent(entries))
}

func TestLocalDiskErrorsFailBuildAndFetch(t *testing.T) {
	disk := newFaultyFS()
	c := enginetest.NewCluster(t, enginetest.BlockSize, vfs.NewMemory(), disk)
	defer c.Close()
	entries := enginetest.GenerateEntries(50, 100, 1)
	manifest, n := c.Nodes[0].BuildManifest(nil, entries), c.Nodes[1]

	disk.writeError = syscall.ENOSPC
	_, err := n.TryBuild(nil, entries)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Empty(t, n.ListFiles())
	require.ErrorIs(t, n.FetchManifest(manifest, 0, transfer.CatchUp), syscall.ENOSPC)
	disk.writeError = nil
	n.RequireContent(n.BuildManifest(nil, entries), enginetest.ComputeContent(entries))

	disk.syncError = syscall.EIO
	require.ErrorIs(t, n.FetchManifest(manifest, 0, transfer.CatchUp), syscall.EIO)
	disk.syncError = nil
	require.ErrorIs(t, n.FetchManifest(manifest, 0, transfer.CatchUp), syscall.EIO, "a later sync hides the failed one")
	require.False(t, n.HasFiles(enginetest.Partition, manifest))
}

func TestScheduleIsDeterministic(t *testing.T) {
	recordTrace := func() (trace []string) {
		c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 3)
		defer c.Close()
		c.Random = rand.New(rand.NewPCG(3, 4))
		c.Filter = func(from, to model.NodeID, message wire.Message) bool {
			trace = append(trace, fmt.Sprintf("%v %d %d %x", c.Time, from, to, wire.AppendMessage(nil, message)))
			return c.Random.IntN(5) > 0
		}
		manifest := c.Nodes[0].BuildRuns(enginetest.GenerateEntries(50, 100, 1), enginetest.GenerateEntries(40, 100, 2), enginetest.GenerateEntries(30, 100, 3))
		for _, file := range manifest.Files {
			c.Nodes[0].DamageBlock(file, 2)
			c.Nodes[0].DamageBlock(file, 5)
		}
		c.Replicate(manifest)
		c.Nodes[1].ScrubManifest(manifest, false)
		c.Nodes[2].Retain(enginetest.Partition, nil)
		c.RunFor(10 * time.Second)
		return trace
	}
	require.True(t, slices.Equal(recordTrace(), recordTrace()))
}

// FuzzHandleMessage delivers one arbitrary message to a holder and to a node that is fetching.
func FuzzHandleMessage(f *testing.F) {
	entries := enginetest.GenerateEntries(10, 50, 1)
	seedCluster := enginetest.NewMemoryCluster(f, enginetest.BlockSize, 2)
	seedCluster.Filter = func(_, _ model.NodeID, message wire.Message) bool {
		f.Add(wire.AppendMessage(nil, message))
		return true
	}
	seedCluster.Replicate(seedCluster.Nodes[0].BuildManifest(nil, entries))
	seedCluster.Close()
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := wire.DecodeMessage(data)
		if err != nil {
			return
		}
		c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 2)
		defer c.Close()
		manifest := c.Nodes[0].BuildManifest(nil, entries)
		finished, _ := startFetch(c.Nodes[1], manifest, transfer.Recovery)
		c.Nodes[0].HandleMessage(1, message)
		c.Nodes[1].HandleMessage(0, message)
		c.RunUntil(func() bool { return *finished })
		c.RunFor(2 * transfer.LostRetryInterval)
		for _, n := range c.Nodes {
			n.RequireContent(manifest, enginetest.ComputeContent(entries))
			require.Equal(t, []table.FileKey{table.GetKey(enginetest.Partition, &manifest.Files[0])}, n.Store.ListFiles(enginetest.Partition))
		}
	})
}

// A returning copy still fetches its last install, whose files the others have merged away, when it learns of their checkpoint.
func TestFetchOfDeletedFilesBlocksNoOtherFetch(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 3)
	defer c.Close()
	n, outdated := c.Nodes[1], &model.Manifest{}
	for index := range transfer.MaxRunningFetchCount {
		outdated.Files = append(outdated.Files, c.Nodes[2].BuildManifest(nil, enginetest.GenerateEntries(10, 100, byte(index))).Files...)
	}
	c.Nodes[2].Stop()
	defer n.Fetch(enginetest.Partition, outdated, 0, transfer.CatchUp, func(error) { require.Fail(t, "the fetch has finished") })()
	require.NoError(t, n.FetchManifest(c.Nodes[0].BuildManifest(nil, enginetest.GenerateEntries(10, 100, 0)), 0, transfer.CatchUp))
}
