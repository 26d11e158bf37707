package table

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// kindExpiringSet is the sstable kind of a record whose stored value starts with its expiry.
const (
	kindExpiringSet = sstable.InternalKeyKindSetWithDelete
	expirySize      = 8
)

// kindTypedSet is the sstable kind of a record whose stored value starts with its type.
const kindTypedSet = sstable.InternalKeyKindMerge

// decreeBoundFlag marks an sstable sequence number that holds record.decreeBound. It is the highest of the 56 bits.
const decreeBoundFlag = 1 << 55

// record is one set or delete. Its slices belong to its source.
type record struct {
	key, value []byte
	deleted    bool
	// valueType has no meaning in a delete.
	valueType model.ValueType
	// decree is that of the write, or 0 if the record has passed through a file of format 1.
	decree model.Decree
	// decreeBound is at or above the decree of such a record, or 0 if that is unknown. Merges keep it unchanged.
	decreeBound model.Decree
	// expiresAt is 0 for a delete, and for a set without an expiry.
	expiresAt model.ClusterTime
	// annotations outlasts the expiry of a set.
	annotations model.Annotations
}

func convertOperation(operation *model.Operation, decree model.Decree) record {
	return record{
		key: operation.Key, value: operation.Value, deleted: operation.Type == model.TypeNone, valueType: operation.Type,
		decree: decree, expiresAt: operation.ExpiresAt, annotations: operation.Annotations,
	}
}

// cloneOperation returns an operation that has the effect of r, and a copy of its bytes.
func (r *record) cloneOperation() model.Operation {
	if r.deleted {
		return model.Operation{Key: slices.Clone(r.key), Annotations: r.annotations}
	}
	content := append(append(make([]byte, 0, len(r.key)+len(r.value)), r.key...), r.value...)
	return model.Operation{
		Key: content[:len(r.key):len(r.key)], Value: content[len(r.key):], ExpiresAt: r.expiresAt, Type: r.valueType, Annotations: r.annotations,
	}
}

// boundDecree sets decreeBound in a record of file that has neither a decree nor a bound.
func (r *record) boundDecree(file *model.TableFile) {
	if r.decree == 0 && r.decreeBound == 0 {
		r.decreeBound = file.Through.Decree
	}
}

// applyTime turns a set that has expired at now into a delete.
func (r *record) applyTime(now model.ClusterTime) {
	if now.HasPassed(r.expiresAt) {
		r.deleted, r.value, r.expiresAt = true, nil, 0
	}
}

// encodeRecord returns the sstable key and value of r, whose stored key is storedKey.
func encodeRecord(r *record, storedKey []byte, format uint8) (sstable.InternalKey, []byte) {
	var sequence pebble.SeqNum
	switch {
	case format < formatWithHeaders || max(r.decree, r.decreeBound) >= decreeBoundFlag-1:
	case r.decreeBound != 0:
		sequence = pebble.SeqNum(r.decreeBound | decreeBoundFlag)
	default:
		sequence = pebble.SeqNum(r.decree)
	}
	kind, value := sstable.InternalKeyKindSet, r.value
	switch {
	case r.deleted && !r.annotations.IsZero():
		kind, value = kindTypedSet, r.annotations.AppendNumbers([]byte{r.annotations.EncodeType(model.TypeNone), 0})
	case r.deleted:
		kind, value = sstable.InternalKeyKindDelete, nil
	case r.valueType > model.TypeString || !r.annotations.IsZero():
		value = append(make([]byte, 0, 1+binary.MaxVarintLen64+len(value)), r.annotations.EncodeType(r.valueType))
		kind, value = kindTypedSet, append(r.annotations.AppendNumbers(binary.AppendUvarint(value, uint64(r.expiresAt))), r.value...)
	case r.expiresAt != 0:
		kind, value = kindExpiringSet, append(binary.LittleEndian.AppendUint64(nil, uint64(r.expiresAt)), value...)
	}
	return pebble.MakeInternalKey(storedKey, sequence, kind), value
}

func (r *record) decode(key *sstable.InternalKey, value []byte) error {
	*r = record{key: decodeKey(key.UserKey), value: value, valueType: model.TypeString, decree: model.Decree(key.SeqNum())}
	if r.decree&decreeBoundFlag != 0 {
		r.decree, r.decreeBound = 0, r.decree&^decreeBoundFlag
	}
	switch kind := key.Kind(); {
	case kind == sstable.InternalKeyKindSet:
	case kind == sstable.InternalKeyKindDelete:
		r.deleted = true
	case kind == kindExpiringSet && len(value) >= expirySize:
		r.expiresAt, r.value = model.ClusterTime(binary.LittleEndian.Uint64(value)), value[expirySize:]
	case kind == kindTypedSet && r.decodeTypedValue(value):
	default:
		return fmt.Errorf("a table record has kind %d and %d bytes, which this version cannot read", kind, len(value))
	}
	return nil
}

func (r *record) decodeTypedValue(stored []byte) (isValid bool) {
	if len(stored) == 0 || model.ValueType(stored[0]) <= model.TypeString || model.DecodeType(stored[0]) > model.TypeOutcome {
		return false
	}
	expiresAt, size := binary.Uvarint(stored[1:])
	if size <= 0 {
		return false
	}
	r.valueType, r.expiresAt, r.value = model.DecodeType(stored[0]), model.ClusterTime(expiresAt), r.annotations.CutNumbers(stored[0], stored[1+size:])
	r.deleted = r.valueType == model.TypeNone
	return r.value != nil
}
