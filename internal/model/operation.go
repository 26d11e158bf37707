package model

import (
	"encoding/binary"
	"errors"
	"iter"
	"unsafe"
)

//msgp:ignore Operation

// The Key of an EntryTransaction lists the users' keys that it writes, so a log that has lost the Value still names them. Its
// Value is the encoded Transaction, followed by the operations. Each byte string has its length before it, and each number is a uvarint.
//
//	+----------+-----+--------+---+-------+     +----------+-----+--------+------------+--------+
//	| Type (1) | Key | expiry | 0 | Value |  or | Type (1) | Key | expiry | offset + 1 | length |
//	+----------+-----+--------+---+-------+     +----------+-----+--------+------------+--------+
//
// The second form has a value that is a part of the encoded Transaction. The operations on elements follow that on their header.
// Any Annotations follow the expiry.

// Operation is the new state of one table key. With TypeNone it is a delete.
type Operation struct {
	Key, Value []byte
	ExpiresAt  ClusterTime
	Type       ValueType
	Annotations
}

var errInvalidOperations = errors.New("its keys or operations are truncated, or have an unknown type")

// AppendSized appends the length of data, and data.
func AppendSized(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// cutSized is the inverse of AppendSized.
func cutSized(input []byte) (data, rest []byte, isValid bool) {
	length, size := binary.Uvarint(input)
	if size <= 0 || length > uint64(len(input)-size) {
		return nil, nil, false
	}
	end := size + int(length)
	return input[size:end:end], input[end:], true
}

// FindOffset returns the offset of part in whole, if it is a slice of whole that is not empty.
func FindOffset(whole, part []byte) (offset int, isFound bool) {
	distance := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole)))
	return int(distance), len(part) > 0 && len(part) <= len(whole) && distance <= uintptr(len(whole)-len(part))
}

// Append appends the encoding of o to buffer, for an entry with the encoded transaction request.
func (o *Operation) Append(buffer, request []byte) []byte {
	buffer = o.AppendNumbers(binary.AppendUvarint(AppendSized(append(buffer, o.EncodeType(o.Type)), o.Key), uint64(o.ExpiresAt)))
	if offset, isShared := FindOffset(request, o.Value); isShared {
		return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(offset)+1), uint64(len(o.Value)))
	}
	return AppendSized(append(buffer, 0), o.Value)
}

// cutNumber returns a nil rest unless input starts with a uvarint.
func cutNumber(input []byte) (number uint64, rest []byte) {
	number, size := binary.Uvarint(input)
	if size <= 0 {
		return 0, nil
	}
	return number, input[size:]
}

func cutOperation(input, request []byte) (operation Operation, rest []byte, isValid bool) {
	if len(input) == 0 || DecodeType(input[0]) > TypeOutcome {
		return Operation{}, nil, false
	}
	operation.Type = DecodeType(input[0])
	operation.Key, rest, _ = cutSized(input[1:])
	expiresAt, rest := cutNumber(rest)
	start, rest := cutNumber(operation.CutNumbers(input[0], rest))
	if operation.ExpiresAt = ClusterTime(expiresAt); start == 0 {
		operation.Value, rest, isValid = cutSized(rest)
		return operation, rest, isValid
	}
	length, rest := cutNumber(rest)
	if start--; rest == nil || start > uint64(len(request)) || length > uint64(len(request))-start {
		return Operation{}, nil, false
	}
	operation.Value = request[start : start+length : start+length]
	return operation, rest, true
}

// IterateOperations yields the operations that Operation.Append has encoded without a request, and then an error if records is malformed.
func IterateOperations(records []byte) iter.Seq2[Operation, error] {
	return func(yield func(Operation, error) bool) {
		for len(records) > 0 {
			operation, rest, isValid := cutOperation(records, nil)
			if !isValid {
				yield(Operation{}, errInvalidOperations)
				return
			}
			if records = rest; !yield(operation, nil) {
				return
			}
		}
	}
}

