package table

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxExportedKeyCount bounds a page of small values.
const maxExportedKeyCount = 4096

// ExportKeys returns one page of the keys of manifest from start on, expired ones included, and the start of the next
// page or nil. Each key is a set without a ballot, and has decree 0 unless its table stores one. It fails like Scan.
func (s *Store) ExportKeys(partition model.PartitionID, manifest *model.Manifest, start []byte) (entries []model.Entry, next []byte, err error) {
	err = s.visitRecords(partition, manifest, nil, interval{lower: string(start)}, func(newest *record, it *mergingIterator) bool {
		if !newest.deleted {
			entries = append(entries, model.Entry{
				Kind: model.EntrySet, Decree: newest.decree, Time: manifest.Time,
				Key: slices.Clone(newest.key), Value: slices.Clone(newest.value), ExpiresAt: newest.expiresAt,
			})
		}
		if len(entries) == maxExportedKeyCount || it.readSize >= maxPageReadSize {
			next = []byte(getSuccessor(string(newest.key)))
		}
		return next == nil
	})
	return entries, next, err
}
