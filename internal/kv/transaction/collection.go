package transaction

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The methods of this file need a key whose type is a collection's. For any other, reads find nothing and writes do nothing.

// change is the new state of one element.
type change struct {
	Element
	isDeleted bool
	// annotations is zero unless the value builds on an earlier entry's.
	annotations model.Annotations
}

// CreateCollection replaces the key by an empty collection without an expiry. The command must then call SetLength.
func (k *Key) CreateCollection(valueType model.ValueType) {
	t := k.transaction
	header := model.CollectionHeader{Incarnation: t.decree, LossMark: t.source.GetLossMark()}
	record := Record{Type: valueType}
	if t.mayPrecedeReplay() {
		if header.ClearedAt = t.decree; k.isLoaded && !k.isChanged && k.record.Type == model.TypeNone {
			header.ClearedAt, record.Inheritance.Expiry = k.record.Decree, k.record.Inheritance.Expiry
		}
		if k.record.Type == model.TypeNone && k.record.Inheritance.Value.HasFlag(model.AssignmentFollowsExpiry) {
			record.Inheritance.Value = model.NewAssignment(t.decree, model.AssignmentFollowsExpiry)
		}
	}
	k.replaceRecord(record)
	k.setHeader(header)
}

// isNew reports whether this run has created the collection, which then has no stored element.
func (k *Key) isNew() bool { return k.header.Incarnation == k.transaction.decree }

// openCollection reports whether the key is a collection that the transaction may use.
func (k *Key) openCollection() bool {
	t := k.transaction
	if !k.GetType().IsCollection() || t.err != nil || !k.isUnchecked && k.refuseImporting() {
		return false
	}
	if mark := t.source.GetLossMark(); k.header.LossMark != mark && !k.isUnchecked {
		if !t.source.IsComplete(k.collection, k.header.Checksum) {
			t.Fail(fmt.Errorf("%w %q; read the rest with SALVOR.REMAINING, and keep it with SALVOR.ACCEPT or delete the key", ErrIncomplete, k.name))
			return false
		}
		k.header.LossMark = mark
	}
	return true
}

// GetLength returns what SetLength has stored.
func (k *Key) GetLength() int64 {
	if !k.openCollection() {
		return 0
	}
	return k.header.Length
}

// SetLength stores the number of fields, items or members. With 0 it deletes the key, whose elements then need no deletes.
func (k *Key) SetLength(length int64) {
	switch {
	case !k.openCollection():
	case length <= 0:
		k.deleteEmptyCollection()
	case length != k.header.Length:
		if length < k.header.Length {
			k.noteRemoval()
		}
		k.header.Length, k.isChanged = length, true
	}
}

// GetHead returns what SetHead has stored, or 0.
func (k *Key) GetHead() int64 {
	if !k.openCollection() {
		return 0
	}
	return k.header.Head
}

// SetHead stores the position of a list's first item.
func (k *Key) SetHead(head int64) {
	if k.openCollection() && head != k.header.Head {
		k.header.Head, k.isChanged = head, true
	}
}

// SetEnd states that no element has name or a higher one. The later ranges of the run then pass none of the deletes from there on.
func (k *Key) SetEnd(name []byte) {
	if k.openCollection() {
		k.end = k.transaction.copyBytes(name)
	}
}

func (k *Key) findChange(name []byte) int {
	return k.byName.findName(name, len(k.changes), func(index int) []byte { return k.changes[index].Name })
}

// GetElement returns the value of the element name.
func (k *Key) GetElement(name []byte) (value []byte, isFound bool) {
	if !k.openCollection() {
		return nil, false
	}
	if index := k.findChange(name); index >= 0 {
		value, isFound = k.changes[index].Value, !k.changes[index].isDeleted
	} else if !k.isNew() {
		value, isFound = k.transaction.source.FindElement(k.collection, name)
	}
	k.transaction.CountRead(1, len(value))
	return value, isFound
}

// InsertElement adds an element that the caller knows to be absent. Like ReplaceElement and DeleteElement, it reads no element, and
// relies on that knowledge for the header's checksum.
func (k *Key) InsertElement(name, value []byte) {
	if k.addChange(name, value, false) {
		k.header.Checksum += model.HashElement(k.record.Type, name, value)
	}
}

// ReplaceElement changes the value of an element that the caller knows to exist. The key is no list.
func (k *Key) ReplaceElement(name, value []byte) { k.addChange(name, value, false) }

