package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Loss is one partition's loss report.
type Loss struct {
	Partition model.PartitionID
	Report    api.Loss
}

// ParseLossReport returns the losses in the JSON of `salvor diagnose`, or the approved losses in the JSON
// of `salvor history`.
func ParseLossReport(document []byte) ([]Loss, error) {
	var report struct {
		api.Diagnosis
		Partition *model.PartitionID `json:"partition"`
		Approvals []api.Event        `json:"approvals"`
	}
	if err := json.Unmarshal(bytes.TrimPrefix(document, byteOrderMark), &report); err != nil {
		return nil, fmt.Errorf("parse loss report: %w", err)
	}
	if report.Partitions == nil && report.Partition == nil {
		return nil, errors.New("not a loss report: expected the output of `salvor diagnose --json` or `salvor history --json`")
	}
	var losses []Loss
	for _, diagnosis := range report.Partitions {
		if diagnosis.Loss != nil {
			losses = append(losses, Loss{Partition: diagnosis.ID, Report: *diagnosis.Loss})
		}
	}
	for _, approval := range report.Approvals {
		if approval.Loss != nil && report.Partition != nil {
			losses = append(losses, Loss{Partition: *report.Partition, Report: *approval.Loss})
		}
	}
	return losses, nil
}

// lossBounds is a loss report, and the times that put a write without a receipt outside its decrees.
type lossBounds struct {
	api.Loss
	// start is the last call of an acknowledged write at or below FirstDecree. A write that took effect
	// before start has a lower decree.
	start int64
	// end is the first return of an acknowledged write at or above LastDecree. A write that is called
	// after end has a higher decree.
	end int64
	// blockEnd is the same for BestCopy, which no write in a lost block follows.
	blockEnd int64
	// lineage is Options.Lineage.
	lineage *api.Lineage
}

// partitionLosses holds the loss reports of one partition.
type partitionLosses []*lossBounds

func indexLosses(operations []Operation, losses []Loss, lineage *api.Lineage) map[model.PartitionID]partitionLosses {
	index := map[model.PartitionID]partitionLosses{}
	for _, loss := range losses {
		bounds := &lossBounds{Loss: loss.Report, start: math.MinInt64, end: math.MaxInt64, blockEnd: math.MaxInt64, lineage: lineage}
		index[loss.Partition] = append(index[loss.Partition], bounds)
	}
	for operationIndex := range operations {
		write := &operations[operationIndex]
		if !write.hasReceipt() || write.isUndetermined() || write.IsDuplicate() {
			continue
		}
		for _, bounds := range index[write.Receipt.Partition] {
			if write.Receipt.Decree <= bounds.FirstDecree {
				bounds.start = max(bounds.start, write.Call)
			}
			if write.Receipt.Decree >= bounds.LastDecree {
				bounds.end = min(bounds.end, write.Return)
			}
			if last := bounds.BestCopy.Decree; last != 0 && write.Receipt.Decree >= last && write.Receipt.Ballot >= bounds.BestCopy.Ballot {
				bounds.blockEnd = min(bounds.blockEnd, write.Return)
			}
		}
	}
	return index
}

// findDecreeRange returns a report whose decree range can hold write, which took effect by deadline, or nil.
func (l partitionLosses) findDecreeRange(write *Operation, deadline int64) *lossBounds {
	for _, bounds := range l {
		contains := bounds.start <= deadline && write.Call <= bounds.end
		if write.hasReceipt() {
			contains = bounds.hasReceiptOf(write)
		}
		if contains && bounds.LastDecree >= max(1, bounds.FirstDecree) {
			return bounds
		}
	}
	return nil
}

// hasReceiptOf reports whether the approval gives up write. A saved report cannot list the ballots of later leaderships, so only
// the present lineage shows an unlisted ballot to be of an omitted branch. A later forced rebuild may have omitted any of them.
func (b *lossBounds) hasReceiptOf(write *Operation) bool {
	ballot, decree := write.Receipt.Ballot, write.Receipt.Decree
	if !b.IsUnlisted(ballot, decree) {
		return b.HasReceipt(ballot, decree)
	}
	switch rebuildBallot := cmp.Or(b.RebuildBallot, b.OwnBallots[0].First); {
	case b.lineage == nil:
		return b.FirstDecree <= decree && decree <= b.LastDecree
	case b.lineage.Ballots.Contains(ballot):
		return ballot < rebuildBallot
	default:
		return b.lineage.RebuildBallot == rebuildBallot
	}
}

// isContradicted reports whether the report of a contradiction has the receipt of write.
func (l partitionLosses) isContradicted(write *Operation) bool {
	return slices.ContainsFunc(l, func(bounds *lossBounds) bool { return bounds.LastBallot != 0 && bounds.hasReceiptOf(write) })
}

