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
// the key is present. This finds a linearizable assignment whenever there is one, if getBound is getDeadline. The sweep
// avoids applying a write after one that is called after its getBound.
func assignAbsentReads(reads []*Operation, initial *version, puts, deletes []*version, getBound func(*Operation) int64) {
	const stillAbsent = math.MaxInt64
	lastDelete, absentUntil, lastWriteTime := initial, int64(stillAbsent), int64(math.MinInt64)
	applied := map[*version]bool{}
	var called []*version
	applyDelete := func(current *version, time int64) {
		applied[current], lastDelete, absentUntil = true, current, stillAbsent
		lastWriteTime = min(time, getBound(current.write))
	}
	// applyEarlierDelete removes the called deletes that cannot follow current, and applies one if the key is present.
	applyEarlierDelete := func(current *version, time int64) (isApplied bool) {
		for ; len(called) > 0 && getBound(called[0].write) < current.write.Call; called = called[1:] {
			if !applied[called[0]] && absentUntil != stillAbsent {
				applyDelete(called[0], time)
				isApplied = true
			}
		}
		return isApplied
	}
	applyPut := func(current *version, time int64) {
		absentUntil, lastWriteTime = min(absentUntil, time), min(time, getBound(current.write))
	}
	for _, e := range listEvents(reads, puts, deletes) {
		followsDelete := e.kind != deleteCalled && e.kind != readDue && applyEarlierDelete(e.version, e.time)
		switch e.kind {
		case deleteCalled:
			index, _ := slices.BinarySearchFunc(called, e.version, func(a, b *version) int {
				return cmp.Compare(getBound(a.write), getBound(b.write))
			})
			called = slices.Insert(called, index, e.version)
		case putDue:
			// A put that overlaps another write takes effect just before it, and is never visible.
			if followsDelete || lastWriteTime < e.version.getEarliestEnd() {
				applyPut(e.version, e.time)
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
			applyPut(e.version, e.time)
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
			events = append(events, event{time: put.getLatestStart(), kind: exclusivePutStarts, version: put})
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
