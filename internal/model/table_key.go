package model

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// A table key is a user's key, or the key of a record that belongs to one, its owner:
//
//	+-------+-----------------+-----------------------+------+
//	| owner | ReservedKeyPart | incarnation (uvarint) | name |
//	+-------+-----------------+-----------------------+------+
//
// The incarnation is the decree that created the owner's collection, or 0 for the outcome of a transaction, whose name is
// its idempotency ID.

// ReservedKeyPart occurs in no user's key that is written from cluster version 5 on. None of its proper prefixes is also a
// suffix, so its first occurrence in a table key is the one after the owner.
const ReservedKeyPart = "\x00\x00\xfeSLVR\xf8"

// MaxElementNameSize leaves room for a prefix before a field or member of MaxKeySize bytes.
const MaxElementNameSize = MaxKeySize + 16

// AppendElementPrefix appends what the table keys of the elements of one collection start with.
func AppendElementPrefix(buffer, owner []byte, incarnation Decree) []byte {
	return binary.AppendUvarint(append(append(buffer, owner...), ReservedKeyPart...), uint64(incarnation))
}

// IsUserKey reports whether tableKey has no owner other than itself.
func IsUserKey(tableKey []byte) bool { return !bytes.Contains(tableKey, []byte(ReservedKeyPart)) }

// ValidateUserKey refuses a key that no client may write.
func ValidateUserKey(key []byte) error {
	switch {
	case len(key) > MaxKeySize:
		return fmt.Errorf("key of %d bytes exceeds the limit of %d", len(key), MaxKeySize)
	case !IsUserKey(key):
		return fmt.Errorf("key contains the reserved bytes %q", ReservedKeyPart)
	}
	return nil
}

// GetOwner returns the user's key to which tableKey belongs.
func GetOwner(tableKey []byte) []byte {
	owner, _, _ := bytes.Cut(tableKey, []byte(ReservedKeyPart))
	return owner
}

// ParseElementKey is the inverse of AppendElementPrefix and a name.
func ParseElementKey(tableKey []byte) (owner []byte, incarnation Decree, name []byte, isValid bool) {
	owner, rest, _ := bytes.Cut(tableKey, []byte(ReservedKeyPart))
	value, size := binary.Uvarint(rest)
	if size <= 0 {
		return nil, 0, nil, false
	}
	return owner, Decree(value), rest[size:], true
}

// GetOwnedRange returns a range that has exactly the table keys, other than owner itself, that belong to owner.
func GetOwnedRange(owner []byte) KeyRange {
	start := append(bytes.Clone(owner), ReservedKeyPart...)
	return KeyRange{Start: start, End: append(bytes.Clone(start), bytes.Repeat([]byte{0xff}, binary.MaxVarintLen64)...)}
}

// ToUserKeys replaces each bound of r that belongs to another key by one that includes that key. The result includes r.
func (r KeyRange) ToUserKeys() KeyRange {
	if owner := GetOwner(r.End); len(owner) < len(r.End) {
		r.End = append(bytes.Clone(owner), 0, 1) // It is above each user's key between owner and its elements.
	}
	return KeyRange{Start: GetOwner(r.Start), End: r.End}
}

// FindAffectedKeys returns a range that has keys, which are table keys of m, and the owner of each. If m has elements, it may add
// the key that precedes keys: a block's range starts directly after the previous block, which may end with a header.
func (m *Manifest) FindAffectedKeys(keys KeyRange) KeyRange {
	for size := 0; m.HasElements && size < len(keys.Start); size++ {
		if keys.Start[size] == ReservedKeyPart[0] && keys.Overlaps(GetOwnedRange(keys.Start[:size])) {
			keys.Start = keys.Start[:size]
		}
	}
	return keys.ToUserKeys()
}
