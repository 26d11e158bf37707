package meta

import (
	"bytes"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// maxEarlierDeletionSize is the encoded size above which a record's deletions before the newest become one summary.
const maxEarlierDeletionSize = 16 << 10

// planDeletion stores the deletion of approved blocks that the primary asks for, and reports whether it did.
func (l *Leader) planDeletion(record *proto.Record, primary *proto.Copy) bool {
	request := l.partitions[record.Partition].findRequest(proto.ChangeDeletion, primary)
	if request == nil || request.Deletion.Sequence != record.GetNextDeletionSequence() ||
		slices.ContainsFunc(request.Deletion.Blocks, func(block proto.LostBlock) bool { return !record.IsAccepted(block) }) {
		return false
	}
	next := newEpoch(record)
	next.Deletions = append(summarizeDeletions(record.Deletions), *request.Deletion)
	l.proposeRecord(next, nil)
	return true
}

// summarizeDeletions returns a copy of deletions, or their summary if they are too large. Only a copy that has missed
// one of them reads the summary, and for it the whole range of the summary is a lost block.
func summarizeDeletions(deletions []proto.Deletion) []proto.Deletion {
	size := 0
	for index := range deletions {
		size += len(proto.Append(nil, &deletions[index]))
	}
	if size <= maxEarlierDeletionSize {
		return slices.Clone(deletions)
	}
	last := deletions[len(deletions)-1]
	summary, covering := proto.Deletion{Sequence: last.Sequence}, last.Blocks[0]
	for _, deletion := range deletions {
		summary.Through = max(summary.Through, deletion.Through)
		for _, block := range deletion.Blocks {
			if bytes.Compare(block.Keys.Start, covering.Keys.Start) < 0 {
				covering.Keys.Start = block.Keys.Start
			}
			if bytes.Compare(block.Keys.End, covering.Keys.End) > 0 {
				covering.Keys.End = block.Keys.End
			}
		}
	}
	summary.Blocks = []proto.LostBlock{covering}
	return []proto.Deletion{summary}
}
