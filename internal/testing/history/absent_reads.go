package history

import (
	"cmp"
	"math"
	"slices"
)

// eventKind orders the events of one instant so that the key stays absent for as many reads as possible.
type eventKind int

const (
	deleteCalled eventKind = iota
	putDue
	deleteDue
	readDue
	exclusivePutStarts
)

type event struct {
	time    int64
	kind    eventKind
	version *version
	read    *Operation
}

// assignAbsentReads adds each read that found the key absent to the delete that it observed.
//
// Deletes all write the same value, so the history does not name that delete. A sweep applies every write
// as late as possible, and applies the called delete with the earliest deadline when a read is due while
// the key is present. This finds a linearizable assignment whenever there is one.
func assignAbsentReads(reads []*Operation, initial *version, puts, deletes []*version) {
	const stillAbsent = math.MaxInt64
	lastDelete, absentUntil, lastWriteTime := initial, int64(stillAbsent), int64(math.MinInt64)
	applied := map[*version]bool{}
	var called []*version
	applyPut := func(time int64) { absentUntil, lastWriteTime = min(absentUntil, time), time }
	applyDelete := func(current *version, time int64) {
		applied[current], lastDelete, absentUntil, lastWriteTime = true, current, stillAbsent, time
	}
	for _, e := range listEvents(reads, puts, deletes) {
		switch e.kind {
		case deleteCalled:
			index, _ := slices.BinarySearchFunc(called, e.version, func(a, b *version) int {
				return cmp.Compare(a.write.getDeadline(), b.write.getDeadline())
			})
			called = slices.Insert(called, index, e.version)
		case putDue:
			// A put that overlaps another write takes effect just before it, and is never visible.
			if lastWriteTime < e.version.getEarliestEnd() {
				applyPut(e.time)
			}
		case deleteDue:
			if !applied[e.version] {
				applyDelete(e.version, e.time)
			}
		case readDue:
			for ; absentUntil < e.read.Call && len(called) > 0; called = called[1:] {
				if !applied[called[0]] {
					applyDelete(called[0], e.time)
				}
			}
			lastDelete.addRead(e.read)
		case exclusivePutStarts:
			applyPut(e.time)
		}
	}
}

// newDeadlineClipper returns a function that moves a deadline to the start of the exclusive put that contains it, since
// nothing can take effect in that interval.
func newDeadlineClipper(puts []*version) func(deadline int64) int64 {
	exclusive := slices.DeleteFunc(slices.Clone(puts), func(put *version) bool { return !put.isExclusive() })
	slices.SortFunc(exclusive, compareVersions)
	return func(deadline int64) int64 {
		index, _ := slices.BinarySearchFunc(exclusive, deadline, func(put *version, time int64) int {
			return cmp.Compare(put.getLatestStart(), time)
		})
		if index > 0 && deadline < exclusive[index-1].getEarliestEnd() {
			return exclusive[index-1].getLatestStart()
		}
		return deadline
	}
}

// listEvents returns the sweep's events in order.
func listEvents(reads []*Operation, puts, deletes []*version) []event {
	clipDeadline := newDeadlineClipper(puts)
	events := make([]event, 0, len(reads)+len(puts)+2*len(deletes))
	for _, read := range reads {
		events = append(events, event{time: clipDeadline(read.Return), kind: readDue, read: read})
	}
	for _, put := range puts {
		if put.isExclusive() {
			events = append(events, event{time: put.getLatestStart(), kind: exclusivePutStarts})
		} else {
			events = append(events, event{time: clipDeadline(put.getLatestStart()), kind: putDue, version: put})
		}
	}
	for _, current := range deletes {
		events = append(events,
			event{time: current.write.Call, kind: deleteCalled, version: current},
			event{time: clipDeadline(current.write.getDeadline()), kind: deleteDue, version: current})
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.kind, b.kind)) })
	return events
}
