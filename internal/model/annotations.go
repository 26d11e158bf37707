package model

import "encoding/binary"

//msgp:ignore SharedPrefix Annotations

// SharedPrefix is 0 for a write of one user's key. For a transaction with several, it is 1 more than the size of their common prefix.
type SharedPrefix uint16

// NewSharedPrefix returns the SharedPrefix of keys, which may have repetitions.
func NewSharedPrefix(keys [][]byte) (prefix SharedPrefix) {
	for _, key := range keys {
		if first := keys[0]; string(key) != string(first) {
			size := 0
			for size < min(len(key), len(first)) && key[size] == first[size] {
				size++
			}
			prefix = prefix.Combine(SharedPrefix(size + 1))
		}
	}
	return prefix
}

// Combine returns the SharedPrefix that covers the keys of both p and other, which are of the same key.
func (p SharedPrefix) Combine(other SharedPrefix) SharedPrefix {
	if p == 0 || other == 0 {
		return max(p, other)
	}
	return min(p, other)
}

// Annotations is what an operation and its table record store only for a replay.
//
// Each part that is not zero sets a flag in the stored ValueType, and follows the expiry in uvarints.
type Annotations struct {
	Inheritance Inheritance
	// SharedPrefix bounds the other keys of the write, of which a checkpoint has no list, and those of the writes whose value it keeps or extends.
	SharedPrefix SharedPrefix
}

const (
	inheritanceFlag  = 0x80
	sharedPrefixFlag = 0x40
)

// IsZero reports whether a stores nothing.
func (a *Annotations) IsZero() bool { return *a == Annotations{} }

// EncodeType returns the stored form of valueType.
func (a *Annotations) EncodeType(valueType ValueType) byte {
	stored := byte(valueType)
	if a.Inheritance != (Inheritance{}) {
		stored |= inheritanceFlag
	}
	if a.SharedPrefix != 0 {
		stored |= sharedPrefixFlag
	}
	return stored
}

// DecodeType is the inverse of EncodeType.
func DecodeType(stored byte) ValueType {
	return ValueType(stored &^ (inheritanceFlag | sharedPrefixFlag))
}

// AppendNumbers appends the parts of a that are not zero.
func (a *Annotations) AppendNumbers(buffer []byte) []byte {
	if a.Inheritance != (Inheritance{}) {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(a.Inheritance.Value)), uint64(a.Inheritance.Expiry))
	}
	if a.SharedPrefix != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(a.SharedPrefix))
	}
	return buffer
}

// CutNumbers is the inverse of AppendNumbers for the zero a. storedType is the result of EncodeType. It returns nil if input is truncated.
func (a *Annotations) CutNumbers(storedType byte, input []byte) (rest []byte) {
	var value, expiry, prefix uint64
	if rest = input; storedType&inheritanceFlag != 0 {
		value, rest = cutNumber(rest)
		expiry, rest = cutNumber(rest)
	}
	if storedType&sharedPrefixFlag != 0 {
		prefix, rest = cutNumber(rest)
	}
	a.Inheritance, a.SharedPrefix = Inheritance{Assignment(value), Assignment(expiry)}, SharedPrefix(prefix)
	return rest
}
