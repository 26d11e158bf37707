package table

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// Pair is a live key and its value.
type Pair struct {
	Key, Value []byte
}

// Get returns the value of key in manifest. It fails with a CorruptionError at a bad block, and with
// ErrDamaged at a gap that is not accepted.
func (s *Store) Get(partition proto.PartitionID, manifest *proto.Manifest, key []byte) (value []byte, found bool, err error) {
	storedKey := encodeKey(make([]byte, 0, len(key)+1), key)
	for layer := range iterateLayers(manifest) {
		if !layer.covers(key) {
			continue
		}
		if layer.gap != nil && layer.gap.Accepted {
			break
		}
		if layer.gap != nil {
			return nil, false, newGapError(layer.gap)
		}
		var hasRecord bool
		err = s.useFile(partition, layer.file, false, func(h *handle) error {
			cursor, err := h.newCursor(nil)
			if err != nil {
				return err
			}
			if record := cursor.SeekPrefixGE(storedKey, storedKey, 0); record != nil && bytes.Equal(record.K.UserKey, storedKey) {
				hasRecord = true
				found = record.Kind() != sstable.InternalKeyKindDelete
				if found {
					value = append([]byte{}, record.InPlaceValue()...)
				}
			}
			return cursor.Close()
		})
		if err != nil || hasRecord {
			break
		}
	}
	return value, found, err
}

// Scan returns up to limit live keys from start on, in order. It fails like Get if the result depends on
// a bad block or a gap.
func (s *Store) Scan(partition proto.PartitionID, manifest *proto.Manifest, start []byte, limit int, withValues bool) ([]Pair, error) {
	var pairs []Pair
	err := s.runOpen(func() error {
		iterator := mergingIterator{store: s, partition: partition}
		defer iterator.close()
		iterator.addLayers(slices.Collect(iterateLayers(manifest)), interval{lower: string(start)}, true)
		for len(pairs) < limit {
			record, err := iterator.findNext()
			if record == nil {
				return err
			}
			if record.deleted {
				continue
			}
			pair := Pair{Key: append([]byte{}, record.key...)}
			if withValues {
				pair.Value = append([]byte{}, record.value...)
			}
			pairs = append(pairs, pair)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return pairs, nil
}
