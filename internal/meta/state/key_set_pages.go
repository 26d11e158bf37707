package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// FindKeySetPage returns the data of page index of the model.PagedKeySets with id, or nil.
func (p *Partition) FindKeySetPage(id uint64, index int) []byte {
	for _, page := range p.KeySetPages {
		if page.ID == id && page.Index == index {
			return page.Data
		}
	}
	return nil
}

// updateKeySetPages removes the staged pages that the record's successor next abandons, and stores added unless it is nil.
func (p *Partition) updateKeySetPages(next *model.Record, added *model.KeySetPage) {
	// The successor of a rebuilt record may have summarized the deletion of its staged pages.
	if staged := p.Record.StagedKeySets; staged != nil && !p.Record.Rebuilt && next.CountStagedPages(staged.ID) == 0 &&
		!slices.ContainsFunc(next.Deletions, func(deletion model.Deletion) bool { return deletion.Paged != nil && deletion.Paged.ID == staged.ID }) {
		p.KeySetPages = slices.DeleteFunc(slices.Clone(p.KeySetPages), func(page model.KeySetPage) bool { return page.ID == staged.ID })
	}
	if added != nil {
		p.KeySetPages = append(slices.Clip(p.KeySetPages), *added)
	}
}
