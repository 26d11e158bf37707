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

// findLateWrite returns a write that ended UNKNOWN, a write that was called after that, and a read that saw the former
// after the latter had taken effect. It returns nil if there are none. The operations are one key's, and linearizable.
func findLateWrite(operations []*Operation) []*Operation {
	if !slices.ContainsFunc(operations, func(operation *Operation) bool { return operation.Outcome == Unknown }) {
		return nil
	}
	puts, deletes, absentReads := groupOperations(operations)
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
	for _, put := range puts {
		if put.lastRead == nil {
			continue
		}
		if conflict := checkRead(put.write, put.lastRead); conflict != nil {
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
