package table

import "github.com/pinecrest-freight/salvor/internal/proto"

const (
	// tierWidth is the number of runs of similar size that are merged.
	tierWidth = 4
	// maxFlushMergeSize bounds the bytes of existing files that a flush rewrites.
	maxFlushMergeSize = 4 << 20
)

// sortedRun is the consecutive files that one merge wrote.
type sortedRun struct {
	// end is the index in the manifest after the run's last file.
	end  int
	size int64
	// excluded is set when one of the files may not be merged.
	excluded bool
}

func groupRuns(files []proto.TableFile, isExcluded func(*proto.TableFile) bool) []sortedRun {
	var runs []sortedRun
	for index := range files {
		file := &files[index]
		if index == 0 || file.ID.Ballot != files[index-1].ID.Ballot || file.ID.Sequence != files[index-1].ID.Sequence {
			runs = append(runs, sortedRun{})
		}
		run := &runs[len(runs)-1]
		run.end = index + 1
		run.size += max(file.PayloadSize, file.BlockSize)
		run.excluded = run.excluded || isExcluded(file)
	}
	return runs
}

// countTier returns how many of the first runs form a tier that is due for a merge, or 0.
func countTier(runs []sortedRun) int {
	count, largest := 0, runs[0].size
	for count < len(runs) && !runs[count].excluded && runs[count].size <= 2*largest {
		largest = max(largest, runs[count].size)
		count++
	}
	if count < tierWidth {
		return 0
	}
	return count
}

// needsFullMerge reports whether the newer runs have outgrown the oldest. Merging all of them then keeps
// overwritten values to about half of the space.
func needsFullMerge(runs []sortedRun) bool {
	var total int64
	for _, run := range runs {
		if run.excluded {
			return false
		}
		total += run.size
	}
	return len(runs) > 1 && total >= 2*runs[len(runs)-1].size
}

// PickCompaction returns the consecutive files that are due for a merge, if any.
func PickCompaction(manifest *proto.Manifest, isExcluded func(*proto.TableFile) bool) []proto.TableFile {
	runs := groupRuns(manifest.Files, isExcluded)
	if needsFullMerge(runs) {
		return manifest.Files
	}
	start := 0
	for index, run := range runs {
		if count := countTier(runs[index:]); count > 0 {
			return manifest.Files[start:runs[index+count-1].end]
		}
		start = run.end
	}
	return nil
}

// PickFlushInputs returns the newest files that a flush of entries merges at once.
func (s *Store) PickFlushInputs(manifest *proto.Manifest, entries []proto.Entry, isExcluded func(*proto.TableFile) bool) []proto.TableFile {
	var entryBytes int64
	for index := range entries {
		if isWrite(&entries[index]) {
			entryBytes += int64(len(entries[index].Key)+len(entries[index].Value)) + 1
		}
	}
	if entryBytes == 0 {
		return nil
	}
	flushSize := max(entryBytes, s.blockSize)
	runs := append([]sortedRun{{size: flushSize}}, groupRuns(manifest.Files, isExcluded)...)
	// runs[0] is the flush with the files that it has absorbed.
	for {
		count := countTier(runs)
		if needsFullMerge(runs) {
			count = len(runs)
		}
		var merged sortedRun
		for _, run := range runs[:count] {
			merged = sortedRun{end: run.end, size: merged.size + run.size}
		}
		if count == 0 || merged.size-flushSize > maxFlushMergeSize {
			return manifest.Files[:runs[0].end]
		}
		runs = runs[count-1:]
		runs[0] = merged
	}
}

func isWrite(entry *proto.Entry) bool {
	return entry.Kind == proto.EntrySet || entry.Kind == proto.EntryDelete
}
