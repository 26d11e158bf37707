package model

import "encoding/binary"

//msgp:ignore Assignment Inheritance

// Assignment identifies the write that has given a key or an element its value or its expiry. 0 stands for the write of the record
// that stores it.
type Assignment uint64

// The flags of an Assignment, which are its lowest bits.
const (
	assignmentIsEarlier Assignment = 1 << iota
	// AssignmentIsBound is set if the decree is only an upper bound.
	AssignmentIsBound
	// AssignmentIsRemoval is set if the write has left nothing, so that the value has only the effects of later writes.
	AssignmentIsRemoval
	// AssignmentIsModified is set once a later write has computed another value from the assigned one.
	AssignmentIsModified
	assignmentFlagCount = iota
)

// NewAssignment returns the assignment at decree.
func NewAssignment(decree Decree, flags Assignment) Assignment {
	return Assignment(decree)<<assignmentFlagCount | flags | assignmentIsEarlier
}

// GetDecree returns the decree of the write.
func (a Assignment) GetDecree() Decree { return Decree(a >> assignmentFlagCount) }

// HasFlag reports whether flag is set.
func (a Assignment) HasFlag(flag Assignment) bool { return a&flag != 0 }

// AddFlag returns a with flag, unless a is 0.
func (a Assignment) AddFlag(flag Assignment) Assignment {
	if a == 0 {
		return 0
	}
	return a | flag
}

// Inheritance names the earlier writes on which a record builds: an increment keeps a value and an expiry from before it, and so
// supersedes no lost write of either. It is zero before the partition's first approved loss, and needs InheritanceVersion.
type Inheritance struct{ Value, Expiry Assignment }

// InheritanceFlag is set in the stored ValueType of an operation or a table record whose expiry is followed by an Inheritance.
const InheritanceFlag = 0x80

// AppendRecordPrefix appends the type, the expiry and any inheritance of a table record.
func (i Inheritance) AppendRecordPrefix(buffer []byte, valueType ValueType, expiresAt ClusterTime) []byte {
	return i.append(binary.AppendUvarint(append(buffer, i.encodeType(valueType)), uint64(expiresAt)))
}

func (i Inheritance) encodeType(valueType ValueType) byte {
	if i == (Inheritance{}) {
		return byte(valueType)
	}
	return byte(valueType) | InheritanceFlag
}

func (i Inheritance) append(buffer []byte) []byte {
	if i == (Inheritance{}) {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(i.Value)), uint64(i.Expiry))
}

// CutInheritance returns the Inheritance at the start of input. rest is nil if it is truncated.
func CutInheritance(input []byte) (inheritance Inheritance, rest []byte) {
	value, rest := cutNumber(input)
	expiry, rest := cutNumber(rest)
	return Inheritance{Assignment(value), Assignment(expiry)}, rest
}
