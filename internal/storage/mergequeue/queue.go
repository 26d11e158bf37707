// Package mergequeue orders and paces the merges of a node's primaries. It has no I/O and no clock.
//
// Evenly loaded partitions become due together. The queue runs few of their merges at a time, at a multiple of the node's write
// rate. That staggers them, so later cycles have a constant traffic (journal/merge-queue.md).
package mergequeue

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Kind is a class of merges with its own slots and rate.
type Kind uint8

// Kinds of merges.
const (
	// Tier merges some newer runs, which bounds the cost of a lookup.
	Tier Kind = iota
	// Full is one step of a merge of all runs, which bounds the space.
	Full
	// None means that no merge is due.
	None
)

// maxRunningCount bounds the merges of one kind that have partial output on the disk. With 2, a small one can pass a large one.
const maxRunningCount = 2

// Merge is a partition's next merge. Among those of one Kind, the highest Priority starts first.
type Merge struct {
	Kind     Kind
	Priority float64
}

type waiter struct {
	partition model.PartitionID
	priority  float64
	resume    func()
}

// kindState has waiters only while all of its slots are taken.
type kindState struct {
	runningCount int
	waiters      []waiter
}

// Queue is the state of one node. The zero value is an empty queue.
type Queue struct {
	kinds    [None]kindState
	backlogs map[model.PartitionID]backlogSum
	total    backlogSum
	writes   writeMeter
	// writeCredit is the number of bytes that AdmitsWrites still admits. It admits all from limitedUntil.
	writeCredit  int64
	limitedUntil time.Duration
}

// Admit reports whether merge may start now. Otherwise it calls resume once a slot is free for it, and the caller asks again.
func (q *Queue) Admit(partition model.PartitionID, merge Merge, resume func()) bool {
	if merge.Kind == None {
		return false
	}
	state := &q.kinds[merge.Kind]
	if state.runningCount < maxRunningCount {
		return true
	}
	state.removeWaiter(partition)
	state.waiters = append(state.waiters, waiter{partition, merge.Priority, resume})
	return false
}

func (s *kindState) removeWaiter(partition model.PartitionID) {
	s.waiters = slices.DeleteFunc(s.waiters, func(other waiter) bool { return other.partition == partition })
}

// AcquireSlot counts a running merge until ReleaseSlot.
func (q *Queue) AcquireSlot(kind Kind) { q.kinds[kind].runningCount++ }

// ReleaseSlot resumes waiters until one takes the slot.
func (q *Queue) ReleaseSlot(kind Kind) {
	state := &q.kinds[kind]
	for state.runningCount--; state.runningCount < maxRunningCount && len(state.waiters) > 0; {
		next := slices.MaxFunc(state.waiters, func(a, b waiter) int { return cmp.Compare(a.priority, b.priority) })
		state.removeWaiter(next.partition)
		next.resume()
	}
}

// RemovePartition ends the partition's waits, and drops its backlog.
func (q *Queue) RemovePartition(partition model.PartitionID) {
	for kind := range q.kinds {
		q.kinds[kind].removeWaiter(partition)
	}
	q.total.add(q.backlogs[partition], -1)
	delete(q.backlogs, partition)
}
