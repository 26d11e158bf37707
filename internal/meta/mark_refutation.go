package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// mayMissMark reports whether run has missed a mark, or has a holder that may still answer. One that runs on another disk may get
// its own back.
func (l *Leader) mayMissMark(run *model.MarkedRun) bool {
	return l.marks.verdicts[run.Run] == recovery.MarkMissed || slices.ContainsFunc(run.Holders, func(holder model.MarkHolder) bool {
		return !l.marks.isAnswered(holder.Grant) && l.state.GetNode(holder.Member.Node).MayReturnWith(holder.Member.Generation)
	})
}

// stopRefutedPartitions stops each partition with a seal of which marks have disqualified every witness.
func (l *Leader) stopRefutedPartitions() {
	if !l.marks.isRefutationDue || !l.settled {
		return
	}
	l.marks.isRefutationDue = false
	for partition := range model.PartitionID(len(l.partitions)) {
		record := l.getRecord(partition)
		// A change in flight may add a proof.
		l.marks.isRefutationDue = l.marks.isRefutationDue || l.partitions[partition].proposed && l.partitions[partition].Round != nil
		for index := range record.DiskProofs {
			proof := &record.DiskProofs[index]
			if !l.marks.verdicts.IsRefuted(proof) {
				continue
			}
			if found := proof.NewContradiction(partition); !record.HasContradiction(found) {
				l.marks.isRefutationDue = true
				l.handleContradictions(l.getSession(found.Node), []model.Contradiction{*found})
			}
		}
	}
}
