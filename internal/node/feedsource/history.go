package feedsource

import (
	"slices"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
)

// history is the committed entries that one copy has of one partition.
type history struct {
	record   *model.Record
	manifest *model.Manifest
	// entries follow the manifest.
	entries  []model.Entry
	retained []*replica.ReleasedEntries
}

func (h *history) getEnd() model.Position {
	if len(h.entries) == 0 {
		return h.manifest.Position
	}
	return h.entries[len(h.entries)-1].Position()
}

// findStart returns the oldest position from which the entries lead to the manifest without an interruption.
func (h *history) findStart() model.Position {
	start := h.manifest.Position
	for _, run := range slices.Backward(h.retained) {
		if run.Entries[len(run.Entries)-1].Position() == start {
			start = run.After
		}
	}
	return start
}

// findEntries returns entries that follow position. They are empty only if position is the end, or is not found.
func (h *history) findEntries(position model.Position) (entries []model.Entry, isFound bool) {
	if entries, isFound = cutEntries(h.manifest.Position, h.entries, position); isFound {
		return entries, true
	}
	start := h.manifest.Position
	for _, run := range slices.Backward(h.retained) {
		entries, _ = cutEntries(run.After, run.Entries, position)
		if run.Entries[len(run.Entries)-1].Position() == start {
			start = run.After
		} else { // The copy has since adopted a checkpoint, so only the seals show whether these entries belong to the history.
			entries = entries[:sort.Search(len(entries), func(index int) bool { return !h.record.IsValid(entries[index].Position(), entries[index].Decree) })]
		}
		if len(entries) > 0 {
			return entries, true
		}
	}
	return nil, false
}

// cutEntries returns those of entries, which follow start, that follow position.
func cutEntries(start model.Position, entries []model.Entry, position model.Position) (rest []model.Entry, isFound bool) {
	count := sort.Search(len(entries), func(index int) bool { return entries[index].Decree > position.Decree })
	if count > 0 {
		start = entries[count-1].Position()
	}
	if start != position {
		return nil, false
	}
	return entries[count:], true
}

// findLostDecrees returns the range of the approval of seal. If a later approval exists and the entry after seal is not
// retained, its end is an upper bound.
func (h *history) findLostDecrees(seal *model.Seal) model.DecreeRange {
	lost := model.DecreeRange{First: seal.Position.Decree + 1, Last: h.record.LostThrough}
	if entries, _ := h.findEntries(seal.Position); len(entries) > 0 {
		lost.Last = min(lost.Last, entries[0].Decree-1)
	}
	for _, later := range h.record.Seals {
		if later.Position.Decree > seal.Position.Decree {
			lost.Last = min(lost.Last, later.Position.Decree-1)
		}
	}
	return lost
}
