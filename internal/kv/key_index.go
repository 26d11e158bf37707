package kv

import (
	"unsafe"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// location is an operation of the log: an index into its entries, and the offset for model.Entry.GetOperation.
type location struct{ index, offset int32 }

func (l location) getOperation(entries []model.Entry) model.Operation {
	return entries[l.index].GetOperation(int(l.offset))
}

func (l location) getVersion(entries []model.Entry) table.Version {
	return table.NewVersion(l.getOperation(entries), entries[l.index].Decree)
}

// isUserOperation reports whether an operation of entry is on a user's key.
func isUserOperation(entry *model.Entry, operation *model.Operation) bool {
	return entry.Kind != model.EntryTransaction || !operation.Type.IsOwned() && (operation.Type != model.TypeNone || model.IsUserKey(operation.Key))
}

// viewString returns the bytes of an entry, which are immutable, as a string.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// keyIndex maps users' keys to their newest operations among the entries before end.
type keyIndex struct {
	locations map[string]location
	end       int
	progress  IndexProgress
}

// extend adds entries within the budget of env, and reports whether the index covers them all.
func (x *keyIndex) extend(env *Environment, entries []model.Entry) bool {
	if x.end >= len(entries) {
		x.progress = IndexProgress{}
		return true
	}
	if x.locations == nil {
		x.locations = make(map[string]location)
	}
	return env.ExtendIndex(&x.progress, func(limit int) (count int, isCurrent bool) {
		for ; x.end < len(entries) && count < limit; x.end++ {
			entry := &entries[x.end]
			for offset, operation := range entry.Operations() {
				if count++; isUserOperation(entry, &operation) {
					x.locations[viewString(operation.Key)] = location{int32(x.end), int32(offset)}
				}
			}
		}
		return count, x.end == len(entries)
	})
}

// findVersion returns the newest state of key in entries, which the index covers.
func (x *keyIndex) findVersion(entries []model.Entry, key []byte) (version table.Version, isFound bool) {
	if x.end < len(entries) {
		panic("violated invariant: a lookup follows a complete ExtendKeyIndex")
	}
	if found, isFound := x.locations[string(key)]; isFound {
		return found.getVersion(entries), true
	}
	return table.Version{}, false
}

// ExtendKeyIndex must return true before each StartRead of a key and each FindLastWrite. Otherwise the caller continues with
// AwaitIndexBudget.
func (m *Machine) ExtendKeyIndex(includesUncommitted bool) bool {
	entries, committedCount := m.log.GetLogEntries()
	if !m.committed.extend(m.env, entries[:committedCount]) {
		return false
	}
	if !includesUncommitted {
		return true
	}
	if m.uncommitted.end <= committedCount {
		m.uncommitted = keyIndex{end: committedCount, progress: m.uncommitted.progress}
	}
	return m.uncommitted.extend(m.env, entries)
}

// findCommittedVersion returns the state of key after the committed entries, if one of them writes it.
func (m *Machine) findCommittedVersion(key []byte) (version table.Version, isFound bool) {
	entries, committedCount := m.log.GetLogEntries()
	return m.committed.findVersion(entries[:committedCount], key)
}

// findLoggedVersion is findCommittedVersion for all entries.
func (m *Machine) findLoggedVersion(key []byte) (version table.Version, isFound bool) {
	entries, committedCount := m.log.GetLogEntries()
	if committedCount < len(entries) {
		if version, isFound = m.uncommitted.findVersion(entries, key); isFound {
			return version, true
		}
	}
	return m.committed.findVersion(entries[:committedCount], key)
}
