package archiver

import (
	"slices"
	"sort"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
)

// backupRetention is how long a backup keeps released entries, in case its primary fails before it has uploaded them.
const backupRetention = 5 * time.Second

type backlogItem struct {
	replica.ReleasedEntries
	releasedAt time.Duration
}

// backlog keeps, in memory, the entries that a checkpoint has replaced before a batch stored them. It is oldest first.
type backlog []backlogItem

// KeepEntries takes the entries that a replica has released.
func (a *Archiver) KeepEntries(released replica.ReleasedEntries) {
	a.backlog = append(a.backlog, backlogItem{released, a.env.Now()})
}

func (item *backlogItem) getLast() model.Position {
	return item.Entries[len(item.Entries)-1].Position()
}

// trimBacklog drops what is no longer needed. Beyond the limit it drops the oldest items, those of backups first.
func (a *Archiver) trimBacklog() {
	excessSize := -2 * a.getBufferLimit() // One flush can release a whole memory table.
	a.backlog = slices.DeleteFunc(a.backlog, func(item backlogItem) bool {
		s := a.byPartition[item.Partition]
		if s == nil && a.env.Now() > item.releasedAt+backupRetention || s != nil && item.getLast().Decree <= s.cursor.Decree {
			return true
		}
		excessSize += item.Size
		return false
	})
	for _, includesServed := range []bool{false, true} {
		a.backlog = slices.DeleteFunc(a.backlog, func(item backlogItem) bool {
			if excessSize <= 0 || !includesServed && a.byPartition[item.Partition] != nil {
				return false
			}
			excessSize -= item.Size
			return true
		})
	}
}

// isBacklogLarge reports whether entries that await a batch might be dropped before the next interval.
func (a *Archiver) isBacklogLarge() bool {
	var size int64
	for index := range a.backlog {
		if a.byPartition[a.backlog[index].Partition] != nil {
			size += a.backlog[index].Size
		}
	}
	return size > a.getBufferLimit()/4
}

// findStart returns the oldest position from which the backlog leads to the replica's checkpoint.
func (b backlog) findStart(r *replica.Replica) model.Position {
	start := r.GetManifest().Position
	for index := range slices.Backward(b) {
		if item := &b[index]; item.Partition == r.GetPartition() && item.getLast() == start {
			start = item.After
		}
	}
	return start
}

// listEntries returns committed entries that follow the decree after, which is not before findStart.
func (b backlog) listEntries(r *replica.Replica, after model.Decree) []model.Entry {
	start, entries := r.GetManifest().Position, r.GetCommittedEntries()
	for index := len(b) - 1; index >= 0 && start.Decree > after; index-- {
		if item := &b[index]; item.Partition == r.GetPartition() && item.getLast() == start {
			start, entries = item.After, item.Entries
		}
	}
	return entries[sort.Search(len(entries), func(index int) bool { return entries[index].Decree > after }):]
}
