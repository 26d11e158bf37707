package table

import (
	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxExportedKeyCount bounds a page of small values.
const maxExportedKeyCount = 4096

// ExportKeys returns one page of the keys of manifest from start on, expired and deleted ones included, and the start of the next
// page or nil. Each table key is a result of model.NewOperationEntry, and has decree 0 unless its table stores one. It fails like Scan.
func (s *Store) ExportKeys(partition model.PartitionID, manifest *model.Manifest, start []byte) (entries []model.Entry, next []byte, err error) {
	err = s.visitRecords(partition, manifest, nil, interval{lower: string(start)}, func(newest *record, it *mergingIterator) bool {
		entry := model.NewOperationEntry(newest.cloneOperation())
		entry.Decree, entry.Time = newest.decree, manifest.Time
		entries = append(entries, entry)
		if len(entries) == maxExportedKeyCount || it.readSize >= maxPageReadSize {
			next = []byte(getSuccessor(string(newest.key)))
		}
		return next == nil
	})
	return entries, next, err
}
