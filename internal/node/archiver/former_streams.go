package archiver

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
)

// collectFormerBatches returns the backlog that streams had not stored when their replicas lost the role. If all nodes stop,
// no later server has those entries. They are committed and continue the stream, so a reader clips them like any late batch.
func (a *Archiver) collectFormerBatches() (batches [][]batchPart) {
	batchSize := maxBatchSize
	for _, item := range a.backlog.ListItems() {
		s, entries := cmp.Or(a.byPartition[item.Partition], a.batches.formerStreams[item.Partition]), item.Entries
		if s == nil || s.isCurrent() || entries[len(entries)-1].Ballot > s.writer.Ballot {
			continue
		}
		cursorIndex := slices.IndexFunc(entries, func(entry model.Entry) bool { return entry.Position() == s.cursor })
		if cursorIndex < 0 && item.After != s.cursor {
			continue
		}
		for entries = entries[cursorIndex+1:]; len(entries) > 0; {
			if batchSize >= maxBatchSize {
				batches, batchSize = append(batches, nil), 0
			}
			first, size := limitEntries(entries)
			batches[len(batches)-1] = append(batches[len(batches)-1], batchPart{stream: s, after: s.cursor, entries: first})
			s.cursor, entries, batchSize = first[len(first)-1].Position(), entries[len(first):], batchSize+size
		}
	}
	return batches
}

// keepFormerStream stores what collectFormerBatches needs of the ended stream s, without its buffers.
func (a *Archiver) keepFormerStream(s *stream) {
	if a.batches.formerStreams == nil {
		a.batches.formerStreams = map[model.PartitionID]*stream{}
	}
	a.batches.formerStreams[s.replica.GetPartition()] = &stream{replica: s.replica, writer: s.writer, cursor: s.cursor, isEnded: true}
}

// trimFormerStreams forgets the former streams whose partitions have no backlog, so that their replicas can be freed.
func (a *Archiver) trimFormerStreams() {
	items := a.backlog.ListItems()
	maps.DeleteFunc(a.batches.formerStreams, func(partition model.PartitionID, _ *stream) bool {
		return !slices.ContainsFunc(items, func(item replica.ReleasedEntries) bool { return item.Partition == partition })
	})
}
