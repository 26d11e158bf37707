package history

import (
	"cmp"
	"slices"
	"sort"
)

// eventAttempts is the attempts of one scan or increment, which share a Value and an idempotency ID.
type eventAttempts struct {
	// first is the earliest attempt that may have been applied, or nil.
	first *Operation
	// kept is the earliest acknowledged attempt that no report covers, or nil.
	kept         *Operation
	acknowledged *Operation
	// isAtRisk is set if a report may cover an attempt, and isReplayed if a replay has then put it back.
	isAtRisk, isReplayed bool
}

// parcelCheck checks one parcel or counter.
type parcelCheck struct {
	*keyCheck
	events map[ValueID]*eventAttempts
	// ordered has the elements of events in the order of their first records.
	ordered []*eventAttempts
	reads   []*Operation
	// isBroken is set if a lost block or a single lost entry may have taken a part of a transaction.
	isBroken, hasReplay bool
}

func (c *keyCheck) checkParcel() (result keyResult) {
	p := &parcelCheck{keyCheck: c, events: map[ValueID]*eventAttempts{}}
	p.indexOperations()
	var finalRead *Operation
	for _, read := range c.operations {
		if read.Final && (finalRead == nil || read.Call > finalRead.Call) {
			finalRead = read
		}
	}
	isCounter := GetReadKind(c.key) == GetCounter
	if isCounter {
		result.finding = p.checkCounter()
	} else {
		for _, read := range p.reads {
			result.finding = cmp.Or(result.finding, p.checkEvents(read), p.checkAcknowledged(read))
		}
		result.finding = cmp.Or(result.finding, p.checkReadOrder())
	}
	if finalRead != nil && finalRead.Outcome != OK {
		result.isIncomplete = p.isBroken && finalRead.Parcel != nil && finalRead.Parcel.IsDamaged
		result.isUnverified = !result.isIncomplete
		return result
	}
	keptCount, acknowledgedCount := 0, 0
	for _, current := range p.ordered {
		switch write := cmp.Or(current.kept, current.acknowledged); {
		case write == nil:
		case finalRead == nil || write.Return >= finalRead.Call:
			result.isUnverified = true
		case isCounter || !slices.Contains(finalRead.Parcel.Events, write.Value):
			if acknowledgedCount++; current.kept != nil || current.isReplayed {
				keptCount++
			}
		}
	}
	presentCount := 0
	if isCounter && finalRead != nil {
		presentCount = int(finalRead.Parcel.Count)
	}
	result.lostWriteCount = max(keptCount-presentCount, 0)
	result.toleratedLossCount = max(acknowledgedCount-presentCount, 0) - result.lostWriteCount
	if result.lostWriteCount > 0 && result.finding == nil {
		result.finding = newFinding(LostWrite, finalRead)
	}
	return result
}

// isCovered is partitionLosses.mayCover for both keys of a parcel. A duplicate has the receipt of an attempt that was called at firstCall or later.
func (p *parcelCheck) isCovered(write *Operation, firstCall int64) bool {
	attempt := *write
	if write.IsDuplicate() {
		attempt.Call = firstCall
	}
	isCovered := p.losses.mayCover(&attempt)
	for _, bounds := range p.losses {
		for _, attempt.Key = range []string{p.key, p.key + EventsSuffix} {
			isInBlock := bounds.mayBeInLostBlock(&attempt)
			p.isBroken, isCovered = p.isBroken || isInBlock || isCovered && len(bounds.DamagedDecrees) > 0, isCovered || isInBlock
		}
	}
	return isCovered
}

