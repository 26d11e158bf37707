package history

import (
	"cmp"
	"slices"
)

// timeline answers which of its writes has the highest rank among those before a time.
type timeline []timelineElement

type timelineElement struct {
	time, rank int64
	write      *Operation
}

func newTimeline(elements []timelineElement) timeline {
	slices.SortFunc(elements, func(a, b timelineElement) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(elements); index++ {
		if previous := elements[index-1]; previous.rank > elements[index].rank {
			elements[index].rank, elements[index].write = previous.rank, previous.write
		}
	}
	return elements
}

// findHighestBefore returns nil if no element precedes time.
func (t timeline) findHighestBefore(time int64) *Operation {
	count, _ := slices.BinarySearchFunc(t, time, func(element timelineElement, time int64) int { return cmp.Compare(element.time, time) })
	if count == 0 {
		return nil
	}
	return t[count-1].write
}

// checkWriteOrder returns a finding if a write that ended UNKNOWN has taken effect over a later one. The operations are one
// key's, and linearizable.
//
// An absent read does not name its delete. A conflict for every delete is a violation, and no conflict for the deletes that
// assignAbsentReads selects proves that there is none. A search decides the rest.
func checkWriteOrder(operations []*Operation) *Finding {
	if !slices.ContainsFunc(operations, func(operation *Operation) bool { return operation.Outcome == Unknown }) {
		return nil
	}
	puts, deletes, absentReads := groupOperations(operations)
	if conflict := findLateWrite(puts, deletes, absentReads); conflict != nil {
		return newFinding(LateWrite, conflict...)
	}
	assignAbsentReads(absentReads, &version{write: initialDelete}, puts, deletes, (*Operation).getDeadline)
	conflict := findLateWrite(puts, deletes, nil)
	if conflict == nil || hasTimelyAssignment(operations) {
		return nil
	}
	finding := findIllegalOrder(listObservableOperations(operations, puts), keyModel{})
	if finding == nil || finding.Kind == CheckTimeout {
		return finding
	}
	return newFinding(LateWrite, conflict...)
}

// hasTimelyAssignment tries a second assignment of the absent reads, which avoids late writes and may not be linearizable.
func hasTimelyAssignment(operations []*Operation) bool {
	puts, deletes, absentReads := groupOperations(operations)
	initial := &version{write: initialDelete}
	assignAbsentReads(absentReads, initial, puts, deletes, (*Operation).getOrderBound)
	return findConflictingVersions(slices.Concat([]*version{initial}, puts, deletes)) == nil && findLateWrite(puts, deletes, nil) == nil
}

// listObservableOperations returns plain copies of operations, without those of puts that may have had no effect.
func listObservableOperations(operations []*Operation, puts []*version) (observable []*Operation) {
	isOptional := map[*Operation]bool{}
	for _, put := range puts {
		isOptional[put.write] = put.write.isUndetermined() && put.firstRead == nil
	}
	for _, operation := range operations {
		if plain := *operation; !isOptional[operation] {
			plain.Extension, observable = nil, append(observable, &plain)
		}
	}
	return observable
}

// findLateWrite returns a write that ended UNKNOWN, a write that was called after that, and a read that saw the former
// after the latter had taken effect. It returns nil if there are none.
func findLateWrite(puts, deletes []*version, absentReads []*Operation) []*Operation {
	clipDeadline := newDeadlineClipper(puts)
	// applied ranks the writes by their calls, from the times by which they have taken effect.
	var appliedElements, deleteElements []timelineElement
	for _, current := range slices.Concat(puts, deletes) {
		appliedElements = append(appliedElements, timelineElement{clipDeadline(current.getLatestStart()), current.write.Call, current.write})
	}
	for _, current := range deletes {
		deleteElements = append(deleteElements, timelineElement{current.write.Call, current.write.getOrderBound(), current.write})
	}
	applied, calledDeletes := newTimeline(appliedElements), newTimeline(deleteElements)
	checkRead := func(source, read *Operation) []*Operation {
		if later := applied.findHighestBefore(read.Call); source != nil && later != nil && source.getOrderBound() < later.Call {
			return []*Operation{source, later, read}
		}
		return nil
	}
	for _, current := range slices.Concat(puts, deletes) {
		if current.lastRead == nil {
			continue
		}
		if conflict := checkRead(current.write, current.lastRead); conflict != nil {
			return conflict
		}
	}
	for _, read := range absentReads {
		// Any delete that was called by the read's return can be its source. The one that can be latest decides.
		if conflict := checkRead(calledDeletes.findHighestBefore(read.Return+1), read); conflict != nil {
			return conflict
		}
	}
	return nil
}
