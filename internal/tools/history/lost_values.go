package history

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// findRevivedWrite returns a write at risk, and the reads that show it to return more than replayCount times, or to be lost more
// often than the reports permit. It returns nil if there is none.
func (l partitionLosses) findRevivedWrite(key string, operations []*Operation, replayCount int) []*Operation {
	// The two branches of a contradiction may serve at once.
	if slices.ContainsFunc(l, func(bounds *lossBounds) bool { return bounds.LastBallot != 0 }) {
		return nil
	}
	observed := &keyObservations{puts: map[ValueID]*Operation{}, isRead: map[ValueID]bool{}, isAtRisk: l.findPutsAtRisk(operations)}
	observed.isInLostBlock = slices.ContainsFunc(l, func(bounds *lossBounds) bool { return bounds.IsInLostBlock([]byte(key)) })
	for _, operation := range operations {
		observed.addOperation(operation)
	}
	slices.SortStableFunc(observed.reads, func(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) })
	for _, write := range operations {
		isAtRisk := write.Kind == Put && observed.isAtRisk[write.Value] || write.Kind == Delete && l.findDecreeRange(write, write.getDeadline()) != nil
		if !isAtRisk || !observed.isRead[write.Value] {
			continue
		}
		if chain, lossCount, returnCount := observed.traceWrite(write); returnCount > replayCount || lossCount > l.countReportsFrom(write.Receipt.Decree) {
			return chain
		}
	}
	return nil
}

// countReportsFrom counts the distinct reports that can lose a write at decree, or its replay. An open report can lose any.
func (l partitionLosses) countReportsFrom(decree model.Decree) int {
	ends := map[model.Decree]bool{}
	for _, bounds := range l {
		if bounds.LastDecree >= max(decree, 1) || bounds.IsOpen() {
			ends[bounds.LastDecree] = true
		}
	}
	return len(ends)
}

// keyObservations indexes the operations of one key.
type keyObservations struct {
	puts             map[ValueID]*Operation
	reads, deletes   []*Operation
	isRead, isAtRisk map[ValueID]bool
	// isInLostBlock is set if an approval may have deleted the key at any time.
	isInLostBlock bool
}

func (o *keyObservations) addOperation(operation *Operation) {
	switch operation.Kind {
	case Put:
		o.puts[operation.Value] = operation
	case Get:
		o.reads, o.isRead[operation.Value] = append(o.reads, operation), true
	default:
		o.deletes = append(o.deletes, operation)
	}
}

// traceWrite returns write, and the reads that alternately show its loss and its effect. Each starts after the previous one ends.
func (o *keyObservations) traceWrite(write *Operation) (chain []*Operation, lossCount, returnCount int) {
	chain = []*Operation{write}
	for _, read := range o.reads {
		switch previous := chain[len(chain)-1]; {
		case previous == write && write.Kind == Put && read.Value == write.Value && read.Return < write.getDeadline():
		case read.Call <= previous.getDeadline():
			continue
		case lossCount == returnCount && o.showsLoss(read, write):
			lossCount++
		case lossCount > returnCount && read.Value == write.Value && (write.Kind == Put || !o.mayBeDeleted(o.puts[previous.Value], read, write)):
			returnCount++
		default:
			continue
		}
		chain = append(chain, read)
	}
	return chain, lossCount, returnCount
}

// showsLoss reports whether read, which follows write, has a kept state from before it.
func (o *keyObservations) showsLoss(read, write *Operation) bool {
	if read.isAbsentRead() {
		return write.Kind == Put && !o.mayBeDeleted(write, read, nil)
	}
	return o.puts[read.Value] != nil && !o.isAtRisk[read.Value] && o.puts[read.Value].precedes(write)
}

// mayBeDeleted reports whether anything but the delete excluded can have removed the value of put before read.
func (o *keyObservations) mayBeDeleted(put, read, excluded *Operation) bool {
	return o.isInLostBlock || slices.ContainsFunc(o.deletes, func(other *Operation) bool {
		return other != excluded && !other.precedes(put) && !read.precedes(other)
	})
}
