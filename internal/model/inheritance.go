package model

import "cmp"

//msgp:ignore Assignment Inheritance

// Assignment identifies the write that has given a key or an element its value or its expiry. 0 stands for the write of the record
// that stores it.
type Assignment uint64

// The flags of an Assignment, which are its lowest bits.
const (
	assignmentIsEarlier Assignment = 1 << iota
	// AssignmentIsBound is set if the decree is only an upper bound.
	AssignmentIsBound
	// AssignmentIsModified is set once a later write has computed another value from the assigned one, or has been skipped because of it.
	// The value of a collection has it once an element has been removed, or an item replaced.
	AssignmentIsModified
	assignmentFlagCount = iota
)

// AssignmentIsRequired is the highest bit of the value of a string, once a write has been skipped only because its key exists.
const AssignmentIsRequired Assignment = 1 << 63

// AssignmentFollowsExpiry is a bit of the value of a key that may lack acknowledged writes because of its state from before a loss: its expiry has
// removed later writes or a string that they extend, or a write was skipped before it was emptied. Only an assignment or a delete of the whole key clears it.
const AssignmentFollowsExpiry Assignment = 1 << 62

// NewAssignment returns the assignment at decree.
func NewAssignment(decree Decree, flags Assignment) Assignment {
	return Assignment(decree)<<assignmentFlagCount | flags | assignmentIsEarlier
}

// GetDecree returns the decree of the write.
func (a Assignment) GetDecree() Decree {
	return Decree(a &^ (AssignmentIsRequired | AssignmentFollowsExpiry) >> assignmentFlagCount)
}

// HasFlag reports whether flag is set.
func (a Assignment) HasFlag(flag Assignment) bool { return a&flag != 0 }

// MayPrecedeLoss reports whether a is set, and may be below firstDecree, from which on each write follows every approved loss.
func (a Assignment) MayPrecedeLoss(firstDecree Decree) bool {
	return a != 0 && (a.GetDecree() < firstDecree || a.HasFlag(AssignmentIsBound))
}

// AddFlag returns a with flag, unless a is 0.
func (a Assignment) AddFlag(flag Assignment) Assignment {
	if a == 0 {
		return 0
	}
	return a | flag
}

// Inheritance names the earlier writes on which a record builds: an increment keeps a value and an expiry from before it, and so
// supersedes no lost write of either. It is zero before the partition's first approved loss.
type Inheritance struct{ Value, Expiry Assignment }

// EmptiedInheritance is that of the delete of a collection that has no element left. It replaces no lost write of other elements.
var EmptiedInheritance = Inheritance{Value: NewAssignment(0, AssignmentIsModified)}

// IsEmptied reports whether i is EmptiedInheritance, with or without AssignmentFollowsExpiry.
func (i Inheritance) IsEmptied() bool {
	i.Value &^= AssignmentFollowsExpiry
	return i == EmptiedInheritance
}

// Confirm returns what a record with i stores once a write has been skipped because of its state or, with needsAbsence, its existence. It returns
// false if the record, which has recordDecree, already keeps a replay from ignoring that write. Each write from firstDecree on follows every approved loss.
func (i Inheritance) Confirm(valueType ValueType, needsAbsence bool, recordDecree, firstDecree Decree) (confirmed Inheritance, isNeeded bool) {
	isConfirmed := cmp.Or(i.Expiry, i.Value).HasFlag(AssignmentIsModified) // An element has no expiry.
	switch confirmed = i; {
	case valueType == TypeString && needsAbsence:
		confirmed.Value, isConfirmed = i.Value.AddFlag(AssignmentIsRequired), i.Value.HasFlag(AssignmentIsRequired)
	case valueType.IsCollection():
		confirmed.Expiry = i.Expiry.AddFlag(AssignmentIsModified)
	default:
		confirmed = Inheritance{i.Value.AddFlag(AssignmentIsModified), i.Expiry.AddFlag(AssignmentIsModified)}
	}
	return confirmed, (!isConfirmed || recordDecree < firstDecree) && (i.Value.MayPrecedeLoss(firstDecree) || i.Expiry.MayPrecedeLoss(firstDecree))
}
