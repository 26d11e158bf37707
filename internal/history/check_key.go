package history

import "slices"

// keyCheck holds one key's writes and successful gets.
type keyCheck struct {
	key        string
	operations []*Operation
	losses     partitionLosses
	// writers holds the Writer of every put in the history.
	writers map[uint64]bool
}

type keyResult struct {
	finding                            *Finding
	isUnverified                       bool
	lostWriteCount, toleratedLossCount int
	resend                             *Operation
}

func (c *keyCheck) checkKey() keyResult {
	if finding := c.findUnexplainedValue(); finding != nil {
		return keyResult{finding: finding}
	}
	c.operations = slices.DeleteFunc(c.operations, func(operation *Operation) bool { return operation.Outcome == Failed })
	result := c.checkFinalRead()
	if result.finding != nil {
		return result
	}
	operations := c.operations
	if len(c.losses) > 0 {
		operations = c.losses.removeLosses(c.key, operations)
	}
	if conflict := findNonLinearizable(operations); conflict != nil {
		result.finding = newFinding(NotLinearizable, conflict...)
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

// checkFinalRead compares the acknowledged writes with the key's last final read, and with the losses.
func (c *keyCheck) checkFinalRead() keyResult {
	var finalRead, lastWrite *Operation
	for _, operation := range c.operations {
		if operation.Kind == Get && operation.Final && (finalRead == nil || operation.Call > finalRead.Call) {
			finalRead = operation
		}
		if operation.isAcknowledgedWrite() && (lastWrite == nil || isLaterWrite(operation, lastWrite)) {
			lastWrite = operation
		}
	}
	var result keyResult
	sources := c.listSources(finalRead)
	for _, write := range c.operations {
		if !write.isAcknowledgedWrite() {
			continue
		}
		isVerified := finalRead != nil && write.Return < finalRead.Call
		isLost := isVerified && !slices.ContainsFunc(sources, func(source *Operation) bool { return !source.precedes(write) })
		result.isUnverified = result.isUnverified || !isVerified
		isCovered := c.losses.covers(write)
		if write == lastWrite && isCovered && (isLost || !isVerified) {
			result.resend = write
		}
		if isLost && isCovered {
			result.toleratedLossCount++
		} else if isLost {
			if result.lostWriteCount++; result.finding == nil {
				result.finding = newFinding(LostWrite, write, finalRead)
			}
		}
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
