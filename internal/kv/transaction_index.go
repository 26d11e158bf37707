package kv

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxUnsortedCount is the number of a collection's operations that a lookup searches without sorting them.
const maxUnsortedCount = 8

// maxIndexedCount bounds the operations of the log that one run indexes and sorts, so that a long log takes several iterations of the event loop.
const maxIndexedCount = 1 << 15

// MaxLoggedOperationCount is the number of operations above which a log needs a flush, whatever its size. The next primary indexes
// them, in about 3 µs each, before it runs a transaction.
const MaxLoggedOperationCount = 1 << 18

// transactionIndex has the state of each table key that the entries before end write, committed or not. An entry costs one map operation
// for each user's key, and a collection that is only appended to is never sorted.
type transactionIndex struct {
	// indexes maps users' keys to indexes into keys.
	indexes  map[string]int32
	keys     []loggedKey
	links    []elementLink
	outcomes map[string]location
	end      int
	// indexedCount counts the operations of the present run. isBehind is set once that has left some for the next run, and is therefore void.
	indexedCount int
	isBehind     bool
	// previousKeyCount is the length that keys had before the last reset.
	previousKeyCount int
}

// loggedKey is the newest operation on a user's key, and the operations on the elements of its newest incarnation.
type loggedKey struct {
	newest      location
	incarnation model.Decree
	// lastLink starts a list of unsortedCount operations, newest first. They follow those of sorted.
	lastLink, unsortedCount int32
	sorted                  *sortedElements
}

// elementLink is one operation of a list. previous is an index into transactionIndex.links.
type elementLink struct {
	location
	previous int32
}

// sortedElements maps the names of elements to their newest operations.
type sortedElements struct {
	puts    btree.Map[string, location]
	deletes map[string]location
}

// collectNames returns a copy of the names, which a worker may read. The receiver may be nil.
func (s *sortedElements) collectNames() map[string]bool {
	names := map[string]bool{}
	if s != nil {
		for name := range s.deletes {
			names[name] = true
		}
		s.puts.Scan(func(name string, _ location) bool {
			names[name] = true
			return true
		})
	}
	return names
}

// HasLongLog reports whether the last transaction has found over MaxLoggedOperationCount keys and operations on elements in the log.
func (m *Machine) HasLongLog() bool {
	return len(m.transactions.keys)+len(m.transactions.links) > MaxLoggedOperationCount
}

func (x *transactionIndex) reset() { *x = transactionIndex{previousKeyCount: len(x.keys)} }

// extend starts a run, and adds the entries from end on. The results of findKey are invalid afterwards.
func (x *transactionIndex) extend(entries []model.Entry) {
	if x.indexes == nil {
		x.indexes, x.keys, x.outcomes = make(map[string]int32, x.previousKeyCount), make([]loggedKey, 0, x.previousKeyCount), make(map[string]location)
	}
	for x.indexedCount = 0; x.end < len(entries) && x.indexedCount < maxIndexedCount; x.end++ {
		var owner *loggedKey
		entry := &entries[x.end]
		for offset, operation := range entry.Operations() {
			x.indexedCount++
			switch current := (location{int32(x.end), int32(offset)}); {
			case operation.Type == model.TypeOutcome:
				x.outcomes[viewString(operation.Key)] = current
			case isUserOperation(entry, &operation):
				owner = x.addKey(&operation, current)
			default: // An element follows its header.
				x.links = append(x.links, elementLink{current, owner.lastLink})
				owner.lastLink, owner.unsortedCount = int32(len(x.links)-1), owner.unsortedCount+1
			}
		}
	}
	x.isBehind = x.end < len(entries)
}

func (x *transactionIndex) addKey(operation *model.Operation, newest location) *loggedKey {
	index, isKnown := x.indexes[viewString(operation.Key)]
	if !isKnown {
		index, x.keys = int32(len(x.keys)), append(x.keys, loggedKey{})
		x.indexes[viewString(operation.Key)] = index
	}
	key := &x.keys[index]
	if incarnation := model.GetIncarnation(operation.Type, operation.Value); incarnation != key.incarnation {
		*key = loggedKey{incarnation: incarnation}
	}
	key.newest = newest
	return key
}

