package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func isWrite(entry *model.Entry) bool {
	return entry.Kind == model.EntrySet || entry.Kind == model.EntryDelete
}

func listWrites(entries []model.Entry) []*model.Entry {
	writes := make([]*model.Entry, 0, len(entries))
	for index := range entries {
		if isWrite(&entries[index]) {
			writes = append(writes, &entries[index])
		}
	}
	return writes
}

// sortWrites returns the last of writes for each key, in key order. It compares the 8 bytes after the keys' common
// prefix first, which spares most comparisons two cache misses.
func sortWrites(writes []*model.Entry) []*model.Entry {
	if len(writes) == 0 {
		return nil
	}
	prefix := writes[0].Key
	for _, write := range writes {
		for !bytes.HasPrefix(write.Key, prefix) {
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
		copy(abbreviation[:], write.Key[len(prefix):])
		keys[index] = sortKey{binary.BigEndian.Uint64(abbreviation[:]), index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return cmp.Compare(a.abbreviation, b.abbreviation) })
	sorted := make([]*model.Entry, 0, len(keys))
	for len(keys) > 0 {
		count := 1
		for count < len(keys) && keys[count].abbreviation == keys[0].abbreviation {
			count++
		}
		slices.SortFunc(keys[:count], func(a, b sortKey) int { return bytes.Compare(writes[a.index].Key, writes[b.index].Key) })
		newest := keys[0].index
		for _, key := range keys[1:count] {
			if !bytes.Equal(writes[key.index].Key, writes[newest].Key) {
				sorted, newest = append(sorted, writes[newest]), key.index
			}
			newest = max(newest, key.index)
		}
		sorted, keys = append(sorted, writes[newest]), keys[count:]
	}
	return sorted
}
