package feedsource

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
)

// Retention holds the newest entries that the checkpoints of a node's replicas have replaced. The zero value is empty.
type Retention struct {
	// runs and each element of byPartition are in the order of release.
	runs        []*replica.ReleasedEntries
	byPartition map[model.PartitionID][]*replica.ReleasedEntries
	size        int64
}

// RestoreRetention returns the Retention of the runs that a replay of the log has found.
func RestoreRetention(runs []replica.ReleasedEntries, maxSize int64) (restored Retention) {
	slices.SortStableFunc(runs, func(a, b replica.ReleasedEntries) int {
		return cmp.Compare(a.Entries[len(a.Entries)-1].Time, b.Entries[len(b.Entries)-1].Time)
	})
	for _, run := range runs {
		restored.AddEntries(run, maxSize)
	}
	return restored
}

// AddEntries appends run, and removes the oldest entries beyond maxSize bytes.
func (r *Retention) AddEntries(run replica.ReleasedEntries, maxSize int64) {
	if r.byPartition == nil {
		r.byPartition = make(map[model.PartitionID][]*replica.ReleasedEntries)
	}
	run.Size = replica.GetEntriesSize(run.Entries)
	r.runs, r.byPartition[run.Partition], r.size = append(r.runs, &run), append(r.byPartition[run.Partition], &run), r.size+run.Size
	for r.size > maxSize {
		oldest := r.runs[0]
		r.size -= oldest.Size
		if *oldest = trimRun(*oldest, maxSize-r.size); len(oldest.Entries) > 0 {
			r.size += oldest.Size
			return
		}
		r.runs[0], r.runs = nil, r.runs[1:]
		r.byPartition[oldest.Partition] = slices.Delete(r.byPartition[oldest.Partition], 0, 1)
	}
}

// trimRun returns the longest suffix of run that has at most maxSize bytes.
func trimRun(run replica.ReleasedEntries, maxSize int64) replica.ReleasedEntries {
	if maxSize <= 0 {
		return replica.ReleasedEntries{Partition: run.Partition}
	}
	for len(run.Entries) > 0 && run.Size > maxSize {
		run.After, run.Size, run.Entries = run.Entries[0].Position(), run.Size-replica.GetEntriesSize(run.Entries[:1]), run.Entries[1:]
	}
	if len(run.Entries) == 0 {
		run.Entries = nil
	}
	return run
}

// ListNewestRuns returns the newest entries that have at most maxSize bytes, oldest first.
func (r *Retention) ListNewestRuns(maxSize int64) (runs []replica.ReleasedEntries) {
	for _, run := range slices.Backward(r.runs) {
		if kept := trimRun(*run, maxSize); len(kept.Entries) > 0 {
			runs = append(runs, kept)
		}
		if maxSize -= run.Size; maxSize <= 0 {
			break
		}
	}
	slices.Reverse(runs)
	return runs
}
