package planner

import (
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxEarlierDeletionSize bounds the encoded deletions before the newest, and maxEarlierKeySetSize separately their key sets. With
// the newest and the most accepted blocks, a record still fits in one record of a node's log.
const (
	maxEarlierDeletionSize = 1 << 20
	maxEarlierKeySetSize   = 256 << 10
)

// maxReportedKeySize bounds the keys that a retroactive deletion takes from the history.
const maxReportedKeySize = 256 << 10

// deletionRetryInterval is the period at which a deletion that the nodes could not confirm is planned again.
const deletionRetryInterval = 500 * time.Millisecond

// planDeletion stores the deletion of approved blocks that the primary asks for, and reports whether it has taken a step.
func (p *Planner) planDeletion(record *model.Record, primary *model.Copy) bool {
	request := p.FindRequest(wire.ChangeDeletion, primary)
	if request == nil || request.Deletion.Sequence != record.GetNextDeletionSequence() ||
		slices.ContainsFunc(request.Deletion.Blocks, func(block model.LostBlock) bool { return !record.IsAccepted(block) }) {
		return false
	}
	if !request.Deletion.IsRetroactive && !p.State.Definition.HasVersion(model.MaskVersion) {
		return false // The primary runs an earlier program, and no replay could prove the keys of its deletion.
	}
	if !p.MayRecordDeletion() {
		p.setDeadline(p.Now + deletionRetryInterval)
		return false
	}
	if paged := request.Deletion.Paged; paged != nil && record.CountStagedPages(paged.ID) < paged.PageCount {
		return p.planKeySetPage(record, request.Page)
	}
	next := metastate.NewEpoch(record)
	next.Deletions, next.StagedKeySets = append(summarizeDeletions(record.Deletions), *request.Deletion), nil
	if added := &next.Deletions[len(next.Deletions)-1]; added.IsRetroactive {
		added.Blocks = addReportedKeys(added.Blocks, p.State.Partitions[record.Partition].GetEvents())
	}
	p.proposeRecord(next, nil)
	return true
}

// planKeySetPage stores page, which may be nil, if it follows those that record counts. It reports whether it did.
func (p *Planner) planKeySetPage(record *model.Record, page *model.KeySetPage) bool {
	if page == nil || page.Index != record.CountStagedPages(page.ID) {
		return false
	}
	next := metastate.NewEpoch(record)
	next.StagedKeySets = &model.PagedKeySets{ID: page.ID, PageCount: page.Index + 1}
	p.proposeRecord(next, nil)
	p.actions.Change.Page = page
	return true
}

// addReportedKeys returns a copy of sorted with the keys that the approvals among events have reported, up to maxReportedKeySize.
func addReportedKeys(sorted []model.LostBlock, events []metastate.Event) []model.LostBlock {
	sorted, size := slices.Clone(sorted), 0
	for _, event := range events {
		if event.Loss == nil {
			continue
		}
		for _, block := range event.Loss.Blocks {
			if index, found := slices.BinarySearchFunc(sorted, block, model.LostBlock.Compare); found && size < maxReportedKeySize {
				sorted[index], size = block, size+len(block.Keys.Start)+len(block.Keys.End)
			}
		}
	}
	return sorted
}

// planApprovalEnd removes the approvals that the server has found to be unnecessary, unless the step has another change.
func (p *Planner) planApprovalEnd(record *model.Record) {
	request := p.ApprovalEnd
	if request == nil || request.Since != record.Epoch {
		p.ApprovalEnd = nil
		return
	}
	if p.actions.Change.Record != nil || p.actions.ChangesLimit || !record.Sealed && p.Round != nil {
		return
	}
	next := metastate.NewEpoch(record)
	next.AcceptedBlocks = slices.DeleteFunc(slices.Clone(record.AcceptedBlocks), func(block model.LostBlock) bool {
		return block.IsIn(request.Deletion.Blocks)
	})
	p.proposeRecord(next, nil)
}

// summarizeDeletions returns a copy of deletions in which one summary replaces the oldest, if they are too large. Only a copy
// that has missed one of those reads the summary, and its whole range is a lost block unless the copy can fetch them.
func summarizeDeletions(deletions []model.Deletion) []model.Deletion {
	deletions = slices.Clone(deletions)
	count := len(deletions)
	for size, keySetSize := 0, 0; count > 0; count-- {
		reduced := deletions[count-1]
		reduced.KeySets = nil
		reducedSize := len(model.Append(nil, &reduced))
		if size += reducedSize; size > maxEarlierDeletionSize {
			break
		}
		if keySetSize += len(model.Append(nil, &deletions[count-1])) - reducedSize; keySetSize > maxEarlierKeySetSize {
			deletions[count-1] = reduced
		}
	}
	if count == 0 {
		return deletions
	}
	last := deletions[count-1]
	summary, covering := model.Deletion{Sequence: last.Sequence}, last.Blocks[0]
	for _, deletion := range deletions[:count] {
		summary.Through = max(summary.Through, deletion.Through)
		covering = metastate.CoverBlocks(covering, deletion.Blocks)
	}
	covering.Keys = covering.Keys.AddUpperBound()
	summary.Blocks = []model.LostBlock{covering}
	return append([]model.Deletion{summary}, deletions[count:]...)
}
