package engine_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// threadedNode is one of two nodes with real files, workers and time. A mutex stands for its event loop.
// Messages are encoded and decoded, and cross no socket.
type threadedNode struct {
	*engine.Engine
	id        model.NodeID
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
		n.Engine, n.workers, n.startTime = engine.New(n, store), &workers, time.Now()
		workers.Go(func() {
			for ticks := time.Tick(enginetest.TickInterval); ; {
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

func (n *threadedNode) GetHolders(model.PartitionID) []model.NodeID {
	return []model.NodeID{n.other.id}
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

func (n *threadedNode) SendBulk(_ model.NodeID, message wire.Message) {
	encoded := wire.AppendMessage(nil, message)
	n.workers.Go(func() {
		if decoded, err := wire.DecodeMessage(encoded); err == nil {
			n.other.runOnLoop(func() { n.other.HandleMessage(n.id, decoded) })
		}
	})
}

func (n *threadedNode) runCall(start func(done func(error))) error {
	result := make(chan error, 1)
	n.runOnLoop(func() { start(func(err error) { result <- err }) })
	return <-result
}

func (n *threadedNode) buildManifest(partition model.PartitionID, request engine.BuildRequest) (manifest *model.Manifest, err error) {
	err = n.runCall(func(done func(error)) {
		n.Build(partition, request, func(result *model.Manifest, err error) {
			manifest = result
			done(err)
		})
	})
	return manifest, err
}

func (n *threadedNode) fetchManifest(partition model.PartitionID, manifest *model.Manifest) error {
	return n.runCall(func(done func(error)) { n.Fetch(partition, manifest, n.other.id, transfer.Checkpoint, done) })
}

// shipCheckpoint builds and fetches the next manifest, and deletes the previous one's files.
func shipCheckpoint(source *threadedNode, partition model.PartitionID, request engine.BuildRequest) (*model.Manifest, error) {
	manifest, err := source.buildManifest(partition, request)
	if err != nil {
		return nil, err
	}
	err = source.other.fetchManifest(partition, manifest)
	for _, n := range []*threadedNode{source, source.other} {
		n.runOnLoop(func() { n.Retain(partition, []*model.Manifest{manifest}) })
	}
	return manifest, err
}

func TestPartitionsRunConcurrently(t *testing.T) {
	source, target := startThreadedPair(t, enginetest.BlockSize)
	for partition := range model.PartitionID(16) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			var manifest *model.Manifest
			for round := range 8 {
				entries := enginetest.GenerateEntries(100, 100, byte(round))
				var err error
				manifest, err = shipCheckpoint(source, partition, engine.BuildRequest{
					Base: manifest, Entries: entries, ID: model.FileID{Sequence: uint64(round * transfer.ReservedSequenceCount)},
				})
				require.NoError(t, err)
				values := make(chan []byte, len(entries))
				target.runOnLoop(func() {
					for _, entry := range entries {
						target.Lookup(partition, manifest, entry.Key, func(version table.Version, _ error) { values <- version.Value })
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
	manifest, err := source.buildManifest(enginetest.Partition, engine.BuildRequest{Entries: enginetest.GenerateEntries(128<<10, 4000, 1)})
	require.NoError(b, err)
	b.SetBytes(source.Store.GetCompleteBytes())
	for b.Loop() {
		require.NoError(b, target.fetchManifest(enginetest.Partition, manifest))
		b.StopTimer()
		for _, key := range target.Store.ListFiles(enginetest.Partition) {
			target.Store.Detach(key)
			require.NoError(b, target.Store.Purge(key))
		}
		b.StartTimer()
	}
}

// BenchmarkSmallCheckpoints builds and fetches a table of 20 writes for each of 360 partitions at once.
func BenchmarkSmallCheckpoints(b *testing.B) {
	source, _ := startThreadedPair(b, 0)
	request := engine.BuildRequest{Entries: enginetest.GenerateEntries(20, 256, 1)}
	for b.Loop() {
		request.ID.Sequence += transfer.ReservedSequenceCount
		results := make(chan error)
		for partition := range model.PartitionID(360) {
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
