package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const seedTimeout = 2 * time.Minute

// seedPartitions writes one key to each partition, so that the decree of the generated records, 1, is committed.
func seedPartitions(string, []string) {
	store := requireResult(client.Open(context.Background(), clusterFile))
	defer store.Close()
	keys := map[int][]byte{}
	for number := 0; len(keys) < store.PartitionCount(); number++ {
		key := fmt.Appendf(nil, "seed:%d", number)
		keys[store.PartitionForKey(key)] = key
	}
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() {
			for deadline := time.Now().Add(seedTimeout); ; time.Sleep(10 * time.Millisecond) {
				if _, err := store.Put(context.Background(), key, nil); err == nil || time.Now().After(deadline) {
					requireSuccess(err)
					return
				}
			}
		})
	}
	writers.Wait()
}

// stoppedNode is the replayed log of a node.
type stoppedNode struct {
	directory string
	lock      *vfs.DirectoryLock
	scan      *wal.Scan
	states    map[model.PartitionID]*model.ReplicaState
}

// scanNode also advances each of manifests to the last position that the node has of its partition.
func scanNode(directory string, manifests []model.Manifest) *stoppedNode {
	node := &stoppedNode{directory: directory, lock: requireResult(vfs.LockDirectory(directory)), states: map[model.PartitionID]*model.ReplicaState{}}
	advanceManifest := func(partition model.PartitionID, position model.Position, wallTime int64) {
		if manifest := &manifests[partition]; position.Decree > manifest.Position.Decree {
			manifest.Position, manifest.Time = position, wallTime
		}
	}
	node.scan = requireResult(wal.ScanLog(requireResult(vfs.NewOS(directory)), wal.ScanOptions{}, func(record wal.Record) error {
		var header model.LogHeader
		if err := model.Decode(record.Header, &header); err != nil {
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

// installTables appends to each log a checkpoint for each replica, at the last position of its partition. The cluster must have
// been healthy and idle when it stopped.
func installTables(directory string, arguments []string) {
	flags := flag.NewFlagSet("install", flag.ExitOnError)
	usesLinks := flags.Bool("link", false, "hard-link the tables to every node, not only to the first")
	isMergeDue := flags.Bool("merge-due", false, "include the run of generate -merge-due")
	requireSuccess(flags.Parse(arguments))

	tables := loadFile[[][]model.TableFile](directory, manifestsFile)
	manifests := make([]model.Manifest, len(tables))
	var nodes []*stoppedNode
	for _, node := range requireResult(config.Load(clusterFile)).Nodes {
		nodes = append(nodes, scanNode(filepath.Join(filepath.Dir(clusterFile), node.Name, "data"), manifests))
	}
	for partition, files := range tables {
		manifest := &manifests[partition]
		if manifest.Position.Decree == 0 {
			log.Fatalf("partition %d has no log entry: run dataset seed first", partition)
		}
		manifest.Receipts, manifest.ErasedBelow = &model.ReceiptTable{}, 1
		for _, file := range files {
			if file.Through = manifest.Position; *isMergeDue || file.ID.Sequence != optionalSequence {
				manifest.Files = append(manifest.Files, file)
			}
		}
	}
	var installers sync.WaitGroup
	for index, node := range nodes {
		installFile := copyFile
		if index == 0 || *usesLinks {
			installFile = os.Link
		}
		installers.Go(func() { node.installManifests(directory, manifests, installFile) })
	}
	installers.Wait()
	saveFile(directory, writeCountsFile, make([]uint16, loadFile[dataset](directory, datasetFile).KeyCount))
}

func (n *stoppedNode) installManifests(sourceDirectory string, manifests []model.Manifest, installFile func(source, target string) error) {
	requireSuccess(os.RemoveAll(filepath.Join(n.directory, "tables")))
	requireSuccess(os.Mkdir(filepath.Join(n.directory, "tables"), 0o700))
	nodeLog := requireResult(n.scan.Open(wal.OpenOptions{}))
	for partition, state := range n.states {
		state.Manifest, state.Committed, state.Replaced = &manifests[partition], manifests[partition].Position.Decree, nil
		for _, file := range state.Manifest.Files {
			requireSuccess(installFile(getTablePath(sourceDirectory, int(partition), &file), getTablePath(n.directory, int(partition), &file)))
		}
		nodeLog.Append(model.Append(nil, &model.LogHeader{State: state}), nil)
	}
	for nodeLog.HasPending() {
		requireResult(nodeLog.Sync())
	}
	requireSuccess(nodeLog.Close())
	requireSuccess(n.lock.Close())
}

func copyFile(sourcePath, targetPath string) error {
	source, target := requireResult(os.Open(sourcePath)), requireResult(os.Create(targetPath))
	defer source.Close()
	defer target.Close()
	requireResult(io.Copy(target, source))
	return target.Sync()
}

// evictFiles skips the files that a running node deletes meanwhile.
func evictFiles(directory string, _ []string) {
	for _, entry := range requireResult(os.ReadDir(directory)) {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		if os.IsNotExist(err) {
			continue
		}
		requireSuccess(err)
		requireSuccess(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		requireSuccess(file.Close())
	}
}
