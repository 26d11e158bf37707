package confirmation

import (
	"sort"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// maxTailSize bounds the memory of the unconfirmed entries. A snapshot confirms those that exceed it.
	maxTailSize = 64 << 20
	// entryOverhead approximates the memory of an entry besides its command.
	entryOverhead = 128
)

// Tail is the committed entries that a member does not know to be confirmed. Followers keep it too, for their election.
type Tail struct {
	// confirmed is zero, or in the epoch of committed.
	confirmed, committed model.Revision
	// entries is consecutive, and ends at committed.
	entries []model.HeldEntry
	size    int
}

// NewTail returns the tail of a member that has restored its state at committed, and so has no entry.
func NewTail(confirmed, committed model.Revision) Tail {
	return Tail{confirmed: confirmed, committed: committed}
}

// GetConfirmed returns the newest revision of the current epoch that is known to be confirmed, or the zero Revision.
func (t *Tail) GetConfirmed() model.Revision { return t.confirmed }

// GetCommitted returns the revision of the last entry.
func (t *Tail) GetCommitted() model.Revision { return t.committed }

// IsConfirmed reports whether the committed entry at revision is confirmed, or precedes the first epoch.
func (t *Tail) IsConfirmed(revision model.Revision) bool {
	return revision.Epoch.IsZero() || !revision.IsAfter(t.confirmed)
}

// AppendEntry adds the next committed entry. Holders store the first entry of an epoch only as a snapshot.
func (t *Tail) AppendEntry(entry model.HeldEntry) {
	if entry.Revision.Epoch.IsZero() || entry.Revision.Epoch != t.committed.Epoch {
		*t = Tail{committed: entry.Revision}
		return
	}
	t.committed, t.entries, t.size = entry.Revision, append(t.entries, entry), t.size+getEntrySize(&entry)
	for t.size > maxTailSize {
		t.removeFirstEntry()
	}
}

// MarkConfirmed notes that revision, which must be an entry of this log, is confirmed.
func (t *Tail) MarkConfirmed(revision model.Revision) {
	if revision.Epoch != t.committed.Epoch || t.IsConfirmed(revision) {
		return
	}
	t.confirmed = revision
	for len(t.entries) > 0 && t.IsConfirmed(t.entries[0].Revision) {
		t.removeFirstEntry()
	}
}

func (t *Tail) removeFirstEntry() {
	t.size -= getEntrySize(&t.entries[0])
	t.entries[0] = model.HeldEntry{}
	t.entries = t.entries[1:]
}

// getStart returns the revision that precedes entries.
func (t *Tail) getStart() model.Revision {
	if len(t.entries) == 0 {
		return t.committed
	}
	return t.entries[0].Previous
}

// hasGap reports whether an unconfirmed entry precedes entries, so that only a snapshot can confirm anything.
func (t *Tail) hasGap() bool { return !t.IsConfirmed(t.getStart()) }

func (t *Tail) listEntriesAfter(revision model.Revision) []model.HeldEntry {
	return t.entries[sort.Search(len(t.entries), func(index int) bool { return t.entries[index].Revision.IsAfter(revision) }):]
}

func getEntrySize(entry *model.HeldEntry) int { return len(entry.Command) + entryOverhead }
