package transfer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// newLargeTable builds a file of about 12 MB on node 0.
func newLargeTable(t *testing.T, nodeCount int) (*testCluster, *proto.Manifest) {
	c := newMemoryCluster(t, vfs.SectorSize, nodeCount)
	t.Cleanup(c.close)
	return c, c.nodes[0].buildManifest(nil, generateEntries(3000, 4000, 1))
}

func getPayloadBytes(file proto.TableFile) int64 { return getLayout(file).BlockCount * file.BlockSize }

// startFetch starts a fetch from node 0 that must succeed if it ends.
func (n *testNode) startFetch(manifest *proto.Manifest, urgency Urgency) (finished *bool, cancel func()) {
	finished = new(bool)
	return finished, n.Fetch(testPartition, manifest, 0, urgency, func(err error) {
		require.NoError(n.cluster.t, err)
		*finished = true
	})
}

func (n *testNode) runUntilCopied(size int64) {
	n.cluster.runUntil(func() bool { return n.GetStats().BytesCopied >= size })
}

func TestSmallFileTakesOneRoundTrip(t *testing.T) {
	c := newMemoryCluster(t, 0, 3)
	defer c.close()
	manifest := c.nodes[0].buildManifest(nil, generateEntries(100, 200, 1))
	messageCount := 0
	c.filter = func(proto.NodeID, proto.NodeID, proto.Message) bool { messageCount++; return true }
	require.False(t, c.nodes[1].HasFiles(testPartition, manifest))
	require.NoError(t, c.nodes[1].fetchManifest(manifest, 0, Checkpoint))
	require.Equal(t, 2, messageCount)
	require.Zero(t, c.now)
	file := manifest.Files[0]
	require.Equal(t, Stats{BytesShipped: getPayloadBytes(file), TableBytes: file.Size}, c.nodes[1].GetStats())
	require.Equal(t, c.nodes[0].readFile(file), c.nodes[1].readFile(file))
	require.True(t, c.nodes[1].restart().HasFiles(testPartition, manifest))
}

func TestReturningNodeCopiesOnlyMissedFiles(t *testing.T) {
	c, manifest := newLargeTable(t, 2)
	c.replicate(manifest)
	manifest = c.nodes[0].buildManifest(manifest, generateEntries(10, 4000, 2))
	returned := c.nodes[1].restart()
	require.NoError(t, returned.fetchManifest(manifest, 0, CatchUp))
	require.Len(t, manifest.Files, 2)
	require.Equal(t, getPayloadBytes(manifest.Files[0]), returned.GetStats().BytesCopied)
}

func TestLargeFileStreamsFromSeveralHoldersWithinWindow(t *testing.T) {
	c, manifest := newLargeTable(t, 4)
	require.NoError(t, c.nodes[1].fetchManifest(manifest, 0, Checkpoint))
	c.nodes[2].stop()
	target, blockCounts := c.nodes[3], map[proto.NodeID]int64{}
	c.filter = func(_, to proto.NodeID, message proto.Message) bool {
		if request, ok := message.(*proto.BlockRequest); ok {
			blockCounts[to] += request.Count
			require.LessOrEqual(t, target.getPeer(to).admittedBytes[backgroundClass], int64(maxPeerWindow))
		}
		return true
	}
	require.NoError(t, target.fetchManifest(manifest, 0, CatchUp))
	require.Positive(t, blockCounts[0])
	require.Positive(t, blockCounts[1])
	require.Zero(t, blockCounts[2], "a dead holder receives only probes")
	require.Equal(t, getPayloadBytes(manifest.Files[0]), target.GetStats().BytesCopied)
	require.Zero(t, target.admittedBytes)
}

func TestFetchResumesAfterCrash(t *testing.T) {
	for _, crashed := range []string{"source", "target"} {
		t.Run(crashed, func(t *testing.T) {
			c, manifest := newLargeTable(t, 2)
			file, target := manifest.Files[0], c.nodes[1]
			finished, _ := target.startFetch(manifest, CatchUp)
			target.runUntilCopied(file.Size / 2)
			c.nodes[0].stop()
			c.runFor(time.Minute)
			require.False(t, *finished || target.HasFiles(testPartition, manifest), "a half-copied file counts as complete")
			stats := target.GetStats()
			require.Equal(t, getPayloadBytes(file), stats.BytesCopied+stats.BytesRemaining)
			expectedBytes := getPayloadBytes(file)
			if crashed == "target" {
				target, expectedBytes = target.restart(), stats.BytesRemaining
				require.False(t, target.HasFiles(testPartition, manifest))
				finished, _ = target.startFetch(manifest, CatchUp)
			}
			source := c.nodes[0].restart()
			c.runUntil(func() bool { return *finished })
			require.Equal(t, expectedBytes, target.GetStats().BytesCopied)
			require.True(t, bytes.Equal(source.readFile(file), target.readFile(file)))
		})
	}
}

