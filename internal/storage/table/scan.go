package table

import (
	"bytes"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// A page of keys ends once the iterator has read maxSkippedRecordCount records besides those of the page, or
	// maxListReadSize bytes, which a hard disk reads block by block in a second or two. A page of an export ends at maxPageReadSize.
	maxListReadSize       = 512 << 10
	maxSkippedRecordCount = 1024
	maxPageReadSize       = 4 << 20
)

// Pair is a live key and its value.
type Pair struct {
	Key, Value []byte
	ExpiresAt  model.ClusterTime
}

// KeyPage is the live keys of one interval, in order.
type KeyPage struct {
	Keys [][]byte
	// Next starts the next page. It is nil after the last one.
	Next []byte
	// FirstExpiry is the earliest expiry of one of Keys, or 0.
	FirstExpiry model.ClusterTime
}

// Scan returns up to limit keys from start on, in order, expired ones included. It fails like Lookup if the result
// depends on a bad block or a gap.
func (s *Store) Scan(partition model.PartitionID, manifest *model.Manifest, start []byte, limit int, withValues bool) ([]Pair, error) {
	var pairs []Pair
	err := s.visitRecords(partition, manifest, nil, interval{lower: string(start)}, func(newest *record, _ *mergingIterator) bool {
		if !newest.deleted {
			pair := Pair{Key: append([]byte{}, newest.key...), ExpiresAt: newest.expiresAt}
			if withValues {
				pair.Value = append([]byte{}, newest.value...)
			}
			pairs = append(pairs, pair)
		}
		return len(pairs) < limit
	})
	if err != nil {
		return nil, err
	}
	return pairs, nil
}

// ListKeys returns up to limit live keys of manifest and the later entries, from start on. It reads a bounded part of
// the tables, so a page may be empty without being the last. It fails like Scan.
func (s *Store) ListKeys(
	partition model.PartitionID, manifest *model.Manifest, entries []model.Entry, start []byte, limit int, now model.ClusterTime,
) (page KeyPage, err error) {
	sorted, end := selectFirstEntries(entries, start, limit+maxSkippedRecordCount)
	err = s.visitRecords(partition, manifest, sorted, interval{string(start), end}, func(newest *record, it *mergingIterator) bool {
		if newest.applyTime(now); !newest.deleted {
			page.Keys = append(page.Keys, append([]byte{}, newest.key...))
			if page.FirstExpiry == 0 || page.FirstExpiry.HasPassed(newest.expiresAt) {
				page.FirstExpiry = newest.expiresAt
			}
		}
		isFull := len(page.Keys) >= limit || it.readCount-len(page.Keys) >= maxSkippedRecordCount || it.readSize >= maxListReadSize
		if isFull {
			end = getSuccessor(string(newest.key))
		}
		return !isFull
	})
	if end != "" {
		page.Next = []byte(end)
	}
	return page, err
}

// visitRecords calls visit with the newest record of each of keys, until that returns false. sorted is within keys.
func (s *Store) visitRecords(
	partition model.PartitionID, manifest *model.Manifest, sorted []*model.Entry, keys interval, visit func(*record, *mergingIterator) bool,
) error {
	return s.runOpen(func() error {
		iterator := mergingIterator{store: s, partition: partition}
		defer iterator.close()
		iterator.addLayers(slices.Collect(iterateLayers(manifest)), keys, true)
		iterator.addEntries(sorted, keys.lower)
		for {
			source, err := iterator.findNext()
			if source == nil || !visit(&source.record, &iterator) {
				return err
			}
		}
	})
}

// selectFirstEntries returns the last write of each of the first keyCount keys from start on, in key order. end is
// above the last of those keys and at most the next one, or "" if entries has no further key.
func selectFirstEntries(entries []model.Entry, start []byte, keyCount int) (selected []*model.Entry, end string) {
	truncate := func() {
		if selected = sortWrites(selected); len(selected) > keyCount {
			selected, end = selected[:keyCount], string(selected[keyCount].Key)
		}
	}
	for index := range entries {
		entry := &entries[index]
		if isWrite(entry) && (end == "" || string(entry.Key) < end) && bytes.Compare(entry.Key, start) >= 0 {
			if selected = append(selected, entry); len(selected) >= 2*keyCount {
				truncate()
			}
		}
	}
	truncate()
	return selected, end
}
