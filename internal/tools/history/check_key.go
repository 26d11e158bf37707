package history

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// keyCheck holds one key's writes, successful gets and failed final reads.
type keyCheck struct {
	key             string
	operations      []*Operation
	losses          partitionLosses
	replayCount     int
	replayedDecrees map[model.Decree]bool
	// writers holds the Writer of every put in the history.
	writers map[uint64]bool
}

type keyResult struct {
	finding                            *Finding
	isUnverified, isIncomplete         bool
	lostWriteCount, toleratedLossCount int
	resend                             *Operation
}

// checkKey checks a key with conditions or expiries twice: reduced to plain operations, and then under model, unless a
// reported loss may have changed it.
func (c *keyCheck) checkKey(model keyModel) keyResult {
	isPlain := func(operation *Operation) bool { return !operation.Kind.IsTransaction() }
	if !slices.ContainsFunc(c.operations, isPlain) {
		return c.checkParcel()
	}
	extended := c.operations
	if !slices.ContainsFunc(extended, func(operation *Operation) bool { return operation.Extension != nil }) {
		return c.checkPlainOperations()
	}
	reduced := *c
	reduced.operations = reduceOperations(extended)
	result := reduced.checkPlainOperations()
	if result.finding == nil && !slices.ContainsFunc(extended, c.losses.mayCover) {
		result.finding = findIllegalOrder(extended, model)
	}
	return result
}

func (c *keyCheck) checkPlainOperations() keyResult {
	lastAttempt := c.findLastFinalRead()
	c.operations = slices.DeleteFunc(c.operations, func(operation *Operation) bool {
		return operation.Kind == Get && operation.Outcome != OK
	})
	if finding := c.findUnexplainedValue(); finding != nil {
		return keyResult{finding: finding}
	}
	c.operations = slices.DeleteFunc(c.operations, func(operation *Operation) bool { return operation.Outcome == Failed })
	result := c.checkFinalRead()
	result.isUnverified = result.isUnverified || lastAttempt != nil && lastAttempt.Outcome != OK
	if result.finding != nil {
		return result
	}
	operations := c.operations
	if len(c.losses) > 0 {
		if conflict := c.losses.findRevivedWrite(c.key, operations, c.replayCount); conflict != nil {
			result.finding = newFinding(NotLinearizable, conflict...)
			return result
		}
		operations = c.losses.removeLosses(c.key, operations)
	}
	if conflict := findNonLinearizable(operations); conflict != nil {
		result.finding = newFinding(NotLinearizable, conflict...)
	} else {
		result.finding = checkWriteOrder(operations)
	}
	return result
}

// findUnexplainedValue returns a finding for a get whose value no applied put can have written.
func (c *keyCheck) findUnexplainedValue() *Finding {
	puts := map[ValueID]*Operation{}
	for _, put := range c.operations {
		if put.Kind == Put {
			puts[put.Value] = put
		}
	}
	var inconclusive *Finding
	for _, read := range c.operations {
		if read.Kind != Get || read.isAbsentRead() {
			continue
		}
		switch put := puts[read.Value]; {
		case put == nil && (read.Value == CorruptValue || c.writers[read.Value.Writer]):
			return newFinding(PhantomValue, read)
		case put == nil:
			inconclusive = newFinding(MissingHistory, read)
		case put.Outcome == Failed:
			return newFinding(RefusedWriteApplied, put, read)
		}
	}
	return inconclusive
}

func (c *keyCheck) findLastFinalRead() (last *Operation) {
	for _, read := range c.operations {
		if read.Kind == Get && read.Final && (last == nil || read.Call > last.Call) {
			last = read
		}
	}
	return last
}

// checkFinalRead compares the acknowledged writes with the key's last final read, and with the losses.
func (c *keyCheck) checkFinalRead() keyResult {
	var result keyResult
	var lastWrite *Operation
	finalRead := c.findLastFinalRead()
	sources := c.listSources(finalRead)
	for _, write := range c.operations {
		if !write.isAcknowledgedWrite() {
			continue
		}
		if lastWrite == nil || isLaterWrite(write, lastWrite) {
			lastWrite = write
		}
		switch {
		case finalRead == nil || write.Return >= finalRead.Call:
			result.isUnverified = true
		case slices.ContainsFunc(sources, func(source *Operation) bool { return !source.precedes(write) }):
			// The final read reflects write, or a write that can be later.
		case c.losses.covers(write):
			result.toleratedLossCount++
		default:
			result.lostWriteCount++
			if result.finding == nil {
				result.finding = newFinding(LostWrite, write, finalRead)
			}
		}
	}
	// A final read that found lastWrite does not exempt it, because the read may predate the loss.
	if lastWrite != nil && c.losses.covers(lastWrite) {
		result.resend = lastWrite
	}
	return result
}

func isLaterWrite(a, b *Operation) bool {
	return b.precedes(a) || !a.precedes(b) && a.Return > b.Return
}

// listSources returns the writes that can have produced the result of read, which may be nil. The latest
// come first, so that the search for one that does not precede a given write is short.
func (c *keyCheck) listSources(read *Operation) []*Operation {
	var sources []*Operation
	for _, write := range slices.Backward(c.operations) {
		if read != nil && write.Kind != Get && write.Value == read.Value && write.Call <= read.Return {
			sources = append(sources, write)
		}
	}
	return sources
}