// GetOperation returns the operation of a write at offset, which Operations has yielded.
func (e *Entry) GetOperation(offset int) Operation {
	switch e.Kind {
	case EntrySet:
		return Operation{Key: e.Key, Value: e.Value, ExpiresAt: e.ExpiresAt, Type: TypeString}
	case EntryDelete:
		return Operation{Key: e.Key}
	default:
		request, _, _ := cutSized(e.Value)
		operation, _, _ := cutOperation(e.Value[offset:], request)
		return operation
	}
}

// Operations yields the effect of an entry of any kind, with offsets for GetOperation. No two operations have the same key.
func (e *Entry) Operations() iter.Seq2[int, Operation] {
	return func(yield func(int, Operation) bool) {
		if e.Kind != EntryTransaction {
			_ = e.IsWrite() && yield(0, e.GetOperation(0))
			return
		}
		for request, input, _ := cutSized(e.Value); ; {
			operation, rest, isValid := cutOperation(input, request)
			if !isValid || !yield(len(e.Value)-len(input), operation) {
				return
			}
			input = rest
		}
	}
}

// UserKeys yields the users' keys that an entry of any kind writes. It needs no Value.
func (e *Entry) UserKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if e.Kind != EntryTransaction {
			_ = e.IsWrite() && yield(e.Key)
			return
		}
		for key, rest, isValid := cutSized(e.Key); isValid && yield(key); {
			key, rest, isValid = cutSized(rest)
		}
	}
}

// DecodeTransaction returns the request of an EntryTransaction. It has no commands if the entry is made by NewOperationEntry.
func (e *Entry) DecodeTransaction() (*Transaction, error) {
	transaction := &Transaction{}
	if encoded, _, _ := cutSized(e.Value); len(encoded) > 0 {
		return transaction, Decode(encoded, transaction)
	}
	return transaction, nil
}

// IsPlainWrite reports whether the entry is a set or a delete, or a set that NewOperationEntry has made a transaction.
func (e *Entry) IsPlainWrite() bool {
	if e.Kind != EntryTransaction {
		return e.IsWrite()
	}
	request, _, isValid := cutSized(e.Value)
	return isValid && len(request) == 0 && e.GetOperation(1).Type == TypeString
}

// NewOperationEntry returns an entry without a position whose only effect is operation. It is a plain set or delete if that can
// express it, and otherwise has a copy of the operation's bytes.
func NewOperationEntry(operation Operation) Entry {
	switch {
	case operation.Type == TypeNone && operation.IsZero():
		return Entry{Kind: EntryDelete, Key: operation.Key}
	case operation.Type == TypeString && operation.IsZero():
		return Entry{Kind: EntrySet, Key: operation.Key, Value: operation.Value, ExpiresAt: operation.ExpiresAt}
	default:
		return Entry{Kind: EntryTransaction, Key: AppendSized(nil, GetOwner(operation.Key)), Value: operation.Append(AppendSized(nil, nil), nil)}
	}
}

// RewriteOperations returns entries with the effect that rewrite leaves: it may change each operation, or return false to omit it. A
// transaction becomes one entry for each operation, all with its position, so the result serves only to write tables.
func RewriteOperations(entries []Entry, rewrite func(*Operation, Decree) bool) []Entry {
	result := make([]Entry, 0, len(entries))
	for index := range entries {
		entry := &entries[index]
		if !entry.IsWrite() {
			result = append(result, *entry)
		}
		for _, operation := range entry.Operations() {
			if rewrite(&operation, entry.Decree) {
				single := NewOperationEntry(operation)
				single.Ballot, single.Decree, single.Digest, single.Time = entry.Ballot, entry.Decree, entry.Digest, entry.Time
				result = append(result, single)
			}
		}
	}
	return result
}

// validateOperations checks the encoding of an EntryTransaction. A damaged one has no Value.
func (e *Entry) validateOperations() error {
	isValid := true
	for rest := e.Key; isValid && len(rest) > 0; {
		_, rest, isValid = cutSized(rest)
	}
	var request []byte
	rest := e.Value
	if isValid && len(rest) > 0 {
		request, rest, isValid = cutSized(rest)
	}
	for isValid && len(rest) > 0 {
		_, rest, isValid = cutOperation(rest, request)
	}
	if !isValid {
		return errInvalidOperations
	}
	return nil
}
