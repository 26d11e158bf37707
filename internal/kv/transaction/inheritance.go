package transaction

import "github.com/pinecrest-freight/salvor/internal/model"

// A write of a value or of an expiry is an assignment. A command that computes it from the present one must say so with these methods,
// or a replay takes it for a write that has superseded a lost assignment.

// GetInheritance returns what the key's record would store if the run ended now, and had written it.
func (k *Key) GetInheritance() model.Inheritance {
	k.load()
	return k.record.Inheritance
}

// SetInheritance restores an earlier result of GetInheritance, or a part of it, after a write of the key.
func (k *Key) SetInheritance(inheritance model.Inheritance) {
	if k.isChanged && k.record.Type != model.TypeNone {
		k.record.Inheritance = inheritance
	}
}

// UpdateString is SetString for a value that builds on the present one. It keeps the expiry.
func (k *Key) UpdateString(value []byte) {
	inheritance := k.GetInheritance()
	inheritance.Value = inheritance.Value.AddFlag(model.AssignmentIsModified)
	k.SetString(value, k.GetExpiry())
	k.SetInheritance(inheritance)
}

// GetElementAssignment returns the last assignment of the element name. The key is absent, or a collection.
func (k *Key) GetElementAssignment(name []byte) model.Assignment {
	switch {
	case !k.transaction.mayPrecedeReplay():
		return 0
	case !k.openCollection():
		return k.record.Inheritance.Value
	case k.findChange(name) >= 0:
		return k.changes[k.findChange(name)].assignment
	case k.isNew():
		return model.NewAssignment(0, model.AssignmentIsRemoval)
	default:
		return k.transaction.source.FindElementAssignment(k.collection, name)
	}
}

// SetElementAssignment follows a write of the element name that builds on its value. It takes the result of GetElementAssignment before that write.
func (k *Key) SetElementAssignment(name []byte, assignment model.Assignment) {
	if index := k.findChange(name); index >= 0 {
		k.changes[index].assignment = assignment.AddFlag(model.AssignmentIsModified)
	}
}
