package main

import (
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// installTables appends to each log a checkpoint for each replica, at the last position of its partition. The cluster must have
// been healthy and idle when it stopped.
func installTables(directory string, arguments []string) {
	flags := flag.NewFlagSet("install", flag.ExitOnError)
	usesLinks := flags.Bool("link", false, "hard-link the tables to every node, not only to the first")
	isMergeDue := flags.Bool("merge-due", false, "include the run of generate -merge-due")
	must.Succeed(flags.Parse(arguments))

	tables := generated.LoadFile[[][]model.TableFile](directory, manifestsFile)
	manifests := make([]model.Manifest, len(tables))
	var nodes []*generated.StoppedNode
	for _, node := range must.Get(config.Load(clusterFile)).Nodes {
		nodes = append(nodes, generated.ScanNode(filepath.Join(filepath.Dir(clusterFile), node.Name, "data"), manifests))
	}
	isOmitted := func(file model.TableFile) bool { return !*isMergeDue && file.ID.Sequence == generated.OptionalSequence }
	for partition, files := range tables {
		generated.SetTables(&manifests[partition], slices.DeleteFunc(files, isOmitted))
	}
	var installers sync.WaitGroup
	for index, node := range nodes {
		installFile := copyFile
		if index == 0 || *usesLinks {
			installFile = os.Link
		}
		installers.Go(func() {
			node.InstallManifests(manifests, func(partition int, file *model.TableFile) error {
				return installFile(generated.GetTablePath(directory, partition, file), generated.GetTablePath(node.Directory, partition, file))
			})
		})
	}
	installers.Wait()
	generated.SaveFile(directory, writeCountsFile, make([]uint16, generated.LoadFile[generated.Dataset](directory, datasetFile).KeyCount))
}

func copyFile(sourcePath, targetPath string) error {
	source, target := must.Get(os.Open(sourcePath)), must.Get(os.Create(targetPath))
	defer source.Close()
	defer target.Close()
	must.Get(io.Copy(target, source))
	return target.Sync()
}

// evictFiles skips the files that a running node deletes meanwhile.
func evictFiles(directory string, _ []string) {
	for _, entry := range must.Get(os.ReadDir(directory)) {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		if os.IsNotExist(err) {
			continue
		}
		must.Succeed(err)
		must.Succeed(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		must.Succeed(file.Close())
	}
}