func (p *parcelCheck) indexOperations() {
	slices.SortStableFunc(p.operations, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	for _, operation := range p.operations {
		if !operation.Kind.IsWrite() {
			if operation.Outcome == OK {
				p.reads = append(p.reads, operation)
			}
			continue
		}
		current := p.events[operation.Value]
		if current == nil {
			current = &eventAttempts{}
			p.events[operation.Value], p.ordered = current, append(p.ordered, current)
		}
		if operation.Outcome == Failed {
			continue
		}
		current.first = cmp.Or(current.first, operation)
		isCovered := len(p.losses) > 0 && p.isCovered(operation, current.first.Call)
		if current.isAtRisk = current.isAtRisk || isCovered; operation.Outcome != OK {
			continue
		}
		current.acknowledged = cmp.Or(current.acknowledged, operation)
		current.isReplayed = current.isReplayed || p.replayedDecrees[operation.Receipt.Decree]
		if !isCovered && (current.kept == nil || operation.Return < current.kept.Return) {
			current.kept = operation
		}
	}
	p.hasReplay = len(p.replayedDecrees) > 0
}

// checkEvents requires that read has only applied events, each once, and whole transactions.
func (p *parcelCheck) checkEvents(read *Operation) *Finding {
	reply, last := read.Parcel, ValueID{}
	for index, id := range reply.Events {
		switch current := p.events[id]; {
		case current == nil && id != CorruptValue && !p.writers[id.Writer]:
			return newFinding(MissingHistory, read)
		case current == nil || current.first != nil && current.first.Call > read.Return:
			return newFinding(PhantomValue, read)
		case current.first == nil:
			return newFinding(RefusedWriteApplied, read)
		case !p.isBroken && slices.Contains(reply.Events[:index], id):
			return newFinding(DuplicateEvent, current.first, read)
		}
		last = id
	}
	// A replay appends a lost event, and keeps a later status.
	hasStatus := reply.Status == last || p.hasReplay && slices.Contains(reply.Events, reply.Status)
	if !p.isBroken && (!hasStatus || reply.Count != int64(len(reply.Events))) {
		return newFinding(HalfTransaction, read)
	}
	return nil
}

// checkAcknowledged requires that read has each event that was acknowledged before it, at the index of its reply, and after each event that
// was acknowledged before its first attempt.
func (p *parcelCheck) checkAcknowledged(read *Operation) *Finding {
	events := read.Parcel.Events
	for _, current := range p.ordered {
		write := current.kept
		if write == nil || write.Return >= read.Call {
			continue
		}
		switch index := slices.Index(events, write.Value); {
		case index < 0 && read.Final:
			return newFinding(LostWrite, write, read)
		case index < 0:
			return newFinding(NotLinearizable, write, read)
		case p.isBroken || p.hasReplay && write.IsDuplicate():
		case index+1 != write.Parcel.Length:
			return newFinding(MisplacedEvent, write, read)
		case write.Parcel.Count != int64(write.Parcel.Length):
			return newFinding(HalfTransaction, write)
		default:
			if laterIndex := slices.IndexFunc(events[:index], func(id ValueID) bool {
				other := p.events[id]
				return other != nil && other.first != nil && other.first.Call > write.Return
			}); laterIndex >= 0 {
				return newFinding(MisplacedEvent, write, p.events[events[laterIndex]].first, read)
			}
		}
	}
	return nil
}

// checkReadOrder requires that the events that no report may cover only grow at their end.
func (p *parcelCheck) checkReadOrder() *Finding {
	lists, longest := map[*Operation][]ValueID{}, (*Operation)(nil)
	for _, read := range p.reads {
		lists[read] = slices.DeleteFunc(slices.Clone(read.Parcel.Events), func(id ValueID) bool { return p.events[id] == nil || p.events[id].isAtRisk })
		if longest == nil || len(lists[read]) > len(lists[longest]) {
			longest = read
		}
	}
	for _, read := range p.reads {
		if !slices.Equal(lists[read], lists[longest][:len(lists[read])]) {
			return newFinding(MisplacedEvent, read, longest)
		}
	}
	return findDecrease(p.reads, func(read *Operation) int64 { return int64(len(lists[read])) })
}

// findDecrease returns a finding if one of operations has a lower value than one that returned before its call.
func findDecrease(operations []*Operation, getValue func(*Operation) int64) *Finding {
	byReturn := slices.SortedFunc(slices.Values(operations), func(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) })
	var highest *Operation
	for _, operation := range operations { // They are in the order of their calls.
		for ; len(byReturn) > 0 && byReturn[0].Return < operation.Call; byReturn = byReturn[1:] {
			if highest == nil || getValue(byReturn[0]) > getValue(highest) {
				highest = byReturn[0]
			}
		}
		if highest != nil && getValue(operation) < getValue(highest) {
			return newFinding(NotLinearizable, highest, operation)
		}
	}
	return nil
}

// checkCounter requires that each value counts at least the increments that were acknowledged before its request, and at most those that
// were sent before its reply. Without a loss, no value falls, and no two increments have the same.
func (p *parcelCheck) checkCounter() *Finding {
	var keptTimes, sentTimes []int64
	isAtRisk := false
	for _, current := range p.ordered {
		if isAtRisk = isAtRisk || current.isAtRisk; current.kept != nil {
			keptTimes = append(keptTimes, current.kept.Return)
		}
	}
	var observations []*Operation
	for _, operation := range p.operations {
		// A lost block can take an idempotency ID and spare the counter.
		if operation.Kind.IsWrite() && operation.Outcome != Failed && (p.isBroken || operation == p.events[operation.Value].first) {
			sentTimes = append(sentTimes, operation.Call)
		}
		if operation.Outcome == OK && !operation.IsDuplicate() {
			observations = append(observations, operation)
		}
	}
	slices.Sort(keptTimes)
	countBefore := func(times []int64, limit int64) int64 {
		return int64(sort.Search(len(times), func(index int) bool { return times[index] >= limit }))
	}
	incrementsByCount := map[int64]*Operation{}
	for _, operation := range observations {
		count, lower, upper := operation.Parcel.Count, countBefore(keptTimes, operation.Call), countBefore(sentTimes, operation.Return+1)
		switch other := incrementsByCount[count]; {
		case count < lower && operation.Final:
			return newFinding(LostWrite, operation)
		case count < lower || count > upper || count == lower && operation.Kind.IsWrite() && !p.isBroken:
			return newFinding(CounterOutOfBounds, operation)
		case other != nil && operation.Kind.IsWrite() && !isAtRisk:
			return newFinding(CounterOutOfBounds, other, operation)
		case operation.Kind.IsWrite():
			incrementsByCount[count] = operation
		}
	}
	if isAtRisk {
		return nil
	}
	return findDecrease(observations, func(operation *Operation) int64 { return operation.Parcel.Count })
}
