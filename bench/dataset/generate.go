package main

import (
	"flag"
	"log"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	// minRunSize is slightly less than one flush of a node with 360 replicas.
	minRunSize = 300_000
	// keysPerFile keeps a file below the 128 MiB at which a merge would start another.
	keysPerFile = 460_000
	// firstSequence is above the sequences that a primary assigns.
	firstSequence = 1 << 40
	// The optional run takes the newer runs from 19% to 26% of the oldest, which makes a full merge due.
	optionalSequence, oldestSequence = firstSequence + 100, firstSequence + 101
	mergeDueShare                    = 0.26
)

// newerDivisors describes the newer runs of a partition between two full merges, in tiers that differ by a factor of 5.
var newerDivisors = []uint64{25000, 5000, 5000, 1000, 1000, 200, 200, 40, 40, 8}

// planRuns returns the runs of a partition of size bytes, not counting the optional run, and its number of keys.
func planRuns(size float64, hasOptionalRun bool) (runs []sortedRun, keyCount float64) {
	var newerShare float64
	for index, divisor := range newerDivisors {
		if sequence := firstSequence + uint64(index); size/float64(divisor) >= minRunSize {
			runs = append(runs, sortedRun{Sequence: sequence, Divisor: divisor, Version: sequence})
			newerShare += 1 / float64(divisor)
		}
	}
	if hasOptionalRun { // It repeats values of the oldest run, so that no answer depends on its presence.
		runs = append(runs, sortedRun{Sequence: optionalSequence, Divisor: uint64(1 / (mergeDueShare - newerShare)), Version: oldestSequence})
	}
	return append(runs, sortedRun{Sequence: oldestSequence, Divisor: 1, Version: oldestSequence}), size / storedRecordSize / (1 + newerShare)
}

func generateTables(directory string, arguments []string) {
	flags := flag.NewFlagSet("generate", flag.ExitOnError)
	megabytes := flags.Float64("megabytes", 0, "size of each partition")
	isShared := flags.Bool("shared", false, "give every partition all keys, in shared extents; the file system must support reflinks")
	hasOptionalRun := flags.Bool("merge-due", false, "also write the run that install -merge-due needs")
	isMerged := flags.Bool("merged", false, "write only the oldest run, which has no garbage")
	requireSuccess(flags.Parse(arguments))

	cluster := requireResult(config.Load(clusterFile))
	partitionCount := cluster.Partitions
	keyIndexes := make([][]uint32, partitionCount)
	if *isShared {
		keyIndexes = keyIndexes[:1]
	}
	runs, keyCount := planRuns(*megabytes*1e6, *hasOptionalRun)
	if *isMerged {
		runs, keyCount = runs[len(runs)-1:], *megabytes*1e6/storedRecordSize
	}
	if keyCount *= float64(len(keyIndexes)); *megabytes < 1 || keyCount > math.MaxUint32 {
		log.Fatalf("-megabytes is %v, expected at least 1, and at most %d keys in all", *megabytes, uint32(math.MaxUint32))
	}
	data := &dataset{KeyCount: uint32(keyCount), Runs: runs}
	for index := range data.KeyCount {
		partition := model.KeyMap{Hash: cluster.KeyHash, PartitionCount: len(keyIndexes)}.FindPartition(data.formatKey(index))
		keyIndexes[partition] = append(keyIndexes[partition], index)
	}

	store := requireResult(table.Open(requireResult(vfs.NewOS(directory)), table.Options{}))
	manifests := make([][]model.TableFile, partitionCount)
	var mutex sync.Mutex
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for partition, indexes := range keyIndexes {
		for _, run := range runs {
			members := slices.DeleteFunc(slices.Clone(indexes), func(index uint32) bool { return !run.containsKey(index) })
			for part, chunk := range slices.Collect(slices.Chunk(members, keysPerFile)) {
				writers.Go(func() error {
					files := []model.TableFile{data.writeTable(store, model.PartitionID(partition), run, part, chunk)}
					if *isShared {
						files = cloneTable(directory, files[0], partitionCount)
					}
					mutex.Lock()
					defer mutex.Unlock()
					for offset, file := range files {
						manifests[partition+offset] = append(manifests[partition+offset], file)
					}
					return nil
				})
			}
		}
	}
	requireSuccess(writers.Wait())
	requireSuccess(store.Close())
	for _, files := range manifests {
		slices.SortFunc(files, func(left, right model.TableFile) int { return left.ID.Compare(right.ID) })
	}
	saveFile(directory, datasetFile, data)
	saveFile(directory, manifestsFile, manifests)
}

// writeTable writes one file of run, with the keys of indexes.
func (d *dataset) writeTable(store *table.Store, partition model.PartitionID, run sortedRun, part int, indexes []uint32) model.TableFile {
	entries := make([]model.Entry, len(indexes))
	for position, index := range indexes {
		entries[position] = model.Entry{Kind: model.EntrySet, Decree: 1, Key: d.formatKey(index), Value: formatValue(index, run.Version)}
	}
	flush := store.NewFlush(partition, &model.Manifest{}, entries, nil, model.FileID{Ballot: 1, Sequence: run.Sequence, Part: uint32(part)})
	for isFinished := false; !isFinished; {
		isFinished = requireResult(flush.Advance())
	}
	output := flush.GetResult().Output
	if len(output) != 1 {
		log.Fatalf("a flush of %d keys wrote %d files, expected 1: lower keysPerFile", len(indexes), len(output))
	}
	return output[0]
}
