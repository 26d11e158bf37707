package deletion

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxLostRangeSize bounds the fetched blocks whose ranges become new lost blocks, which must fit in a manifest.
const maxLostRangeSize = 768 << 10

// fetchState holds the answers of the metadata leader under one ballot.
type fetchState struct {
	ballot model.Ballot
	// answers has, by sequence, the Deletion of each wire.DeletionReply.
	answers map[uint64]*model.Deletion
	// paged has the answers for each model.PagedKeySets, by ID.
	paged   map[uint64]fetchedPages
	retryAt time.Duration
}

// IsFetching reports whether the metadata leader has yet to answer for a deletion that the record has reduced. A flush would lose
// that deletion's whole range.
func (s *Set) IsFetching() bool {
	s.listDeletions()
	return s.cache.nextQuery != nil
}

// TakeQuery returns the query that a server must send now, or nil.
func (s *Set) TakeQuery(now time.Duration) *wire.DeletionQuery {
	record := s.replica.GetRecord()
	if record == nil || len(record.Deletions) == 0 || now < s.fetch.retryAt || !s.replica.GetGrant().Role.IsServer() || !s.IsFetching() {
		return nil
	}
	s.fetch.retryAt = now + component.RetryInterval
	query := *s.cache.nextQuery
	query.Partition, query.Ballot = s.partition, record.Ballot
	return &query
}

// HandleReply stores the answer to a result of TakeQuery.
func (s *Set) HandleReply(reply *wire.DeletionReply) {
	if record := s.replica.GetRecord(); record == nil || record.Ballot != reply.Query.Ballot || !s.IsFetching() {
		return
	}
	if s.fetch.answers == nil {
		s.fetch = fetchState{ballot: reply.Query.Ballot, answers: map[uint64]*model.Deletion{}, paged: map[uint64]fetchedPages{}}
	}
	if id := reply.Query.PagedID; id != 0 {
		s.fetch.paged[id] = s.fetch.paged[id].appendPage(reply)
	} else {
		s.fetch.answers[reply.Query.Sequence] = reply.Deletion
	}
	s.fetch.retryAt, s.cache = 0, deletionCache{}
}

// expandDeletion returns the missed deletions that stored stands for. It returns stored itself if that suffices, or if any of them
// is unavailable.
func (s *Set) expandDeletion(stored *model.Deletion) []model.Deletion {
	unexpanded, first := []model.Deletion{*stored}, stored.Sequence
	if stored.IsSummary() {
		first = s.replica.GetManifest().DeletionSequence + 1
	} else if !stored.UsesFilter || len(stored.KeySets) > 0 || stored.Paged != nil || s.isApplicable(stored) {
		return unexpanded
	}
	var expanded []model.Deletion
	lostRangeSize := 0
	for sequence := first; sequence <= stored.Sequence; sequence++ {
		fetched, isAnswered := s.fetch.answers[sequence]
		if !isAnswered {
			s.cache.nextQuery = cmp.Or(s.cache.nextQuery, &wire.DeletionQuery{Sequence: sequence})
		}
		if fetched == nil {
			return unexpanded
		}
		whole := *fetched
		s.addPagedKeySets(&whole)
		if expanded = append(expanded, whole); !s.isApplicable(fetched) {
			for _, block := range whole.ListUndescribedBlocks() {
				lostRangeSize += block.Msgsize()
			}
		}
	}
	if lostRangeSize > maxLostRangeSize {
		return unexpanded
	}
	return expanded
}
