package promises

import "slices"

// The rules of this file check what the outcome of a write says about its effect.

// checkUnknownWrites verifies, for one key, that a write that answered UNKNOWN never overwrites one that started later.
func checkUnknownWrites(operations []operation) []violation {
	writes := indexWrites(operations)
	lastReads := map[string]operation{}
	for _, op := range operations {
		if op.isRead() && writes[op.Value].hasUnknownReply() && op.Call > lastReads[op.Value].Call {
			lastReads[op.Value] = op
		}
	}
	for value, read := range lastReads {
		unknownWrite := writes[value]
		for _, observation := range operations { // An acknowledgement or a read shows that a write has taken effect.
			later := observation
			if observation.isRead() {
				later = writes[observation.Value]
			}
			startsLater := later.Call > unknownWrite.Return || later.Pipeline == unknownWrite.Pipeline && later.Index > unknownWrite.Index
			if startsLater && observation.Outcome == succeeded && observation.Return < read.Call {
				return []violation{newViolation("unknown_write_applied_late", unknownWrite, later, read)}
			}
		}
	}
	return nil
}

// checkSingleFaults verifies that the fault of one node gives no UNKNOWN to the clients of the others.
func checkSingleFaults(r *record) (violations []violation) {
	for _, fault := range r.SingleFaults {
		if unknownWrites := filterOperations(r.Operations, func(op operation) bool {
			return op.hasUnknownReply() && op.Node != fault.Node && fault.From < op.Return && op.Return < fault.To
		}); len(unknownWrites) > 0 {
			violations = append(violations, newViolation("unknown_with_one_faulty_node", fault, len(unknownWrites), unknownWrites[0]))
		}
	}
	return violations
}

// checkPauses verifies that a write that was sent and abandoned during a pause of its node never takes effect.
func checkPauses(r *record) (violations []violation) {
	writes := indexWrites(r.Operations)
	for _, pause := range r.Pauses {
		if index := slices.IndexFunc(r.Operations, func(read operation) bool {
			write := writes[read.Value]
			return read.isRead() && write.Node == pause.Node && pause.From < write.Call && write.Return < pause.To
		}); index >= 0 {
			read := r.Operations[index]
			violations = append(violations, newViolation("buffered_write_applied", pause, writes[read.Value], read))
		}
	}
	return violations
}

// checkLoggedWrites verifies that each write has at most one entry, which is that of its receipt, and none if it was refused.
func checkLoggedWrites(r *record) (violations []violation) {
	writes, firstEntries := indexWrites(r.Operations), map[string]loggedWrite{}
	for _, entry := range r.LoggedWrites {
		write := writes[entry.Value]
		first, found := firstEntries[entry.Value]
		switch {
		case found && first.receipt != entry.receipt:
			violations = append(violations, newViolation("write_logged_twice", write, first, entry))
		case write.Outcome == refused:
			violations = append(violations, newViolation("refused_write_logged", write, entry))
		case write.Receipt != nil && *write.Receipt != entry.receipt:
			violations = append(violations, newViolation("receipt_differs_from_log", write, entry))
		}
		firstEntries[entry.Value] = entry
	}
	return violations
}
