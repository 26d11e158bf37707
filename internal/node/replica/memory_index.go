package replica

import (
	"unsafe"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// memoryIndex is the memory table. Each part is extended only when a request needs it, so backups and partitions
// with only sets never pay for it.
type memoryIndex struct {
	// committed covers the committed entries, and uncommitted at least the others.
	committed, uncommitted keyIndex
	writes                 receiptIndex
}

// keyIndex maps keys to their newest entries among those before end.
type keyIndex struct {
	// positions holds indexes into the log's entries.
	positions map[string]int
	end       int
}

// findPosition extends the index to all of entries, and looks up key.
func (x *keyIndex) findPosition(entries []model.Entry, key []byte) (position int, found bool) {
	if x.positions == nil {
		x.positions = make(map[string]int)
	}
	for ; x.end < len(entries); x.end++ {
		if entry := &entries[x.end]; entry.IsWrite() {
			x.positions[unsafe.String(unsafe.SliceData(entry.Key), len(entry.Key))] = x.end // Keys are immutable.
		}
	}
	position, found = x.positions[string(key)]
	return position, found
}

// findCommittedEntry returns the newest committed entry of key in the log, or nil.
func (r *Replica) findCommittedEntry(key []byte) *model.Entry {
	if position, found := r.index.committed.findPosition(r.log.entries[:r.log.countThrough(r.committed)], key); found {
		return &r.log.entries[position]
	}
	return nil
}

// findNewestEntry returns the newest entry of key in the log, committed or not, or nil.
func (r *Replica) findNewestEntry(key []byte) *model.Entry {
	index, committedCount := &r.index.uncommitted, r.log.countThrough(r.committed)
	if index.end <= committedCount {
		*index = keyIndex{end: committedCount}
	}
	if committedCount < len(r.log.entries) {
		if position, found := index.findPosition(r.log.entries, key); found {
			return &r.log.entries[position]
		}
	}
	return r.findCommittedEntry(key)
}
