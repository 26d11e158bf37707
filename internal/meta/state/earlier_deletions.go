package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// FindEarlierDeletion returns the element of EarlierDeletions with sequence, or nil.
func (p *Partition) FindEarlierDeletion(sequence uint64) *model.Deletion {
	return findDeletion(p.EarlierDeletions, sequence)
}

// FindWholeDeletion returns the deletion with sequence, and all of its key sets that p has, or else its summary, or zero.
func (p *Partition) FindWholeDeletion(sequence uint64) model.Deletion {
	summary := &model.Deletion{}
	if deletions := p.Record.Deletions; len(deletions) > 0 && deletions[0].IsSummary() && sequence <= deletions[0].Sequence {
		summary = &deletions[0]
	}
	whole := *cmp.Or(p.FindEarlierDeletion(sequence), findDeletion(p.Record.Deletions, sequence), summary)
	if whole.Paged != nil {
		var encoded []byte
		for index := range whole.Paged.PageCount {
			encoded = append(encoded, p.FindKeySetPage(whole.Paged.ID, index)...)
		}
		if decoded := (model.Deletion{}); model.Decode(encoded, &decoded) == nil {
			whole.KeySets = decoded.KeySets
		}
	}
	return whole
}

// keepEarlierDeletions adds to EarlierDeletions the deletions of the record that its successor next has reduced.
func (p *Partition) keepEarlierDeletions(next *model.Record) {
	if p.Record.Rebuilt {
		p.InheritDeletions(p, next)
	} else if sequence := p.Record.GetNextDeletionSequence(); next.GetNextDeletionSequence() == sequence+1 {
		p.addReducedDeletions(p.Record, next, sequence)
	}
}

// InheritDeletions gives p what source stores about the deletions of next, which may be of another branch than source.Record.
// Two records that share a deletion share all earlier ones, because its checkpoint includes them.
func (p *Partition) InheritDeletions(source *Partition, next *model.Record) {
	var sharedSequence uint64
	for _, deletion := range source.Record.Deletions {
		if other := findDeletion(next.Deletions, deletion.Sequence); other != nil && !other.IsRetroactive && other.Checkpoint == deletion.Checkpoint &&
			slices.EqualFunc(other.Blocks, deletion.Blocks, isSameBlock) {
			sharedSequence = deletion.Sequence
		}
	}
	p.KeySetPages = source.KeySetPages // Their IDs differ between branches.
	p.EarlierDeletions = slices.DeleteFunc(slices.Clone(source.EarlierDeletions), func(deletion model.Deletion) bool { return deletion.Sequence > sharedSequence })
	p.addReducedDeletions(source.Record, next, sharedSequence)
}

func isSameBlock(a, b model.LostBlock) bool {
	return a.Compare(b) == 0 && bytes.Equal(a.Keys.Start, b.Keys.Start) && bytes.Equal(a.Keys.End, b.Keys.End)
}

// addReducedDeletions stores the deletions of previous up to sharedSequence that next has reduced.
func (p *Partition) addReducedDeletions(previous, next *model.Record, sharedSequence uint64) {
	for _, deletion := range previous.Deletions {
		retained := findDeletion(next.Deletions, deletion.Sequence)
		isReduced := retained == nil || len(retained.KeySets) < len(deletion.KeySets)
		if isReduced && deletion.Sequence <= sharedSequence && !deletion.IsSummary() && p.FindEarlierDeletion(deletion.Sequence) == nil {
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
