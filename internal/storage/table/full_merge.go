package table

import (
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
	// newer, merged and remaining are the last files of the manifest, in that order. The last two are its oldest run.
	newer, merged, remaining []model.TableFile
	// lower is the first key of the next step.
	lower string
	// fileSize is the usual size of a step, and stepSize that of the next one.
	fileSize, stepSize int64
}

// StartFullMerge returns nil if the files of manifest can only be merged at once.
func (s *Store) StartFullMerge(manifest *model.Manifest) *FullMerge {
	runs := groupRuns(manifest.Files, nil)
	if len(runs) == 0 || len(manifest.Gaps) > 0 {
		return nil
	}
	start, size := joinRuns(runs[:len(runs)-1]).end, min(max(runs[len(runs)-1].size/stepCount, s.minStepSize), maxStepSize)
	return &FullMerge{newer: manifest.Files[:start], remaining: manifest.Files[start:], fileSize: size, stepSize: size}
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
	return slices.Concat(f.newer, f.merged, f.remaining)
}

// AppliesTo reports whether the merge's files are the last layers of manifest. The receiver may be nil.
func (f *FullMerge) AppliesTo(manifest *model.Manifest) bool {
	files := f.ListFiles()
	start := len(manifest.Files) - len(files)
	return f != nil && start >= 0 && slices.Equal(manifest.Files[start:], files) &&
		!slices.ContainsFunc(manifest.Gaps, func(gap model.Gap) bool { return gap.Depth > start })
}

// countStepInputs returns the number of remaining files that the next step replaces.
func (f *FullMerge) countStepInputs() int {
	count, size := 1, f.remaining[0].Size
	for ; count < len(f.remaining) && size+f.remaining[count].Size <= f.stepSize*5/4; count++ {
		size += f.remaining[count].Size
	}
	return count
}

// EstimateStepSize returns the bytes that the next step reads, if the keys of the newer runs are spread evenly.
func (f *FullMerge) EstimateStepSize() int64 {
	share := float64(sumSizes(f.remaining[:f.countStepInputs()])) / float64(sumSizes(f.merged)+sumSizes(f.remaining))
	return int64(share * float64(sumSizes(f.ListFiles())))
}

// NewStep is NewMerge for the next step of full, which applies to manifest. The result permits no AddGap.
func (s *Store) NewStep(partition model.PartitionID, manifest *model.Manifest, full *FullMerge, id model.FileID) *Merge {
	if len(full.merged) > 0 {
		id.Part = 1 // The output continues their run.
	}
	merge, count := s.NewMerge(partition, manifest, full.ListFiles(), id), full.countStepInputs()
	merge.layers, merge.result.full = newFileLayers(slices.Concat(full.newer, full.remaining[:count])), full
	// An output that is slightly larger than its input stays one file.
	merge.keys.lower, merge.fileSize = full.lower, min(merge.fileSize, uint64(full.fileSize*3/2))
	if count < len(full.remaining) {
		merge.keys.upper = getSuccessor(full.remaining[count-1].LargestKey)
	}
	return merge
}

// GetUnfinishedMerge returns the full merge that continues once the compaction is applied, or nil.
func (c Compaction) GetUnfinishedMerge() *FullMerge {
	if c.full == nil || c.full.countStepInputs() == len(c.full.remaining) {
		return nil
	}
	next, count := *c.full, c.full.countStepInputs()
	next.merged, next.remaining = slices.Concat(next.merged, c.Output), next.remaining[count:]
	next.lower = getSuccessor(c.full.remaining[count-1].LargestKey)
	return &next
}

// listReplacement returns the files that replace the compaction's inputs.
func (c Compaction) listReplacement() []model.TableFile {
	if next := c.GetUnfinishedMerge(); next != nil {
		return next.ListFiles()
	} else if c.full != nil {
		return slices.Concat(c.full.merged, c.Output)
	}
	return c.Output
}

func sumSizes(files []model.TableFile) int64 { return (&model.Manifest{Files: files}).GetSize() }
