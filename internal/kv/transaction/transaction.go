// Package transaction is the view of a partition on which commands run. It performs no I/O, and buffers every write.
//
// A run is speculative: a Source that has not loaded a record returns it as absent, and its owner discards the run and repeats
// it later. So a command has no other side effect, and ends without a panic whatever the reads return.
package transaction

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Record is the state of a user's key. That of an absent or expired key has model.TypeNone.
type Record struct {
	Type      model.ValueType
	Value     []byte
	ExpiresAt model.ClusterTime
	// Decree is that of the key's last write, or an upper bound.
	Decree model.Decree
	// IsRemoved is set for an absent key whose delete or expired value is still stored.
	IsRemoved bool
	// Inheritance is what the key's next write stores, unless it assigns the value or the expiry.
	Inheritance model.Inheritance
	// SharedPrefix is that of a string, which a write keeps unless it assigns the value.
	SharedPrefix model.SharedPrefix
}

// Collection identifies the records of one collection.
type Collection struct {
	// Prefix is the result of model.AppendElementPrefix for Owner.
	Owner, Prefix []byte
	Incarnation   model.Decree
	Type          model.ValueType
}

// Element is one record of a collection.
type Element struct{ Name, Value []byte }

// Range selects the elements whose names are from Start up to, and not including, End. A nil End means no bound.
type Range struct {
	Start, End []byte
	// IsReversed selects descending order.
	IsReversed bool
	// Limit, unless it is 0, is the highest number of elements.
	Limit int
}

// Contains reports whether name is within the bounds of r.
func (r *Range) Contains(name []byte) bool {
	return string(r.Start) <= string(name) && (r.End == nil || string(name) < string(r.End))
}

// Source is the state before the transaction. It keeps no argument, and its results never change.
type Source interface {
	// CheckKey refuses a key that the source does not hold.
	CheckKey(key []byte) error
	FindRecord(key []byte) Record
	FindElement(collection Collection, name []byte) (value []byte, isFound bool)
	// FindElementAnnotations returns what the next write of an element inherits, unless it assigns the value, and the decree of its record.
	FindElementAnnotations(collection Collection, name []byte) (model.Annotations, model.Decree)
	ListElements(collection Collection, selected Range) []Element
	// GetLossMark returns the present value of model.CollectionHeader.LossMark.
	GetLossMark() uint64
	// GetFirstDecreeAfterLoss returns a decree from which on each write follows every approved loss.
	GetFirstDecreeAfterLoss() model.Decree
	// IsComplete reports whether the records of collection match checksum, which is that of its header.
	IsComplete(collection Collection, checksum uint64) bool
	// ComputeExpiry returns the expiry after milliseconds, which are positive.
	ComputeExpiry(milliseconds int64) model.ClusterTime
	// HasPassed reports whether a key with expiresAt is certainly absent.
	HasPassed(expiresAt model.ClusterTime) bool
	// GetTimeToLive returns the milliseconds until expiresAt, or 0.
	GetTimeToLive(expiresAt model.ClusterTime) int64
}

// ErrIncomplete is the failure of a transaction that uses a collection of which an approved loss has taken a part.
var ErrIncomplete = errors.New("an approved loss has taken a part of the collection")

// ErrReadLimit is the failure of a transaction that reads too much.
var ErrReadLimit = fmt.Errorf("a transaction reads at most %d elements and %d bytes; read the collection in pages",
	model.MaxTransactionReadCount, model.MaxTransactionReadSize)

// ErrWriteLimit is the failure of a transaction that writes too much.
var ErrWriteLimit = fmt.Errorf("the commands, written records and replies of a transaction take at most %d bytes", model.MaxTransactionEntrySize)

// maxBufferedSize bounds the bytes that a run writes, those that it overwrites included.
const maxBufferedSize = 4 * model.MaxTransactionEntrySize

// Transaction is one run of a list of commands.
type Transaction struct {
	// Seed is model.Transaction.Seed. Reset clears it.
	Seed uint64
	// KeepsDeleted makes an import omit the keys with Record.IsRemoved. Reset clears it.
	KeepsDeleted bool
	// ConfirmsExisting makes an import store each key that it skips, like Key.ConfirmCondition. Reset clears it.
	ConfirmsExisting bool
	source           Source
	// decree is that of the entry, if the run makes one.
	decree model.Decree
	keys   []*Key
	// spareKeys lets a run with many keys allocate them together.
	spareKeys []Key
	byName    nameIndex
	// request is the argument of ShareRequest, and arena holds the copies of other arguments.
	request             []byte
	arena               []byte
	readCount, readSize int
	// changedKeySize sums the table keys of the changed elements, so that a run ends as soon as its entry would be too large.
	changedKeySize int
	err            error
}

// maxRetainedSize and maxRetainedCount bound the buffers that Reset keeps.
const (
	maxRetainedSize  = 64 << 10
	maxRetainedCount = 64
)

// Reset starts a run on source, whose entry would get decree. It invalidates all results of the previous run.
func (t *Transaction) Reset(source Source, decree model.Decree) {
	if cap(t.arena) > maxRetainedSize || cap(t.keys) > maxRetainedCount {
		t.arena, t.keys = nil, nil
	}
	*t = Transaction{source: source, decree: decree, keys: t.keys[:0], arena: t.arena[:0]}
}

// ShareRequest lets the run refer to the bytes of request instead of copying them. They must not change until the next Reset.
func (t *Transaction) ShareRequest(request []byte) { t.request = request }

