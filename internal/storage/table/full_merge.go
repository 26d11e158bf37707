package table

import (
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// One step of a full merge replaces 1/stepCount of the oldest run, within minStepSize and maxStepSize.
	stepCount = 32
	// A merge that flushes overtake replaces up to maxStepFactor times as much.
	maxStepFactor            = 4
	minStepSize, maxStepSize = 4 << 20, 256 << 20
)

// FullMerge is the progress of a merge of all runs that is installed in steps, so that only one step's keys are stored
// twice. A step replaces some files of the oldest run by their merge with the same keys of the newer runs. Those runs
// stay until the last step, so each manifest in between is valid without this state. It is immutable.
type FullMerge struct {
	// files are the last files of the manifest. They include merged and remaining, which are in key order and overlap no older file.
	files, merged, remaining []model.TableFile
	// gaps holds the sorted blocks of the manifest's gaps, which stay until the last step too.
	gaps []model.LostBlock
	// through becomes the Through of each step's output.
	through model.Position
	// newest is the Through of the manifest's first file at the start. It is later than through if the merge omits runs.
	newest model.Position
	// lower is the first key of the next step.
	lower string
	// fileSize is the usual size of a step, and stepSize that of the next one.
	fileSize, stepSize int64
	// oldestSize and newerSize are the sizes of the oldest run and of the others at the start.
	oldestSize, newerSize int64
}

// StartFullMerge returns nil if manifest has no file.
func (s *Store) StartFullMerge(manifest *model.Manifest) *FullMerge {
	return s.StartMergeWithin(manifest, 0, math.MaxInt64)
}

// StartMergeWithin is StartFullMerge for a disk that can store maxGrowth bytes twice. If the newer runs less garbageSize exceed that,
// the merge omits the newest runs, as if they had been flushed since its start. Each such merge leaves less for the next one to store
// twice, so the space of one run suffices to reach the deletes.
func (s *Store) StartMergeWithin(manifest *model.Manifest, garbageSize, maxGrowth int64) *FullMerge {
	if len(manifest.Files) == 0 {
		return nil
	}
	files := listMergeableFiles(manifest, garbageSize, maxGrowth)
	oldest := listOldestFiles(files)
	size := min(max(joinRuns(groupRuns(oldest, nil)).size/stepCount, s.minStepSize), maxStepSize)
	full := &FullMerge{files: files, remaining: oldest, through: files[0].Through, newest: manifest.Files[0].Through, fileSize: size, stepSize: size}
	full.oldestSize, full.newerSize = sumSizes(oldest), sumSizes(files)-sumSizes(oldest)
	for _, gap := range manifest.Gaps {
		full.gaps = append(full.gaps, gap.Lost)
	}
	slices.SortFunc(full.gaps, model.LostBlock.Compare)
	return full
}

// listMergeableFiles returns the most runs whose merge enlarges the oldest by at most maxGrowth, or else those that enlarge it least.
func listMergeableFiles(manifest *model.Manifest, garbageSize, maxGrowth int64) []model.TableFile {
	runs := groupRuns(manifest.Files, nil)
	if len(runs) < 3 {
		return manifest.Files
	}
	first := len(runs) - 2
	maxGrowth = max(maxGrowth, runs[first].size)
	if GetNewerSize(manifest)-garbageSize <= maxGrowth {
		return manifest.Files
	}
	for growth := runs[first].size; first > 0 && growth+runs[first-1].size <= maxGrowth; first-- {
		growth += runs[first-1].size
	}
	return manifest.Files[joinRuns(runs[:first]).end:]
}

// OmitsRuns reports whether the merge began without the newest runs.
func (f *FullMerge) OmitsRuns() bool { return f.through != f.newest }

// PrecedesFlush reports whether manifest has writes that were flushed after the merge's start.
func (f *FullMerge) PrecedesFlush(manifest *model.Manifest) bool {
	return manifest.Files[0].Through.Decree > f.newest.Decree
}

// listOldestFiles returns the oldest run, and before it the files whose keys precede those of every older file. An approval or
// a salvage splits the run that had the lost block, and one step would otherwise rewrite its whole first part.
func listOldestFiles(files []model.TableFile) []model.TableFile {
	last := files[len(files)-1]
	oldest, smallestKey := []model.TableFile{last}, last.SmallestKey
	for index, file := range slices.Backward(files[:len(files)-1]) {
		if file.SmallestKey > last.LargestKey {
			if len(oldest) > 1 || sumSizes(files[index+1:]) > max(file.Size, minStepSize) {
				break // The last step rewrites this file, and EstimateStepSize would spread its size over all steps.
			}
			// The older files are small, such as the salvaged first keys of file. Its step, which is the last, rewrites them too.
			last, oldest[0] = file, file
		}
		if file.LargestKey < smallestKey {
			oldest = append(oldest, file)
		}
		smallestKey = min(smallestKey, file.SmallestKey)
	}
	slices.Reverse(oldest)
	return oldest
}

// AdaptStepSize returns the merge with a next step half as large as the flushes of manifest since its start. Each step
// waits for several syncs and for the running flush, so under heavy writes small steps cost more space than they save.
func (f *FullMerge) AdaptStepSize(manifest *model.Manifest) *FullMerge {
	adapted := *f
	adapted.stepSize = min(max((manifest.GetSize()-sumSizes(f.ListFiles()))/2, f.fileSize), maxStepFactor*f.fileSize, maxStepSize)
	return &adapted
}

