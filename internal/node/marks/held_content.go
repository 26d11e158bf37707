package marks

import (
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// minKeptKeyBytes of each grant's newest keys are kept, and at most twice that. It covers the archive's lag: about 3 s of 2,250 writes/s
// with keys of 24 bytes.
const minKeptKeyBytes = 256 << 10

// heldContent is the merged content of the marks of one grant.
type heldContent struct {
	// decrees has the highest decree of each partition. It is nil until a mark has named every replica.
	decrees         map[model.PartitionID]model.Decree
	olderKeys, keys []byte
}

func (c *heldContent) mergeContent(content *model.MarkContent) {
	switch {
	case content.Scope == model.MarkScopeNone:
		c.decrees = nil
	case content.Scope == model.MarkScopeAll && c.decrees == nil:
		c.decrees = make(map[model.PartitionID]model.Decree)
	}
	if c.decrees != nil {
		for partition, decree := range model.ReadMarkedDecrees(content.Decrees) {
			c.decrees[partition] = max(c.decrees[partition], decree)
		}
	}
	if len(c.keys) >= minKeptKeyBytes {
		c.olderKeys, c.keys = c.keys, c.olderKeys[:0]
	}
	c.keys = append(c.keys, content.Keys...)
}

// encodeContent returns the content of one mark that replaces the merged ones.
func (c *heldContent) encodeContent() (content model.MarkContent) {
	if c.decrees != nil {
		content.Scope, content.Keys = model.MarkScopeAll, slices.Concat(c.olderKeys, c.keys)
	}
	for _, partition := range slices.Sorted(maps.Keys(c.decrees)) {
		content.Decrees = model.AppendMarkedDecree(content.Decrees, partition, c.decrees[partition])
	}
	return content
}

// releaseKeys frees the keys of each grant outside needed.
func (s *Store) releaseKeys(needed []model.GrantID) {
	for grant, held := range s.byGrant {
		if !slices.Contains(needed, grant) {
			held.content.olderKeys, held.content.keys = nil, nil
		}
	}
}

// AnswerSurvey returns the reply to survey.
func (s *Store) AnswerSurvey(survey *wire.MarkSurvey) *wire.MarkSurveyReply {
	reply := &wire.MarkSurveyReply{ID: survey.ID, Partitions: make([]wire.MarkedPartition, len(survey.Items))}
	itemIndexes := make(map[model.GrantID]map[model.PartitionID]int)
	for index, item := range survey.Items {
		held := s.getOrCreateMark(item.Grant)
		held.isFenced = held.isFenced || survey.IsFence
		hasDecree := held.content.decrees != nil && s.getUsableMark(held).LSN != 0
		reply.Partitions[index] = wire.MarkedPartition{HasDecree: hasDecree, Decree: held.content.decrees[item.Partition]}
		if itemIndexes[item.Grant] == nil {
			itemIndexes[item.Grant] = make(map[model.PartitionID]int)
		}
		itemIndexes[item.Grant][item.Partition] = index
	}
	for grant, indexes := range itemIndexes {
		content := &s.byGrant[grant].content
		for partition, known := range model.ReadMarkedKeys(slices.Concat(content.olderKeys, content.keys)) {
			if index, isAsked := indexes[partition]; isAsked && known.Ballot == survey.Items[index].Ballot && known.Decree > survey.Items[index].After {
				reply.Partitions[index].Keys = append(reply.Partitions[index].Keys, known)
			}
		}
	}
	return reply
}
