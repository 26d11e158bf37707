package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

type violation struct{ Kind, Evidence string }

func newViolation(kind string, evidence ...any) violation {
	encoded, _ := json.Marshal(evidence) // Record types always encode.
	return violation{kind, string(encoded)}
}

func groupOperations[K comparable](operations []operation, getGroup func(operation) K) map[K][]operation {
	groups := map[K][]operation{}
	for _, op := range operations {
		groups[getGroup(op)] = append(groups[getGroup(op)], op)
	}
	return groups
}

func filterOperations(operations []operation, keep func(operation) bool) []operation {
	return slices.DeleteFunc(slices.Clone(operations), func(op operation) bool { return !keep(op) })
}

func indexWrites(operations []operation) map[string]operation {
	writes := map[string]operation{}
	for _, op := range operations {
		if !op.isRead() && op.Value != "" {
			writes[op.Value] = op
		}
	}
	return writes
}

func checkRecord(r *record) []violation {
	violations := slices.Concat(checkReplies(r), checkWindows(r), checkAbsentKeys(r), checkSingleFaults(r), checkPauses(r),
		checkLoggedWrites(r), checkLocks(r), checkExpiries(r))
	for _, restored := range r.Restorations {
		violations = append(violations, checkRestoration(r, restored)...)
	}
	for _, lookup := range r.Lookups {
		violations = append(violations, checkLookup(r, lookup)...)
	}
	for key, operations := range groupOperations(r.Operations, func(op operation) string { return op.Key }) {
		approvals := r.getApprovals(r.getPartition(key))
		violations = append(violations, checkKey(operations, approvals)...)
		violations = append(violations, checkFailedConditions(operations, approvals)...)
	}
	writes := filterOperations(r.Operations, func(op operation) bool { return op.Receipt != nil })
	for partition, group := range groupOperations(writes, func(op operation) uint64 { return r.getPartition(op.Key) }) {
		violations = slices.Concat(violations, checkReceipts(partition, group), checkSeals(r, partition, group),
			checkLossReports(r, partition, group))
	}
	return violations
}

var documentedPrefixes = []string{"UNAVAILABLE", "READONLY", "TRYAGAIN", "DAMAGED", "UNKNOWN", connectionError, conditionFailure}

func getErrorPrefix(message string) string {
	prefix, _, _ := strings.Cut(message, " ")
	return prefix
}

func checkReplies(r *record) (violations []violation) {
	for _, op := range r.getAllOperations() {
		prefix := getErrorPrefix(op.Error)
		if op.Error != "" && !slices.Contains(documentedPrefixes, prefix) || op.isRead() && prefix == "READONLY" {
			violations = append(violations, newViolation("unexpected_reply", op))
		}
	}
	return violations
}

func (r *record) getWindowOperations(window refusalWindow) []operation {
	return filterOperations(r.Operations, func(op operation) bool {
		matches := op.Node == window.Node || window.Node == "" && r.getPartition(op.Key) == window.Partition
		return matches && window.From < op.Call && op.Return < window.To && (!window.AllowReads || !op.isRead())
	})
}

func checkWindows(r *record) (violations []violation) {
	for _, window := range r.Windows {
		for _, op := range r.getWindowOperations(window) {
			if op.Outcome == succeeded {
				violations = append(violations, newViolation("served_without_proof", window, op))
				break
			}
		}
	}
	return violations
}

// checkAbsentKeys is stricter than checkKey, which also accepts the last acknowledged value of an approved key.
func checkAbsentKeys(r *record) (violations []violation) {
	for _, op := range r.Operations {
		if approvalTime, found := r.AbsentKeys[op.Key]; found && op.isRead() && op.Call > approvalTime && op.Value != "" {
			violations = append(violations, newViolation("approved_key_returned", approvalTime, op))
		}
	}
	return violations
}

// checkReceipts verifies that one partition's receipts form a single sequence that agrees with real time.
func checkReceipts(partition uint64, writes []operation) (violations []violation) {
	slices.SortFunc(writes, func(a, b operation) int { return cmp.Compare(a.Receipt.Decree, b.Receipt.Decree) })
	latestCall := writes[0]
	for index, write := range writes {
		previous := writes[max(index-1, 0)]
		switch {
		case write.Receipt.Partition != partition:
			violations = append(violations, newViolation("wrong_partition", write))
		case index > 0 && write.Receipt.Decree == previous.Receipt.Decree:
			violations = append(violations, newViolation("duplicate_receipt", previous, write))
		case write.Receipt.Ballot < previous.Receipt.Ballot:
			violations = append(violations, newViolation("ballot_regression", previous, write))
		case write.Return < latestCall.Call:
			violations = append(violations, newViolation("receipt_order", write, latestCall))
		}
		if write.Call > latestCall.Call {
			latestCall = write
		}
	}
	return violations
}

// checkSeals verifies that a seal never changes, and that it keeps every write acknowledged before it.
func checkSeals(r *record, partition uint64, writes []operation) (violations []violation) {
	approvals, observed := r.getApprovals(partition), map[string]seal{}
	for _, sealed := range r.Seals {
		if sealed.Partition != partition {
			continue
		}
		identifier := fmt.Sprint(sealed.Generation, "/", sealed.Epoch)
		if earlier, found := observed[identifier]; found && earlier.Point != sealed.Point {
			violations = append(violations, newViolation("seal_changed", earlier, sealed))
		}
		observed[identifier] = sealed
		if index := slices.IndexFunc(writes, func(write operation) bool {
			return write.Return < sealed.Time && write.Receipt.Decree > sealed.Point.Decree &&
				!slices.ContainsFunc(approvals, func(a approval) bool { return a.Call < sealed.Time && a.coversWrite(write) })
		}); index >= 0 {
			violations = append(violations, newViolation("seal_below_acknowledged_write", sealed, writes[index]))
		}
	}
	return violations
}

func checkLossReports(r *record, partition uint64, writes []operation) (violations []violation) {
	approvals := r.getApprovals(partition)
	for index, approved := range approvals {
		loss := approved.Loss
		if loss.LastDecreeSource == "block" {
			continue
		}
		for _, write := range writes {
			kind := ""
			switch {
			case slices.ContainsFunc(approvals[:index], func(a approval) bool { return a.coversWrite(write) }):
			case write.Call > approved.Return && write.Receipt.Decree <= loss.LastDecree:
				kind = "decree_reused_after_approval"
			case write.Return < approved.Call && write.Receipt.Decree > loss.BestCopy.Decree && !approved.coversWrite(write):
				kind = "write_outside_loss_range"
			case approved.coversWrite(write) &&
				(r.Start.Add(write.Return).Before(loss.FromTime) || r.Start.Add(write.Call).After(loss.ToTime)):
				kind = "write_outside_loss_time"
			}
			if kind != "" {
				violations = append(violations, newViolation(kind, r.Start, approved, write))
				break
			}
		}
	}
	return violations
}
