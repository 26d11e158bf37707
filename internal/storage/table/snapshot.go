package table

import (
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// snapshotPageSize is the bytes that one page of a Snapshot reads, apart from its last record.
const snapshotPageSize = 512 << 10

// Snapshot is the state of a partition after one entry. It is safe for concurrent use.
type Snapshot struct {
	Partition model.PartitionID
	Manifest  *model.Manifest
	// time is the time by which keys have expired.
	time       model.ClusterTime
	listWrites func() []*record
}

// NewSnapshot takes the entries after manifest, which must not change.
func NewSnapshot(partition model.PartitionID, manifest *model.Manifest, entries []model.Entry, now model.ClusterTime) *Snapshot {
	return &Snapshot{partition, manifest, now, sync.OnceValue(func() []*record { return sortWrites(listWrites(entries, nil)) })}
}

// ReadSnapshot returns the live strings, headers and elements from the table key start on, for model.IterateOperations, and the start
// of the next page or nil. It includes the elements of replaced collections, and fails like Scan.
func (s *Store) ReadSnapshot(snapshot *Snapshot, start []byte) (records, next []byte, err error) {
	iterator := mergingIterator{store: s, partition: snapshot.Partition, mode: readSequential}
	iterator.addEntries(snapshot.listWrites(), string(start))
	records = make([]byte, 0, snapshotPageSize+snapshotPageSize/8)
	err = iterator.visitLayers(snapshot.Manifest, interval{lower: string(start)}, func(newest *record, it *mergingIterator) bool {
		if !newest.deleted && !snapshot.time.HasPassed(newest.expiresAt) && newest.valueType != model.TypeOutcome {
			operation := model.Operation{Key: newest.key, Value: newest.value, ExpiresAt: newest.expiresAt, Type: newest.valueType}
			records = operation.Append(records, nil)
		}
		if it.readSize >= snapshotPageSize {
			next = []byte(getSuccessor(string(newest.key)))
		}
		return next == nil
	})
	return records, next, err
}