func TestPartialHolderServesItsBlocksAndReportsNoDamage(t *testing.T) {
	c, manifest := newLargeTable(t, 3)
	file := manifest.Files[0]
	_, cancel := c.nodes[1].startFetch(manifest, CatchUp)
	c.nodes[1].runUntilCopied(file.Size / 2)
	cancel()
	c.nodes[0].stop()
	finished, _ := c.nodes[2].startFetch(manifest, Recovery)
	c.runFor(10 * time.Second)
	require.False(t, *finished)
	require.Equal(t, c.nodes[1].GetStats().BytesCopied, c.nodes[2].GetStats().BytesCopied)
	c.nodes[0].restart()
	c.runUntil(func() bool { return *finished })
	require.Equal(t, getPayloadBytes(file), c.nodes[2].GetStats().BytesCopied)
}

func TestFetchSurvivesLossAndReordering(t *testing.T) {
	c, manifest := newLargeTable(t, 3)
	c.random = rand.New(rand.NewPCG(1, 2))
	c.filter = func(proto.NodeID, proto.NodeID, proto.Message) bool { return c.random.IntN(3) > 0 }
	c.replicate(manifest)
	for _, n := range c.nodes[1:] {
		require.True(t, bytes.Equal(c.nodes[0].readFile(manifest.Files[0]), n.readFile(manifest.Files[0])))
		require.Zero(t, n.admittedBytes)
	}
}

func TestFetchAdaptsToSlowHolder(t *testing.T) {
	c, manifest := newLargeTable(t, 2)
	target := c.nodes[1]
	c.filter = func(from, _ proto.NodeID, message proto.Message) bool {
		if from == 0 {
			target.runAfter(3*time.Second, func() { target.HandleMessage(0, message) })
		}
		return from != 0
	}
	require.NoError(t, target.fetchManifest(manifest, 0, CatchUp))
	require.Empty(t, target.GetLostBlocks(testPartition, manifest))
}

func TestOverlappingFetchesShareOneCopy(t *testing.T) {
	c, manifest := newLargeTable(t, 2)
	target := c.nodes[1]
	firstFinished, cancelFirst := target.startFetch(manifest, CatchUp)
	secondFinished, _ := target.startFetch(manifest, Recovery)
	target.runUntilCopied(1)
	cancelFirst()
	c.runUntil(func() bool { return *secondFinished })
	require.False(t, *firstFinished)
	require.Equal(t, getPayloadBytes(manifest.Files[0]), target.GetStats().BytesCopied)
}

func TestFetchRestartsAfterCancelAtEveryStep(t *testing.T) {
	entries := generateEntries(50, 100, 1)
	for stepCount := range 12 {
		for _, retain := range []bool{false, true} {
			c := newMemoryCluster(t, testBlockSize, 2)
			manifest, target := c.nodes[0].buildManifest(nil, entries), c.nodes[1]
			_, cancel := target.startFetch(manifest, CatchUp)
			for range stepCount {
				c.runStep()
			}
			cancel()
			if retain {
				target.Retain(testPartition, nil)
			}
			require.NoError(t, target.fetchManifest(manifest, 0, CatchUp))
			require.Len(t, target.listFiles(), 1)
			require.Equal(t, c.nodes[0].readFile(manifest.Files[0]), target.readFile(manifest.Files[0]))
			require.Empty(t, target.getPartition(testPartition).pinCounts)
			c.close()
		}
	}
}

func TestRecoveryIsNotQueuedBehindCatchUp(t *testing.T) {
	c, large := newLargeTable(t, 2)
	small := c.nodes[0].buildManifest(nil, generateEntries(10, 100, 2))
	// The background requests are never answered, so they fill their window.
	c.filter = func(_, _ proto.NodeID, message proto.Message) bool {
		request, ok := message.(*proto.BlockRequest)
		return !ok || request.Urgent || request.First+request.Count == getLayout(request.File).BlockCount
	}
	target := c.nodes[1]
	target.startFetch(large, CatchUp)
	c.runFor(0)
	require.Greater(t, target.admittedBytes[backgroundClass]+maxRequestSize, target.getPeer(0).window)
	require.NoError(t, target.fetchManifest(small, 0, Recovery))
	require.Zero(t, c.now)
}

