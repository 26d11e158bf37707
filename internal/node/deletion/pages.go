package deletion

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// moveKeySetsToPages replaces the KeySets of deletion by Paged if their encoding exceeds pageSize, and returns the pages.
func moveKeySetsToPages(deletion *model.Deletion, ballot model.Ballot, pageSize int) (pages []model.KeySetPage) {
	encoded := model.Append(nil, &model.Deletion{KeySets: deletion.KeySets})
	if len(encoded) <= pageSize {
		return nil
	}
	seed := xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, deletion.Sequence), uint64(ballot))
	id := max(1, xxh3.HashSeed(encoded, seed))
	for data := range slices.Chunk(encoded, pageSize) {
		pages = append(pages, model.KeySetPage{ID: id, Index: len(pages), Data: data})
	}
	deletion.KeySets, deletion.Paged = nil, &model.PagedKeySets{ID: id, PageCount: len(pages)}
	return pages
}

// fetchedPages holds the first pageCount pages of one model.PagedKeySets. keySets replaces data once that is complete.
type fetchedPages struct {
	data      []byte
	keySets   []model.DeletedKeySet
	pageCount int
	// isUnavailable is set if the metadata lacks the next page.
	isUnavailable bool
}

// appendPage returns f with the page of reply, unless that is not the next one.
func (f fetchedPages) appendPage(reply *wire.DeletionReply) fetchedPages {
	switch {
	case reply.Query.PageIndex != f.pageCount:
	case len(reply.PageData) == 0:
		f.isUnavailable = true
	default:
		f.data, f.pageCount = append(f.data, reply.PageData...), f.pageCount+1
	}
	return f
}

// addPagedKeySets sets the KeySets of missed if the checkpoint needs its pages, and all have arrived. Otherwise it notes the next query.
func (s *Set) addPagedKeySets(missed *model.Deletion) {
	if missed.Paged == nil || s.isApplicable(missed) {
		return
	}
	id := missed.Paged.ID
	fetched := s.fetch.paged[id]
	var decoded model.Deletion
	switch {
	case fetched.isUnavailable:
	case fetched.pageCount < missed.Paged.PageCount:
		s.cache.nextQuery = cmp.Or(s.cache.nextQuery, &wire.DeletionQuery{PagedID: id, PageIndex: fetched.pageCount})
	case fetched.data != nil && model.Decode(fetched.data, &decoded) == nil:
		fetched.data, fetched.keySets = nil, decoded.KeySets
		s.fetch.paged[id] = fetched
	}
	missed.KeySets = fetched.keySets
}
