package history

import (
	"cmp"
	"slices"
)

// findRepeatedLoss returns a put at risk and the reads that show it to be lost more often than the reports permit, or nil.
// A replay, which no history records, can bring a lost value back. Only a further report can lose it again.
func (l partitionLosses) findRepeatedLoss(key string, operations []*Operation) []*Operation {
	// The two branches of a contradiction may serve at once, and a lost block is a further delete.
	if slices.ContainsFunc(l, func(bounds *lossBounds) bool { return bounds.LastBallot != 0 }) {
		return nil
	}
	mayBeDeleted := slices.ContainsFunc(l, func(bounds *lossBounds) bool { return bounds.IsInLostBlock([]byte(key)) })
	puts, isRead := map[ValueID]*Operation{}, map[ValueID]bool{}
	var reads []*Operation
	for _, operation := range operations {
		switch operation.Kind {
		case Put:
			puts[operation.Value] = operation
		case Get:
			reads, isRead[operation.Value] = append(reads, operation), true
		default:
			mayBeDeleted = true
		}
	}
	slices.SortStableFunc(reads, func(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) })
	isAtRisk := l.findPutsAtRisk(operations)
	for _, put := range operations {
		if put.Kind != Put || !isAtRisk[put.Value] || !isRead[put.Value] {
			continue
		}
		showsLoss := func(read *Operation) bool {
			return read.isAbsentRead() && !mayBeDeleted || puts[read.Value] != nil && !isAtRisk[read.Value] && puts[read.Value].precedes(put)
		}
		// chain alternates between operations that show the value and reads that show its loss. Each starts after the previous one ends.
		chain := []*Operation{put}
		for _, read := range reads {
			isVisible := len(chain)%2 == 1
			if read.Call > chain[len(chain)-1].getDeadline() && (isVisible && showsLoss(read) || !isVisible && read.Value == put.Value) {
				chain = append(chain, read)
			}
			if len(chain)/2 > len(l) {
				return chain
			}
		}
	}
	return nil
}
