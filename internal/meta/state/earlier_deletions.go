package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// FindEarlierDeletion returns the element of EarlierDeletions with sequence, or nil.
func (p *Partition) FindEarlierDeletion(sequence uint64) *model.Deletion {
	return findDeletion(p.EarlierDeletions, sequence)
}

// keepEarlierDeletions adds to EarlierDeletions the deletions of the record that its successor next has reduced.
func (p *Partition) keepEarlierDeletions(next *model.Record) {
	if p.Record.Rebuilt {
		p.EarlierDeletions = nil // The rebuilt record may be of another branch.
		return
	}
	if next.GetNextDeletionSequence() != p.Record.GetNextDeletionSequence()+1 {
		return
	}
	for _, deletion := range p.Record.Deletions {
		retained := findDeletion(next.Deletions, deletion.Sequence)
		isReduced := retained == nil || len(retained.KeySets) < len(deletion.KeySets)
		if isReduced && !deletion.IsSummary() && p.FindEarlierDeletion(deletion.Sequence) == nil {
			p.EarlierDeletions = append(slices.Clip(p.EarlierDeletions), deletion)
		}
	}
}

// findDeletion returns the deletion with sequence, or nil if deletions lacks it or has only its summary.
func findDeletion(deletions []model.Deletion, sequence uint64) *model.Deletion {
	for index := range deletions {
		if deletion := &deletions[index]; deletion.Sequence == sequence && !deletion.IsSummary() {
			return deletion
		}
	}
	return nil
}
