// Package backlog keeps the entries that a checkpoint has replaced, until the archive has them.
//
// Every copy of a partition keeps them, in memory and in its node's log. An entry leaves only when a server confirms its upload,
// when this node has found it in the store or uploaded it, or for the Spool when the backlog exceeds its limit.
package backlog

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

type item struct {
	replica.ReleasedEntries
	// claimedAt is when a server last stated that it uploads the entries, or when they were released.
	claimedAt time.Duration
	// isAwaited is set by AwaitItems.
	isAwaited bool
}

// removePrefix frees the first count entries, so that LimitSize does not drop the others for their size.
func (i *item) removePrefix(count int) {
	for index := range count {
		i.Size -= int64(i.Entries[index].GetSize())
	}
	i.After, i.Entries = i.Entries[count-1].Position(), slices.Clone(i.Entries[count:])
}

// Backlog is the unarchived entries of one node. The zero value is empty.
type Backlog struct {
	// items is oldest first.
	items []item
	// removed lists the items that have left since the last TakeRemovalRecords.
	removed []itemKey
}

// itemKey identifies an item, whose first entries may leave before it.
type itemKey struct {
	partition model.PartitionID
	last      model.Position
}

func getKey(released *replica.ReleasedEntries) itemKey {
	return itemKey{released.Partition, released.Entries[len(released.Entries)-1].Position()}
}

// comparePositions puts an entry that a seal has made void before the entries of every later ballot.
func comparePositions(a, b model.Position) int {
	return cmp.Or(cmp.Compare(a.Ballot, b.Ballot), cmp.Compare(a.Decree, b.Decree))
}

// AddEntries takes the entries that a replica has released.
func (b *Backlog) AddEntries(released replica.ReleasedEntries, now time.Duration) {
	b.items = append(b.items, item{ReleasedEntries: released, claimedAt: now})
}

// ListItems returns the content, oldest first.
func (b *Backlog) ListItems() []replica.ReleasedEntries {
	items := make([]replica.ReleasedEntries, len(b.items))
	for index := range items {
		items[index] = b.items[index].ReleasedEntries
	}
	return items
}

// AwaitItems selects the current items for HasAwaitedItem. Later items are exempt, since a node under load always has some.
func (b *Backlog) AwaitItems() {
	for index := range b.items {
		b.items[index].isAwaited = true
	}
}

// HasAwaitedItem reports whether an item from before the last AwaitItems remains.
func (b *Backlog) HasAwaitedItem() bool {
	return slices.ContainsFunc(b.items, func(kept item) bool { return kept.isAwaited })
}

func (b *Backlog) removeItems(matches func(*item) bool) {
	kept := b.items[:0]
	for index := range b.items {
		if candidate := &b.items[index]; matches(candidate) {
			b.removed = append(b.removed, getKey(&candidate.ReleasedEntries))
		} else {
			kept = append(kept, *candidate)
		}
	}
	clear(b.items[len(kept):])
	b.items = kept
}

// RemoveItem removes a result of TakeUnclaimedItem that the archive does not need.
func (b *Backlog) RemoveItem(archived *replica.ReleasedEntries) {
	b.removeItems(func(kept *item) bool { return getKey(&kept.ReleasedEntries) == getKey(archived) })
}

// ApplyCursor removes the entries that a server has stored. That server says nothing about an item before its start.
func (b *Backlog) ApplyCursor(cursor wire.ArchiveCursor, now time.Duration) {
	b.removeItems(func(kept *item) bool {
		if kept.Partition != cursor.Partition || comparePositions(kept.After, cursor.Start) < 0 {
			return false
		}
		count := sort.Search(len(kept.Entries), func(index int) bool { return comparePositions(kept.Entries[index].Position(), cursor.Stored) > 0 })
		if count == len(kept.Entries) {
			return true
		}
		if kept.claimedAt = now; count > 0 {
			kept.removePrefix(count)
		}
		return false
	})
}

// TakeUnclaimedItem returns an item that no server has claimed for timeout, or nil. The item stays, and counts as claimed now.
func (b *Backlog) TakeUnclaimedItem(now, timeout time.Duration) *replica.ReleasedEntries {
	var oldest *item
	for index := range b.items {
		if kept := &b.items[index]; now > kept.claimedAt+timeout && (oldest == nil || kept.claimedAt < oldest.claimedAt) {
			oldest = kept
		}
	}
	if oldest == nil {
		return nil
	}
	oldest.claimedAt = now
	return new(oldest.ReleasedEntries)
}

// LimitSize removes and returns the oldest items beyond maxSize bytes, first those of the partitions that the node does not serve.
func (b *Backlog) LimitSize(maxSize int64, isServed func(model.PartitionID) bool) (removed []replica.ReleasedEntries) {
	excessSize := -maxSize
	for index := range b.items {
		excessSize += b.items[index].Size
	}
	for _, includesServed := range []bool{false, true} {
		b.removeItems(func(kept *item) bool {
			if excessSize <= 0 || !includesServed && isServed(kept.Partition) {
				return false
			}
			excessSize -= kept.Size
			removed = append(removed, kept.ReleasedEntries)
			return true
		})
	}
	return removed
}

// FindStart returns the oldest position from which the backlog leads to the replica's checkpoint.
func (b *Backlog) FindStart(r *replica.Replica) model.Position {
	start := r.GetManifest().Position
	for index := range slices.Backward(b.items) {
		if kept := &b.items[index].ReleasedEntries; getKey(kept) == (itemKey{r.GetPartition(), start}) {
			start = kept.After
		}
	}
	return start
}

// ListEntries returns committed entries that follow the decree after, which is not before FindStart.
func (b *Backlog) ListEntries(r *replica.Replica, after model.Decree) []model.Entry {
	start, entries := r.GetManifest().Position, r.GetCommittedEntries()
	for index := len(b.items) - 1; index >= 0 && start.Decree > after; index-- {
		if kept := &b.items[index].ReleasedEntries; getKey(kept) == (itemKey{r.GetPartition(), start}) {
			start, entries = kept.After, kept.Entries
		}
	}
	return entries[countEntriesThrough(entries, after):]
}

func countEntriesThrough(entries []model.Entry, decree model.Decree) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Decree > decree })
}
