package replica

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	// entryOverhead approximates the memory that an entry takes besides its key and value.
	entryOverhead = 128
	maxChunkSize  = 32 << 10
)

// slot is the local state of one entry.
type slot struct {
	lsn wal.LSN
	// end is the cumulative size of the entries through this one.
	end int64
}

// entryLog is a replica's checkpoint and every entry after it.
type entryLog struct {
	manifest *model.Manifest
	// entries is in decree order. Intact elements are never modified, so subslices can be shared.
	entries []model.Entry
	slots   []slot
	// start is the cumulative size before entries[0].
	start int64
	// last and end repeat the last entry's position and cumulative size, which spares most events a cache miss.
	last model.Position
	end  int64
	// consecutiveAfter is a decree after which no decree is skipped. Only an approved loss skips any.
	consecutiveAfter model.Decree
	// damaged lists, in order, the decrees of the entries whose values are lost.
	damaged []model.Decree
	// refused is the digest of the last entry that this version could not accept.
	refused model.Digest
	// arena is the unused part of the chunk that holds the newest keys and values.
	arena []byte
}

func getEntrySize(entry *model.Entry) int64 {
	return int64(entry.GetSize() + entryOverhead)
}

// cloneEntry copies entry's key and value to the log's arena, so that it does not pin their buffer. A chunk is
// a fraction of the log's size: a busy replica makes few allocations, and a quiet one wastes little.
func (l *entryLog) cloneEntry(entry *model.Entry) model.Entry {
	clone, keySize, size := *entry, len(entry.Key), len(entry.Key)+len(entry.Value)
	if len(l.arena) < size {
		l.arena = make([]byte, max(size, min(maxChunkSize, int(l.getPrefixSize(len(l.entries))-l.start)/4)))
	}
	copy(l.arena[copy(l.arena, entry.Key):], entry.Value)
	clone.Key, clone.Value, l.arena = l.arena[:keySize:keySize], l.arena[keySize:size:size], l.arena[size:]
	return clone
}

func (l *entryLog) getBase() model.Decree { return l.manifest.Position.Decree }

// countThrough returns the number of entries whose decree is at most decree.
func (l *entryLog) countThrough(decree model.Decree) int {
	count := len(l.entries)
	if count == 0 || decree >= l.last.Decree {
		return count
	}
	if distance := l.last.Decree - decree; decree >= l.consecutiveAfter && distance <= model.Decree(count) {
		return count - int(distance)
	}
	index, _ := slices.BinarySearchFunc(l.entries, decree+1, func(entry model.Entry, target model.Decree) int {
		return cmp.Compare(entry.Decree, target)
	})
	return index
}

// getPrefixPosition returns the position of the history that ends with the first count entries.
func (l *entryLog) getPrefixPosition(count int) model.Position {
	if count == 0 {
		return l.manifest.Position
	} else if count == len(l.entries) {
		return l.last
	}
	return l.entries[count-1].Position()
}

func (l *entryLog) getLast() model.Position {
	if len(l.entries) == 0 {
		return l.manifest.Position
	}
	return l.last
}

// getIntactEnd returns the last decree before the first damaged entry.
func (l *entryLog) getIntactEnd() model.Decree {
	if len(l.damaged) == 0 {
		return l.getLast().Decree
	}
	return l.getPrefixPosition(l.countThrough(l.damaged[0]) - 1).Decree
}

// getDamagedThrough returns the last decree of the first run of damaged entries, or 0.
func (l *entryLog) getDamagedThrough() (through model.Decree) {
	for index, decree := range l.damaged {
		if index > 0 && decree != through+1 {
			break
		}
		through = decree
	}
	return through
}

func (l *entryLog) isDamaged(decree model.Decree) bool {
	_, found := slices.BinarySearch(l.damaged, decree)
	return found
}

func (l *entryLog) getPrefixSize(count int) int64 {
	if count == 0 {
		return l.start
	} else if count == len(l.entries) {
		return l.end
	}
	return l.slots[count-1].end
}

// getSize returns the size of the entries after the decree after, up to the decree through.
func (l *entryLog) getSize(after, through model.Decree) int64 {
	return l.getPrefixSize(l.countThrough(through)) - l.getPrefixSize(l.countThrough(after))
}

// getIntactSlice returns the entries after the decree after, up to through or the next damaged entry. It
// ends with the entry that reaches maxSize.
func (l *entryLog) getIntactSlice(after, through model.Decree, maxSize int64) []model.Entry {
	if index, _ := slices.BinarySearch(l.damaged, after+1); index < len(l.damaged) {
		through = min(through, l.damaged[index]-1)
	}
	first := l.countThrough(after)
	end, limit := first, l.countThrough(through)
	for end < limit && l.getPrefixSize(end)-l.getPrefixSize(first) < maxSize {
		end++
	}
	return l.entries[first:end:end]
}

func (l *entryLog) appendEntry(entry model.Entry, lsn wal.LSN) {
	if count := len(l.entries); count == cap(l.entries) {
		l.entries, l.slots = slices.Grow(l.entries, count+1), slices.Grow(l.slots, count+1)
	}
	if entry.Decree != l.getLast().Decree+1 {
		l.consecutiveAfter = max(l.consecutiveAfter, entry.Decree)
	}
	l.last, l.end = entry.Position(), l.getPrefixSize(len(l.entries))+getEntrySize(&entry)
	l.entries, l.slots = append(l.entries, entry), append(l.slots, slot{lsn: lsn, end: l.end})
}

// repairEntry replaces the damaged entry at index. The caller then calls recomputeSizes.
func (l *entryLog) repairEntry(index int, entry model.Entry, lsn wal.LSN) {
	l.entries[index], l.slots[index].lsn = entry, lsn
	l.damaged = slices.DeleteFunc(l.damaged, func(decree model.Decree) bool { return decree == entry.Decree })
}

func (l *entryLog) recomputeSizes() {
	l.end = l.start
	for index := range l.entries {
		l.end += getEntrySize(&l.entries[index])
		l.slots[index].end = l.end
	}
}

// truncate removes and returns the entries beyond the decree keep.
func (l *entryLog) truncate(keep model.Decree) []model.Entry {
	count := l.countThrough(keep)
	removed := l.entries[count:]
	l.last, l.end = l.getPrefixPosition(count), l.getPrefixSize(count)
	// The full slice expression makes the next append copy, so that shared subslices stay intact.
	l.entries, l.slots = l.entries[:count:count], l.slots[:count]
	l.damaged = slices.DeleteFunc(l.damaged, func(decree model.Decree) bool { return decree > keep })
	return removed
}

// setManifest replaces the checkpoint, and releases the entries that the new one covers.
func (l *entryLog) setManifest(manifest *model.Manifest) {
	if len(l.entries) > 0 && manifest.Position.Decree < l.getBase() { // Only a log that has lost the truncation replays this.
		l.consecutiveAfter = max(l.consecutiveAfter, l.entries[0].Decree)
	}
	l.manifest = manifest
	if count := l.countThrough(l.getBase()); count > 0 {
		l.start = l.getPrefixSize(count)
		l.entries, l.slots = slices.Clone(l.entries[count:]), slices.Clone(l.slots[count:])
		l.damaged = slices.DeleteFunc(l.damaged, func(decree model.Decree) bool { return decree <= l.getBase() })
	}
}
