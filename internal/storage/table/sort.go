package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// listWrites returns the operations of entries in order. isSelected, unless it is nil, selects them.
func listWrites(entries []model.Entry, isSelected func(key []byte) bool) []*record {
	records := make([]record, 0, len(entries))
	for index := range entries {
		for _, operation := range entries[index].Operations() {
			if isSelected == nil || isSelected(operation.Key) {
				records = append(records, convertOperation(&operation, entries[index].Decree))
			}
		}
	}
	writes := make([]*record, len(records))
	for index := range records {
		writes[index] = &records[index]
	}
	return writes
}

// sortWrites returns the last of writes for each key, in key order. It compares the 8 bytes after the keys' common
// prefix first, which spares most comparisons two cache misses.
func sortWrites(writes []*record) []*record {
	if len(writes) == 0 {
		return nil
	}
	prefix := writes[0].key
	for _, write := range writes {
		for !bytes.HasPrefix(write.key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	type sortKey struct {
		abbreviation uint64
		index        int
	}
	keys := make([]sortKey, len(writes))
	for index, write := range writes {
		var abbreviation [8]byte
		copy(abbreviation[:], write.key[len(prefix):])
		keys[index] = sortKey{binary.BigEndian.Uint64(abbreviation[:]), index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return cmp.Compare(a.abbreviation, b.abbreviation) })
	sorted := make([]*record, 0, len(keys))
	for len(keys) > 0 {
		count := 1
		for count < len(keys) && keys[count].abbreviation == keys[0].abbreviation {
			count++
		}
		slices.SortFunc(keys[:count], func(a, b sortKey) int { return bytes.Compare(writes[a.index].key, writes[b.index].key) })
		newest := keys[0].index
		for _, key := range keys[1:count] {
			if !bytes.Equal(writes[key.index].key, writes[newest].key) {
				sorted, newest = append(sorted, writes[newest]), key.index
			}
			newest = max(newest, key.index)
		}
		sorted, keys = append(sorted, writes[newest]), keys[count:]
	}
	return sorted
}
