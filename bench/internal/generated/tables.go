package generated

import (
	"log"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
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
	OptionalSequence, oldestSequence = firstSequence + 100, firstSequence + 101
	mergeDueShare                    = 0.26
)

// newerDivisors describes the newer runs of a partition between two full merges, in tiers that differ by a factor of 5.
var newerDivisors = []uint64{25000, 5000, 5000, 1000, 1000, 200, 200, 40, 40, 8}

// PlanRuns returns the runs of a partition of size bytes, not counting the optional run, and its number of keys.
func PlanRuns(size float64, hasOptionalRun bool) (runs []SortedRun, keyCount float64) {
	var newerShare float64
	for index, divisor := range newerDivisors {
		if sequence := firstSequence + uint64(index); size/float64(divisor) >= minRunSize {
			runs = append(runs, SortedRun{Sequence: sequence, Divisor: divisor, Version: sequence})
			newerShare += 1 / float64(divisor)
		}
	}
	if hasOptionalRun { // It repeats values of the oldest run, so that no answer depends on its presence.
		runs = append(runs, SortedRun{Sequence: OptionalSequence, Divisor: uint64(1 / (mergeDueShare - newerShare)), Version: oldestSequence})
	}
	return append(runs, SortedRun{Sequence: oldestSequence, Divisor: 1, Version: oldestSequence}), size / storedRecordSize / (1 + newerShare)
}

// PlanMergedRun is PlanRuns for a partition just after a full merge, which has one run and no garbage.
func PlanMergedRun(size float64) (runs []SortedRun, keyCount float64) {
	return []SortedRun{{Sequence: oldestSequence, Divisor: 1, Version: oldestSequence}}, size / storedRecordSize
}

// WriteTables writes the tables of each partition, which has the keys of its element of keyIndexes, and returns them in the
// order of a manifest.
func (d *Dataset) WriteTables(directory string, keyIndexes [][]uint32) [][]model.TableFile {
	store := must.Get(table.Open(must.Get(vfs.NewOS(directory)), table.Options{}))
	manifests := make([][]model.TableFile, len(keyIndexes))
	var mutex sync.Mutex
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for partition, indexes := range keyIndexes {
		for _, run := range d.Runs {
			members := slices.DeleteFunc(slices.Clone(indexes), func(index uint32) bool { return !run.containsKey(index) })
			for part, chunk := range slices.Collect(slices.Chunk(members, keysPerFile)) {
				writers.Go(func() error {
					file := d.writeTable(store, model.PartitionID(partition), run, part, chunk)
					mutex.Lock()
					defer mutex.Unlock()
					manifests[partition] = append(manifests[partition], file)
					return nil
				})
			}
		}
	}
	must.Succeed(writers.Wait())
	must.Succeed(store.Close())
	for _, files := range manifests {
		slices.SortFunc(files, func(left, right model.TableFile) int { return left.ID.Compare(right.ID) })
	}
	return manifests
}

// writeTable writes one file of run, with the keys of indexes.
func (d *Dataset) writeTable(store *table.Store, partition model.PartitionID, run SortedRun, part int, indexes []uint32) model.TableFile {
	entries := make([]model.Entry, len(indexes))
	for position, index := range indexes {
		entries[position] = model.Entry{Kind: model.EntrySet, Decree: 1, Key: d.FormatKey(index), Value: formatValue(index, run.Version)}
	}
	flush := store.NewFlush(partition, &model.Manifest{}, entries, nil, model.FileID{Ballot: 1, Sequence: run.Sequence, Part: uint32(part)})
	for isFinished := false; !isFinished; {
		isFinished = must.Get(flush.Advance())
	}
	output := flush.GetResult().Output
	if len(output) != 1 {
		log.Fatalf("a flush of %d keys wrote %d files, expected 1: lower keysPerFile", len(indexes), len(output))
	}
	return output[0]
}

// GetTablePath returns the path of a complete table in a data directory.
func GetTablePath(directory string, partition int, file *model.TableFile) string {
	return filepath.Join(directory, table.GetKey(model.PartitionID(partition), file).GetPath(true))
}
