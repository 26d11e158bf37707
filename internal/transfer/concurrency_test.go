package transfer

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// threadedNode is one of two nodes with real files, workers and time. A mutex stands for its event loop.
// Messages are encoded and decoded, and cross no socket.
type threadedNode struct {
	*Manager
	id        proto.NodeID
	other     *threadedNode
	loop      sync.Mutex
	workers   *sync.WaitGroup
	startTime time.Time
}

func startThreadedPair(tb testing.TB, blockSize int) (source, target *threadedNode) {
	var workers sync.WaitGroup
	stop := make(chan struct{})
	source, target = &threadedNode{id: 0}, &threadedNode{id: 1}
	source.other, target.other = target, source
	for _, n := range []*threadedNode{source, target} {
		fileSystem, err := vfs.NewOS(tb.TempDir())
		require.NoError(tb, err)
		store, err := table.Open(fileSystem, table.Options{BlockSize: blockSize})
		require.NoError(tb, err)
		tb.Cleanup(func() { require.NoError(tb, store.Close()) })
		n.Manager, n.workers, n.startTime = NewManager(n, store), &workers, time.Now()
		workers.Go(func() {
			for ticks := time.Tick(tickInterval); ; {
				select {
				case <-ticks:
					n.runOnLoop(n.Tick)
				case <-stop:
					return
				}
			}
		})
	}
	tb.Cleanup(func() {
		close(stop)
		workers.Wait()
	})
	return source, target
}

func (n *threadedNode) runOnLoop(call func()) {
	n.loop.Lock()
	defer n.loop.Unlock()
	call()
}

func (n *threadedNode) Now() time.Duration { return time.Since(n.startTime) }

func (n *threadedNode) GetHolders(proto.PartitionID) []proto.NodeID {
	return []proto.NodeID{n.other.id}
}

func (n *threadedNode) Go(work, done func()) {
	n.workers.Go(func() {
		work()
		n.runOnLoop(done)
	})
}

func (n *threadedNode) RunAfter(delay time.Duration, callback func()) {
	n.Go(func() { time.Sleep(delay) }, callback)
}

func (n *threadedNode) SendBulk(_ proto.NodeID, message proto.Message) {
	encoded := proto.AppendMessage(nil, message)
	n.workers.Go(func() {
		if decoded, err := proto.DecodeMessage(encoded); err == nil {
			n.other.runOnLoop(func() { n.other.HandleMessage(n.id, decoded) })
		}
	})
}

func (n *threadedNode) runCall(start func(done func(error))) error {
	result := make(chan error, 1)
	n.runOnLoop(func() { start(func(err error) { result <- err }) })
	return <-result
}

func (n *threadedNode) buildManifest(partition proto.PartitionID, request BuildRequest) (manifest *proto.Manifest, err error) {
	err = n.runCall(func(done func(error)) {
		n.Build(partition, request, func(result *proto.Manifest, err error) {
			manifest = result
			done(err)
		})
	})
	return manifest, err
}

func (n *threadedNode) fetchManifest(partition proto.PartitionID, manifest *proto.Manifest) error {
	return n.runCall(func(done func(error)) { n.Fetch(partition, manifest, n.other.id, Checkpoint, done) })
}

// shipCheckpoint builds and fetches the next manifest, and deletes the previous one's files.
func shipCheckpoint(source *threadedNode, partition proto.PartitionID, request BuildRequest) (*proto.Manifest, error) {
	manifest, err := source.buildManifest(partition, request)
	if err != nil {
		return nil, err
	}
	err = source.other.fetchManifest(partition, manifest)
	for _, n := range []*threadedNode{source, source.other} {
		n.runOnLoop(func() { n.Retain(partition, []*proto.Manifest{manifest}) })
	}
	return manifest, err
}

func TestPartitionsRunConcurrently(t *testing.T) {
	source, target := startThreadedPair(t, testBlockSize)
	for partition := range proto.PartitionID(16) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			var manifest *proto.Manifest
			for round := range 8 {
				entries := generateEntries(100, 100, byte(round))
				var err error
				manifest, err = shipCheckpoint(source, partition, BuildRequest{
					Base: manifest, Entries: entries, ID: proto.FileID{Sequence: uint64(round * ReservedSequenceCount)},
				})
				require.NoError(t, err)
				values := make(chan []byte, len(entries))
				target.runOnLoop(func() {
					for _, entry := range entries {
						target.Get(partition, manifest, entry.Key, func(value []byte, _ bool, _ error) { values <- value })
					}
				})
				remaining := map[string]bool{}
				for _, entry := range entries {
					remaining[string(entry.Value)] = true
				}
				for range entries {
					delete(remaining, string(<-values))
				}
				require.Empty(t, remaining)
			}
		})
	}
}

// BenchmarkFetch copies 512 MB between two directories, syncs included.
func BenchmarkFetch(b *testing.B) {
	source, target := startThreadedPair(b, 0)
	manifest, err := source.buildManifest(testPartition, BuildRequest{Entries: generateEntries(128<<10, 4000, 1)})
	require.NoError(b, err)
	b.SetBytes(source.store.GetCompleteBytes())
	for b.Loop() {
		require.NoError(b, target.fetchManifest(testPartition, manifest))
		b.StopTimer()
		for _, key := range target.store.ListFiles(testPartition) {
			target.store.Detach(key)
			require.NoError(b, target.store.Purge(key))
		}
		b.StartTimer()
	}
}

// BenchmarkSmallCheckpoints builds and fetches a table of 20 writes for each of 360 partitions at once.
func BenchmarkSmallCheckpoints(b *testing.B) {
	source, _ := startThreadedPair(b, 0)
	request := BuildRequest{Entries: generateEntries(20, 256, 1)}
	for b.Loop() {
		request.ID.Sequence += ReservedSequenceCount
		results := make(chan error)
		for partition := range proto.PartitionID(360) {
			go func() {
				_, err := shipCheckpoint(source, partition, request)
				results <- err
			}()
		}
		for range 360 {
			require.NoError(b, <-results)
		}
	}
}