// ListFiles returns the files that no other merge may replace. The receiver may be nil.
func (f *FullMerge) ListFiles() []model.TableFile {
	if f == nil {
		return nil
	}
	return slices.Clip(f.files)
}

// AppliesTo reports whether the merge's files are the last of manifest, and have no further gap. The receiver may be nil.
func (f *FullMerge) AppliesTo(manifest *model.Manifest) bool {
	files := f.ListFiles()
	start := len(manifest.Files) - len(files)
	return f != nil && start >= 0 && slices.Equal(manifest.Files[start:], files) &&
		!slices.ContainsFunc(manifest.Gaps, func(gap model.Gap) bool { return gap.Depth > start && !gap.Lost.IsIn(f.gaps) })
}

// countStepInputs returns the number of remaining files that the next step replaces. They are consecutive in files.
func (f *FullMerge) countStepInputs() int {
	count, size, following := 1, f.remaining[0].Size, f.files[slices.Index(f.files, f.remaining[0]):]
	for ; count < len(f.remaining) && following[count] == f.remaining[count] && size+f.remaining[count].Size <= f.stepSize*5/4; count++ {
		size += f.remaining[count].Size
	}
	return count
}

// EstimateStepSize returns the bytes that the next step reads, if the keys of the newer runs are spread evenly.
func (f *FullMerge) EstimateStepSize() int64 {
	share := float64(sumSizes(f.remaining[:f.countStepInputs()])) / float64(sumSizes(f.merged)+sumSizes(f.remaining))
	return int64(share * float64(sumSizes(f.ListFiles())))
}

// EstimateMergeGrowth returns by how much the full merges of manifest enlarge its oldest run before they free the newer ones, if no
// record is garbage. f, which may be nil, is the last unfinished one.
func (f *FullMerge) EstimateMergeGrowth(manifest *model.Manifest) int64 {
	if !f.AppliesTo(manifest) {
		return GetNewerSize(manifest)
	}
	remainingShare := min(float64(sumSizes(f.remaining))/float64(f.oldestSize), 1)
	// The flushes since its start need their space only after it has freed its own inputs.
	return int64(remainingShare*float64(f.newerSize)) + max(manifest.GetSize()-sumSizes(f.files)-f.newerSize, 0)
}

// NewStep is NewMerge for the next step of full, which applies to manifest. The result permits no AddGap.
func (s *Store) NewStep(partition model.PartitionID, manifest *model.Manifest, full *FullMerge, id model.FileID) *Merge {
	if len(full.merged) > 0 {
		id.Part = 1 // The output continues their run.
	}
	merge, count := s.NewMerge(partition, manifest, full.ListFiles(), id), full.countStepInputs()
	merge.through, merge.result.full = full.through, full
	// An output that is slightly larger than its input stays one file.
	merge.keys.lower, merge.fileSize = full.lower, min(merge.fileSize, uint64(full.fileSize*3/2))
	if count < len(full.remaining) {
		merge.keys.upper = getSuccessor(full.remaining[count-1].LargestKey)
	} else if last := full.files[len(full.files)-1]; last == full.remaining[count-1] && len(full.gaps) == 0 {
		merge.tailStart = getSuccessor(last.LargestKey)
	}
	return merge
}

// endsTailStep reports whether the step ends with key, which it has just written. With ascending keys, one step would otherwise
// rewrite all newer runs. key is alone in its file, which the next step replaces.
func (m *Merge) endsTailStep(key []byte) bool {
	return m.tailStart != "" && m.writer != nil && m.writer.keyCount == 1 && string(key) >= m.tailStart &&
		sumSizes(m.result.Output) >= maxStepFactor*m.result.full.fileSize
}

// GetUnfinishedMerge returns the full merge that continues once the compaction is applied, or nil.
func (c Compaction) GetUnfinishedMerge() *FullMerge {
	if c.full == nil || c.full.countStepInputs() == len(c.full.remaining) && !c.hasTail {
		return nil
	}
	next, count := *c.full, c.full.countStepInputs()
	start := slices.Index(next.files, next.remaining[0])
	next.files = slices.Concat(next.files[:start], c.Output, next.files[start+count:])
	next.merged, next.remaining = slices.Concat(next.merged, c.Output), next.remaining[count:]
	next.lower = getSuccessor(c.full.remaining[count-1].LargestKey)
	if last := len(next.merged) - 1; c.hasTail {
		next.merged, next.remaining, next.lower = next.merged[:last], next.merged[last:], next.merged[last].SmallestKey
	}
	return &next
}

// IsUsualStep reports whether the compaction is a step before the last, with at most twice the estimated output. Another may hold
// all keys of the newer runs.
func (c Compaction) IsUsualStep() bool {
	return c.GetUnfinishedMerge() != nil && sumSizes(c.Output) <= 2*c.full.EstimateStepSize()
}

// listReplacedFiles returns the inputs whose removal is certain before the merge has ended.
func (c Compaction) listReplacedFiles() []model.TableFile {
	if c.full != nil {
		return c.full.remaining[:c.full.countStepInputs()]
	}
	return c.inputs
}

// listReplacement returns the inputs that the compaction removes, and the files that replace them.
func (c Compaction) listReplacement() (removed, added []model.TableFile) {
	if c.GetUnfinishedMerge() != nil {
		return c.full.remaining[:c.full.countStepInputs()], c.Output
	} else if c.full != nil {
		return c.inputs, slices.Concat(c.full.merged, c.Output)
	}
	return c.inputs, c.Output
}

func sumSizes(files []model.TableFile) int64 { return (&model.Manifest{Files: files}).GetSize() }
