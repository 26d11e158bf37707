package promises

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const infiniteTime = time.Duration(math.MaxInt64)

// checkKey checks one key. The operations before each approval must be linearizable without that loss, and the
// whole history must be linearizable once the approved writes, and the reads that saw them, are removed.
func checkKey(operations []operation, approvals []approval) []violation {
	operations = filterOperations(operations, func(op operation) bool { return !op.isRead() || op.Outcome == succeeded })
	writes := indexWrites(operations)
	for _, read := range operations {
		if !read.isRead() || read.Value == "" {
			continue
		}
		if write, found := writes[read.Value]; !found || read.Return < write.Call {
			return []violation{newViolation("phantom_value", read)}
		} else if write.Outcome == refused {
			return []violation{newViolation("refused_write_applied", write, read)}
		}
	}
	operations = filterOperations(operations, func(op operation) bool { return op.Outcome != refused })
	var violations []violation
	for _, approved := range approvals {
		violations = append(violations, checkRegister(filterOperations(operations, func(op operation) bool {
			return op.Return < approved.Call || !op.isRead() && op.Call < approved.Call
		}))...)
		for _, read := range operations {
			if read.isRead() && read.Call > approved.Return && approved.coversWrite(writes[read.Value]) {
				return append(violations, newViolation("discarded_write_served", approved, writes[read.Value], read))
			}
		}
		operations = removeApprovedLoss(operations, approved, approvals)
	}
	return slices.Concat(violations, checkRegister(operations), checkPipelines(operations), checkDecreeOrder(operations),
		checkUnknownWrites(operations), checkSwaps(operations))
}

func removeApprovedLoss(operations []operation, approved approval, approvals []approval) []operation {
	writes, readAfterApproval := indexWrites(operations), map[string]bool{}
	var rewrites []operation
	for _, op := range operations {
		if op.isRead() && op.Return > approved.Call {
			isFromOldHistory := op.Return < approved.Return && slices.Contains(approved.IsolatedNodes, op.Node)
			readAfterApproval[op.Value] = readAfterApproval[op.Value] || !isFromOldHistory
		} else if !op.isRead() && op.Outcome == succeeded && op.Call > approved.Return {
			rewrites = append(rewrites, op)
		}
	}
	return filterOperations(operations, func(op operation) bool {
		if op.isRead() && op.Value == "" { // A key of a lost block reads as absent until it is written again.
			return op.Return < approved.Call || followsRetainedWrite(op, rewrites, approvals) || !approved.coversKey(op.Key)
		}
		write := writes[op.Value] // A write with an unknown outcome has no receipt, so it may be in the range.
		possiblyLost := write.Outcome == unknown && write.Call < approved.Return && !readAfterApproval[op.Value]
		return !approved.coversWrite(write) && !possiblyLost
	})
}

// followsRetainedWrite reports whether one of writes returned before read, and no approval had discarded it by then.
func followsRetainedWrite(read operation, writes []operation, approvals []approval) bool {
	return slices.ContainsFunc(writes, func(write operation) bool {
		return write.Return < read.Call &&
			!slices.ContainsFunc(approvals, func(a approval) bool { return a.Call <= read.Return && a.coversWrite(write) })
	})
}

func checkRegister(operations []operation) []violation {
	if slices.ContainsFunc(operations, func(op operation) bool { return op.Command == "DEL" }) {
		return checkWithPorcupine(operations)
	}
	return checkZones(operations)
}

func getEffectiveReturn(op operation) time.Duration {
	if op.Outcome == unknown {
		return infiniteTime
	}
	return op.Return
}

