package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type doctoredRecord struct {
	name, expectedKind string
	modify             func(r *record)
}

// requireRejections requires that the checker accepts newRecord(), and finds the expected violation after each modification.
func requireRejections(t *testing.T, newRecord func() *record, tests []doctoredRecord) {
	require.Empty(t, checkRecord(newRecord()))
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			r := newRecord()
			test.modify(r)
			violations := checkRecord(r)
			require.True(t, slices.ContainsFunc(violations, func(v violation) bool { return v.Kind == test.expectedKind }),
				"expected %s in %v", test.expectedKind, violations)
		})
	}
}

// newSequence gives operation i the interval from 10i+1 to 10i+5 seconds.
func newSequence(operations ...operation) []operation {
	for index := range operations {
		op := &operations[index]
		op.Key, op.Pipeline = "key", int64(index)
		op.Call, op.Return = time.Duration(10*index+1)*time.Second, time.Duration(10*index+5)*time.Second
		if op.Outcome == "" {
			op.Outcome = succeeded
		}
	}
	return operations
}

func TestCheckerRejectsWrongConditions(t *testing.T) {
	requireRejections(t, func() *record {
		failure := operation{Outcome: refused, Error: conditionFailure}
		o := newSequence(operation{}, failure, failure, operation{}, operation{}, operation{})
		return &record{PartitionCount: 1, Operations: newSequence(
			operation{Command: "SET", Value: "a"},
			operation{Command: "SET", Value: "b", Previous: "a"},
			operation{Command: "SET", Value: "c", Previous: "a", Outcome: refused, Error: conditionFailure},
			operation{Command: "GET", Value: "b"},
			operation{Command: "SET", Value: "d", Previous: "b", Outcome: unknown, Error: "UNKNOWN timeout"},
			operation{Command: "SET", Value: "e", Previous: "b"},
			operation{Command: "GET", Value: "e"},
		), Locks: []lockAttempt{{o[0], o[3], o[3].Call, false}, {o[1], o[2], o[2].Call, false}, {o[4], o[5], o[5].Call, false}}}
	}, []doctoredRecord{
		{"a false condition holds", "value_replaced_twice", func(r *record) { r.Operations[5].Previous = "a" }},
		{"an unknown swap and another one", "value_replaced_twice", func(r *record) { r.Operations[6].Value = "d" }},
		{"a swap is undone", "replaced_value_observed", func(r *record) { r.Operations[6].Value = "b" }},
		{"a retry fails on its own value", "refused_write_applied", func(r *record) { r.Operations[3].Value = "c" }},
		{"a true condition fails", "condition_failed_on_current_value", func(r *record) { r.Operations[2].Previous = "b" }},
		{"NX replaces a value", "lock_held_twice", func(r *record) { r.Locks[1].Acquisition.Outcome = succeeded }},
		{"DELIFEQ deletes another value", "refused_lock_released", func(r *record) { r.Locks[1].Release.Outcome = succeeded }},
		{"a retried DELIFEQ fails", "lock_lost", func(r *record) { r.Locks[0].Release.setConditionResult(false) }},
		{"undocumented prefix", "unexpected_reply", func(r *record) { r.Locks[1].Release.Error = "ERR syntax" }},
	})
}

func TestCheckerRejectsWrongExpiries(t *testing.T) {
	requireRejections(t, func() *record {
		o := newSequence(operation{Command: "PUT"}, operation{Command: "GET", Value: expiringValue},
			operation{Command: "GET"}, operation{Command: "PERSIST"})
		return &record{PartitionCount: 1, ExpiringKeys: []*expiringKey{{o[0], 18 * time.Second, 19 * time.Second, o[1:]}}}
	}, []doctoredRecord{
		{"early", "key_expired_early", func(r *record) { r.ExpiringKeys[0].Earliest = 27 * time.Second }},
		{"after PERSIST", "key_expired_early", func(r *record) { r.ExpiringKeys[0].Observations[0].Command = "PERSIST" }},
		{"late", "key_expired_late", func(r *record) { r.ExpiringKeys[0].Latest = 7 * time.Second }},
		{"older value", "expiry_exposed_other_value", func(r *record) { r.ExpiringKeys[0].Observations[1].Value = olderValue }},
		{"return with wrong clocks", "expired_key_returned", func(r *record) {
			r.ClockFault, r.ExpiringKeys[0].Observations[2].Value = 1, expiringValue
		}},
	})
}

func TestCheckerRejectsWrongRestorations(t *testing.T) {
	setValue := func(value string) func(*record) { return func(r *record) { r.Restorations[0].Values["key"] = value } }
	requireRejections(t, func() *record {
		r := newValidRecord()
		r.Restorations = []restoration{{From: 60, To: 65, Values: map[string]string{"key": "b"}}}
		return r
	}, []doctoredRecord{
		{"older value", "write_not_restored", setValue("a")},
		{"absent key", "write_not_restored", setValue("")},
		{"abandoned write", "abandoned_write_restored", setValue("c")},
		{"refused write", "unwritten_value_restored", setValue("d")},
		{"write after the time", "later_write_restored", setValue("e")},
		{"no prefix of the history", "write_not_restored", func(r *record) {
			r.Operations[0].Key, r.Restorations[0].Values["other"], r.Restorations[0].From = "other", "", 0
		}},
	})
}

func TestCheckerRejectsWrongLookups(t *testing.T) {
	const keptReceipt, lostReceipt = "key\t0\t1\t2", "key\t0\t1\t3"
	setResult := func(line string, result lookupResult) func(*record) {
		return func(r *record) { r.Lookups[0].Results[line] = result }
	}
	requireRejections(t, func() *record {
		r := newValidRecord()
		r.Lookups = []keyLookup{{r.Approvals, map[string]lookupResult{
			"key": {AtRisk: true, Match: "partition", ToTime: r.Start.Add(57)}, keptReceipt: {}, lostReceipt: {AtRisk: true, Match: "receipt"},
		}, false}}
		return r
	}, []doctoredRecord{
		{"lost receipt", "lost_receipt_called_safe", setResult(lostReceipt, lookupResult{})},
		{"lost key", "lost_key_called_safe", setResult("key", lookupResult{})},
		{"short time window", "write_outside_lookup_time", setResult("key", lookupResult{AtRisk: true, Match: "partition"})},
		{"kept receipt", "retained_receipt_called_lost", setResult(keptReceipt, lookupResult{AtRisk: true, Match: "receipt"})},
		{"receipt in a lost block", "absent_key_called_safe", func(r *record) {
			r.Approvals[0].Loss = lossReport{KeyRanges: []keyRange{{"a", "z"}}, LastDecreeSource: "block"}
			r.Operations[6].Value = ""
			r.Operations = slices.Delete(r.Operations, 3, 5)
		}},
	})
}
