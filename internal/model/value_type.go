package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

//msgp:ignore ValueType CollectionHeader

// ValueType tells what a table key holds.
type ValueType uint8

// Value types. A record of a collection's type is its CollectionHeader.
const (
	TypeNone ValueType = iota
	TypeString
	TypeHash
	TypeList
	TypeSet
	TypeSortedSet
	// TypeElement is one record of a collection.
	TypeElement
	// TypeOutcome is the result of a transaction that has an idempotency ID.
	TypeOutcome
)

var valueTypeNames = []string{"none", "string", "hash", "list", "set", "zset", "element", "outcome"}

// String returns the name that Redis gives the type.
func (t ValueType) String() string {
	if int(t) >= len(valueTypeNames) {
		return fmt.Sprintf("ValueType(%d)", t)
	}
	return valueTypeNames[t]
}

// ParseValueType is the inverse of String for the types of users' keys. It returns TypeNone for any other name.
func ParseValueType(name string) ValueType {
	return ValueType(max(0, slices.Index(valueTypeNames[:TypeElement], name)))
}

// IsCollection reports whether a key of the type has elements.
func (t ValueType) IsCollection() bool { return TypeHash <= t && t <= TypeSortedSet }

// IsOwned reports whether a record of the type belongs to another key.
func (t ValueType) IsOwned() bool { return t >= TypeElement }

// CollectionHeader is the value of a collection's key. Each entry that changes an element also writes the header.
type CollectionHeader struct {
	// Incarnation is the decree that created the collection.
	Incarnation Decree
	// Length is the number of fields, items or members. Head is the position of a list's first item.
	Length, Head int64
	// Checksum is the sum of HashElement over the collection's records.
	Checksum uint64
	// LossMark identifies the partition's approved losses at the last time that the records were known to match Checksum.
	LossMark uint64
	// ClearedAt is the decree of the last write that removed the key before Incarnation, or an upper bound. It is 0 in a collection
	// that precedes the partition's first approved loss, and is then not encoded.
	ClearedAt Decree
	// ImportTag identifies the next part of a collection that an import has not finished. Otherwise it is 0, and not encoded.
	ImportTag uint64
}

// HashElementName returns the hash of an element's name.
func HashElementName(name []byte) uint64 { return xxh3.Hash(name) }

// HashElement returns the term of one record in CollectionHeader.Checksum. That of a list covers the value, because items move between names.
func HashElement(collectionType ValueType, name, value []byte) uint64 {
	if collectionType == TypeList {
		return xxh3.HashSeed(value, HashElementName(name))
	}
	return HashElementName(name)
}

// Append appends the encoding of h to buffer.
func (h *CollectionHeader) Append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, h.Checksum)
	for _, field := range [...]int64{int64(h.Incarnation), h.Length, h.Head, int64(h.LossMark)} {
		buffer = binary.AppendVarint(buffer, field)
	}
	if h.ClearedAt != 0 || h.ImportTag != 0 {
		buffer = binary.AppendVarint(buffer, int64(h.ClearedAt))
	}
	if h.ImportTag != 0 {
		buffer = binary.AppendVarint(buffer, int64(h.ImportTag))
	}
	return buffer
}

var errInvalidHeader = errors.New("a collection's header is truncated")

// DecodeCollectionHeader is the inverse of Append.
func DecodeCollectionHeader(data []byte) (CollectionHeader, error) {
	const checksumSize, requiredFieldCount = 8, 4
	if len(data) < checksumSize {
		return CollectionHeader{}, errInvalidHeader
	}
	var fields [6]int64
	for index, offset := 0, checksumSize; index < requiredFieldCount || index < len(fields) && offset < len(data); index++ {
		value, size := binary.Varint(data[offset:])
		if size <= 0 {
			return CollectionHeader{}, errInvalidHeader
		}
		fields[index], offset = value, offset+size
	}
	return CollectionHeader{Decree(fields[0]), fields[1], fields[2], binary.LittleEndian.Uint64(data), uint64(fields[3]), Decree(fields[4]), uint64(fields[5])}, nil
}

// GetIncarnation returns the incarnation of a collection's header, or 0 for any other value.
func GetIncarnation(valueType ValueType, value []byte) Decree {
	if !valueType.IsCollection() {
		return 0
	}
	header, _ := DecodeCollectionHeader(value)
	return header.Incarnation
}