// checkZones is the test of Gibbons and Korach for a register with unique values, which needs no search. Value A
// precedes value B if an operation on A returns before one on B is called. The history is linearizable exactly when
// no two values precede each other.
func checkZones(operations []operation) []violation {
	type zone struct{ FirstReturn, LastCall operation }
	initial := operation{Command: "initial state", Call: -2, Return: -1}
	var zones []zone
	for _, group := range groupOperations(append(slices.Clone(operations), initial), func(op operation) string { return op.Value }) {
		zones = append(zones, zone{
			slices.MinFunc(group, func(a, b operation) int { return cmp.Compare(getEffectiveReturn(a), getEffectiveReturn(b)) }),
			slices.MaxFunc(group, func(a, b operation) int { return cmp.Compare(a.Call, b.Call) }),
		})
	}
	compareReturn := func(z zone, limit time.Duration) int { return cmp.Compare(getEffectiveReturn(z.FirstReturn), limit) }
	slices.SortFunc(zones, func(a, b zone) int { return compareReturn(a, getEffectiveReturn(b.FirstReturn)) })
	latest := make([]zone, len(zones)) // latest[i] has the highest LastCall of zones[:i+1].
	for index, current := range zones {
		count, _ := slices.BinarySearchFunc(zones[:index], current.LastCall.Call, compareReturn)
		if count > 0 && latest[count-1].LastCall.Call > getEffectiveReturn(current.FirstReturn) {
			return []violation{newViolation("not_linearizable", latest[count-1], current)}
		}
		latest[index] = current
		if index > 0 && latest[index-1].LastCall.Call > current.LastCall.Call {
			latest[index] = latest[index-1]
		}
	}
	return nil
}

func checkWithPorcupine(operations []operation) []violation {
	type register struct {
		value      string
		latestCall time.Duration // Of the writes that have taken effect.
	}
	model := porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) {
			current, op := state.(register), input.(operation)
			switch {
			case op.isRead():
				return op.Value == current.value, current
			case op.hasUnknownReply() && op.Return < current.latestCall:
				return true, current // It can no longer take effect.
			}
			return true, register{op.Value, max(current.latestCall, op.Call)}
		},
	}
	readValues := map[string]bool{}
	for _, op := range operations {
		readValues[op.Value] = readValues[op.Value] || op.isRead()
	}
	var history []porcupine.Operation
	for _, op := range operations {
		if op.Outcome == succeeded || readValues[op.Value] {
			history = append(history, porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(getEffectiveReturn(op))})
		}
	}
	switch porcupine.CheckOperationsTimeout(model, history, time.Minute) {
	case porcupine.Illegal:
		return []violation{newViolation("not_linearizable", operations[0].Key)}
	case porcupine.Unknown:
		return []violation{newViolation("checker_timeout", operations[0].Key)}
	}
	return nil
}

// checkPipelines verifies that a command observes the earlier commands of its pipeline on the key, and no later one.
func checkPipelines(operations []operation) (violations []violation) {
	writes := indexWrites(operations)
	for _, pipeline := range groupOperations(operations, func(op operation) int64 { return op.Pipeline }) {
		for _, op := range pipeline {
			source := op
			if op.isRead() {
				source = writes[op.Value]
			}
			if source.Value == "" || source.Outcome != succeeded {
				continue
			}
			if source.Pipeline == op.Pipeline && source.Index > op.Index {
				violations = append(violations, newViolation("pipeline_order", op, source))
			}
			for _, earlier := range pipeline {
				if earlier.isRead() || earlier.Outcome != succeeded || earlier.Index >= op.Index {
					continue
				}
				if source.Return < earlier.Call || source.Pipeline == op.Pipeline && source.Index < earlier.Index ||
					source.Receipt != nil && earlier.Receipt != nil && source.Receipt.Decree < earlier.Receipt.Decree {
					violations = append(violations, newViolation("pipeline_order", earlier, op, source))
				}
			}
		}
	}
	return violations
}

// checkDecreeOrder verifies that reads order concurrent writes as their receipts do.
func checkDecreeOrder(operations []operation) []violation {
	writes := indexWrites(operations)
	operations = filterOperations(operations, func(op operation) bool { return writes[op.Value].Receipt != nil })
	slices.SortFunc(operations, func(a, b operation) int {
		return cmp.Compare(writes[a.Value].Receipt.Decree, writes[b.Value].Receipt.Decree)
	})
	var latestOfLowerDecree, latest operation
	for index, op := range operations {
		if index > 0 && op.Value != operations[index-1].Value {
			latestOfLowerDecree = latest
		}
		if op.Return < latestOfLowerDecree.Call {
			return []violation{newViolation("decree_order", op, latestOfLowerDecree)}
		}
		if op.Call > latest.Call {
			latest = op
		}
	}
	return nil
}