// Fail refuses the whole transaction, unless it has already failed. None of its commands takes effect.
func (t *Transaction) Fail(err error) {
	if t.err == nil {
		t.err = err
	}
}

// GetError returns the first failure. After it, every read finds nothing.
func (t *Transaction) GetError() error { return t.err }

// OpenKey returns the one handle of a user's key. It reads nothing. An invalid key fails the transaction.
func (t *Transaction) OpenKey(name []byte) *Key {
	count := len(t.keys)
	if index := t.byName.findName(name, count, func(index int) []byte { return t.keys[index].name }); index >= 0 {
		return t.keys[index]
	}
	if err := model.ValidateUserKey(name); err != nil {
		t.Fail(err)
	} else if err := t.source.CheckKey(name); err != nil {
		t.Fail(err)
	}
	if count < cap(t.keys) && t.keys[:count+1][count] != nil {
		t.keys = t.keys[:count+1]
	} else {
		if len(t.spareKeys) == 0 {
			t.spareKeys = make([]Key, 1+count/maxRetainedCount*maxRetainedCount)
		}
		t.keys, t.spareKeys = append(t.keys, &t.spareKeys[0]), t.spareKeys[1:]
	}
	key := t.keys[count]
	if cap(key.changes) > maxRetainedCount {
		key.changes = nil
	}
	*key = Key{transaction: t, name: t.copyBytes(name), changes: key.changes[:0]}
	return key
}

// mayPrecedeReplay reports whether the partition has had an approved loss. An assignment or a removal is then stored even if it changes
// nothing: that may be so only because an earlier write is lost, which a replay must not apply over it.
func (t *Transaction) mayPrecedeReplay() bool { return t.source.GetLossMark() != 0 }

// ComputeExpiry returns the expiry after milliseconds, which are positive.
func (t *Transaction) ComputeExpiry(milliseconds int64) model.ClusterTime {
	return t.source.ComputeExpiry(milliseconds)
}

// GetTimeToLive returns the milliseconds until expiresAt, or 0.
func (t *Transaction) GetTimeToLive(expiresAt model.ClusterTime) int64 {
	return t.source.GetTimeToLive(expiresAt)
}

func (t *Transaction) copyBytes(data []byte) []byte {
	if _, isShared := model.FindOffset(t.request, data); isShared {
		return slices.Clip(data)
	}
	start := len(t.arena)
	if start > maxBufferedSize {
		t.Fail(ErrWriteLimit)
		return data
	}
	t.arena = append(t.arena, data...)
	return t.takeArena(start)
}

// takeArena returns the bytes that have been appended to the arena since it had the length start.
func (t *Transaction) takeArena(start int) []byte { return t.arena[start:len(t.arena):len(t.arena)] }

// CountRead fails the transaction once it has read too many elements or bytes.
func (t *Transaction) CountRead(count, size int) {
	t.readCount, t.readSize = t.readCount+count, t.readSize+size
	if t.readCount > model.MaxTransactionReadCount || t.readSize > model.MaxTransactionReadSize {
		t.Fail(ErrReadLimit)
	}
}

// AppendChangedKeys appends the users' keys that the run has written to keys.
func (t *Transaction) AppendChangedKeys(keys [][]byte) [][]byte {
	for _, key := range t.keys {
		if key.isChanged {
			keys = append(keys, key.name)
		}
	}
	return keys
}

// VisitOperations calls visit with each put and delete of the run, which is valid only during the call. The operation on a user's
// key precedes those on its elements.
func (t *Transaction) VisitOperations(visit func(operation model.Operation, isUserKey bool)) {
	for _, key := range t.keys {
		if !key.isChanged {
			continue
		}
		start := len(t.arena)
		operation := model.Operation{Key: key.name, Value: key.record.Value, ExpiresAt: key.record.ExpiresAt, Type: key.record.Type}
		if operation.Inheritance, operation.SharedPrefix = key.record.Inheritance, key.record.SharedPrefix; operation.Type.IsCollection() {
			t.arena = key.header.Append(t.arena)
			operation.Value = t.takeArena(start)
		}
		visit(operation, true)
		for _, change := range key.changes {
			t.arena = append(append(t.arena[:start], key.collection.Prefix...), change.Name...)
			if !change.isDeleted {
				visit(model.Operation{Key: t.takeArena(start), Value: change.Value, Type: model.TypeElement, Annotations: change.annotations}, false)
			} else if !key.isNew() || t.mayPrecedeReplay() {
				visit(model.Operation{Key: t.takeArena(start), Annotations: change.annotations}, false)
			}
		}
	}
}

// maxLinearCount is the highest number of names that a nameIndex searches without a map.
const maxLinearCount = 8

// nameIndex finds a name in a list of unique names that only grows. It refers to their bytes, which must not change.
type nameIndex struct{ indexes map[string]int }

// findName returns the index of name among count names, or -1.
func (x *nameIndex) findName(name []byte, count int, getName func(int) []byte) int {
	if count <= maxLinearCount {
		for index := range count {
			if string(getName(index)) == string(name) {
				return index
			}
		}
		return -1
	}
	if x.indexes == nil {
		x.indexes = make(map[string]int)
	}
	for index := len(x.indexes); index < count; index++ {
		name := getName(index)
		x.indexes[unsafe.String(unsafe.SliceData(name), len(name))] = index
	}
	if index, isFound := x.indexes[string(name)]; isFound {
		return index
	}
	return -1
}
