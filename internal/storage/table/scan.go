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

// KeyQuery selects one page of users' keys.
type KeyQuery struct {
	Start []byte
	Limit int
	// Type, unless it is model.TypeNone, selects the keys of that type.
	Type model.ValueType
	// Time is the time by which keys have expired.
	Time model.ClusterTime
}

// ListKeys returns up to query.Limit live keys of manifest and the later entries. It reads a bounded part of
// the tables, so a page may be empty without being the last. It fails like Scan.
func (s *Store) ListKeys(partition model.PartitionID, manifest *model.Manifest, entries []model.Entry, query KeyQuery) (page KeyPage, err error) {
	start, limit, now, ownedCount := query.Start, query.Limit, query.Time, 0
	absentCount := 0
	for index := range entries {
		if entry := &entries[index]; entry.Kind == model.EntryDelete || now.HasPassed(entry.ExpiresAt) {
			absentCount++
		}
	}
	sorted, end := selectFirstEntries(entries, start, max(limit, 1)+min(absentCount, maxSkippedRecordCount))
	err = s.visitRecords(partition, manifest, sorted, interval{string(start), end}, func(newest *record, it *mergingIterator) bool {
		isOwned := newest.valueType.IsOwned() || newest.deleted && !model.IsUserKey(newest.key)
		if isOwned {
			ownedCount++
		} else if newest.applyTime(now); !newest.deleted && (query.Type == model.TypeNone || query.Type == newest.valueType) {
			page.Keys = append(page.Keys, append([]byte{}, newest.key...))
			if page.FirstExpiry == 0 || page.FirstExpiry.HasPassed(newest.expiresAt) {
				page.FirstExpiry = newest.expiresAt
			}
		}
		isFull := len(page.Keys) >= limit || it.readCount-len(page.Keys)-ownedCount >= maxSkippedRecordCount || it.readSize >= maxListReadSize
		if isFull && isOwned {
			end = string(model.GetOwnedRange(model.GetOwner(newest.key)).End)
		} else if isFull {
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
	partition model.PartitionID, manifest *model.Manifest, sorted []*record, keys interval, visit func(*record, *mergingIterator) bool,
) error {
	iterator := mergingIterator{store: s, partition: partition}
	iterator.addEntries(sorted, keys.lower)
	return iterator.visitLayers(manifest, keys, visit)
}

// visitLayers is visitRecords for a new iterator. It closes the iterator.
func (it *mergingIterator) visitLayers(manifest *model.Manifest, keys interval, visit func(*record, *mergingIterator) bool) error {
	return it.store.runOpen(func() error {
		defer it.close()
		it.addLayers(slices.Collect(iterateLayers(manifest)), keys, true)
		for {
			source, err := it.findNext()
			if source == nil || !visit(&source.record, it) {
				return err
			}
		}
	})
}

// selectFirstEntries returns the last write of each of the first keyCount users' keys from start on, in key order. end is
// above the last of those keys and at most the next one, or "" if entries has no further key.
func selectFirstEntries(entries []model.Entry, start []byte, keyCount int) (selected []*record, end string) {
	truncate := func() {
		if selected = sortWrites(selected); len(selected) > keyCount {
			selected, end = selected[:keyCount], string(selected[keyCount].key)
		}
	}
	for index := range entries {
		entry := &entries[index]
		for _, operation := range entry.Operations() {
			key := operation.Key
			if (end == "" || string(key) < end) && bytes.Compare(key, start) >= 0 && (entry.Kind != model.EntryTransaction || model.IsUserKey(key)) {
				if selected = append(selected, new(convertOperation(&operation, entry.Decree))); len(selected) >= 2*keyCount {
					truncate()
				}
			}
		}
	}
	truncate()
	return selected, end
}
