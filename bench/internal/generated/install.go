package generated

import (
	"context"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const seedTimeout = 2 * time.Minute

// ListPartitionKeys returns a key of each partition, which starts with prefix.
func ListPartitionKeys(store *client.Client, prefix string) [][]byte {
	keys := make([][]byte, store.PartitionCount())
	for number, keyCount := 0, 0; keyCount < len(keys); number++ {
		key := fmt.Append([]byte(prefix), number)
		if partition := store.PartitionForKey(key); keys[partition] == nil {
			keys[partition], keyCount = key, keyCount+1
		}
	}
	return keys
}

// SeedPartitions writes one key to each partition, so that the decree of the generated records, 1, is committed.
func SeedPartitions(clusterFile string) {
	store := must.Get(client.Open(context.Background(), clusterFile))
	defer store.Close()
	var writers sync.WaitGroup
	for _, key := range ListPartitionKeys(store, "seed:") {
		writers.Go(func() {
			for deadline := time.Now().Add(seedTimeout); ; time.Sleep(10 * time.Millisecond) {
				if _, err := store.Put(context.Background(), key, nil); err == nil || time.Now().After(deadline) {
					must.Succeed(err)
					return
				}
			}
		})
	}
	writers.Wait()
}

// StoppedNode is the replayed log of a node.
type StoppedNode struct {
	Directory string
	lock      *vfs.DirectoryLock
	scan      *wal.Scan
	states    map[model.PartitionID]*model.ReplicaState
}

// ScanNode also advances each of manifests to the last position that the node has of its partition.
func ScanNode(directory string, manifests []model.Manifest) *StoppedNode {
	node := &StoppedNode{Directory: directory, lock: must.Get(vfs.LockDirectory(directory)), states: map[model.PartitionID]*model.ReplicaState{}}
	advanceManifest := func(partition model.PartitionID, position model.Position, wallTime int64) {
		if manifest := &manifests[partition]; position.Decree > manifest.Position.Decree {
			manifest.Position, manifest.Time = position, wallTime
		}
	}
	node.scan = must.Get(wal.ScanLog(must.Get(vfs.NewOS(directory)), wal.ScanOptions{}, func(record wal.Record) error {
		var header model.LogHeader
		if err := model.Decode(slices.Clone(record.Header), &header); err != nil {
			return err
		}
		if entry := header.Entry; entry != nil {
			advanceManifest(entry.Partition, entry.Entry.Position(), entry.Entry.Time)
		} else if state := header.State; state != nil {
			node.states[state.Partition] = state
			advanceManifest(state.Partition, state.Manifest.Position, state.Manifest.Time)
		}
		return nil
	}))
	return node
}

// ListPartitions returns the partitions of the node's replicas.
func (n *StoppedNode) ListPartitions() []model.PartitionID { return slices.Sorted(maps.Keys(n.states)) }

// SetTables makes files the whole content of manifest, which ScanNode has advanced.
func SetTables(manifest *model.Manifest, files []model.TableFile) {
	if manifest.Position.Decree == 0 {
		log.Fatal("a partition has no log entry, expected the write of SeedPartitions")
	}
	manifest.Receipts, manifest.ErasedBelow, manifest.Files = &model.ReceiptTable{}, 1, slices.Clone(files)
	for index := range manifest.Files {
		manifest.Files[index].Through = manifest.Position
	}
}

// InstallManifests deletes the node's tables, has installFile create each new one, and appends a checkpoint for each replica to the
// log. The cluster must have been healthy and idle when it stopped.
func (n *StoppedNode) InstallManifests(manifests []model.Manifest, installFile func(partition int, file *model.TableFile) error) {
	must.Succeed(os.RemoveAll(filepath.Join(n.Directory, "tables")))
	must.Succeed(os.Mkdir(filepath.Join(n.Directory, "tables"), 0o700))
	nodeLog := must.Get(n.scan.Open(wal.OpenOptions{}))
	for partition, state := range n.states {
		state.Manifest, state.Committed, state.Replaced = &manifests[partition], manifests[partition].Position.Decree, nil
		for _, file := range state.Manifest.Files {
			must.Succeed(installFile(int(partition), &file))
		}
		nodeLog.Append(model.Append(nil, &model.LogHeader{State: state}), nil)
	}
	for nodeLog.HasPending() {
		must.Get(nodeLog.Sync())
	}
	must.Succeed(nodeLog.Close())
	must.Succeed(n.lock.Close())
}