// covers reports whether a report announces that write may be lost.
func (l partitionLosses) covers(write *Operation) bool {
	return l.findDecreeRange(write, write.getDeadline()) != nil ||
		slices.ContainsFunc(l, func(bounds *lossBounds) bool { return bounds.mayBeInLostBlock(write) })
}

// mayBeInLostBlock reports whether the key of write is in a lost block, and write may precede the report.
func (b *lossBounds) mayBeInLostBlock(write *Operation) bool {
	isLater := write.Call > b.blockEnd || b.BestCopy.Decree != 0 && write.Receipt.Decree > b.BestCopy.Decree
	return !isLater && b.IsInLostBlock([]byte(write.Key))
}

// mayCover reports whether operation may be an applied write that a report announces as lost.
func (l partitionLosses) mayCover(operation *Operation) bool {
	return (operation.isAcknowledgedWrite() || operation.Kind.IsWrite() && operation.isUndetermined()) && l.covers(operation)
}

// removeLosses returns the operations of one key that must be linearizable in spite of the losses.
//
// A write in a decree range may be visible for a time and then vanish, so it is removed with the reads
// that can have observed it. A key in a lost block becomes absent once, as if by a delete that ends UNKNOWN at blockEnd.
func (l partitionLosses) removeLosses(key string, operations []*Operation) []*Operation {
	removedValues := l.findPutsAtRisk(operations)
	operations = slices.DeleteFunc(slices.Clone(operations), func(operation *Operation) bool { return removedValues[operation.Value] })
	for _, current := range slices.Clone(operations) {
		if current.Kind != Delete {
			continue
		}
		for index, bounds := range l { // A delete without a receipt may belong to any of several reports.
			if l[index:index+1].findDecreeRange(current, current.getDeadline()) != nil {
				operations = removeDelete(operations, current, min(current.getDeadline(), bounds.end))
			}
		}
	}
	for _, bounds := range l {
		if bounds.IsInLostBlock([]byte(key)) {
			operations = append(operations, &Operation{Key: key, Kind: Delete, Outcome: Unknown, Call: math.MinInt64 + 1, Return: bounds.blockEnd})
		}
	}
	return operations
}

func (l partitionLosses) findPutsAtRisk(operations []*Operation) map[ValueID]bool {
	firstReadTimes, lastReadCalls := map[ValueID]int64{}, map[ValueID]int64{}
	for _, read := range operations {
		if time, exists := firstReadTimes[read.Value]; read.Kind == Get && (!exists || read.Return < time) {
			firstReadTimes[read.Value] = read.Return
		}
		if time, exists := lastReadCalls[read.Value]; read.Kind == Get && (!exists || read.Call > time) {
			lastReadCalls[read.Value] = read.Call
		}
	}
	getOverwriteTime := l.indexOverwrites(operations)
	atRisk := map[ValueID]bool{}
	for _, put := range operations {
		deadline := put.getDeadline()
		if time, exists := firstReadTimes[put.Value]; exists {
			deadline = min(deadline, time)
		}
		if put.Kind == Put && l.findDecreeRange(put, deadline) != nil {
			// No loss explains a value that returns after a write that the reports keep.
			lastReadCall, isRead := lastReadCalls[put.Value]
			atRisk[put.Value] = !isRead || lastReadCall <= getOverwriteTime(deadline)
		}
	}
	return atRisk
}

// indexOverwrites returns a lookup of the first return of an acknowledged put or delete that no report covers, and that is called after deadline.
func (l partitionLosses) indexOverwrites(operations []*Operation) func(deadline int64) int64 {
	writes := slices.DeleteFunc(slices.Clone(operations), func(write *Operation) bool {
		return write.Kind != Put && write.Kind != Delete || !write.isAcknowledgedWrite() || l.covers(write)
	})
	slices.SortFunc(writes, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	firstReturns := append(make([]int64, len(writes)), math.MaxInt64)
	for index, write := range slices.Backward(writes) {
		firstReturns[index] = min(write.Return, firstReturns[index+1])
	}
	return func(deadline int64) int64 {
		return firstReturns[sort.Search(len(writes), func(index int) bool { return writes[index].Call > deadline })]
	}
}

// removeDelete removes the absent reads between a delete that may be lost and the first acknowledged put
// that is called after deadline. An acknowledged delete is removed too; an unknown one can still apply later.
func removeDelete(operations []*Operation, lostDelete *Operation, deadline int64) []*Operation {
	visibleUntil := int64(math.MaxInt64)
	for _, put := range operations {
		if put.Kind == Put && put.Call > deadline {
			visibleUntil = min(visibleUntil, put.getDeadline())
		}
	}
	return slices.DeleteFunc(operations, func(operation *Operation) bool {
		if operation == lostDelete {
			return operation.Outcome == OK
		}
		return operation.isAbsentRead() && operation.Return >= lostDelete.Call && operation.Call <= visibleUntil
	})
}
