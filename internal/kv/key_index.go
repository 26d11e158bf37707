package kv

import (
	"unsafe"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// keyIndex maps keys to their newest entries among those before end.
type keyIndex struct {
	// positions holds indexes into the log's entries.
	positions map[string]int
	end       int
}

// findEntry extends the index to all of entries, and returns the newest one of key, or nil.
func (x *keyIndex) findEntry(entries []model.Entry, key []byte) *model.Entry {
	if x.positions == nil {
		x.positions = make(map[string]int)
	}
	for ; x.end < len(entries); x.end++ {
		if entry := &entries[x.end]; entry.IsWrite() {
			x.positions[unsafe.String(unsafe.SliceData(entry.Key), len(entry.Key))] = x.end // Keys are immutable.
		}
	}
	if position, found := x.positions[string(key)]; found {
		return &entries[position]
	}
	return nil
}

// findCommittedEntry returns the newest committed entry of key in the log, or nil.
func (m *Machine) findCommittedEntry(key []byte) *model.Entry {
	entries, committedCount := m.log.GetLogEntries()
	return m.committed.findEntry(entries[:committedCount], key)
}

// findNewestEntry returns the newest entry of key in the log, committed or not, or nil.
func (m *Machine) findNewestEntry(key []byte) *model.Entry {
	entries, committedCount := m.log.GetLogEntries()
	if m.uncommitted.end <= committedCount {
		m.uncommitted = keyIndex{end: committedCount}
	}
	if committedCount < len(entries) {
		if entry := m.uncommitted.findEntry(entries, key); entry != nil {
			return entry
		}
	}
	return m.committed.findEntry(entries[:committedCount], key)
}
