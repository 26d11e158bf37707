package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// segmentVersionCount is the number of versions in one Porcupine search. A version has at most three
// operations, so the search is bounded however concurrent the key is.
const segmentVersionCount = 4

// version is a write and the reads of its value, which are adjacent in any linearization. It keeps two
// of the reads: every other read fits between them.
type version struct {
	write *Operation
	// firstRead has the earliest return, and lastRead the latest call. Both are nil without reads.
	firstRead, lastRead *Operation
}

func (v *version) addRead(read *Operation) {
	if v.firstRead == nil || read.Return < v.firstRead.Return {
		v.firstRead = read
	}
	if v.lastRead == nil || read.Call > v.lastRead.Call {
		v.lastRead = read
	}
}

// getLatestStart returns the time by which the write has taken effect.
func (v *version) getLatestStart() int64 {
	if v.firstRead == nil {
		return v.write.getDeadline()
	}
	return min(v.write.getDeadline(), v.firstRead.Return)
}

// getEarliestEnd returns the time before which no later write can take effect.
func (v *version) getEarliestEnd() int64 {
	if v.lastRead == nil {
		return v.write.Call
	}
	return max(v.write.Call, v.lastRead.Call)
}

// isExclusive reports whether there is an interval in which the key must hold this version.
func (v *version) isExclusive() bool { return v.getLatestStart() < v.getEarliestEnd() }

func (v *version) listOperations() []*Operation {
	switch v.firstRead {
	case nil:
		return []*Operation{v.write}
	case v.lastRead:
		return []*Operation{v.write, v.firstRead}
	}
	return []*Operation{v.write, v.firstRead, v.lastRead}
}

// compareVersions orders versions as a linearization does, if one exists.
func compareVersions(a, b *version) int {
	aEnd, bEnd := a.getEarliestEnd(), b.getEarliestEnd()
	return cmp.Or(cmp.Compare(min(a.getLatestStart(), aEnd), min(b.getLatestStart(), bEnd)), cmp.Compare(aEnd, bEnd))
}

// initialDelete stands for the absence of a key before its first write.
var initialDelete = &Operation{Kind: Delete, Outcome: OK, Call: math.MinInt64, Return: math.MinInt64}

// groupOperations adds each read of a value to its put. The operations are one key's, they exclude
// failed writes and gets without a result, and each value read has a put.
func groupOperations(operations []*Operation) (puts, deletes []*version, absentReads []*Operation) {
	putsByValue := map[ValueID]*version{}
	for _, operation := range operations {
		switch operation.Kind {
		case Put:
			putsByValue[operation.Value] = &version{write: operation}
			puts = append(puts, putsByValue[operation.Value])
		case Delete:
			deletes = append(deletes, &version{write: operation})
		}
	}
	for _, operation := range operations {
		if operation.isAbsentRead() {
			absentReads = append(absentReads, operation)
		} else if operation.Kind == Get {
			putsByValue[operation.Value].addRead(operation)
		}
	}
	return puts, deletes, absentReads
}

// buildVersions groups one key's operations by the write that they depend on.
func buildVersions(operations []*Operation) []*version {
	puts, deletes, absentReads := groupOperations(operations)
	initial := &version{write: initialDelete}
	if len(absentReads) > 0 {
		assignAbsentReads(absentReads, initial, puts, deletes, (*Operation).getDeadline)
	}
	return slices.Concat([]*version{initial}, puts, deletes)
}

// findNonLinearizable returns operations of one key that have no linearization, or nil if the key has one.
func findNonLinearizable(operations []*Operation) []*Operation {
	return findConflictingVersions(buildVersions(operations))
}

// findConflictingVersions is findNonLinearizable for versions that have all their reads.
//
// The sorted versions are split into segments. No operation of a segment returns before an operation of
// an earlier segment is called, so the segments' linearizations concatenate to one for the key.
func findConflictingVersions(versions []*version) []*Operation {
	slices.SortStableFunc(versions, compareVersions)
	latest := versions[0]
	for _, current := range versions[1:] {
		if current.getLatestStart() < latest.getEarliestEnd() {
			// The order gives latest.getLatestStart() < current.getEarliestEnd(): each must precede the other.
			return listSegmentOperations([]*version{latest, current})
		}
		if current.getEarliestEnd() > latest.getEarliestEnd() {
			latest = current
		}
	}
	for segment := range slices.Chunk(versions, segmentVersionCount) {
		if !porcupine.CheckOperations(versionModel, convertSegment(segment)) {
			return listSegmentOperations(segment)
		}
	}
	return nil
}

func listSegmentOperations(segment []*version) []*Operation {
	var operations []*Operation
	for _, current := range segment {
		operations = append(operations, current.listOperations()...)
	}
	return slices.DeleteFunc(operations, func(operation *Operation) bool { return operation == initialDelete })
}

// versionModel is a register of versions. An operation's input tells whether it writes, and its output
// is the version that it writes or reads.
var versionModel = porcupine.Model{
	Init: func() any { return (*version)(nil) },
	Step: func(state, isWrite, current any) (bool, any) { return isWrite.(bool) || state == current, current },
}

func convertSegment(segment []*version) []porcupine.Operation {
	var converted []porcupine.Operation
	for _, current := range segment {
		for _, operation := range current.listOperations() {
			converted = append(converted, porcupine.Operation{
				Input: operation.Kind != Get, Output: current, Call: operation.Call, Return: operation.getDeadline(),
			})
		}
	}
	return converted
}
