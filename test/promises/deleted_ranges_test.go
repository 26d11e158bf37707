package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An approved block may be repaired instead of deleted, and the lookup then calls its keys safe. So the record itself must show a deletion.

// listDeletedRanges returns, for each partition, the keys that lookup must put at risk: each approved key that has become absent without a
// delete, and the whole range of its block, unless several ranges have that key.
func listDeletedRanges(r *record, lookup keyLookup) map[uint64][]keyRange {
	deleted, operationsByKey := map[uint64][]keyRange{}, map[string][]operation{}
	if lookup.IsPending {
		for _, approved := range lookup.Approvals {
			deleted[approved.Partition] = append(deleted[approved.Partition], approved.Loss.KeyRanges...)
		}
		return deleted
	}
	for _, op := range r.Operations {
		operationsByKey[op.Key] = append(operationsByKey[op.Key], op)
	}
	for key, operations := range operationsByKey {
		partition, covering := r.getPartition(key), []keyRange(nil)
		for _, approved := range lookup.Approvals {
			for _, keys := range approved.Loss.KeyRanges {
				if approved.Partition == partition && keys.containsKey(key) {
					covering = append(covering, keys)
				}
			}
		}
		if _, isAbsent := r.AbsentKeys[key]; len(covering) == 0 || !isAbsent && !hasUnexplainedAbsence(operations, r.getApprovals(partition)) {
			continue
		} else if len(covering) > 1 {
			covering[0] = keyRange{key, key}
		}
		deleted[partition] = append(deleted[partition], covering[0])
	}
	return deleted
}

// hasUnexplainedAbsence reports whether a read finds no value after a write that no approval of decrees has lost, and no delete may follow.
func hasUnexplainedAbsence(operations []operation, approvals []approval) bool {
	return slices.ContainsFunc(operations, func(read operation) bool {
		if !read.isRead() || read.Outcome != succeeded || read.Value != "" {
			return false
		}
		lastWriteCall := time.Duration(-1)
		for _, write := range operations {
			if write.Receipt != nil && write.Value != "" && write.Return < read.Call &&
				!slices.ContainsFunc(approvals, func(approved approval) bool { return approved.coversWrite(write) }) {
				lastWriteCall = max(lastWriteCall, write.Call)
			}
		}
		return lastWriteCall >= 0 && !slices.ContainsFunc(operations, func(write operation) bool {
			mayBeLater := write.Outcome == unknown || write.Outcome == succeeded && write.Return >= lastWriteCall
			return !write.isRead() && write.Value == "" && mayBeLater && write.Call <= read.Return
		})
	})
}

func TestCheckerJudgesAnApprovedRangeByItsReads(t *testing.T) {
	for name, test := range map[string]struct {
		later   []operation
		isValid bool
	}{
		"repaired":            {[]operation{{Command: "GET", Value: "a"}}, true},
		"deleted by a client": {[]operation{{Command: "DEL"}, {Command: "GET"}}, true},
		"deleted":             {[]operation{{Command: "GET"}}, false},
	} {
		r := &record{PartitionCount: 1, Approvals: []approval{{Call: 17, Return: 19, Loss: lossReport{KeyRanges: []keyRange{{"a", "z"}}}}}}
		writes := []operation{{Command: "PUT", Value: "a", Receipt: &receipt{0, 1, 1}}, {Command: "PUT", Value: "b", Receipt: &receipt{0, 1, 2}}}
		for index, op := range append(writes, test.later...) {
			op.Key, op.Outcome, op.Call, op.Return = "read", succeeded, time.Duration(10*index+1), time.Duration(10*index+5)
			r.Operations = append(r.Operations, op)
		}
		r.Operations[1].Key = "unread"
		results := map[string]lookupResult{
			"read": {AtRisk: true}, formatReceiptLine(r.Operations[0]): {AtRisk: true}, "unread": {}, formatReceiptLine(r.Operations[1]): {},
		}
		require.Equal(t, test.isValid, len(checkLookup(r, keyLookup{r.Approvals, results, false})) == 0, name)
		require.NotEmpty(t, checkLookup(r, keyLookup{r.Approvals, results, true}), name)
	}
}
