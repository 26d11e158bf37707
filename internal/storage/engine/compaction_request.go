package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// CompactionRequest describes the state from which a partition's next merge follows.
type CompactionRequest struct {
	Manifest *model.Manifest
	// ID starts transfer.ReservedSequenceCount sequences that no other request uses.
	ID model.FileID
	// Pinned holds the files that may not be merged.
	Pinned map[model.FileID]bool
	// GarbageSize estimates the bytes that a full merge would free.
	GarbageSize int64
	// Unfinished is the full merge that an applied compaction has left, or nil.
	Unfinished *table.FullMerge
	// ClusterTime is as in BuildRequest.
	ClusterTime model.ClusterTime
	// LaterEntries holds all entries after Manifest, committed or not.
	LaterEntries []model.Entry
	// Space lowers the garbage at which a full merge is due.
	Space mergequeue.Space
	// FreeSize is the free space of the fullest disk that stores the output, or 0 if that is unknown.
	FreeSize int64
	// DefersFullMerge leaves the oldest run, and the files of Unfinished, as they are.
	DefersFullMerge bool
	// IsCancelled, if set, ends the compaction with context.Canceled once it reports true.
	IsCancelled func() bool
}

// GetBacklog describes the partition to the merge queue.
func (r CompactionRequest) GetBacklog() mergequeue.Backlog {
	return mergequeue.Backlog{
		Size: r.Manifest.GetSize(), NewerSize: table.GetNewerSize(r.Manifest), GarbageSize: r.GarbageSize,
		ExcessRunCount: max(table.CountRuns(r.Manifest)-table.MaxRunCount, 0), Space: r.Space,
	}
}

func (r CompactionRequest) getFreeSize() int64 { return cmp.Or(r.FreeSize, math.MaxInt64) }

// getWeightedGarbageSize counts all tables as garbage once enough of them has expired, however small they are. GarbageSize omits the
// values that the expired records have replaced, and no later write need reveal those.
func (r CompactionRequest) getWeightedGarbageSize() int64 {
	if table.ExceedsExpiredShare(r.Manifest, r.ClusterTime) {
		return r.Manifest.GetSize()
	}
	return r.Space.GetGarbageWeight() * r.GarbageSize
}

// SelectMerge returns the merge that is due among the files that are available, and its inputs. Unfinished merges come first, and
// otherwise those that gain the most for each byte.
func (r CompactionRequest) SelectMerge(isUnavailable func(*model.TableFile) bool) (mergequeue.Merge, []model.TableFile) {
	files := r.Manifest.Files
	isExcluded := func(file *model.TableFile) bool {
		return r.Pinned[file.ID] || isUnavailable(file) || r.DefersFullMerge && file.ID == files[len(files)-1].ID
	}
	var inputs []model.TableFile
	if r.Unfinished.AppliesTo(r.Manifest) {
		merging := r.Unfinished.ListFiles()
		newer := files[:len(files)-len(merging)]
		inputs = table.PickCompaction(r.Manifest, 0, func(file *model.TableFile) bool { return !slices.Contains(newer, *file) || isExcluded(file) })
		isSuspended := slices.ContainsFunc(merging, func(file model.TableFile) bool { return isExcluded(&file) })
		isTooLarge := 2*(&model.Manifest{Files: inputs}).GetSize() > r.getFreeSize()
		if !isSuspended && (len(inputs) == 0 || isTooLarge || table.CountRuns(r.Manifest) <= table.MaxRunCount) {
			return mergequeue.Merge{Kind: mergequeue.Full, Priority: math.Inf(1)}, merging
		}
	} else {
		inputs = table.PickCompaction(r.Manifest, r.getWeightedGarbageSize(), isExcluded)
	}
	merged := &model.Manifest{Files: inputs}
	size := float64(max(merged.GetSize(), 1))
	switch len(inputs) {
	case 0:
		return mergequeue.Merge{Kind: mergequeue.None}, nil
	case len(files):
		return mergequeue.Merge{Kind: mergequeue.Full, Priority: float64(max(r.GarbageSize, table.GetNewerSize(merged))) / size}, inputs
	default:
		return mergequeue.Merge{Kind: mergequeue.Tier, Priority: math.Exp2(float64(table.CountRuns(r.Manifest))) / size}, inputs
	}
}

// Admit is queue.Admit for the result of SelectMerge. It sets DefersFullMerge while a full merge waits.
func (r *CompactionRequest) Admit(queue *mergequeue.Queue, partition model.PartitionID, isUnavailable func(*model.TableFile) bool, resume func()) bool {
	for ; ; r.DefersFullMerge = true {
		merge, _ := r.SelectMerge(isUnavailable)
		if isAdmitted := queue.Admit(partition, merge, resume); isAdmitted || merge.Kind != mergequeue.Full {
			return isAdmitted
		}
	}
}
