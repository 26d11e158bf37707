package planner

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxEarlierDeletionSize is the encoded size above which a record's deletions before the newest become one summary.
const maxEarlierDeletionSize = 16 << 10

// planDeletion stores the deletion of approved blocks that the primary asks for, and reports whether it did.
func (p *Planner) planDeletion(record *model.Record, primary *model.Copy) bool {
	request := p.FindRequest(wire.ChangeDeletion, primary)
	if request == nil || request.Deletion.Sequence != record.GetNextDeletionSequence() ||
		slices.ContainsFunc(request.Deletion.Blocks, func(block model.LostBlock) bool { return !record.IsAccepted(block) }) {
		return false
	}
	next := metastate.NewEpoch(record)
	next.Deletions = append(summarizeDeletions(record.Deletions), *request.Deletion)
	p.proposeRecord(next, nil)
	return true
}

// summarizeDeletions returns a copy of deletions, or their summary if they are too large. Only a copy that has missed
// one of them reads the summary, and for it the whole range of the summary is a lost block.
func summarizeDeletions(deletions []model.Deletion) []model.Deletion {
	size := 0
	for index := range deletions {
		size += len(model.Append(nil, &deletions[index]))
	}
	if size <= maxEarlierDeletionSize {
		return slices.Clone(deletions)
	}
	last := deletions[len(deletions)-1]
	summary, covering := model.Deletion{Sequence: last.Sequence}, last.Blocks[0]
	for _, deletion := range deletions {
		summary.Through = max(summary.Through, deletion.Through)
		covering = metastate.CoverBlocks(covering, deletion.Blocks)
	}
	summary.Blocks = []model.LostBlock{covering}
	return []model.Deletion{summary}
}