// findKey returns nil unless an entry writes the user's key.
func (x *transactionIndex) findKey(key []byte) *loggedKey {
	if index, isFound := x.indexes[string(key)]; isFound {
		return &x.keys[index]
	}
	return nil
}

// findElement returns the newest operation on the element name of collection, which is its owner's newest.
func (x *transactionIndex) findElement(entries []model.Entry, collection transaction.Collection, name []byte) (found location, isFound bool) {
	key := x.findKey(collection.Owner)
	if key == nil {
		return location{}, false
	}
	if key.unsortedCount > maxUnsortedCount {
		if x.sortElements(entries, collection); x.isBehind {
			return location{}, false
		}
	}
	for link, count := key.lastLink, key.unsortedCount; count > 0; link, count = x.links[link].previous, count-1 {
		if found = x.links[link].location; bytes.Equal(found.getOperation(entries).Key[len(collection.Prefix):], name) {
			return found, true
		}
	}
	return key.sorted.findLocation(name)
}

// sortElements returns all operations on the elements of collection, which is its owner's newest, or nil. It may set isBehind instead.
func (x *transactionIndex) sortElements(entries []model.Entry, collection transaction.Collection) *sortedElements {
	key := x.findKey(collection.Owner)
	if key == nil || x.isBehind {
		return nil
	}
	if key.sorted == nil && key.unsortedCount > 0 {
		key.sorted = &sortedElements{}
	}
	unsorted := make([]location, min(int(key.unsortedCount), max(maxIndexedCount-x.indexedCount, 0)))
	for link, index := key.lastLink, int(key.unsortedCount)-1; index >= 0; link, index = x.links[link].previous, index-1 {
		if index < len(unsorted) {
			unsorted[index] = x.links[link].location
		}
	}
	key.unsortedCount -= int32(len(unsorted))
	x.indexedCount, x.isBehind = x.indexedCount+len(unsorted), key.unsortedCount > 0
	for _, next := range unsorted {
		operation := next.getOperation(entries)
		key.sorted.addOperation(viewString(operation.Key[len(collection.Prefix):]), next, operation.Type == model.TypeNone)
	}
	return key.sorted
}

func (s *sortedElements) addOperation(name string, next location, isDelete bool) {
	if !isDelete {
		s.puts.Set(name, next)
		delete(s.deletes, name)
		return
	}
	if s.puts.Delete(name); s.deletes == nil {
		s.deletes = make(map[string]location)
	}
	s.deletes[name] = next
}

// findLocation returns the newest operation on name. The receiver may be nil.
func (s *sortedElements) findLocation(name []byte) (found location, isFound bool) {
	if s == nil {
		return location{}, false
	}
	if found, isFound = s.puts.Get(viewString(name)); !isFound {
		found, isFound = s.deletes[string(name)]
	}
	return found, isFound
}

// listElements returns the first selected.Limit elements of selected that the log puts. The receiver may be nil.
func (s *sortedElements) listElements(entries []model.Entry, selected *transaction.Range) (elements []transaction.Element) {
	const maxPreallocatedCount = 256 // The range may end long before the limit.
	visit := func(name string, next location) bool {
		if selected.End != nil && name >= string(selected.End) {
			return selected.IsReversed // Descend starts at End.
		} else if name < string(selected.Start) {
			return false
		}
		if elements == nil {
			elements = make([]transaction.Element, 0, min(selected.Limit, s.puts.Len(), maxPreallocatedCount))
		}
		operation := next.getOperation(entries)
		elements = append(elements, transaction.Element{Name: operation.Key[len(operation.Key)-len(name):], Value: operation.Value})
		return len(elements) < selected.Limit
	}
	switch {
	case s == nil:
	case !selected.IsReversed:
		s.puts.Ascend(viewString(selected.Start), visit)
	case selected.End == nil:
		s.puts.Reverse(visit)
	default:
		s.puts.Descend(viewString(selected.End), visit)
	}
	return elements
}
