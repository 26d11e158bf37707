package table

import (
	"bytes"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// These bound the bytes that NearbyElements takes from one header's block, and from all.
const maxNearbySize, maxTotalNearbySize = 512, 4 << 10

// NearbyElements holds the records that follow collections' headers in their data blocks. Each entry that writes an element also writes
// its header, so the file with the newest header has the newest record of each element that it has at all. That spares the lookup of a field
// that was written lately. It does not hold after an approved loss, which deletes elements alone.
type NearbyElements struct {
	// encoded is the Value of a model.EntryTransaction.
	encoded []byte
}

// addFollowing takes a cursor at the header of owner.
func (n *NearbyElements) addFollowing(c *cursor, owner []byte) {
	if n.encoded == nil {
		n.encoded = model.AppendSized(make([]byte, 0, maxNearbySize/2), nil)
	}
	var next record
	for end, stored := min(len(n.encoded)+maxNearbySize, maxTotalNearbySize), c.data.Next(); stored != nil; stored = c.data.Next() {
		if next.decode(&stored.K, stored.InPlaceValue()) != nil || len(n.encoded)+len(next.key)+len(next.value) > end ||
			!bytes.Equal(model.GetOwner(next.key), owner) {
			return
		}
		if !next.deleted && next.valueType == model.TypeElement {
			n.encoded = (&model.Operation{Key: next.key, Value: next.value, Type: next.valueType, Annotations: next.annotations}).Append(n.encoded, nil)
		}
	}
}

// FindVersion returns the state of an element's table key, without its decree.
func (n *NearbyElements) FindVersion(key []byte) (version Version, isFound bool) {
	for _, operation := range (&model.Entry{Kind: model.EntryTransaction, Value: n.encoded}).Operations() {
		if string(operation.Key) == string(key) {
			return NewVersion(operation, 0), true
		}
	}
	return Version{}, false
}

// LookupWithElements is Lookup that also adds to nearby, which has been used only with manifest.
func (s *Store) LookupWithElements(partition model.PartitionID, manifest *model.Manifest, key []byte, nearby *NearbyElements) (Version, error) {
	return s.findVersion(partition, manifest, key, readRandom, nearby)
}

// LookupCachedWithElements is LookupWithElements for LookupCached.
func (s *Store) LookupCachedWithElements(partition model.PartitionID, manifest *model.Manifest, key []byte, nearby *NearbyElements) (version Version, isCached bool) {
	version, err := s.findVersion(partition, manifest, key, readCached, nearby)
	return version, err == nil
}