// DeleteElement removes an element that the caller knows to exist. The key is no list.
func (k *Key) DeleteElement(name []byte) { k.DeleteItem(name, nil) }

// DeleteItem is DeleteElement for an item of a list, which has value.
func (k *Key) DeleteItem(name, value []byte) {
	if k.addChange(name, nil, true) {
		if k.record.Type == model.TypeList { // Only a list without this flag has never used a position twice.
			k.noteRemoval()
		}
		k.header.Checksum -= model.HashElement(k.record.Type, name, value)
	}
}

// ConfirmElement records an assignment or a removal that finds the element name already in its new state.
func (k *Key) ConfirmElement(name []byte) {
	switch {
	case !k.transaction.mayPrecedeReplay():
	case k.GetType() == model.TypeNone:
		k.deleteEmptyCollection()
	default:
		value, isFound := k.GetElement(name)
		if k.addChange(name, value, !isFound) && !isFound {
			k.noteRemoval()
		}
	}
}

func (k *Key) addChange(name, value []byte, isDeleted bool) bool {
	t := k.transaction
	if len(name) > model.MaxElementNameSize || len(value) > model.MaxValueSize {
		t.Fail(fmt.Errorf("a field or member has at most %d bytes, and a value at most %d", model.MaxKeySize, model.MaxValueSize))
	}
	if !k.openCollection() {
		return false
	}
	if !isDeleted && string(name) >= string(k.end) {
		k.end = nil
	}
	if index := k.findChange(name); index >= 0 {
		k.changes[index].Value, k.changes[index].isDeleted, k.changes[index].annotations = t.copyBytes(value), isDeleted, model.Annotations{}
	} else if t.changedKeySize += len(k.collection.Prefix) + len(name); t.changedKeySize > model.MaxTransactionEntrySize {
		t.Fail(ErrWriteLimit)
	} else {
		k.changes = append(k.changes, change{Element{t.copyBytes(name), t.copyBytes(value)}, isDeleted, model.Annotations{}})
	}
	k.isChanged = true
	return true
}

// ListElements returns the selected elements in the order of their names. The caller may change the slice, but not the bytes.
func (k *Key) ListElements(selected Range) []Element {
	if k.end != nil && (selected.End == nil || string(k.end) < string(selected.End)) {
		selected.End = k.end
	}
	if !k.openCollection() || selected.End != nil && string(selected.Start) >= string(selected.End) {
		return nil
	}
	return k.listElements(selected)
}

func (k *Key) listElements(selected Range) (elements []Element) {
	t := k.transaction
	if remainingCount := model.MaxTransactionReadCount - t.readCount; selected.Limit <= 0 || selected.Limit > remainingCount {
		selected.Limit = remainingCount + 1
	}
	changed, deletedCount := k.listChanges(&selected)
	stored := selected
	stored.Limit += len(changed) + deletedCount
	if !k.isNew() {
		elements = t.source.ListElements(k.collection, stored)
	}
	if stored.Limit > selected.Limit {
		elements = k.applyChanges(elements, changed, &selected)
	}
	size := 0
	for _, element := range elements {
		size += len(element.Name) + len(element.Value)
	}
	if t.CountRead(len(elements)+deletedCount/deletesPerRead, size); t.err != nil {
		return nil
	}
	return elements
}

// ReadUnchecked calls read, which may list the elements of an incomplete collection, and must not write.
func (k *Key) ReadUnchecked(read func()) {
	k.isUnchecked = true
	read()
	k.isUnchecked = false
}

// AcceptLoss makes an incomplete collection usable again, and returns its remaining elements in order. The command must then restore the
// invariants of the type, and call SetLength. For any other key it does nothing, and returns false.
func (k *Key) AcceptLoss() (elements []Element, wasIncomplete bool) {
	t := k.transaction
	if !k.GetType().IsCollection() || t.err != nil || k.refuseImporting() || k.header.LossMark == t.source.GetLossMark() || t.source.IsComplete(k.collection, k.header.Checksum) {
		return nil, false
	}
	elements = k.listElements(Range{})
	k.header.Checksum, k.header.LossMark, k.isChanged = 0, t.source.GetLossMark(), true
	for _, element := range elements {
		k.header.Checksum += model.HashElement(k.record.Type, element.Name, element.Value)
	}
	return elements, true
}
