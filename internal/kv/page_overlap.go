package kv

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// A push or a pop between two runs moves a bound of a range. The later run takes what it can from the earlier one's page, and reads only
// the rest, which is small and mostly cached. If it loaded the whole range again, it would never finish on a busy collection.

// maxOverlapCount bounds the pages of one collection that a range is compared with.
const maxOverlapCount = 2 * maxLoadCount

func (r *tableReads) addPage(keys table.ElementRange, prefix string, page *elementPage) {
	if r.pages == nil {
		r.pages, r.collectionPages = make(map[table.ElementRange]*elementPage), make(map[hintKey][]*elementPage)
	}
	r.pages[keys], r.missedPages = page, append(r.missedPages, page)
	if key := (hintKey{prefix, keys.IsReversed}); len(r.collectionPages[key]) < maxOverlapCount {
		r.collectionPages[key] = append(r.collectionPages[key], page)
	}
}

// findOverlap returns the newest loaded page that has every stored element of shared, a part of keys, or nil.
func (r *tableReads) findOverlap(keys table.ElementRange, prefix string) (_ *elementPage, shared table.ElementRange) {
	for _, page := range slices.Backward(r.collectionPages[hintKey{prefix, keys.IsReversed}]) {
		if !page.isLoaded {
			continue
		}
		shared = page.getCoveredRange(prefix)
		if shared.Lower, shared.Upper = max(shared.Lower, keys.Lower), min(shared.Upper, keys.Upper); shared.Lower < shared.Upper {
			return page, shared
		}
	}
	return nil, shared
}

// getCoveredRange returns the range of which a loaded page has every stored element.
func (p *elementPage) getCoveredRange(prefix string) table.ElementRange {
	covered := p.selected
	switch {
	case p.isWhole:
	case covered.IsReversed:
		covered.Lower = prefix + string(p.elements[len(p.elements)-1].Name)
	default:
		covered.Upper = prefix + string(p.elements[len(p.elements)-1].Name) + "\x00"
	}
	return covered
}

// listAroundPage is listElements for keys, with the result of findOverlap.
func (r *tableReads) listAroundPage(m *Machine, keys, shared table.ElementRange, page *elementPage, list *elementList) bool {
	listPart := func(part table.ElementRange) bool {
		return part.Lower >= part.Upper || len(list.elements) == list.limit || r.listElements(m, part, part, list)
	}
	before, after := keys, keys
	if before.Upper, after.Lower = shared.Lower, shared.Upper; keys.IsReversed {
		before, after = after, before
	}
	if !listPart(before) {
		return false
	}
	findIndex := func(bound string) int {
		index, _ := slices.BinarySearchFunc(page.elements, bound, func(element transaction.Element, bound string) int {
			if (list.prefix+string(element.Name) < bound) != keys.IsReversed {
				return -1
			}
			return 1
		})
		return index
	}
	origin, end := getOrigin(&shared)
	list.addElements(page.elements[findIndex(*origin):findIndex(end)])
	return listPart(after)
}

// maxPassedPageLimit bounds the growth of a page whose origin moves, so that members of the largest size fit one load.
const maxPassedPageLimit = 4096

// findPassedPage returns the newest loaded page that has the end of keys and holds only members, without values, or nil. Concurrent pops
// have then moved the origin beyond it, and would do so again during a load of the same size.
func (r *tableReads) findPassedPage(keys table.ElementRange, prefix string) *elementPage {
	for _, page := range slices.Backward(r.collectionPages[hintKey{prefix, keys.IsReversed}]) {
		if page.isLoaded && !page.isWhole && page.selected.Upper == keys.Upper && len(page.elements[0].Value) == 0 {
			return page
		}
	}
	return nil
}