func TestValidBlocksOfOtherOriginsAreRejected(t *testing.T) {
	entries := generateEntries(50, 100, 1)
	for _, origin := range []string{"version", "file", "offset"} {
		t.Run(origin, func(t *testing.T) {
			c := newMemoryCluster(t, testBlockSize, 3)
			defer c.close()
			manifest := c.nodes[0].buildManifest(nil, entries)
			file := manifest.Files[0]
			require.NoError(t, c.nodes[1].fetchManifest(manifest, 0, Checkpoint))
			if origin == "version" {
				c.sequence = 0
			}
			wrong := c.nodes[0].readFile(c.nodes[0].buildManifest(nil, generateEntries(50, 100, 2)).Files[0])
			if origin == "offset" {
				wrong = c.nodes[0].readFile(file)[testBlockSize:]
			}
			c.filter = func(from, _ proto.NodeID, message proto.Message) bool {
				if reply, ok := message.(*proto.BlockReply); ok && from == 0 {
					for _, extent := range reply.Extents {
						if extent.First <= 3 && int64(len(extent.Data)) > (3-extent.First)*testBlockSize {
							copy(extent.Data[(3-extent.First)*testBlockSize:], wrong[3*testBlockSize:4*testBlockSize])
						}
					}
				}
				return true
			}
			c.nodes[1].isolated = true
			finished, _ := c.nodes[2].startFetch(manifest, Recovery)
			c.runFor(10 * time.Second)
			require.False(t, *finished)
			c.nodes[1].isolated = false
			c.runUntil(func() bool { return *finished })
			require.Equal(t, c.nodes[1].readFile(file), c.nodes[2].readFile(file))
		})
	}
}

func TestFailedSourceDiskIsNotReportedAsDamage(t *testing.T) {
	disk := newFaultyFS()
	c := newCluster(t, testBlockSize, disk, vfs.NewMemory())
	defer c.close()
	entries := generateEntries(50, 100, 1)
	manifest := c.nodes[0].buildManifest(nil, entries)
	disk.failed = true
	finished, _ := c.nodes[1].startFetch(manifest, Recovery)
	c.runFor(10 * time.Second)
	require.False(t, *finished)
	disk.failed = false
	c.runUntil(func() bool { return *finished })
	c.nodes[1].requireContent(manifest, computeContent(entries))
}

func TestLocalDiskErrorsFailBuildAndFetch(t *testing.T) {
	disk := newFaultyFS()
	c := newCluster(t, testBlockSize, vfs.NewMemory(), disk)
	defer c.close()
	entries := generateEntries(50, 100, 1)
	manifest, n := c.nodes[0].buildManifest(nil, entries), c.nodes[1]

	disk.writeError = syscall.ENOSPC
	_, err := n.tryBuild(nil, entries)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Empty(t, n.listFiles())
	require.ErrorIs(t, n.fetchManifest(manifest, 0, CatchUp), syscall.ENOSPC)
	disk.writeError = nil
	n.requireContent(n.buildManifest(nil, entries), computeContent(entries))

	disk.syncError = syscall.EIO
	require.ErrorIs(t, n.fetchManifest(manifest, 0, CatchUp), syscall.EIO)
	disk.syncError = nil
	require.ErrorIs(t, n.fetchManifest(manifest, 0, CatchUp), syscall.EIO, "a later sync hides the failed one")
	require.False(t, n.HasFiles(testPartition, manifest))
}

func TestScheduleIsDeterministic(t *testing.T) {
	recordTrace := func() (trace []string) {
		c := newMemoryCluster(t, testBlockSize, 3)
		defer c.close()
		c.random = rand.New(rand.NewPCG(3, 4))
		c.filter = func(from, to proto.NodeID, message proto.Message) bool {
			trace = append(trace, fmt.Sprintf("%v %d %d %x", c.now, from, to, proto.AppendMessage(nil, message)))
			return c.random.IntN(5) > 0
		}
		manifest := c.nodes[0].buildRuns(generateEntries(50, 100, 1), generateEntries(40, 100, 2), generateEntries(30, 100, 3))
		for _, file := range manifest.Files {
			c.nodes[0].damageBlock(file, 2)
			c.nodes[0].damageBlock(file, 5)
		}
		c.replicate(manifest)
		c.nodes[1].scrubManifest(manifest, false)
		c.nodes[2].Retain(testPartition, nil)
		c.runFor(10 * time.Second)
		return trace
	}
	require.True(t, slices.Equal(recordTrace(), recordTrace()))
}

// FuzzHandleMessage delivers one arbitrary message to a holder and to a node that is fetching.
func FuzzHandleMessage(f *testing.F) {
	entries := generateEntries(10, 50, 1)
	seedCluster := newMemoryCluster(f, testBlockSize, 2)
	seedCluster.filter = func(_, _ proto.NodeID, message proto.Message) bool {
		f.Add(proto.AppendMessage(nil, message))
		return true
	}
	seedCluster.replicate(seedCluster.nodes[0].buildManifest(nil, entries))
	seedCluster.close()
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := proto.DecodeMessage(data)
		if err != nil {
			return
		}
		c := newMemoryCluster(t, testBlockSize, 2)
		defer c.close()
		manifest := c.nodes[0].buildManifest(nil, entries)
		finished, _ := c.nodes[1].startFetch(manifest, Recovery)
		c.nodes[0].HandleMessage(1, message)
		c.nodes[1].HandleMessage(0, message)
		c.runUntil(func() bool { return *finished })
		c.runFor(2 * lostRetryInterval)
		for _, n := range c.nodes {
			n.requireContent(manifest, computeContent(entries))
			require.Equal(t, []table.FileKey{table.GetKey(testPartition, &manifest.Files[0])}, n.store.ListFiles(testPartition))
		}
	})
}
