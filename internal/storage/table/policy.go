package table

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// The width of consecutive runs is their size over that of the largest, so a merge moves each byte to a run that is at least
	// that many times as large. The widest are merged at tierWidth, or at minTierWidth above MaxRunCount.
	tierWidth, minTierWidth = 8, 1.5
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

// ListOldestRuns returns the files of at most runCount runs.
func ListOldestRuns(manifest *model.Manifest, runCount int) []model.TableFile {
	runs := groupRuns(manifest.Files, nil)
	return manifest.Files[joinRuns(runs[:max(len(runs)-runCount, 0)]).end:]
}

// GetNewerSize returns the size of all runs but the oldest. A full merge may store that much twice until its last step.
func GetNewerSize(manifest *model.Manifest) int64 {
	runs := groupRuns(manifest.Files, nil)
	return joinRuns(runs[:max(len(runs)-1, 0)]).size
}

// countSettledRuns counts consecutive excluded runs as one. Most are being merged, and narrow merges above them would be wasted.
func countSettledRuns(runs []sortedRun) (count int) {
	for index, run := range runs {
		if index == 0 || !run.excluded || !runs[index-1].excluded {
			count++
		}
	}
	return count
}

// findTier returns the bounds of the runs that are due for a merge, or an empty range. Runs whose merge would take too much
// space are left to the next full merge.
func findTier(runs []sortedRun) (start, end int) {
	total, bestWidth := joinRuns(runs), float64(tierWidth)
	if countSettledRuns(runs) > MaxRunCount {
		bestWidth = minTierWidth
	}
	for first := range slices.Backward(runs) {
		var size, largest int64
		oldestSize := runs[len(runs)-1].size
		for last := first; last < len(runs) && !runs[last].excluded; last++ {
			size, largest = size+runs[last].size, max(largest, runs[last].size)
			isTooLarge := oldestSize > minStepSize && size > oldestSize/stepCount && total.size+size-oldestSize > oldestSize*maxNewerPercent/100
			if width := float64(size) / float64(largest); width >= bestWidth && (!isTooLarge || total.excluded) {
				start, end, bestWidth = first, last+1, width
			}
		}
	}
	return start, end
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

// ExceedsExpiredShare reports whether more than garbagePercent of manifest's files has expired at now.
func ExceedsExpiredShare(manifest *model.Manifest, now model.ClusterTime) bool {
	return 100*GetExpiredSize(manifest, now) > garbagePercent*manifest.GetSize()
}

// PickCompaction returns the consecutive files that are due for a merge, if any.
func PickCompaction(manifest *model.Manifest, garbageSize int64, isExcluded func(*model.TableFile) bool) []model.TableFile {
	runs := groupRuns(manifest.Files, isExcluded)
	if needsFullMerge(runs, garbageSize) {
		return manifest.Files
	}
	if start, end := findTier(runs); start < end {
		return manifest.Files[joinRuns(runs[:start]).end:runs[end-1].end]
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
		if entries[index].IsWrite() {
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
		start, count := findTier(runs)
		if needsFullMerge(runs, 0) && joinRuns(runs).size-flushSize <= s.minStepSize {
			start, count = 0, len(runs)
		}
		merged := joinRuns(runs[:count])
		if start > 0 || count == 0 || merged.size-flushSize > s.minStepSize {
			return manifest.Files[:runs[0].end]
		}
		runs = runs[count-1:]
		runs[0] = merged
	}
}
