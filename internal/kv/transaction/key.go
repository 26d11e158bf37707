package transaction

import (
	"fmt"

	"github.com/tidwall/btree"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Key is one user's key in one run. Its methods copy their arguments. The caller must not change their results.
type Key struct {
	transaction *Transaction
	name        []byte
	// record is valid once isLoaded is set. For a collection, header replaces its Value.
	record              Record
	isLoaded, isChanged bool

	header     model.CollectionHeader
	collection Collection
	// isUnchecked is set during ReadUnchecked.
	isUnchecked bool
	// changes holds the last change of each element.
	changes []change
	byName  nameIndex
	// sortedChanges maps the names of the first changes to their indexes. Each range extends it.
	sortedChanges btree.Map[string, int]
	// end is above the name of each element, or nil.
	end []byte
}

func (k *Key) load() {
	t := k.transaction
	if k.isLoaded || t.err != nil {
		return
	}
	k.record, k.isLoaded = t.source.FindRecord(k.name), true
	if k.record.Type.IsCollection() {
		header, err := model.DecodeCollectionHeader(k.record.Value)
		if k.setHeader(header); err != nil {
			t.Fail(err)
		}
	}
}

func (k *Key) setHeader(header model.CollectionHeader) {
	t, start := k.transaction, len(k.transaction.arena)
	t.arena = model.AppendElementPrefix(t.arena, k.name, header.Incarnation)
	k.header, k.collection = header, Collection{k.name, t.takeArena(start), header.Incarnation, k.record.Type}
}

// replaceRecord abandons the elements of an earlier collection.
func (k *Key) replaceRecord(record Record) {
	k.record, k.isLoaded, k.isChanged = record, true, true
	k.header, k.changes, k.byName = model.CollectionHeader{}, k.changes[:0], nameIndex{}
	k.sortedChanges.Clear()
	k.end = nil
}

// GetType returns model.TypeNone for an absent key.
func (k *Key) GetType() model.ValueType {
	k.load()
	return k.record.Type
}

// GetString returns the value of a key of model.TypeString, and nil for any other.
func (k *Key) GetString() []byte {
	if k.GetType() != model.TypeString {
		return nil
	}
	if k.transaction.CountRead(1, len(k.record.Value)); k.transaction.err != nil {
		return nil
	}
	return k.record.Value
}

// SetString replaces a key of any type without reading it. expiresAt is as in SetExpiry.
func (k *Key) SetString(value []byte, expiresAt model.ClusterTime) {
	if len(value) > model.MaxValueSize {
		k.transaction.Fail(fmt.Errorf("value of %d bytes exceeds the limit of %d", len(value), model.MaxValueSize))
	}
	k.replaceRecord(Record{Type: model.TypeString, Value: k.transaction.copyBytes(value)})
	k.SetExpiry(expiresAt)
}

// Delete removes a key of any type with one operation, and reports whether it existed.
func (k *Key) Delete() bool {
	hasExisted := k.GetType() != model.TypeNone
	if hasExisted || k.transaction.mayPrecedeReplay() {
		k.replaceRecord(Record{})
	}
	return hasExisted
}

// GetExpiry returns the key's expiry, or 0.
func (k *Key) GetExpiry() model.ClusterTime {
	k.load()
	return k.record.ExpiresAt
}

// SetExpiry changes the expiry of a key that exists. 0 removes it, and one that has passed deletes the key.
func (k *Key) SetExpiry(expiresAt model.ClusterTime) {
	switch {
	case k.GetType() == model.TypeNone || expiresAt == k.record.ExpiresAt && !k.transaction.mayPrecedeReplay():
	case expiresAt != 0 && k.transaction.source.HasPassed(expiresAt):
		k.Delete()
	default:
		k.record.ExpiresAt, k.record.Inheritance.Expiry, k.isChanged = expiresAt, 0, true
	}
}

// GetVersion returns the model.Watch.Version of the key's state before the transaction. It is below 2^63.
func (k *Key) GetVersion() uint64 {
	record := k.transaction.source.FindRecord(k.name)
	if record.Type == model.TypeNone {
		return uint64(record.Decree) << 1
	}
	return uint64(record.Decree)<<1 | 1
}

// IsUnchanged reports whether the key has been neither written nor removed since it had version.
func (k *Key) IsUnchanged(version uint64) bool {
	current := k.GetVersion()
	// The decree of an absent key is an upper bound, which a merge can lower.
	return current == version || current&1 == 0 && version&1 == 0 && current < version
}
