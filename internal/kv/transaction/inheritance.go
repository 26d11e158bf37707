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
	if k.record.IsRemoved && k.record.Type == model.TypeNone && inheritance.Value != 0 && inheritance.Value.MayPrecedeLoss(k.transaction.source.GetFirstDecreeAfterLoss()) {
		inheritance.Value |= model.AssignmentFollowsExpiry // A merge turns an expired record into a delete.
	}
	prefix := k.record.SharedPrefix
	k.SetString(value, k.GetExpiry())
	k.SetInheritance(inheritance)
	k.record.SharedPrefix = prefix
}

// GetElementAnnotations returns what a write of the element name stores if it builds on its value. The key is absent, or a collection.
func (k *Key) GetElementAnnotations(name []byte) (annotations model.Annotations) {
	switch {
	case !k.openCollection():
		annotations.Inheritance.Value = k.record.Inheritance.Value
	case k.findChange(name) >= 0:
		annotations = k.changes[k.findChange(name)].annotations
	case !k.isNew():
		annotations, _ = k.transaction.source.FindElementAnnotations(k.collection, name)
	case k.transaction.mayPrecedeReplay():
		annotations.Inheritance.Value = model.NewAssignment(0, 0)
	}
	annotations.Inheritance.Value = annotations.Inheritance.Value.AddFlag(model.AssignmentIsModified)
	return annotations
}

// SetElementAnnotations follows a write of the element name that builds on its value. It takes the result of GetElementAnnotations before that write.
func (k *Key) SetElementAnnotations(name []byte, annotations model.Annotations) {
	if index := k.findChange(name); index >= 0 {
		k.changes[index].annotations = annotations
	}
}

// ConfirmCondition records that a write has been skipped because of the key's state or, with needsAbsence, its existence. That may be so only
// because an earlier write is lost, which a replay must then not apply without a review.
func (k *Key) ConfirmCondition(needsAbsence bool) {
	if !k.transaction.mayPrecedeReplay() {
		return
	}
	k.load()
	inheritance, isNeeded := k.record.Inheritance.Confirm(k.record.Type, needsAbsence, k.record.Decree, k.transaction.source.GetFirstDecreeAfterLoss())
	if isNeeded {
		k.record.Inheritance, k.isChanged = inheritance, true
	}
}

// ConfirmElementCondition is ConfirmCondition for the element name, which may be absent. The key is absent, or a collection.
func (k *Key) ConfirmElementCondition(name []byte) {
	t := k.transaction
	switch {
	case !t.mayPrecedeReplay():
	case k.GetType() == model.TypeNone:
		k.ConfirmCondition(false)
	case k.openCollection() && k.findChange(name) < 0:
		annotations, decree := t.source.FindElementAnnotations(k.collection, name)
		inheritance, isNeeded := annotations.Inheritance.Confirm(model.TypeElement, false, decree, t.source.GetFirstDecreeAfterLoss())
		if !isNeeded {
			return
		}
		value, isFound := k.GetElement(name)
		if annotations.Inheritance = inheritance; !isFound {
			annotations.Inheritance.Expiry = inheritance.Value // table.Version.GetAssignments reads that of a delete.
		}
		k.addChange(name, value, !isFound)
		k.SetElementAnnotations(name, annotations)
	}
}

// noteRemoval records that a write has removed an element of the collection, or would have but for a lost write.
func (k *Key) noteRemoval() {
	k.record.Inheritance.Value = k.record.Inheritance.Value.AddFlag(model.AssignmentIsModified)
}

// deleteEmptyCollection is Delete for a key that has no element left. That is no assignment, since lost writes may have added further ones.
func (k *Key) deleteEmptyCollection() {
	inheritance := k.GetInheritance()
	hasInheritance := inheritance != model.Inheritance{} || k.transaction.mayPrecedeReplay() && k.GetType() != model.TypeNone
	if k.Delete(); hasInheritance {
		k.record.Inheritance = model.EmptiedInheritance
		if inheritance.Value.HasFlag(model.AssignmentFollowsExpiry) || inheritance.Expiry.HasFlag(model.AssignmentIsModified) {
			k.record.Inheritance.Value |= model.AssignmentFollowsExpiry
		}
	}
}
