package state

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

func TestMetadataGrowsWithEachElectionAndDeletion(t *testing.T) {
	const eventCount = 2000
	var lineage model.Lineage
	partition := Partition{Record: &model.Record{}}
	for number := uint64(1); number <= eventCount; number++ {
		lineage.StartLeadership(model.Revision{Term: number, Index: number, Stamp: number}, model.LeadershipStart{})
		// A summary replaces the earlier deletions of the record.
		next := &model.Record{Deletions: []model.Deletion{{Sequence: number - 1}, {Sequence: number, Checkpoint: model.Digest{1}}}}
		partition.keepEarlierDeletions(next)
		partition.Record = next
	}
	knownbug.ExpectSymptom(t, 2416, lineage.GetLength() >= eventCount, "the lineage has an element for every election")
	knownbug.ExpectSymptom(t, 2416, len(partition.EarlierDeletions) >= eventCount-1, "the state has every earlier deletion")
}
