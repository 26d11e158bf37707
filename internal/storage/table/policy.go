package table

import (
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// tierWidth is the number of runs of similar size that are merged.
	tierWidth = 5
	// MaxRunCount is the number of runs above which narrower tiers are merged too. A lookup reads a sector of each run.
	MaxRunCount = 13
	// A full merge is due once the newer runs have fullMergePercent of the size of the oldest, or garbagePercent of all
	// runs is garbage. Less than minReclaimedSize is reclaimed only if it is half of the space.
	fullMergePercent, garbagePercent = 25, 28
	minReclaimedSize                 = 1 << 20
	// maxNewerPercent bounds the newer runs and the output of a tier's merge, relative to the oldest run.
	maxNewerPercent = 35
)

// sortedRun is consecutive files in key order, which one merge or the steps of full merges wrote.
type sortedRun struct {
	// end is the index in the manifest after the run's last file.
	end  int
	size int64
	// excluded is set when one of the files may not be merged.
	excluded bool
}

// groupRuns excludes no run if isExcluded is nil.
func groupRuns(files []model.TableFile, isExcluded func(*model.TableFile) bool) []sortedRun {
	var runs []sortedRun
	for index := range files {
		file := &files[index]
		if index == 0 || file.ID.Part == 0 || file.SmallestKey <= files[index-1].LargestKey {
			runs = append(runs, sortedRun{})
		}
		run := &runs[len(runs)-1]
		run.end = index + 1
		run.size += max(cmp.Or(file.SSTableSize, file.PayloadSize), file.BlockSize)
		run.excluded = run.excluded || isExcluded != nil && isExcluded(file)
	}
	return runs
}

// joinRuns returns the result of a merge of runs without common keys.
func joinRuns(runs []sortedRun) (joined sortedRun) {
	for _, run := range runs {
		joined = sortedRun{run.end, joined.size + run.size, joined.excluded || run.excluded}
	}
	return joined
}

// CountRuns returns the number of files that a lookup may have to read.
func CountRuns(manifest *model.Manifest) int { return len(groupRuns(manifest.Files, nil)) }

// GetNewerSize returns the size of all runs but the oldest. A full merge may store that much twice until its last step.
func GetNewerSize(manifest *model.Manifest) int64 {
	runs := groupRuns(manifest.Files, nil)
	return joinRuns(runs[:max(len(runs)-1, 0)]).size
}

// findTier returns the runs from the index first on that form a tier of at least width runs, if any. A tier whose merge
// would take too much space is left to the next full merge.
func findTier(runs []sortedRun, first, width int) []sortedRun {
	end, largest := first, runs[first].size
	for end < len(runs) && !runs[end].excluded && runs[end].size <= 2*largest {
		largest = max(largest, runs[end].size)
		end++
	}
	size, total, oldestSize := joinRuns(runs[first:end]).size, joinRuns(runs), runs[len(runs)-1].size
	isTooLarge := oldestSize > minStepSize && size > oldestSize/stepCount && total.size+size-oldestSize > oldestSize*maxNewerPercent/100
	if end-first < width || isTooLarge && !total.excluded {
		return nil
	}
	return runs[first:end]
}

// NeedsFullMerge reports whether all files of manifest are due for a merge. garbageSize estimates what that would free.
func NeedsFullMerge(manifest *model.Manifest, garbageSize int64) bool {
	return needsFullMerge(groupRuns(manifest.Files, nil), garbageSize)
}

func needsFullMerge(runs []sortedRun, garbageSize int64) bool {
	total := joinRuns(runs)
	if len(runs) == 0 || total.excluded {
		return false
	}
	oldestSize := runs[len(runs)-1].size
	newerSize, minSize := total.size-oldestSize, min(minReclaimedSize, (total.size+1)/2)
	return newerSize >= max(minSize, oldestSize*fullMergePercent/100) || garbageSize >= max(minSize, total.size*garbagePercent/100)
}

// PickCompaction returns the consecutive files that are due for a merge, if any.
func PickCompaction(manifest *model.Manifest, garbageSize int64, isExcluded func(*model.TableFile) bool) []model.TableFile {
	runs := groupRuns(manifest.Files, isExcluded)
	if needsFullMerge(runs, garbageSize) {
		return manifest.Files
	}
	for width := tierWidth; width == tierWidth || width > 1 && len(runs) > MaxRunCount; width-- {
		start := 0
		for index, run := range runs {
			if tier := findTier(runs, index, width); tier != nil {
				return manifest.Files[start:joinRuns(tier).end]
			}
			start = run.end
		}
	}
	return nil
}

// PickFlushInputs returns the newest files that a flush of entries merges at once. It spares the pinned ones
// unless the entries are larger than all files, since a copy that fetches the result then moves at most twice as much.
func (s *Store) PickFlushInputs(
	manifest *model.Manifest, entries []model.Entry, pinned map[model.FileID]bool, isExcluded func(*model.TableFile) bool,
) []model.TableFile {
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
	if flushSize >= joinRuns(groupRuns(manifest.Files, nil)).size {
		pinned = nil
	}
	runs := groupRuns(manifest.Files, func(file *model.TableFile) bool { return pinned[file.ID] || isExcluded(file) })
	runs = append([]sortedRun{{size: flushSize}}, runs...)
	// runs[0] is the flush with the files that it has absorbed.
	for {
		count := len(findTier(runs, 0, tierWidth))
		if needsFullMerge(runs, 0) {
			count = len(runs)
		}
		merged := joinRuns(runs[:count])
		if count == 0 || merged.size-flushSize > s.minStepSize {
			return manifest.Files[:runs[0].end]
		}
		runs = runs[count-1:]
		runs[0] = merged
	}
}
