package table

import (
	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxExportedKeyCount bounds a page of small values.
const maxExportedKeyCount = 4096

// ExportKeys returns one page of keys in manifest and the later entries, expired and deleted ones included, and the start of the next
// page or nil. Each table key is a result of model.NewOperationEntry, and has decree 0 unless its table stores one. It fails like Scan.
func (s *Store) ExportKeys(
	partition model.PartitionID, manifest *model.Manifest, later []model.Entry, keys model.KeyRange,
) (entries []model.Entry, next []byte, err error) {
	bounds := interval{lower: string(keys.Start)}
	if len(keys.End) > 0 {
		bounds.upper = getSuccessor(string(keys.End))
	}
	writes := sortWrites(listWrites(later, keys.Contains))
	err = s.visitRecords(partition, manifest, writes, bounds, func(newest *record, it *mergingIterator) bool {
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
